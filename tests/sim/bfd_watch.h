#pragma once

// Reads BFD at the customers' switch, to tell when a fault can no longer take a session down.
//
// A BFD session that has missed packets fails up to a detection time later, even if the path has been good
// meanwhile. That is so until each end has heard "Up" from the other over the good path.

#include <map>

#include "lab/model/plan.h"
#include "wire/vxlan.h"

namespace perch::sim {

class BfdWatch {
 public:
  enum class Sender : uint8_t { router, sandbox };

  explicit BfdWatch(const lab::Plan& plan);

  // Packets that pass the switch before `time` prove nothing.
  void distrust_until(Time time) { trusted_from_ = time; }

  void observe(Time now, Sender sender, Bytes datagram);

  // The latest packet of each end of every session says "Up", and is trusted.
  [[nodiscard]] bool all_up() const;

 private:
  std::map<Vni, std::array<std::optional<Time>, 2>> said_up_at_;  // by Sender
  Time trusted_from_{};
};

}  // namespace perch::sim
