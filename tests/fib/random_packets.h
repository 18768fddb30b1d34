#pragma once

// Configs and packets that a fuzzer's input chooses. They draw on few addresses and ports, so that they meet.

#include "config/site.h"
#include "gate.h"
#include "wire/tagged_frame.h"

namespace perch::fib {

class Choices {
 public:
  explicit Choices(Bytes input) : in_(input) {}

  [[nodiscard]] bool are_left() const { return !in_.empty(); }
  uint8_t byte() { return in_.u8(); }
  size_t below(size_t n) { return byte() % n; }
  bool one_in(size_t n) { return below(n) == n - 1; }

  template <class T>
  T among(std::initializer_list<T> options) {
    return options.begin()[below(options.size())];
  }

  Family family() { return among({Family::ipv4, Family::ipv4, Family::ipv6}); }
  uint16_t port() { return among<uint16_t>({9, 53, 1000, 1001, wire::kMplsInUdpPort}); }
  uint8_t protocol() { return among<uint8_t>({17, 17, 17, 6, 1, 58, 132, 47, 0, 43, 44, 51, 60}); }
  Ipv4Address its_switch() { return among({kSwitch, kSwitch, kSwitch, kOtherSwitch}); }

  // Gateways, the reflector, other sandboxes of the site, and far PEs.
  Ipv4Address pe() {
    return {among({0x64400001U, 0x64400003U, 0xcb007101U}) + static_cast<uint32_t>(below(3))};
  }

  // Circuit n has 10.0.n.1/24 and 2001:db8:0:n::1/64.
  static IpAddress on_circuit(Family family, size_t circuit, size_t host) {
    return test::ip(family == Family::ipv4 ? fmt::format("10.0.{}.{}", circuit, host)
                                           : fmt::format("2001:db8:0:{}::{}", circuit, host));
  }

  IpAddress address(Family family) {
    if (one_in(24)) {
      return test::ip(
          family == Family::ipv4
              ? among({"0.1.2.3", "127.0.0.1", "169.254.0.1", "224.0.0.5", "255.255.255.255", "240.0.0.1"})
              : among({"::1", "::ffff:10.0.0.2", "fe80::1", "febf::1", "fec0::1", "ff02::1"}));
    }
    if (family == Family::ipv4 && one_in(12)) return IpAddress::from(pe());
    const size_t circuit = below(kCircuits);
    IpAddress address = on_circuit(family, circuit, among({1, 2, 2, 3, 3, 4}));
    for (size_t flips = below(3); flips > 0; --flips) {
      const size_t bit = 8 + below(address_bits(family) - 8);
      address.octets[bit / 8] ^= 0x80 >> bit % 8;
    }
    return address;
  }

  Prefix prefix(Family family) {
    const IpAddress within = address(family);
    return Prefix{within, static_cast<uint8_t>(below(address_bits(family) + 1))}.network();
  }

  static constexpr size_t kCircuits = 3;

 private:
  Reader in_;
};

inline constexpr Vni kCore{1};
inline constexpr config::ExtendedCommunity kTarget{0x0002fbf400000007};

// In some configs; they may be gateways too.
inline constexpr std::array<Ipv4Address, 2> kAsbrs{{{0x64400001}, {0x64400002}}};

// All are in one VNI, so that only their tags tell them apart.
inline constexpr std::array<CircuitKey, Choices::kCircuits> kCircuitKeys{
    kWest, circuit_key(vni_of(kWest), 7), circuit_key(vni_of(kWest), 7, 20, VlanProtocol::dot1ad)};

inline config::Acl choose_acl(Choices& any, std::string name) {
  config::Acl acl{std::move(name)};
  for (size_t rules = any.below(4); rules > 0; --rules) {
    config::AclRule& rule = acl.rules.emplace_back();
    rule.action = any.among({config::AclAction::permit, config::AclAction::deny});
    if (any.one_in(3)) rule.source = any.prefix(any.family());
    if (any.one_in(3)) rule.destination = any.prefix(any.family());
    if (any.one_in(2)) rule.protocol = any.protocol();
    if (any.one_in(3)) rule.source_port = {53, any.port()};
    if (any.one_in(3)) rule.destination_port = {any.port(), 1000};
  }
  if (!any.one_in(4)) acl.rules.emplace_back();
  return acl;
}

inline config::Router choose_config(Choices& any) {
  config::Router router = config_of(1);
  config::Core& core = router.site.core;
  core.mtu = any.among<uint16_t>({9000, 1500});
  if (any.one_in(2)) core.switches.push_back({kOtherSwitch, 4790});
  for (uint32_t gateways = any.below(3); gateways > 0; --gateways)
    core.gateways.push_back({0x64400000 + gateways});
  if (any.one_in(2)) core.remote_subnets = {test::prefix("203.0.113.0/31")};
  router.site.reflectors = {{0x64400003}};
  router.site.borders.emplace().addresses = {{0x64400004}, {0x64400005}};
  for (const Ipv4Address asbr : kAsbrs) {
    if (any.one_in(3)) continue;
    const config::ExtendedCommunity target{raw(kTarget) + (any.one_in(6) ? 1 : 0)};
    router.site.borders->peers.push_back(
        {.address = asbr, .role = config::PeerRole::asbr, .asn = 64600, .targets = {{target, target}}});
  }
  config::Customer& customer = router.customer;
  customer.vpn.import_targets = customer.vpn.export_targets = {kTarget};
  customer.vpn.external = !any.one_in(6);
  for (int count = any.byte() % 4; count > 0; --count)
    customer.public_prefixes.push_back(any.prefix(any.family()));
  if (any.one_in(3)) customer.vpn.tunnel_sources = {test::prefix("203.0.113.2/31")};
  customer.max_paths = any.among<uint8_t>({4, 2, 1});
  if (customer.max_paths == 2) customer.vpn.shared_targets = {{kTarget, {"partner"}}};
  customer.limits.data_pps = any.one_in(6) ? 50 : 0;
  customer.acls = {choose_acl(any, "a"), choose_acl(any, "b")};
  for (size_t prefixes = any.below(3); prefixes > 0; --prefixes)
    customer.public_prefixes.push_back(any.prefix(any.family()));
  customer.circuits.clear();
  for (uint32_t n = 0; n < Choices::kCircuits; ++n) {
    if (any.one_in(10)) continue;
    config::Circuit& circuit = customer.circuits.emplace_back();
    circuit.vni = kCircuitKeys[n];
    circuit.switches = {{kSwitch, 4789}};
    if (any.one_in(2)) circuit.switches.push_back({kOtherSwitch, 4790});
    circuit.addresses = {{Choices::on_circuit(Family::ipv4, n, 1), 24},
                         {Choices::on_circuit(Family::ipv6, n, 1), 64}};
    circuit.mtu = any.among<uint16_t>({1500, 1400, 9000});
    circuit.acl_in = any.among({"", "", "a", "b"});
    circuit.acl_out = any.among({"", "", "a", "b"});
    circuit.urpf =
        any.among({config::Urpf::off, config::Urpf::off, config::Urpf::loose, config::Urpf::strict});
    circuit.rate_kbps = any.one_in(6) ? 40 : 0;
    circuit.rate_out_kbps = any.one_in(4) ? 20 : 0;
    if (!any.one_in(3)) continue;
    circuit.priority = {{config::kEfDscp, any.among<uint8_t>({0, 34, 48})}, any.among<uint32_t>({0, 5, 20})};
  }
  if (any.one_in(2)) customer.static_routes = {{any.prefix(any.family()), {}}};
  return router;
}

// Extension headers, ports, or an ICMP message that quotes another packet.
inline Buffer choose_packet(Choices& any, Family family, bool is_quoted = false) {
  wire::IpHeader header{any.address(family), any.address(family), wire::Protocol{any.protocol()}};
  header.ttl = any.one_in(8) ? any.among<uint8_t>({0, 1, 2, 255}) : 64;
  header.traffic_class = any.one_in(3) ? kExpeditedForwarding + any.below(4) : any.byte();
  header.identification = any.byte();
  header.fragmentation =
      any.one_in(3) ? any.among<uint16_t>({0, 0, wire::kMoreFragments, 9}) : wire::kDontFragment;
  Buffer payload;
  Appender out(payload);
  uint8_t next = raw(header.protocol);
  while (family == Family::ipv6 && is_extension_header(next)) {
    const size_t unit = next == 44 ? 0 : next == 51 ? 4 : 8;
    const uint8_t length = any.below(2);
    out.u8(next = any.protocol());
    out.u8(length);
    out.u16(any.among<uint16_t>({0, 1, 8}));
    payload.resize(payload.size() + 4 + length * unit);
  }
  if (next == raw(wire::icmp_protocol(family)) && !is_quoted) {
    out.u64(uint64_t{any.among<uint8_t>({1, 2, 3, 5, 8, 11, 128, 137})} << 56);
    const Buffer quoted = choose_packet(any, family, true);
    out.bytes(Bytes(quoted).first(std::min(quoted.size(), any.among<size_t>({200, 200, 44, 42, 24, 22, 8}))));
  } else {
    out.u16(any.port());
    out.u16(any.port());
    const size_t size = any.one_in(5) ? any.among({1368, 1400, 1418, 1450, 1468, 1500}) + any.below(2) : 120;
    payload.resize(any.one_in(16) ? any.below(12) : size - wire::ip_header_bytes(family), 0x5a);
  }
  Buffer packet = test::packet_of(header, payload);
  if (family == Family::ipv4 && any.one_in(10)) {
    packet.insert(packet.begin() + kIpv4Bytes, 8, 1);  // options
    packet[0] += 2;
    store_be<uint16_t>(&packet[2], packet.size());
    store_be<uint16_t>(&packet[10], 0);
    store_be(&packet[10], wire::checksum(Bytes(packet).first(kIpv4Bytes + 8)));
  }
  return packet;
}

inline wire::MplsEntry choose_label(Choices& any) {
  return {any.one_in(6) ? 101U + any.one_in(4) : 100U, any.byte(), static_cast<uint8_t>(any.below(8)),
          !any.one_in(40)};
}

inline Buffer choose_tunnel(Choices& any, const Buffer& inner) {
  const Ipv4Address own = config_of(1).customer.identity.address.value();
  const wire::MplsEntry label = choose_label(any);
  const wire::MplsInUdp tunnel{any.pe(), own, 1, label, static_cast<uint8_t>(any.one_in(4) ? any.byte() : 0)};
  Buffer bytes(kTunnelBytes + inner.size());
  Writer out(bytes);
  wire::write_mpls_in_udp(out, tunnel, inner.size());
  out.bytes(inner);
  if (any.one_in(6))
    wire::seal_udp({IpAddress::from(tunnel.source), IpAddress::from(own), wire::Protocol::udp},
                   MutableBytes(bytes).subspan(kIpv4Bytes));
  return bytes;
}

// Now and then with a priority tag, or another circuit's, behind the circuit's own.
inline void add_tags(Choices& any, test::Sent& frame) {
  if (any.one_in(12)) {
    frame.bytes = wire::with_tags(frame.bytes, circuit_key(0, 1));
    store_be(&frame.bytes[wire::kTagsAt], any.among({wire::kDot1qType, wire::kDot1qType, wire::kDot1adType}));
    store_be(&frame.bytes[wire::kTagsAt + 2], any.among<uint16_t>({0, 0xa000, 7, 20}));
  }
  frame.bytes = wire::with_tags(frame.bytes, frame.port.vni, any.byte());
  frame.port.vni = circuit_key(vni_of(frame.port.vni));
}

// As a switch sends it: its tags are among its bytes.
inline test::Sent choose_frame(Choices& any) {
  const Vni vni = any.one_in(3) ? kCore : kCircuitKeys[any.below(Choices::kCircuits)];
  const wire::Hop hop{{vni, any.its_switch()}, test::mac(0xa0 + any.below(4)), test::mac(1)};
  const Buffer packet = choose_packet(any, any.family());
  test::Sent frame = any.one_in(vni == kCore ? 3 : 50)
                         ? test::labelled_frame(hop, choose_label(any), packet)
                         : test::frame_of(hop, vni == kCore ? choose_tunnel(any, packet) : packet);
  add_tags(any, frame);
  if (any.one_in(12)) {
    const size_t at = any.below(std::min<size_t>(frame.bytes.size(), 100));
    frame.bytes[at] ^= 1 << any.below(8);
  }
  if (any.one_in(16)) frame.bytes.resize(frame.bytes.size() + any.below(32) - 16);
  return frame;
}

}  // namespace perch::fib
