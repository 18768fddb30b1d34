#pragma once

// What the gate's table has lately said of some addresses. A replacement lacks the last routes, so while its
// gate has any, these go before the sandbox's own table. They are no part of its state.

#include <absl/container/node_hash_map.h>

#include "fib/update.h"
#include "routing/route.h"

namespace perch::forwarding {

class GateRoutes {
 public:
  struct Route {
    std::optional<Prefix> prefix;
    std::vector<routing::NextHop> next_hops;
    bool is_last = false;
    Time told_at{};
  };

  void add(Time now, const fib::Lookup& lookup);

  // `sender` is the PE that the packet has come from, if any. The result lasts until the next add().
  [[nodiscard]] const Route* find(Time now, const IpAddress& address, Ipv4Address sender) const;
  [[nodiscard]] bool knows_pe(Time now, Ipv4Address pe) const { return find(now, {}, pe) != nullptr; }

 private:
  using Routes = absl::node_hash_map<std::pair<IpAddress, Ipv4Address>, Route>;

  Routes newer_;
  Routes older_;  // forgotten when the newer ones have filled their room
};

}  // namespace perch::forwarding
