#include "forwarding/flow.h"
#include "forwarding/passage.h"
#include "wire/oversize.h"

namespace perch::forwarding {
namespace {

constexpr Rate kErrorRate{500, 200ms};  // the burst lets a whole traceroute through at once
constexpr Rate kEchoRate{2000, 200ms};
constexpr Rate kProbeRate{20'000, 1s};

}  // namespace

bool Passage::may_answer(TokenBucket Forwarder::Guarantees::*bucket, Rate rate, TokenBucket& common) {
  return forwarder_.guarantee_of(*in_, bucket, rate, &common).take(now_) ||
         (tunnelled_ && forwarder_.take_from_share_of(now_, tunnel_source_, bucket, rate));
}

Passage::Outcome Passage::answer_echo(const wire::IpPacket& packet) {
  auto message = wire::parse_icmp(packet);
  if (!message) return Drop::malformed;
  const bool is_from_core = in_->core && !tunnelled_;
  if (is_from_core && message->kind == wire::kExtendedEchoReply.ipv4 &&
      (packet.source == packet.destination || forwarder_.links_.pes().watches(packet.source.v4())))
    return refer_to_control(packet.source);
  if (is_from_core && message->kind == wire::kEchoReply.ipv4 && message->parameter == wire::kPingOfPe &&
      (forwarder_.table_.pings(packet.source.v4()) || interfaces_.config().outline().border()))
    return refer_to_control(packet.source);
  if (is_from_core)
    forwarder_.refusals_.note(now_, *message, interfaces_.core_address(), forwarder_.table_.remote_pes());
  Buffer body;
  if (const auto reply =
          is_from_core ? wire::reply_to_probe(*message, interfaces_.core_address()) : std::nullopt) {
    if (!meters_.probes.take(now_, kProbeRate)) return Drop::echo_limit;
    message = reply;
    message->body = body = forwarder_.links_.pes().body_of_reply(now_);
    if (is_tunnelled_probe_) {
      wire::add_probe_frame(out_, {frame_.port, interfaces_.mac(), sender_}, packet.destination.v4(),
                            packet.source.v4(), *message, wire::ProbeBy::tunnel);
      return std::nullopt;
    }
  } else {
    if (message->kind != wire::kEchoRequest.in(packet.family())) return take_answer(packet, *message);
    if (!may_answer(&Forwarder::Guarantees::echoes, kEchoRate, meters_.echoes)) return Drop::echo_limit;
    message->kind = wire::kEchoReply.in(packet.family());
  }
  return answer({.source = packet.destination,
                 .destination = packet.source,
                 .protocol = packet.protocol,
                 .traffic_class = packet.traffic_class},
                *message);
}

// Tells the sender, if it should be told, and returns `reason`.
Drop Passage::refuse(const wire::IpPacket& packet, Drop reason, const wire::IcmpMeaning& error, size_t mtu) {
  if (!wire::deserves_error(packet)) return reason;
  const bool is_within_rate =
      reason == Drop::too_big
          ? may_answer(&Forwarder::Guarantees::too_big_errors, kErrorRate, meters_.too_big_errors)
          : may_answer(&Forwarder::Guarantees::errors, kErrorRate, meters_.errors);
  if (!is_within_rate) return reason;
  const Family family = packet.family();
  // Traceroute knows that it has arrived by an answer from the address that it asked for.
  const auto source = reason == Drop::closed_port ? packet.destination : error_source(packet, reason);
  if (source) {
    answer({*source, packet.source, wire::icmp_protocol(family), 64, wire::kNetworkControl},
           wire::error_for(packet, error, mtu));
  }
  return reason;
}

// Always an address in the customer's own network: for a packet from the backbone, the one that it would have
// left by.
std::optional<IpAddress> Passage::error_source(const wire::IpPacket& packet, Drop reason) const {
  std::optional<IpAddress> source;
  if (!tunnelled_) {
    source = in_->address_toward(packet.source);
  } else if (Exit exit; !route_onward(packet, exit) && !exit.interface->core) {
    source = exit.interface->address_toward(exit.neighbour);
  }
  if (is_from_internet_ && !(source && is_public(*source, interfaces_)))
    return reason == Drop::too_big ? std::optional(packet.destination) : std::nullopt;
  if (source && !source->is_link_local()) return source;

  // No router forwards from a link-local address, so that is the last resort.
  if (const auto routable = interfaces_.any_routable_address_like(packet.source)) return routable;
  // Path MTU discovery must work all the same, and does not care who has answered.
  if (reason == Drop::too_big) return packet.destination;
  return source ? source : interfaces_.any_address_like(packet.source);
}

// Back to whoever handed us the frame, which needs neither a route nor a neighbour entry. A tunnel has no way
// back but the routing table.
Passage::Outcome Passage::answer(const wire::IpHeader& header, const wire::IcmpMessage& message) {
  const IpAddress& to = header.destination;
  if (is_martian(to) && (tunnelled_ || !to.is_link_local())) return Drop::martian;
  Exit exit{in_};
  std::optional<wire::Hop> hop = wire::Hop{frame_.port, interfaces_.mac(), sender_};
  if (tunnelled_) {
    if (const Outcome drop = route_back(header, message, exit)) return drop;
    if (forwarder_.table_.is_dark(exit.interface->vni)) return Drop::no_route;
    // Or a packet from the Internet with a forged source would have its answer sent into the VPN.
    if (is_from_internet_ && !exit.is_to_internet()) return Drop::not_public;
    if (!exit.takes_packets_from(header.source, interfaces_)) return Drop::not_public;
    hop = forwarder_.links_.neighbours().hop_to(*exit.interface, exit.neighbour);
    if (!hop) return Drop::unresolved;
  }
  const size_t size = wire::ip_header_bytes(header.family()) + message.size();
  if (size > exit.mtu()) return Drop::too_big;
  Writer room(add_packet(exit, *hop, header, size));
  wire::write_ip(room, header, message.size());
  wire::write_icmp(room.extend(message.size()), header, message);
  return std::nullopt;
}

}  // namespace perch::forwarding
