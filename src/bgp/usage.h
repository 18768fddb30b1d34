#pragma once

// What a customer uses of its limits on routes and memory. It is known only during a slice of work.

#include "routing/table.h"

namespace perch::bgp {

struct Budget {
  uint64_t routes = 0;
  uint64_t memory_bytes = 0;
  uint64_t free_queue_bytes = 0;   // so much of what waits to be sent does not count
  int64_t other_memory_bytes = 0;  // what the sandbox has allocated beyond Table::memory_bytes()
  bool is_cut_by_host = false;     // `memory_bytes` is what a full host allows, and not the customer's limit
};

class Usage {
 public:
  Usage(const routing::Table& table, const Budget& budget)
      : budget_(budget), routes_(table.routes()), queued_bytes_(table.queued_bytes()) {
    const auto free = static_cast<int64_t>(std::min(queued_bytes_, budget.free_queue_bytes));
    memory_bytes_ =
        std::max<int64_t>(static_cast<int64_t>(table.memory_bytes()) + budget.other_memory_bytes - free, 0);
  }

  [[nodiscard]] bool has_room_for(uint64_t bytes) const {
    return memory_bytes_ + bytes <= budget_.memory_bytes;
  }
  [[nodiscard]] bool is_over() const { return routes_ > budget_.routes || !has_room_for(0); }
  [[nodiscard]] bool is_over_by_host() const { return budget_.is_cut_by_host && !has_room_for(0); }
  // Beyond the customer's own limit.
  [[nodiscard]] uint64_t excess_memory_bytes() const {
    return budget_.is_cut_by_host || has_room_for(0) ? 0 : memory_bytes_ - budget_.memory_bytes;
  }
  // The excess is for the peers that are slow to read to answer for, and not for those that send.
  [[nodiscard]] bool is_over_by_queues() const {
    return !has_room_for(0) && queued_bytes_ > budget_.free_queue_bytes;
  }
  // It has grown since, beyond a limit, and not by its queues.
  [[nodiscard]] bool has_overstepped_since(const Usage& before) const {
    return routes_ > std::max(budget_.routes, before.routes_) ||
           (memory_bytes_ > std::max(budget_.memory_bytes, before.memory_bytes_) && !is_over_by_queues());
  }

 private:
  Budget budget_;
  uint64_t routes_;
  uint64_t queued_bytes_;
  uint64_t memory_bytes_;
};

}  // namespace perch::bgp
