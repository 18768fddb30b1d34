#pragma once

// Keeps a lost session's routes for a graceful restart (RFC 4724, 8538, 9494), exactly as grudgingly as
// real daemons were measured to. BIRD and FRR do not keep them through silence on plain graceful restart, and
// drop what is still stale when the session is lost again. None will keep Perch's deadline for it.

#include "lab/check/view.h"
#include "lab/speakers/messages.h"

namespace perch::lab {

enum class Manner : uint8_t {
  no_restart,
  like_bird,   // no N bit; keeps routes through silence only with LLGR; waits for End-of-RIB for ever
  like_frr,    // keeps routes through silence and notifications only with the N bit; waits 360 s
  like_gobgp,  // keeps stale routes through a second loss, with a new timer, and whatever the F bit says
};

enum class Ending : uint8_t { connection_lost, silence, notification, hard_reset, own_crash };

class RestartHelper {
 public:
  RestartHelper(Manner manner, View& view) : manner_(manner), view_(view) {}

  // Adds the capabilities to our OPEN. We never claim to have restarted, so the R and F bits stay clear.
  void offer(Open& ours) const;
  [[nodiscard]] bool agreed(const Open& theirs) const {
    return manner_ != Manner::no_restart && theirs.graceful_restart;
  }

  void on_up(Time now, const Open& theirs);
  void on_down(Time now, const Open& theirs, Ending ending);
  void on_end_of_rib(Time now, Family family);

  void poll(Time now);
  [[nodiscard]] Time next_deadline() const { return std::min(deadlines_[0], deadlines_[1]); }

 private:
  [[nodiscard]] bool keeps(const Open& theirs, Ending ending) const;

  Manner manner_;
  View& view_;
  std::array<Time, 2> deadlines_{kNever, kNever};  // by family
};

}  // namespace perch::lab
