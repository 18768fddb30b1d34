#pragma once

#include "base/address.h"
#include "lab/fleet/workspace.h"

namespace perch::lab {

// Moves this process to a network of its own, where it may change the firewall without being root. It comes
// before any thread.
Result<> enter_own_network();

// One for XDP has a card's jumbo MTU, and a queue for each CPU, so that a frame stays on the CPU that made
// it.
enum class VethKind : uint8_t { plain, for_xdp };

// Makes a network namespace that has `address`, and routes between it and ours.
//
// etcd cannot be told which address to connect from. On a shared loopback all members would seem to be
// 127.0.0.1, and a firewall could not part them.
Result<runtime::Descriptor> make_network_for(Ipv4Address address, const Workspace& workspace,
                                             VethKind kind = VethKind::plain);

// The veth that leads there: its name at our end, and the MAC addresses of both.
std::string device_toward(Ipv4Address address);
inline constexpr MacAddress kOurVethMac{{0x02, 0x1c, 0, 0, 0, 1}};
inline constexpr MacAddress kTheirVethMac{{0x02, 0x1c, 0, 0, 0, 2}};

}  // namespace perch::lab
