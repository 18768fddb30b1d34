#pragma once

// The underlay shares datagrams among a bond's members or a route's next hops by their source ports. If one
// of those fails unnoticed, a path loses little in all, but everything from some ports. So each port is
// judged by itself, and what would leave by a dead one leaves by another. Ports are numbered as by
// Datagram::flow_port.

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/datagram.h"
#include "base/time.h"

namespace perch::io {

inline constexpr size_t kSourcePorts = Datagram::kFlowPorts + 1;

// A port that is taken for dead by chance only has its flows change their way for a moment.
inline constexpr uint8_t kLossesUntilDead = 4;

// Visits every port, and neighbouring ones, which may share a link, far apart.
inline constexpr uint8_t kPortStride = 7;
inline uint8_t port_after(uint8_t port) { return (port + kPortStride) % kSourcePorts; }

// The port to send from in the place of each.
using Detours = std::array<uint8_t, kSourcePorts>;

// What the probes have to say to those who send. It lists only the switches whose paths are in trouble.
struct PathAdvice {
  absl::flat_hash_map<Ipv4Address, Detours> detours;
  absl::flat_hash_set<Ipv4Address> in_doubt;  // a probe has lately gone missing
};

// Of one path.
class SourcePorts {
 public:
  // Probes go on leaving by dead ports, which so come back, and meanwhile show as the path's loss.
  uint8_t next_for_trial();
  uint8_t next_for_retry();

  // Among many routers, a trial can be settled long after a later one.
  void note_trial(uint8_t port, Time sent_at, bool was_lost);

  [[nodiscard]] uint32_t dead() const { return dead_; }  // a bit for each
  [[nodiscard]] bool has_losses() const { return losses_ != decltype(losses_){}; }
  [[nodiscard]] Detours detours() const;

 private:
  std::array<uint8_t, kSourcePorts> losses_{};  // in a row
  std::array<uint8_t, kSourcePorts> trials_owed_{};
  std::array<Time, kSourcePorts> lost_at_{};
  uint32_t dead_ = 0;
  uint8_t last_trial_ = 0;
  uint8_t last_retry_ = 0;
};

}  // namespace perch::io
