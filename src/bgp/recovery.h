#pragma once

// Graceful restart as the restarting side: what we offer, and when we may speak again. All deadlines run
// from the fault, as the promise does. journal/graceful-restart.md has the reasons.
//
//   fault    restart                                      +75 s        +80 s                  +110 s
//     |         | deferring | advertising                   | given up   | End-of-RIB is forced  |
//
// Each step comes early if the peers allow, and normally they all do within seconds. Until a peer has had
// End-of-RIB, the loss of this sandbox too would start the peer's timers again. So those that we offer after
// a restart add up to only 30 s.

#include "bgp/session.h"

namespace perch::bgp {

// Adds the capabilities of graceful restart. `retention` is the hold time and the restart time together.
void offer_restart(Open& open, std::chrono::seconds retention, bool restarted, bool forwarding);

// By so much sooner than usual the peer must have End-of-RIB, since we have offered it more than the short
// offer while it keeps a predecessor's routes.
Duration haste_for(const Open& sent);

class Recovery {
 public:
  // The least restart time that any sandbox offers its peers.
  static constexpr Duration kShortestRestartTime = 15s;

  // What the peers have done since the restart.
  struct Progress {
    bool feeding = false;   // a table is still coming in, or stale routes are being swept
    bool missing = false;   // one has not come back
    bool customers = true;  // every customer router has sent its table
    bool backbone = true;   // a reflector has, and no other is in the middle of it
    bool told = true;       // every peer has acknowledged our End-of-RIB
    bool sending = false;   // a reflector has yet to be sent some routes
  };

  // With no outage there is nothing to recover. A fault that comes during a recovery is dated from the first,
  // unless some peer had been told: `last_heard` is then when such a peer was last heard.
  void begin(Time now, std::optional<Duration> outage, std::optional<Time> last_heard = {});
  // The fault that counts for most peers is later than the one with which it began.
  void redate(Time fault) { fault_ = std::max(fault_, fault); }
  void advance(Time now, const Progress& progress);
  [[nodiscard]] Time next_deadline(Time now) const;

  // `told` is whether this peer has acknowledged an End-of-RIB since the restart. `resumed_after` is the
  // fault after which its session was resumed, for as long as the peer has not shown that it went on too.
  // `earlier_fault` is one before this recovery's, from before which the peer may still hold routes.
  [[nodiscard]] Open offer(Time now, const Session& session, bool told, Time resumed_after,
                           Time earlier_fault) const;
  [[nodiscard]] static Time end_of_rib_deadline(Time fault);
  [[nodiscard]] Time fault() const { return active() ? fault_ : kNever; }

  // It lasts for as long as some peer may hold routes from before the fault.
  [[nodiscard]] bool active() const { return stage_ != Stage::over; }
  [[nodiscard]] bool deferring() const { return stage_ == Stage::deferring; }
  // Whether what is sent to the reflectors counts against the site's budget.
  [[nodiscard]] bool paced() const { return stage_ < Stage::unpaced; }
  // Whether the table holds all that such a peer is ever going to be sent of what was there before.
  [[nodiscard]] bool whole_for(bool reflector) const { return customers_ && (reflector || backbone_); }
  // When we stop waiting for tables, and our own routes from before the restart must go.
  [[nodiscard]] Time stale_deadline() const;
  // When a peer must be told to drop its own, however little it has been sent.
  [[nodiscard]] Time forced_end_of_rib(Time earlier_fault) const;

  template <class Archive>
  void fields(Archive& archive) {
    archive(fault_, first_fault_, began_, stage_, customers_, backbone_);
    archive.require(stage_ <= Stage::over);
  }

 private:
  enum class Stage : uint8_t { deferring, advertising, unpaced, over };

  [[nodiscard]] Time deferral_deadline() const;

  Time fault_{};
  Time first_fault_{};  // by which the gate dates every fault until the recovery is over
  Time began_{};
  Stage stage_ = Stage::over;
  bool customers_ = false;
  bool backbone_ = false;
};

}  // namespace perch::bgp
