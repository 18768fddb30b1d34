#include "forwarding/passage.h"

#include "config/control_weight.h"
#include "forwarding/border_paths.h"
#include "forwarding/flow.h"
#include "forwarding/multicast_groups.h"
#include "forwarding/tunnel_filter.h"
#include "tcp/segment.h"
#include "wire/mpls.h"
#include "wire/neighbour_reply.h"
#include "wire/station_hint.h"

namespace perch::forwarding {
namespace {

constexpr Rate kStrangerRate{1000, 1s};
constexpr Rate kCopyRate{32'000, 1s};
constexpr size_t kLeastCopies =
    4;  // so 8,000 frames a second: a reply from each of eight servers to each request
constexpr uint16_t kBgpPort = 179;

// A stranger's segment can only be refused, so these leave most of even a low limit to the sessions.
Rate rate_of_refusals(Rate control) {
  if (control.per_s == 0) return kStrangerRate;
  return {std::clamp<uint64_t>(control.per_s / 4, 1, kStrangerRate.per_s), control.burst};
}

// Anybody can send them in a neighbour's name. They get half of what the gate's three quarters for unproven
// packets leave to the sessions.
Rate rate_of_broadcasts(Rate control) { return {(control.per_s + 7) / 8, 1s}; }

bool is_unicast_reply(Bytes frame) {
  const auto ethernet = wire::parse_ethernet(frame);
  return ethernet && !ethernet->destination.is_multicast() && wire::sender_of_reply(*ethernet);
}

bool solicits_us(const Interface& in, const wire::IpPacket& packet) {
  return in.advertises_router && wire::is_router_solicitation(packet);
}

}  // namespace

Referral Passage::run() {
  in_ = interfaces_.find(frame_.port.vni);
  if (in_ == nullptr) {
    meters_.count_drop(frame_.port.vni, Drop::unknown_circuit, out_);
    return {};
  }
  if (const Outcome drop = receive()) [[unlikely]] {
    meters_.count_drop(drop == Drop::policer_out ? exit_circuit_ : frame_.port.vni, *drop, out_);
    if (trace_ != nullptr) trace_->drop = drop;
  }
  return referral_;
}

Passage::Outcome Passage::receive() {
  enter(Stage::receive);
  const auto ethernet = wire::parse_ethernet(frame_.bytes);
  if (!ethernet || ethernet->source.is_multicast()) return Drop::malformed;
  if (frame_.bytes.size() > wire::kMaxFrameBytes) return Drop::too_big;
  sender_ = ethernet->source;
  const MacAddress& own = interfaces_.mac();
  if (sender_ == own || (ethernet->destination != own && !ethernet->destination.is_multicast())) {
    return Drop::not_for_us;
  }
  if (ethernet->destination == wire::kHintDestination) [[unlikely]]
    return receive_hint(*ethernet);
  switch (ethernet->type) {
    case wire::EtherType::ipv4:
    case wire::EtherType::ipv6: {
      const auto packet = wire::parse_ip(*ethernet);
      return packet ? receive_packet(*ethernet, *packet) : Drop::malformed;
    }
    case wire::EtherType::arp:
      return receive_arp(ethernet->payload);
    case wire::EtherType::mpls:
      return receive_from_asbr(*ethernet);
    case wire::EtherType::mpls_multicast:
      return Drop::labelled;
    case wire::EtherType::loopback:
      if (ethernet->payload.empty()) return std::nullopt;
  }
  return Drop::unsupported;
}

Passage::Outcome Passage::receive_arp(Bytes payload) {
  const auto arp = wire::parse_arp(payload);
  if (!arp) return Drop::malformed;
  const IpAddress sender = IpAddress::from(arp->sender);
  if (!interfaces_.owns(*in_, IpAddress::from(arp->target))) {
    // Others' requests matter only if they show that a neighbour has appeared or moved.
    const Neighbour* known = forwarder_.links_.neighbours().find(*in_, sender);
    if (known == nullptr || (known->mac == arp->sender_mac && known->via == frame_.port.via))
      return Drop::not_for_us;
  }
  return refer_to_control(sender);
}

Passage::Outcome Passage::receive_packet(const wire::EthernetFrame& ethernet, const wire::IpPacket& packet) {
  const IpAddress& to = packet.destination;
  if (ethernet.destination.is_multicast() || to.is_multicast()) [[unlikely]] {
    if (is_for_dhcp_relay(packet)) return relay_dhcp(packet);
    if (solicits_us(*in_, packet)) return refer_to_control(packet.source);
    if (const auto query = wire::parse_mld_query(packet)) return answer_mld_query(*query);
    return wire::is_nd(packet) ? receive_nd(packet) : Drop::not_for_us;
  }
  if (in_->core) return receive_from_core(packet);
  const bool for_us = interfaces_.is_local(to) || (to.is_link_local() && interfaces_.owns(*in_, to));
  return for_us ? deliver(packet) : transit(packet);
}

Passage::Outcome Passage::receive_nd(const wire::IpPacket& packet) {
  const auto message = wire::parse_nd(packet);
  if (!message) return Drop::malformed;
  if (message->type == wire::NdType::solicitation) {
    return interfaces_.owns(*in_, message->target) ? refer_to_control(packet.source) : Drop::not_for_us;
  }
  const bool known = forwarder_.links_.neighbours().find(*in_, message->target) != nullptr;
  return known ? refer_to_control(message->target) : Drop::not_for_us;
}

// Every switch of the circuit may snoop, whichever the querier is behind.
Passage::Outcome Passage::answer_mld_query(const wire::MldQuery& query) {
  std::vector<IpAddress> groups = multicast_groups_on(*in_, interfaces_.mac());
  if (!query.group.is_unspecified())
    std::erase_if(groups, [&](const IpAddress& group) { return group != query.group; });
  if (groups.empty()) return Drop::not_for_us;
  if (mode_ != Mode::owner) return Drop::standing_in;
  const size_t frames = query.is_version_1 ? groups.size() : 1;
  if (!may_send_copies(&Forwarder::Guarantees::mld_reports, frames * in_->circuit->switches.size()))
    return Drop::control_limit;
  wire::add_mld_reports(out_, {in_->vni}, interfaces_.mac(), groups, query.is_version_1);
  return std::nullopt;
}

// The gate copies a frame for each switch unless it names one. The circuit that causes that work pays for it.
bool Passage::may_send_copies(TokenBucket Forwarder::Guarantees::*bucket, size_t copies) {
  return forwarder_.guarantee_of(*in_, bucket, kCopyRate, &(forwarder_.shared_.*bucket))
      .take(now_, std::max(copies, kLeastCopies));
}

Passage::Outcome Passage::receive_from_core(const wire::IpPacket& packet) {
  if (packet.family() != Family::ipv4 || packet.destination.v4() != interfaces_.core_address())
    return Drop::not_for_us;
  const auto udp = is_whole_udp(packet) ? wire::parse_udp(packet.payload) : std::nullopt;
  if (!udp || udp->destination_port != wire::kMplsInUdpPort) return deliver(packet);
  tunnel_source_ = packet.source.v4();
  if (const auto probe = wire::probe_in_tunnel(packet)) [[unlikely]] {
    is_tunnelled_probe_ = true;
    return deliver(*probe);
  }
  if (!wire::udp_checksum_ok(packet, *udp)) return Drop::bad_checksum;
  enter(Stage::label);
  // A trace is told only of the inner packet, and takes its PE for a known one.
  const bool is_known_to_gate =
      forwarder_.gate_routes_ && forwarder_.gate_routes_->knows_pe(now_, tunnel_source_);
  if (trace_ == nullptr && !is_known_to_gate &&
      !is_known_pe(now_, tunnel_source_, interfaces_, forwarder_.table_))
    return Drop::unknown_pe;
  return receive_labelled(udp->payload, packet.traffic_class);
}

Passage::Outcome Passage::receive_from_asbr(const wire::EthernetFrame& ethernet) {
  if (!in_->core || ethernet.destination.is_multicast()) return Drop::labelled;
  enter(Stage::label);
  for (const Ipv4Address asbr : interfaces_.admitted_asbrs()) {
    if (forwarder_.mac_on_core(asbr) != sender_) continue;
    tunnel_source_ = asbr;
    return receive_labelled(ethernet.payload, 0);
  }
  return Drop::labelled;
}

// The backbone is one hop to the customer, so the label's TTL and class are ignored (the short pipe model of
// RFC 3443 and RFC 3270).
Passage::Outcome Passage::receive_labelled(Bytes labelled, uint8_t outer_class) {
  const auto mpls = wire::parse_mpls(labelled);
  if (!mpls) return Drop::malformed;
  const config::Label label{mpls->label};
  // No ASBR is sent the routes that have the public label.
  is_from_internet_ = label == config::public_label(interfaces_.label()) &&
                      !interfaces_.is_asbr(tunnel_source_) &&
                      !interfaces_.config().outline().customer.public_prefixes.empty();
  if ((label != interfaces_.label() && !is_from_internet_) || !mpls->bottom) return Drop::wrong_label;
  auto packet = wire::parse_ip(mpls->payload);
  if (!packet) return Drop::malformed;
  const std::optional<uint8_t> traffic_class = wire::decapsulated_class(outer_class, packet->traffic_class);
  if (!traffic_class) return Drop::congestion;
  packet->traffic_class = *traffic_class;
  if (is_from_internet_ && !is_public(packet->destination, interfaces_)) return Drop::not_public;
  tunnelled_ = true;
  return interfaces_.is_local(packet->destination) ? deliver(*packet) : transit(*packet);
}

// ARP, ND, BFD and BGP are spoken only with those who share a circuit with the address they use, and with
// multihop peers.
Passage::Outcome Passage::deliver(const wire::IpPacket& packet) {
  if (is_for_dhcp_relay(packet)) return relay_dhcp(packet);
  enter(Stage::local);
  if (mode_ != Mode::owner) return Drop::standing_in;
  const auto transport = wire::find_transport(packet);
  if (!transport) return Drop::malformed;
  if (transport->fragment) return Drop::fragment_for_us;
  switch (packet.protocol) {
    case wire::Protocol::tcp:
      if (tunnelled_ ||
          !(interfaces_.owns(*in_, packet.destination) || interfaces_.multihop_sender(*in_, packet))) {
        return refuse(packet, Drop::closed_port, wire::kPortUnreachable);
      }
      if (const auto segment = tcp::decode(packet.source, packet.destination, packet.payload)) {
        const bool is_bgp = segment->tuple.local_port == kBgpPort || segment->tuple.remote_port == kBgpPort;
        // The core also carries BMP.
        if (!is_bgp && !in_->core) return refuse(packet, Drop::closed_port, wire::kPortUnreachable);
        return refer_to_control(packet.source, &*segment);
      }
      return wire::transport_checksum(packet, packet.payload) != 0 ? Drop::bad_checksum : Drop::malformed;
    case wire::Protocol::udp:
      return deliver_udp(packet);
    case wire::Protocol::icmp:
    case wire::Protocol::icmpv6:
      if (solicits_us(*in_, packet)) return refer_to_control(packet.source);
      return !tunnelled_ && wire::is_nd(packet) ? receive_nd(packet) : answer_echo(packet);
    case wire::Protocol::mpls:
      return Drop::labelled;
    default:
      return Drop::unsupported;
  }
}

Passage::Outcome Passage::deliver_udp(const wire::IpPacket& packet) {
  const auto udp = wire::parse_udp(packet.payload);
  if (!udp) return Drop::malformed;
  if (udp->destination_port == wire::kMplsInUdpPort) return Drop::labelled;
  if (!wire::udp_checksum_ok(packet, *udp)) return Drop::bad_checksum;
  if (const auto sender = forwarder_.links_.bfd_sender(*in_, packet))
    return wire::parse_bfd(packet, udp->destination_port) ? refer_to_control(*sender) : Drop::malformed;
  const routing::Adjacency peer{interfaces_.session_circuit(*in_, packet), packet.source};
  if (udp->destination_port == forwarder_.links_.bfd_port(peer)) return Drop::closed_port;
  return refuse(packet, Drop::closed_port, wire::kPortUnreachable);
}

Passage::Outcome Passage::refer_to_control(const IpAddress& sender, const tcp::Segment* segment) {
  if (mode_ != Mode::owner) return Drop::standing_in;
  const Neighbour* known = forwarder_.links_.neighbours().find(*in_, sender);
  // The sandbox has asked for this reply, and to drop it would count against a neighbour that is alive.
  if (known != nullptr && known->unanswered > 0 && is_unicast_reply(frame_.bytes)) {
    referral_.kind = Referral::Kind::control;
    return std::nullopt;
  }
  const bool stranger = known == nullptr || !known->configured;
  const Rate allowed = segment != nullptr ? rate_of_refusals(forwarder_.control_rate()) : kStrangerRate;
  // The ends of a multihop session are no neighbours. The gate limits the segments that belong to none.
  const bool is_routed = in_->core ? ends_at_border(interfaces_.config().outline(), sender)
                                   : interfaces_.multihop_peer(sender) != nullptr;
  if (stranger && !is_routed && !forwarder_.share_of(*in_, &ControlBuckets::strangers, allowed).take(now_))
    return Drop::control_limit;
  const bool is_broadcast = wire::parse_ethernet(frame_.bytes)->destination.is_multicast();
  if (is_broadcast && !in_->core &&
      !forwarder_
           .guarantee_of(*in_, &Forwarder::Guarantees::broadcasts,
                         rate_of_broadcasts(forwarder_.control_rate()), &forwarder_.shared_.broadcasts)
           .take(now_, config::control_packets_in(frame_.bytes.size())))
    return Drop::control_limit;
  const bool is_signed = segment != nullptr && !segment->signature.empty();
  const uint64_t packets = config::control_packets_in(frame_.bytes.size(), is_signed);
  const Rate rate = forwarder_.as_of_arrival(now_, forwarder_.control_rate());
  if (!forwarder_.share_of(*in_, &ControlBuckets::frames, rate).take(now_, packets))
    return Drop::control_limit;
  referral_.kind = Referral::Kind::control;
  return std::nullopt;
}

}  // namespace perch::forwarding
