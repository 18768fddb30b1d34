#include "io/datapath/attachment.h"

#include <map>

#include <absl/container/flat_hash_map.h>

#include "config/asbrs.h"
#include "config/subnets.h"
#include "wire/arp.h"
#include "wire/ip.h"
#include "wire/mpls.h"
#include "wire/pe_probe.h"

namespace perch::io {
namespace {

// Tells the planes apart from a few bytes. The sandbox does the real parsing; a mistake here costs no more
// than the wrong rate limit.
Plane plane_of(const Attachment& attachment, const Circuit& circuit, const wire::EthernetFrame& frame) {
  if (frame.type == wire::EtherType::mpls) return Plane::data;
  const bool v4 = frame.type == wire::EtherType::ipv4;
  if (!v4 && frame.type != wire::EtherType::ipv6) return Plane::control;
  Reader in(frame.payload);
  if (circuit.is_core) {
    in.skip(9);
    if (!v4 || wire::Protocol{in.u8()} != wire::Protocol::udp) return Plane::control;
    in.skip(12);
    const bool is_tunnel = in.u16() == wire::kMplsInUdpPort;
    in.skip(4);
    return is_tunnel && in.u32() >> 12 == wire::kLabelOfProbes ? Plane::control : Plane::data;
  }
  in.skip(v4 ? 16 : 24);
  IpAddress to;
  v4 ? to.set({in.u32()}) : wire::read_ipv6_address(in, to);
  // By the word: a wide read of what was just written in halves stalls.
  const auto is_it = [&](const IpAddress& own) { return own.v4() == to.v4() && own == to; };
  const bool local = to.is_multicast() || to.is_link_local() ||
                     std::ranges::any_of(circuit.addresses, is_it) || attachment.is_multihop_address(to);
  return local || !in.ok() ? Plane::control : Plane::data;
}

std::optional<Ipv4Address> source_of(const wire::EthernetFrame& frame) {
  if (frame.type == wire::EtherType::arp) {
    const auto arp = wire::parse_arp(frame.payload);
    return arp ? std::optional(arp->sender) : std::nullopt;
  }
  Reader in(frame.payload);
  in.skip(12);
  const Ipv4Address source{in.u32()};
  return frame.type == wire::EtherType::ipv4 && in.ok() ? std::optional(source) : std::nullopt;
}

// A packet meets one ACL on its way in and one on its way out.
Cost acl_cost_of(const config::Customer& customer) {
  constexpr Cost kRuleCost = 10;
  absl::flat_hash_map<std::string_view, size_t> rules;
  for (const config::Acl& acl : customer.acls) rules[acl.name] = acl.rules.size();
  size_t most_in = 0;
  size_t most_out = 0;
  for (const config::Circuit& circuit : customer.circuits) {
    most_in = std::max(most_in, rules[circuit.acl_in]);
    most_out = std::max(most_out, rules[circuit.acl_out]);
  }
  return kRuleCost * (most_in + most_out);
}

boost::container::flat_map<IpAddress, Vni> multihop_addresses_of(const config::Customer& customer) {
  if (std::ranges::none_of(customer.neighbours, &config::Neighbour::multihop)) return {};
  const config::Subnets subnets(customer.circuits);
  std::map<IpAddress, Vni> addresses;
  for (const config::Neighbour& neighbour : customer.neighbours) {
    const auto subnet = subnets.of_session(neighbour);
    if (subnet && neighbour.multihop != 0) addresses.emplace(subnet->ours.address, subnet->circuit->vni);
  }
  return {addresses.begin(), addresses.end()};
}

}  // namespace

Attachment::Attachment(const config::Router& config)
    : mac_(config.customer.identity.mac.value_or(MacAddress{})),
      limits_(config.customer.limits),
      acl_cost_(acl_cost_of(config.customer)),
      revision_(config.revision),
      is_border_(config.border().has_value()) {
  const config::Core& core = config.site.core;
  core_ = {core.vni,
           core.framing,
           true,
           0,
           0,
           {core.switches.begin(), core.switches.end()},
           {IpAddress::from(config.customer.identity.address.value_or(Ipv4Address{}))}};
  core_neighbours_ = core.gateways;
  std::ranges::copy(config.site.reflectors, std::back_inserter(core_neighbours_));
  std::ranges::copy(config::asbrs_of(config.site), std::back_inserter(core_neighbours_));
  if (config.site.bmp) core_neighbours_.push_back(config.site.bmp->address);
  for (const config::Circuit& from : config.customer.circuits) {
    Circuit& circuit = circuits_.emplace_back(
        Circuit{from.vni, from.framing, false, 0, 0, {from.switches.begin(), from.switches.end()}});
    circuit.mtu = from.mtu;
    circuit.is_filtered = from.urpf != config::Urpf::off || !from.acl_in.empty() || from.rate_kbps != 0;
    for (const Prefix& address : from.addresses) circuit.addresses.push_back(address.address);
  }
  std::ranges::sort(circuits_, {}, &Circuit::vni);
  for (Circuit& circuit : circuits_) {
    vnis_.push_back(circuit.vni);
    circuit.index = static_cast<uint16_t>(vnis_.size());
  }
  for (const config::Neighbour& peer : config.customer.neighbours) {
    peers_.push_back(peer.address);
    if (peer.shutdown) shut_down_peers_.push_back(peer.address);
  }
  for (const config::StaticRoute& route : config.customer.static_routes) {
    if (!route.bfd) continue;
    peers_.insert(peers_.end(), route.via.begin(), route.via.end());
    for (const IpAddress& next_hop : route.via) std::erase(shut_down_peers_, next_hop);
  }
  if (is_border_) {
    for (const config::BorderPeer& peer : config.site.borders.value_or(config::Borders{}).peers)
      peers_.push_back(IpAddress::from(peer.address));
  }
  multihop_addresses_ = multihop_addresses_of(config.customer);
  std::ranges::sort(peers_);
  peers_.erase(std::unique(peers_.begin(), peers_.end()), peers_.end());
}

void Attachment::link_to(const fib::Vrf& vrf) {
  core_.in_fib = vrf.find_circuit(core_.vni);
  for (Circuit& circuit : circuits_) circuit.in_fib = vrf.find_circuit(circuit.vni);
}

[[gnu::flatten]] Result<Plane, Drop> Attachment::admit(const Circuit& circuit,
                                                       const wire::Frame& frame) const {
  if (circuit.find_switch(frame.port.via) == nullptr) return Drop::wrong_switch;
  const auto ethernet = wire::parse_ethernet(frame.bytes);
  if (!ethernet || frame.bytes.size() > wire::kMaxFrameBytes) return Drop::malformed;
  if (ethernet->destination.is_multicast()) return Plane::control;
  if (ethernet->destination != mac_) return Drop::wrong_destination;
  return circuit.is_core && is_border_ ? Plane::control : plane_of(*this, circuit, *ethernet);
}

std::optional<Drop> Attachment::check_outbound(const Circuit& circuit, Bytes frame) const {
  const auto ethernet = wire::parse_ethernet(frame);
  if (!ethernet) return Drop::malformed;
  if (ethernet->source != mac_) return Drop::wrong_source;
  // The core circuit is shared, so there the address counts too. A labelled frame has none.
  if (circuit.is_core && ethernet->type != wire::EtherType::mpls &&
      source_of(*ethernet) != core_.addresses.front().v4())
    return Drop::wrong_source;
  return std::nullopt;
}

}  // namespace perch::io
