#pragma once

// The addresses and numbers inside the VXLAN networks. Every customer uses the same ones on its circuits.

#include "lab/model/plan.h"

namespace perch::lab {

inline constexpr uint32_t kProviderAs = 64500;
inline constexpr uint32_t kCoreAs = 64499;  // of the ASBRs
inline constexpr Vni kBackboneVni{1};       // between the sites' reflector switches
inline constexpr Vni kCoreVni{100};
inline constexpr uint32_t kQinqVni = 199;
inline constexpr uint32_t kFirstVlanVni = 200;
inline constexpr Vni kFirstCircuitVni{1000};

// --- The core circuit: 100.(64 + site).0.0/16, with the sandboxes in its upper half.

constexpr Ipv4Address core_address(uint32_t site, uint32_t host) {
  return {0x64400000 + (site << 16) + host};
}
constexpr uint32_t site_of(Ipv4Address address) { return (address.value - core_address(0, 0).value) >> 16; }
inline constexpr uint32_t kFirstSandboxHost = 0x8001;

constexpr Ipv4Address reflector_address(uint32_t site, PeerIndex reflector) {
  return core_address(site, 1 + reflector);
}

// A site's borders are numbered by pair, and within that as the reflectors are.
constexpr Ipv4Address border_address(uint32_t site, uint32_t border) {
  return core_address(site, 11 + border);
}
inline std::string border_name(uint32_t border) {
  const std::string pair = border < kBorders ? "" : std::to_string(border / kBorders + 1);
  return fmt::format("border:{}{}", pair, border % kBorders == 0 ? 'a' : 'b');
}

// Toward the borders, each shard plays a reflector or an ASBR at an address of its own.
constexpr Ipv4Address backbone_reflector_address(uint32_t site, uint32_t shard, PeerIndex reflector) {
  return core_address(site, 0x100 + shard * kReflectors + reflector);
}

constexpr Ipv4Address foreign_reflector_address(uint32_t site, PeerIndex reflector) {
  return core_address(site, 11 + kMaxBorderPairs * kBorders + reflector);
}

inline Ipv4Address sandbox_address(const CustomerPlan& customer) {
  return core_address(customer.name.site, kFirstSandboxHost + customer.in_site);
}

constexpr MacAddress make_mac(uint8_t kind, uint32_t number) {
  return {{0x02, kind, static_cast<uint8_t>(number >> 24), static_cast<uint8_t>(number >> 16),
           static_cast<uint8_t>(number >> 8), static_cast<uint8_t>(number)}};
}

inline MacAddress sandbox_mac(const CustomerPlan& customer) { return make_mac(0x1a, customer.index); }
constexpr MacAddress peer_mac(PeerIndex peer) { return make_mac(0x1b, peer); }
constexpr MacAddress backbone_reflector_mac(uint32_t shard, PeerIndex reflector) {
  return make_mac(0x1c, shard * kReflectors + reflector);
}
constexpr MacAddress foreign_reflector_mac(PeerIndex reflector) { return make_mac(0x2c, reflector); }

inline std::optional<uint32_t> number_in(const MacAddress& mac, uint8_t kind) {
  return mac.octets[0] == 0x02 && mac.octets[1] == kind ? std::optional(load_be<uint32_t>(&mac.octets[2]))
                                                        : std::nullopt;
}

inline std::optional<CustomerIndex> customer_with_mac(const MacAddress& mac) { return number_in(mac, 0x1a); }
inline std::optional<PeerIndex> peer_with_mac(const MacAddress& mac) { return number_in(mac, 0x1b); }

// --- VPN numbers. A route target and a distinguisher are written kProviderAs:number.

// Those that cross a shard's ASBRs are one range.
inline constexpr uint32_t kTargetsOfAShard = 10'000'000;
constexpr uint32_t first_target_of_asbrs(uint32_t shard) { return (1 + shard) * kTargetsOfAShard; }

inline uint32_t target_number(const CustomerPlan& customer) {
  return (customer.behind_asbrs ? first_target_of_asbrs(customer.shard) : 0) + 1 + customer.vpn.front();
}
// Beyond those that any of the lab's sites gives its borders, which are from 4,095 times its number on.
inline uint32_t sandbox_label(const CustomerPlan& customer) { return 200'000 + customer.index; }
// From the range of its site's number, which every release takes without being told that it is free.
inline uint32_t distinguisher_number(const CustomerPlan& customer) {
  return 1U << 31 | customer.name.site << 23 | (1 + customer.index);
}

// Those of the far PE, which the reflectors stand for.
inline uint32_t backbone_distinguisher_number(const CustomerPlan& customer) {
  return 1'000'000 + customer.index;
}
// The target of the backbone's routes.
inline uint32_t backbone_target_number(const CustomerPlan& customer) {
  return customer.behind_borders && customer.internet_of ? 2'000'000 + *customer.internet_of
                                                         : target_number(customer);
}
// That of a group with `one_vpn`, in one site. No reflector asks for it.
inline uint32_t group_target_number(const CustomerPlan& customer) {
  return 3'000'000 + customer.index - customer.name.number;
}
inline uint32_t backbone_label(const CustomerPlan& customer) { return 500'000 + customer.index; }
// Each ASBR has labels of its own.
inline uint32_t asbr_label(const CustomerPlan& customer, PeerIndex asbr) {
  return backbone_label(customer) + asbr * 250'000;
}

constexpr uint64_t route_target(uint32_t number) { return 2ull << 48 | uint64_t{kProviderAs} << 32 | number; }
constexpr uint64_t distinguisher(uint32_t number) { return uint64_t{kProviderAs} << 32 | number; }

// --- Customer circuits: 10.x.y.0/24 and fd00:0:0:xy::/64 for router number xy.

enum class End : uint8_t { sandbox = 1, peer = 2 };

inline IpAddress circuit_address(Family family, PeerIndex router, End end) {
  const uint32_t number = router - kReflectors;
  if (family == Family::ipv4) return IpAddress::from({10u << 24 | number << 8 | raw(end)});
  IpAddress address{Family::ipv6, {0xfd}};
  store_be(&address.octets[6], static_cast<uint16_t>(number));
  address.octets[15] = raw(end);
  return address;
}

// A site's circuits are numbered from zero. Next ones differ in their innermost tag alone.
inline constexpr uint32_t kVlansInTrunk = 4000;
inline CircuitKey key_of_circuit(uint32_t number, uint32_t tags) {
  const auto vlan = static_cast<uint16_t>(1 + number % kVlansInTrunk);
  const auto trunk = static_cast<uint16_t>(number / kVlansInTrunk);
  if (tags == 0) return CircuitKey{raw(kFirstCircuitVni) + number};
  return tags == 1 ? circuit_key(kFirstVlanVni + trunk, vlan)
                   : circuit_key(kQinqVni, 1 + trunk, vlan, VlanProtocol::dot1ad);
}

// UINT32_MAX if no number gives that key.
inline uint32_t number_of_circuit(CircuitKey key) {
  const uint32_t tags = tag_bytes_of(key) / kVlanTagBytes;
  if (tags == 0) return raw(key) - raw(kFirstCircuitVni);
  const uint32_t number = tags == 1 ? (perch::vni_of(key) - kFirstVlanVni) * kVlansInTrunk + vlan_of(key) - 1
                                    : (vlan_of(key) - 1) * kVlansInTrunk + inner_vlan_of(key) - 1;
  return key_of_circuit(number, tags) == key ? number : UINT32_MAX;
}

inline Vni vni_of(const CustomerPlan& customer, PeerIndex peer) {
  if (is_reflector(peer)) return kCoreVni;
  return key_of_circuit(number_of_circuit(customer.first_vni) + peer - kReflectors, customer.tags);
}

// --- Sessions.

constexpr uint32_t peer_as(PeerIndex peer) {
  if (is_reflector(peer)) return kProviderAs;
  return peer % 4 == 3 || peer > 300 ? 4'200'000'000 + peer : 64600 + peer;
}

inline bool carries(const CustomerPlan& customer, Family family) {
  return family == Family::ipv4 || customer.ipv6 > 0;
}

// Every other router of a customer with IPv6 routes holds its session over IPv6.
inline Family transport_of(const CustomerPlan& customer, PeerIndex peer) {
  return !is_reflector(peer) && customer.ipv6 > 0 && peer % 2 == 1 ? Family::ipv6 : Family::ipv4;
}

// On the core circuit both ends have IPv4 addresses only.
inline IpAddress address_of(const CustomerPlan& customer, PeerIndex peer, End end, Family family) {
  if (!is_reflector(peer)) return circuit_address(family, peer, end);
  return IpAddress::from(end == End::sandbox ? sandbox_address(customer)
                                             : reflector_address(customer.name.site, peer));
}

inline std::string md5_password(const CustomerPlan& customer, PeerIndex router) {
  return fmt::format("secret-{}-{}", customer.index, router);
}

inline constexpr uint8_t kBfdMultiplier = 3;
inline constexpr Duration kAsbrsBfdInterval = 300ms;

// --- Config markers: 198.18.0.0/15 (RFC 2544) holds one host route for each version.

inline constexpr uint32_t kFirstMarker = 0xc6120000;
inline constexpr uint32_t kMarkers = 1 << 17;

// Every fourth change also edits a policy, which shows as this community on the marker.
constexpr uint32_t marker_community(uint32_t version) { return 65003u << 16 | version / 4; }

}  // namespace perch::lab
