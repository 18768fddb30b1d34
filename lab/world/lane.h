#pragma once

// An equal part of the load of a shard that has more than one thread can send and check, as one busy customer
// may. A shard's lanes run side by side, and only while the rest of the shard waits. They read its customers,
// and write nothing but their own ledgers.

#include "lab/world/inlet.h"

namespace perch::lab {

struct Lane {
  Lane(const Plan& plan, uint32_t its_number, const std::vector<Customer*>& customers,
       std::deque<CoreRouter>& core_routers)
      : number(its_number),
        recorder(plan),
        traffic(plan, number, customers, switches, recorder),
        inlet(plan, customers, core_routers, traffic, recorder, Inlet::Learning::deferred) {}

  void poll(Time now) {
    traffic.poll(now);
    for (const auto& each : switches) each->flush();
  }

  uint32_t number;  // see Plan::shards_of_lanes()
  Switches switches;
  Recorder recorder;
  Traffic traffic;
  Inlet inlet;
};

}  // namespace perch::lab
