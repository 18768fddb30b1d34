#pragma once

// What a customer uses of its limits on routes and memory. It is known only during a slice of work.

#include "routing/table.h"

namespace perch::bgp {

// How routes from the backbone count toward the limit on routes, the strictest way first.
enum class BackboneRoutes : uint8_t {
  with_routers,  // they are of the customer's own tenant
  by_pe,         // nobody may use up another tenant's room, so each PE has the whole limit; see shed_pes.h
  not_at_all,    // an Internet gateway's, which the customers' public prefixes bound
};
BackboneRoutes backbone_routes_of(const config::Customer& customer);

struct Budget {
  uint64_t routes = 0;
  uint64_t memory_bytes = 0;
  uint64_t free_queue_bytes = 0;   // so much of what waits to be sent does not count
  int64_t other_memory_bytes = 0;  // what the sandbox has allocated beyond Table::memory_bytes()
  bool is_cut_by_host = false;     // `memory_bytes` is what a full host allows, and not the customer's limit
  BackboneRoutes backbone_routes = BackboneRoutes::with_routers;
  uint64_t paths_of_a_pe = UINT64_MAX;  // each session to the backbone brings a copy of its routes
};

class Usage {
 public:
  Usage(const routing::Table& table, const Budget& budget)
      : budget_(budget),
        of_routers_(table.routes()),
        of_backbone_(of_routers_),
        queued_bytes_(table.queued_bytes()) {
    if (budget.backbone_routes != BackboneRoutes::with_routers) {
      of_routers_ -= table.backbone_routes();
      of_backbone_ = 0;
    }
    const auto free = static_cast<int64_t>(std::min(queued_bytes_, budget.free_queue_bytes));
    memory_bytes_ =
        std::max<int64_t>(static_cast<int64_t>(table.memory_bytes()) + budget.other_memory_bytes - free, 0);
  }

  [[nodiscard]] bool has_room_for(uint64_t bytes) const {
    return memory_bytes_ + bytes <= budget_.memory_bytes;
  }
  [[nodiscard]] bool is_over() const { return is_over_for(true) || is_over_for(false); }
  [[nodiscard]] bool is_over_for(bool backbone) const {
    return (backbone ? of_backbone_ : of_routers_) > budget_.routes || !has_room_for(0);
  }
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
    return of_routers_ > std::max(budget_.routes, before.of_routers_) ||
           of_backbone_ > std::max(budget_.routes, before.of_backbone_) ||
           (memory_bytes_ > std::max(budget_.memory_bytes, before.memory_bytes_) && !is_over_by_queues());
  }

 private:
  Budget budget_;
  uint64_t of_routers_;  // the routes that count against each side
  uint64_t of_backbone_;
  uint64_t queued_bytes_;
  uint64_t memory_bytes_;
};

}  // namespace perch::bgp
