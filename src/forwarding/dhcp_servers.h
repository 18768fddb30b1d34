#pragma once

#include "forwarding/interfaces.h"

namespace perch::forwarding {

// Those to which any circuit relays, each once.
inline std::vector<IpAddress> dhcp_servers_of(const Interfaces& interfaces) {
  std::vector<IpAddress> servers;
  for (const Interface& interface : interfaces.all()) {
    if (interface.relays_dhcp)
      std::ranges::copy(interface.circuit->unpack().dhcp_relay, std::back_inserter(servers));
  }
  std::ranges::sort(servers);
  return {servers.begin(), std::ranges::unique(servers).begin()};
}

}  // namespace perch::forwarding
