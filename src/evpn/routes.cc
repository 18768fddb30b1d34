#include "evpn/routes.h"

#include "bgp/as_path.h"
#include "bgp/encapsulation.h"

namespace perch::evpn {
namespace {

using bgp::add_attribute;
using config::ExtendedCommunity;
using Type = bgp::AttributeType;

constexpr uint8_t kMacRouteType = 2;
constexpr uint8_t kFloodRouteType = 3;
constexpr size_t kSegmentIdBytes = 10;
constexpr size_t kEthernetTagBytes = 4;
constexpr uint8_t kMacBits = 48;
constexpr uint8_t kIngressReplication = 6;  // RFC 6514, 5

constexpr uint16_t kVxlanTunnelType = 8;               // RFC 8365, 5.1.3
constexpr config::ExtendedType kMobilityType{0x0600};  // RFC 7432, 7.7
constexpr uint64_t kStaticFlag = uint64_t{1} << 40;

// Without the Router and Override flags (RFC 9047), a leaf's answers would make hosts drop their default
// route.
constexpr ExtendedCommunity kIpv6Router{0x0608'0300'0000'0000};

constexpr ExtendedCommunity community(config::ExtendedType type, uint64_t value) {
  return ExtendedCommunity{uint64_t{raw(type)} << 48 | value};
}

// An AS number of four bytes gives its lower two, as in FRR.
ExtendedCommunity target_by(const config::EvpnTarget& rule, config::Asn peer_asn, uint32_t vni) {
  constexpr config::ExtendedType kTwoByteAsTarget{0x0002};
  constexpr uint32_t kVxlanService = 1 << 28;
  const uint64_t asn = static_cast<uint16_t>(rule.asn.value_or(peer_asn));
  const uint32_t number = rule.form == config::TargetForm::rfc8365 ? kVxlanService | vni : vni;
  return rule.target.value_or(community(kTwoByteAsTarget, asn << 32 | number));
}

// VTEP:VNI, which is the same after a restart. That form has 16 bits for the number, so the VNI's high byte
// goes into the address's.
void write_rd(Appender& out, Ipv4Address vtep, uint32_t vni) {
  out.u16(1);
  out.u32(vtep.value ^ (vni >> 16 << 24));
  out.u16(static_cast<uint16_t>(vni));
}

void write_vni(auto& out, uint32_t vni) {
  out.u8(static_cast<uint8_t>(vni >> 16));
  out.u16(static_cast<uint16_t>(vni));
}

void write_route(Buffer& buffer, Ipv4Address vtep, const Route& route) {
  Appender out(buffer);
  out.u8(route.kind == Route::Kind::flood ? kFloodRouteType : kMacRouteType);
  out.u8(0);
  const size_t start = buffer.size();
  write_rd(out, vtep, route.vni);
  if (route.kind == Route::Kind::flood) {
    out.extend(kEthernetTagBytes);
    out.u8(address_bits(Family::ipv4));
    out.u32(vtep.value);
  } else {
    const Bytes ip = route.kind == Route::Kind::mac_ip ? route.ip.bytes() : Bytes();
    out.extend(kSegmentIdBytes + kEthernetTagBytes);
    out.u8(kMacBits);
    out.bytes(route.mac.octets);
    out.u8(static_cast<uint8_t>(8 * ip.size()));
    out.bytes(ip);
    write_vni(out, route.vni);
  }
  buffer[start - 1] = static_cast<uint8_t>(buffer.size() - start);
}

// MP_REACH_NLRI or MP_UNREACH_NLRI, which is to come first (RFC 7606, 5.1).
Buffer multiprotocol_attribute(Type type, Ipv4Address vtep, std::span<const Route> routes) {
  Buffer value;
  Appender out(value);
  out.u16(afi_number(bgp::AfiSafi::evpn));
  out.u8(safi_number(bgp::AfiSafi::evpn));
  if (type == Type::mp_reach) {
    out.u8(sizeof vtep.value);
    out.u32(vtep.value);
    out.u8(0);
  }
  for (const Route& route : routes) write_route(value, vtep, route);
  Buffer attribute;
  add_attribute(attribute, type, value.size()).bytes(value);
  return attribute;
}

void add_update(Buffer& out, Bytes attributes) {
  bgp::MessageWriter message(out, bgp::MessageType::update);
  message.u16(0);
  message.u16(static_cast<uint16_t>(attributes.size()));
  message.bytes(attributes);
}

void add_communities(Buffer& attributes, const Origin& origin, const Route& route, uint32_t sequence) {
  std::vector<ExtendedCommunity> communities = route_targets_of(origin, route.vni);
  communities.push_back(community(bgp::kEncapsulationType, kVxlanTunnelType));
  if (sequence != 0) communities.push_back(community(kMobilityType, sequence));
  if (route.ip.family == Family::ipv6) communities.push_back(kIpv6Router);
  Writer value = add_attribute(attributes, Type::extended_communities, sizeof(uint64_t) * communities.size());
  for (const ExtendedCommunity each : communities) value.u64(raw(each));
}

std::optional<MacRoute> read_mac_route(Reader in) {
  MacRoute route{config::RouteDistinguisher{in.u64()}};
  in.skip(kSegmentIdBytes + kEthernetTagBytes);
  if (in.u8() != kMacBits) return std::nullopt;
  std::ranges::copy(in.take(route.mac.octets.size()), route.mac.octets.begin());
  if (const uint8_t bits = in.u8(); bits != 0) {
    const Family family = bits == address_bits(Family::ipv4) ? Family::ipv4 : Family::ipv6;
    if (bits != address_bits(family)) return std::nullopt;
    route.ip = IpAddress::from(family, in.take(address_bytes(family)));
  }
  route.vni = uint32_t{in.u8()} << 16;
  route.vni |= in.u16();
  return in.ok() ? std::optional(route) : std::nullopt;
}

// False if the routes cannot be told apart. A route that is malformed within its own length is skipped.
bool read_multiprotocol(const bgp::Attribute& attribute, Update& update) {
  Reader in(attribute.value);
  const uint16_t afi = in.u16();
  if (bgp::afi_safi(afi, in.u8()) != bgp::AfiSafi::evpn) return in.ok();
  const bool announces = attribute.type == Type::mp_reach;
  if (announces) {
    const Bytes next_hop = in.take(in.u8());
    if (next_hop.size() == address_bytes(Family::ipv4)) update.vtep = {Reader(next_hop).u32()};
    in.skip(1);
  }
  while (!in.empty()) {
    const uint8_t type = in.u8();
    const Reader fields(in.take(in.u8()));
    if (const auto route = type == kMacRouteType ? read_mac_route(fields) : std::nullopt)
      (announces ? update.announced : update.withdrawn).push_back(*route);
  }
  return in.ok();
}

// Nothing if the attribute is malformed.
std::optional<uint32_t> read_sequence(Bytes communities) {
  uint32_t sequence = 0;
  Reader in(communities);
  while (!in.empty()) {
    const uint64_t each = in.u64();
    if (config::type_of(ExtendedCommunity{each}) != kMobilityType) continue;
    sequence = std::max(sequence, (each & kStaticFlag) != 0 ? UINT32_MAX : static_cast<uint32_t>(each));
  }
  return in.ok() ? std::optional(sequence) : std::nullopt;
}

}  // namespace

std::vector<ExtendedCommunity> route_targets_of(const Origin& origin, uint32_t vni) {
  std::vector<ExtendedCommunity> targets;
  for (const config::EvpnTarget& rule : origin.targets) {
    if (rule.first_vni <= vni && vni <= rule.last_vni)
      targets.push_back(target_by(rule, origin.peer_asn, vni));
  }
  if (targets.empty()) targets.push_back(target_by({}, origin.peer_asn, vni));
  return targets;
}

void encode_announcement(Buffer& out, const Origin& origin, std::span<const Route> routes,
                         uint32_t sequence) {
  const bool is_internal = origin.asn == origin.peer_asn;
  routing::AsPath path;
  if (!is_internal) path.prepend(origin.asn);

  Buffer attributes = multiprotocol_attribute(Type::mp_reach, origin.vtep, routes);
  add_attribute(attributes, Type::origin, 1).u8(0);
  bgp::encode_as_path(attributes, Type::as_path, path, origin.four_byte_as);
  if (is_internal) add_attribute(attributes, Type::local_pref, 4).u32(routing::kDefaultLocalPref);
  add_communities(attributes, origin, routes.front(), sequence);
  if (!origin.four_byte_as && bgp::needs_four_bytes(path))
    bgp::encode_as_path(attributes, Type::as4_path, path, /*four_byte_as=*/true);
  if (routes.front().kind == Route::Kind::flood) {
    Writer tunnel = add_attribute(attributes, bgp::kOptional | bgp::kTransitive, Type::pmsi_tunnel, 9);
    tunnel.u8(0);
    tunnel.u8(kIngressReplication);
    write_vni(tunnel, routes.front().vni);
    tunnel.u32(origin.vtep.value);
  }
  add_update(out, attributes);
}

void encode_withdrawal(Buffer& out, Ipv4Address vtep, std::span<const Route> routes) {
  add_update(out, multiprotocol_attribute(Type::mp_unreach, vtep, routes));
}

bgp::Decoded<Update> decode_update(Bytes body) {
  Reader message(body);
  message.skip(message.u16());
  const Bytes attributes = message.take(message.u16());
  Update update;
  Reader in(attributes);
  while (!in.empty()) {
    const bgp::Attribute attribute = bgp::read_attribute(in);
    const bool has_routes = attribute.type == Type::mp_reach || attribute.type == Type::mp_unreach;
    if (has_routes && !read_multiprotocol(attribute, update))
      return bgp::Notification{bgp::ErrorCode::optional_attribute_error};
  }
  if (!message.ok() || !in.ok()) return bgp::Notification{bgp::ErrorCode::malformed_attribute_list};

  const auto sequence = read_sequence(bgp::find_attribute(attributes, Type::extended_communities));
  update.sequence = sequence.value_or(0);
  if (!sequence || update.vtep == Ipv4Address{}) {
    update.withdrawn.insert(update.withdrawn.end(), update.announced.begin(), update.announced.end());
    update.announced.clear();
  }
  return update;
}

}  // namespace perch::evpn
