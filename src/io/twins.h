#pragma once

// After a gate has moved, a switch that floods unicast reaches the new gate twice: directly, and by way of
// the old one. This lets the first copy of a frame through, and no other.
//
// Senders also repeat frames byte for byte, and a switch that learns sends some of those the old way and the
// rest the new. They must not be taken for twins, so any doubt is settled by letting the frame through:
//
// - A frame that comes twice by the same way is one that its sender repeats.
// - A switch sends its copies together, so the direct one is waiting in our socket by the time we read the
//   relayed one. A relayed frame with no twin by the end of the next round has none.

#include <vector>

#include "base/time.h"
#include "wire/frame.h"

namespace perch::io {

class Twins {
 public:
  // `relay` is the gate that passed the frame on, if any. Frames with different `salt` are never twins.
  [[nodiscard]] bool is_second(Time now, uint64_t salt, const wire::Frame& frame,
                               std::optional<Ipv4Address> relay);

  // Returns whether the next round should follow at once.
  bool end_round() { return ++round_ <= awaited_until_; }

 private:
  struct Sighting {
    uint64_t hash = 0;
    uint64_t ways = 0;        // a bit for each way by which it came
    uint64_t last_round = 0;  // in which a twin can come
    Time expires_at{};
  };

  std::vector<Sighting> sightings_;  // by hash; a newer one takes the place of an older
  uint64_t round_ = 1;
  uint64_t awaited_until_ = 0;
};

}  // namespace perch::io
