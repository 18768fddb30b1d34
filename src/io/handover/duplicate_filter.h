#pragma once

// After a gate has moved, a switch that floods unicast reaches the new gate by several ways: directly, and
// through each earlier gate. Every way carries every frame once, so a frame passes as often as it has come by
// the way that has brought it most often. The order of the copies and the time between them do not matter.
//
// This is wrong for a switch that learns, which sends each frame by one way. See flooding_switches.h.

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "base/time.h"
#include "wire/frame.h"

namespace perch::io {

class DuplicateFilter {
 public:
  // The way of a frame that no gate has relayed.
  static constexpr Ipv4Address kDirect{};

  // `way` is the gate that relayed the frame. Frames with different `salt` are never copies of each other.
  [[nodiscard]] bool is_duplicate(Time now, uint64_t salt, const wire::Frame& frame, Ipv4Address way);

 private:
  struct Count {
    Ipv4Address way;
    uint32_t copies = 0;
  };
  using Counts = absl::InlinedVector<Count, 2>;

  Counts& counts_of(Time now, uint64_t digest);

  absl::flat_hash_map<uint64_t, Counts> newer_;  // by digest
  absl::flat_hash_map<uint64_t, Counts> older_;
  Time age_at_{};
};

}  // namespace perch::io
