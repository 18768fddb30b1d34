#pragma once

// What one peer holds of a table, in five bits a route. Attributes are judged when they arrive and not kept.

#include <bit>

#include "lab/model/table.h"

namespace perch::lab {

class RouteBits {
 public:
  // Sixty-four routes, a bit each.
  struct Block {
    uint64_t wanted = 0;  // the model says that the peer should hold it
    uint64_t held = 0;
    uint64_t exact = 0;  // held with the attributes that it should have now
    uint64_t stale = 0;  // held from an earlier session
    uint64_t owed = 0;   // it was changed, and the peer has yet to hear

    [[nodiscard]] uint64_t wrong() const { return (held & (~exact | stale)) | (~held & wanted); }
    void forget(uint64_t routes) { held &= ~routes, exact &= ~routes, stale &= ~routes; }
  };

  struct Counts {
    int64_t held = 0;
    int64_t stale = 0;
    int64_t wrong = 0;
    int64_t missing = 0;  // wrong, and not just waiting for a change that is under way
  };

  explicit RouteBits(uint32_t routes) : blocks_((routes + 63) / 64) {}

  [[nodiscard]] const Counts& counts() const { return counts_; }
  [[nodiscard]] bool test(RouteIndex route, uint64_t Block::*bit) const {
    return (blocks_[route / 64].*bit >> route % 64 & 1) != 0;
  }
  [[nodiscard]] bool is_wrong(RouteIndex route) const {
    return (blocks_[route / 64].wrong() >> route % 64 & 1) != 0;
  }

  // Calls `change(block, mask)`, where the mask selects the route.
  template <class Change>
  void edit(RouteIndex route, Change&& change) {
    Block& block = blocks_[route / 64];
    count(block, -1);
    change(block, uint64_t{1} << route % 64);
    count(block, 1);
  }

  // Calls `change(block, mask, first route of the block)` for each block that the range touches.
  template <class Change>
  void edit(RouteRange range, Change&& change) {
    for (RouteIndex first = range.begin / 64 * 64; first < range.end; first += 64) {
      uint64_t mask = ~uint64_t{0};
      if (range.begin > first) mask &= mask << (range.begin - first);
      if (range.end < first + 64) mask &= (uint64_t{1} << (range.end - first)) - 1;
      edit(first, [&](Block& block, uint64_t) { change(block, mask, first); });
    }
  }

  [[nodiscard]] std::optional<RouteIndex> first_wrong() const {
    for (size_t i = 0; i < blocks_.size(); ++i) {
      if (const uint64_t wrong = blocks_[i].wrong())
        return i * 64 + static_cast<size_t>(std::countr_zero(wrong));
    }
    return std::nullopt;
  }

  template <class Visit>
  static void for_each(uint64_t routes, RouteIndex first, Visit&& visit) {
    for (; routes != 0; routes &= routes - 1) visit(first + static_cast<uint32_t>(std::countr_zero(routes)));
  }

 private:
  void count(const Block& block, int sign) {
    counts_.held += sign * std::popcount(block.held);
    counts_.stale += sign * std::popcount(block.stale);
    counts_.wrong += sign * std::popcount(block.wrong());
    counts_.missing += sign * std::popcount(block.wrong() & ~block.owed);
  }

  std::vector<Block> blocks_;
  Counts counts_;
};

}  // namespace perch::lab
