#pragma once

// Tells late frames from a change of gate, knowing only which I/O node each of a customer's frames came from.
//
// A node is the successor once the sandbox announces itself through it, or once it has spoken for a second.
// After that second, frames are late if they come from the gate that it replaced and that has not fallen
// silent, or from a node that speaks for a moment while the gate carries on.

#include <optional>

#include "base/address.h"
#include "base/time.h"

namespace perch::lab {

class GateWatch {
 public:
  struct Late {
    uint32_t frames = 0;
    Time first{};
    Time last{};
  };

  void on_announcement(Time now, Endpoint from);

  [[nodiscard]] bool is_contested(Endpoint from) const { return from != gate_.node || visitor_; }

  // Returns the frames that this one shows to have been late.
  Late on_frame(Time now, Endpoint from) {
    if (is_contested(from)) [[unlikely]]
      return on_contested_frame(now, from);
    gate_.heard = now;
    return {};
  }

 private:
  struct Speaker {
    Endpoint node;
    Time heard{};
  };
  struct Visitor {
    Endpoint node;
    Late spoke;
  };

  Late on_contested_frame(Time now, Endpoint from);

  Speaker gate_;
  Speaker replaced_;
  Time grace_ends_{};
  std::optional<Visitor> visitor_;
};

}  // namespace perch::lab
