#pragma once

// Finds room for the copies that must leave their hosts, when there is so little that it matters which goes
// where. This is bin packing with an order: a copy is made before the old one is freed, so each step must fit
// into what the steps before it have left. journal/making-room.md gives the reasons.
//
// It tries many packings, with choices drawn from a fixed seed, and keeps the cheapest. So the same problem
// always has the same answer, the work is bounded, and a packing that exists may be missed.

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

namespace perch::controller {

// Hosts and copies are known by their places in these lists.
struct PackingProblem {
  struct Copy {
    int64_t bytes = 0;
    std::optional<size_t> host;  // none if it must leave; otherwise it moves only to make room
    std::optional<size_t> twin;  // the customer's other copy, which must be on another host
    int64_t price = 0;           // of moving it
  };

  std::vector<int64_t> free_bytes;  // of each host
  std::vector<Copy> copies;

  // What putting the copy on that host adds to its price. None if it may not go there, room or no room.
  std::function<std::optional<int64_t>(size_t copy, size_t host)> surcharge;
};

struct PackingStep {
  size_t copy = 0;
  size_t host = 0;
};

// Steps that give every copy a host. None moves twice.
std::optional<std::vector<PackingStep>> pack(const PackingProblem& problem);

}  // namespace perch::controller
