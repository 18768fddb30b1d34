#include "forwarding/between_pes.h"
#include "forwarding/flow.h"
#include "forwarding/passage.h"
#include "forwarding/tunnel_filter.h"
#include "routing/fib_reader.h"
#include "wire/ecn.h"
#include "wire/oversize.h"

namespace perch::forwarding {
namespace {

constexpr Rate kResolutionRate{200, 1s};
constexpr size_t kSwitchesPerResolution = 32;  // the gate copies the request for each

// See bgp/internet_gateways.h.
std::span<const routing::NextHop> avoid_leaving_gateway(const routing::Table& table,
                                                        std::span<const routing::NextHop> next_hops,
                                                        Family family, uint64_t hash) {
  if (next_hops.empty() || !is_leaving_gateway(next_hop_of_flow(next_hops, hash), table, family))
    return next_hops;
  const auto others = table.default_route(family);
  return !others.empty() && next_hop_of_flow(others, hash).is_internet ? others : next_hops;
}

// What fib/way_back.h asks of a table.
struct WaysBack {
  using NextHops = std::span<const routing::NextHop>;

  const routing::Table& table;
  const Interfaces& interfaces;
  const IpAddress& source;
  Ipv4Address sender;

  [[nodiscard]] routing::FibReader routes() const { return {table, interfaces.config().route_targets()}; }
  [[nodiscard]] NextHops at_sender() const { return routes().lookup_at_pe(source, sender).next_hops; }
  [[nodiscard]] NextHops to_internet() const {
    if (const NextHops back = at_sender(); !back.empty()) return back;
    // It has been drained.
    const std::vector<Ipv4Address> others = table.gateways_in_service(source.family);
    return others.empty() ? NextHops() : routes().lookup_at_pe(source, others.front()).next_hops;
  }
  [[nodiscard]] NextHops onward() const {
    const NextHops next_hops = lookup_from_backbone(table, interfaces.config(), source, sender).next_hops;
    return lead_to_backbone(next_hops) ? next_hops : NextHops();
  }
  // The sender exports one of our import targets, and imports one of our export targets. So a route that has
  // all of either kind is of the sender's own VPN.
  [[nodiscard]] NextHops in_senders_vpn() const {
    if (table.known_pes().expiry_of(sender) != kNever || !allows_transit(table, interfaces.config()))
      return {};
    const config::Vpn& vpn = interfaces.config().outline().customer.vpn;
    const bool has_all =
        routes().carries_all(source, vpn.import_targets) || routes().carries_all(source, vpn.export_targets);
    return has_all ? table.lookup(source) : NextHops();
  }
  [[nodiscard]] bool is_asbr(const routing::NextHop& hop) const {
    return interfaces.is_asbr(hop.address.v4());
  }
};

}  // namespace

Passage::Outcome Passage::transit(const wire::IpPacket& packet) {
  if (forwarder_.table_.is_dark(in_->vni)) return Drop::unknown_circuit;
  if (const Outcome drop = admit(packet)) return drop;
  enter(Stage::ttl);
  if (packet.ttl <= 1) return refuse(packet, Drop::ttl_expired, wire::kTimeExceeded);
  enter(Stage::route);
  Exit exit;
  const Outcome no_way = route_onward(packet, exit);
  if (trace_ != nullptr) [[unlikely]]
    trace_exit(exit);
  if (no_way) return no_way == Drop::no_route ? refuse(packet, *no_way, wire::kNoRoute) : no_way;
  if (forwarder_.table_.is_dark(exit.interface->vni)) return Drop::no_route;
  if (!exit.takes_packets_from(packet.source, interfaces_)) return Drop::not_public;
  if (is_for_tunnel_port(packet, interfaces_)) {
    enter(Stage::tunnel_port);
    return Drop::tunnel_port;
  }

  const config::Acl* acl = exit.interface->acl_out;
  if (acl != nullptr) {
    enter(Stage::acl_out);
    if (!permits(*acl, packet)) return refuse(packet, Drop::acl_out, wire::kProhibited);
  }
  enter(Stage::mtu);
  const auto hop = forwarder_.links_.neighbours().hop_to(*exit.interface, exit.neighbour);
  const size_t mtu = hop ? exit.mtu(out_, hop->port.via) : exit.mtu();
  if (trace_ != nullptr) [[unlikely]]
    trace_->mtu = mtu;
  const bool fits = packet.bytes.size() <= mtu;
  if (!fits && !wire::may_fragment(packet, mtu)) return refuse(packet, Drop::too_big, wire::kTooBig, mtu);

  enter(Stage::neighbour);
  if (!hop) [[unlikely]] {
    return mode_ == Mode::second_try ? refuse(packet, Drop::unresolved, wire::kHostUnreachable)
                                     : wait_for(exit);
  }
  return send(exit, *hop, packet);
}

Passage::Outcome Passage::send(const Exit& exit, const wire::Hop& hop, wire::IpPacket packet) {
  if (exit.interface->rate(Direction::out).is_policed()) {
    enter(Stage::policer_out);
    exit_circuit_ = exit.interface->vni;
    if (police(*exit.interface, Direction::out, wire::kEthernetHeaderBytes + packet.bytes.size()) ==
        Policer::Verdict::drop)
      return Drop::policer_out;
  }
  packet.traffic_class = traffic_class_;
  tunnel_class_ = class_for_tunnel(in_->rate(Direction::in), admitted_as_, traffic_class_);
  ++meters_.forwarded;
  if (packet.bytes.size() <= exit.mtu(out_, hop.port.via)) {
    copy_forwarded(packet.bytes, packet.ttl, packet.traffic_class,
                   add_packet(exit, hop, packet, packet.bytes.size()));
  } else {
    send_in_fragments(exit, hop, packet);
  }
  out_.add_verdict(in_->vni, wire::Verdict::forwarded);
  return std::nullopt;
}

Policer::Verdict Passage::police(const Interface& circuit, Direction direction, size_t frame_bytes) {
  Policer& policer = meters_.circuits[circuit.index].policers[raw(direction)];
  const Policer::Verdict verdict =
      policer.take(now_, forwarder_.longest_wait(now_), circuit.rate(direction), frame_bytes, traffic_class_);
  if (trace_ != nullptr) trace_->policed[raw(direction)] = verdict;
  return verdict;
}

// Filters come before policers, so that what is refused anyway does not use up the customer's rate.
Passage::Outcome Passage::admit(const wire::IpPacket& packet) {
  enter(Stage::martian);
  if (is_martian(packet.source) || is_martian(packet.destination)) return Drop::martian;
  if (in_->urpf != config::Urpf::off) {
    enter(Stage::urpf);
    if (!passes_urpf(*in_, forwarder_.next_hops_to(now_, packet.source))) return Drop::urpf;
  }
  if (in_->acl_in != nullptr) {
    enter(Stage::acl_in);
    if (!permits(*in_->acl_in, packet)) return refuse(packet, Drop::acl_in, wire::kProhibited);
  }
  traffic_class_ = packet.traffic_class;
  if (mode_ == Mode::second_try) {
    admitted_as_ = waited_->admitted_as.value_or(Policer::Verdict::ordinary);
    if (waited_->admitted_as == Policer::Verdict::ordinary &&
        in_->rate(Direction::in).is_in_class(traffic_class_))
      traffic_class_ = wire::with_ecn(0, wire::ecn_of(traffic_class_));
    return std::nullopt;
  }
  enter(Stage::policer);
  admitted_as_ = police(*in_, Direction::in, frame_.bytes.size());
  if (admitted_as_ == Policer::Verdict::drop) return Drop::policer;
  if (!meters_.data.take(now_, forwarder_.as_of_arrival(now_, {forwarder_.data_pps_})))
    return Drop::data_limit;
  return std::nullopt;
}

// For a packet of our own.
Passage::Outcome Passage::route(const wire::IpPacket& packet, Exit& exit) const {
  const Outcome no_way = choose_exit(interfaces_, forwarder_.links_.neighbours(),
                                     forwarder_.next_hops_to(now_, packet.destination), packet.destination,
                                     flow_hash(packet, interfaces_.flow_salt()), exit);
  return no_way || exit.takes_packets_from(packet.source, interfaces_) ? no_way : Drop::not_public;
}

std::span<const routing::NextHop> Passage::next_hops_back(const IpAddress& source) const {
  const routing::Table& table = forwarder_.table_;
  const fib::Sender sender{tunnel_source_, interfaces_.is_asbr(tunnel_source_), is_from_internet_,
                           is_one_way_pe(now_, tunnel_source_, interfaces_, table)};
  return fib::next_hops_back(forwarder_.next_hops_to(now_, source), sender,
                             fib::has_one_vpn(interfaces_.config().outline().customer),
                             WaysBack{table, interfaces_, source, tunnel_source_});
}

// For our answer to a packet from the backbone. Of equal-cost paths it takes the one to the PE that sent the
// packet, or else that of the packet's replies, so that it reaches the same machine of an anycast address.
Passage::Outcome Passage::route_back(const wire::IpHeader& header, const wire::IcmpMessage& message,
                                     Exit& exit) const {
  const auto next_hops = next_hops_back(header.destination);
  const uint64_t salt = interfaces_.flow_salt();
  const bool is_error = wire::is_icmp_error(header.family(), message.kind.type);
  const auto quoted = is_error ? quoted_flow_hash(header.family(), message.body, salt) : std::nullopt;
  return choose_exit(interfaces_, forwarder_.links_.neighbours(), next_hops, header.destination,
                     quoted.value_or(flow_hash({header}, salt)), exit);
}

// For the packet in hand.
Passage::Outcome Passage::route_onward(const wire::IpPacket& packet, Exit& exit) const {
  const routing::Table& table = forwarder_.table_;
  auto next_hops = table.lookup(packet.destination);
  if (const GateRoutes::Route* at_gate = forwarder_.gate_route(now_, packet.destination, tunnel_source_)) {
    next_hops = at_gate->next_hops;
  } else if (tunnelled_ && lead_to_backbone(next_hops)) {
    next_hops =
        lookup_from_backbone(table, interfaces_.config(), packet.destination, tunnel_source_).next_hops;
  }
  const uint64_t hash = flow_hash(packet, interfaces_.flow_salt());
  return choose_exit(interfaces_, forwarder_.links_.neighbours(),
                     avoid_leaving_gateway(table, next_hops, packet.family(), hash), packet.destination, hash,
                     exit);
}

// RFC 1122, 2.3.2.2: the first packets to a neighbour are kept while we ask for it.
Passage::Outcome Passage::wait_for(const Exit& exit) {
  const Vni circuit = exit.interface->vni;
  if (mode_ != Mode::owner) return Drop::unresolved;
  const Neighbour* known = forwarder_.links_.neighbours().find(*exit.interface, exit.neighbour);
  if (known == nullptr || known->is_past_asking()) {
    const size_t weight =
        (exit.interface->circuit->switches.size() + kSwitchesPerResolution - 1) / kSwitchesPerResolution;
    if (!forwarder_.share_of(*exit.interface, &ControlBuckets::resolutions, kResolutionRate)
             .take(now_, weight) &&
        !forwarder_.guarantee_of(*in_, &Forwarder::Guarantees::resolutions, kResolutionRate, nullptr)
             .take(now_, weight))
      return Drop::unresolved;
    referral_ = {Referral::Kind::resolve, circuit, exit.neighbour};
  }
  if (!forwarder_.has_room_to_wait_for(in_->vni, circuit, exit.neighbour)) return Drop::unresolved;
  forwarder_.waiting_.push_back(
      {now_, circuit, exit.neighbour, frame_.port, copy_of(frame_.bytes), admitted_as_});
  return std::nullopt;
}

MutableBytes Passage::add_packet(const Exit& exit, const wire::Hop& hop, const wire::IpHeader& header,
                                 size_t size) {
  return forwarding::add_packet(out_, interfaces_, exit, hop, header.family(),
                                tunnel_class_.value_or(header.traffic_class), size);
}

// Before the label goes on, so that no PE has to reassemble (RFC 7510, 4).
void Passage::send_in_fragments(const Exit& exit, const wire::Hop& hop, const wire::IpPacket& packet) {
  wire::IpPacket forwarded = packet;
  --forwarded.ttl;
  wire::write_fragments(forwarded, exit.mtu(out_, hop.port.via),
                        [&](size_t size) { return add_packet(exit, hop, packet, size); });
}

}  // namespace perch::forwarding
