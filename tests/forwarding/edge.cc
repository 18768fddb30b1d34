#include "edge.h"

#include <gtest/gtest.h>

#include "base/archive.h"

namespace perch::test {
namespace {

config::Circuit circuit(const char* name, Vni vni, const char* v4, const char* v6) {
  return {.name = name,
          .vni = vni,
          .switches = {{kSwitch, 4789}, {kOtherSwitch, 4789}},
          .addresses = {prefix(v4), prefix(v6)}};
}

void add_backbone_routes(routing::Table& table) {
  const auto peer =
      table.add_peer(ip("100.64.0.3"), routing::Protocol::ibgp, {routing::Policy::accept_all()});
  const routing::Via via{
      .next_hop = {routing::NextHop::Kind::backbone, ip("203.0.113.9"), kCore, config::Label{200}}};
  for (const Prefix& route : {prefix("10.9.0.0/16"), prefix("2001:db8:900::/48")})
    table.announce(peer, via, {}, {&route, 1});
}

std::string describe_packet(const wire::IpPacket& packet) {
  if (const auto message = wire::parse_icmp(packet)) {
    const bool too_big = message->kind == wire::kTooBig.in(packet.family());
    return fmt::format("icmp {}/{}{} {} > {}", message->kind.type, message->kind.code,
                       too_big ? fmt::format(" mtu {}", message->parameter) : "", packet.source,
                       packet.destination);
  }
  const auto datagram = wire::parse_udp(packet.payload);
  if (datagram && datagram->destination_port == wire::kMplsInUdpPort && packet.source == ip("100.64.0.10")) {
    const auto mpls = wire::parse_mpls(datagram->payload).value();
    return fmt::format("label {} at {}, {}", mpls.label, packet.destination,
                       describe_packet(wire::parse_ip(mpls.payload).value()));
  }
  return fmt::format("udp {} > {} ttl {}", packet.source, packet.destination, packet.ttl);
}

}  // namespace

config::Router edge_config() {
  config::Router router;
  router.site.core = {.vni = kCore,
                      .switches = {{kSwitch, 4789}},
                      .subnet = prefix("100.64.0.0/16"),
                      .gateways = {ip("100.64.0.1").v4(), ip("100.64.0.2").v4()},
                      .mtu = 1500,
                      .remote_subnets = {prefix("203.0.113.0/24")}};
  router.site.reflectors = {ip("100.64.0.3").v4()};
  router.customer.identity = {ip("100.64.0.10").v4(), kOurMac, config::RouteDistinguisher{1},
                              config::Label{100}};
  router.customer.circuits = {circuit("west", kWest, "192.0.2.1/24", "2001:db8:a::1/64"),
                              circuit("east", kEast, "198.51.100.1/24", "2001:db8:b::1/64")};
  router.customer.static_routes = {{prefix("10.1.0.0/16"), {ip("192.0.2.2")}},
                                   {prefix("10.2.0.0/16"), {ip("198.51.100.2")}},
                                   {prefix("10.2.66.0/24"), {}},
                                   {prefix("2001:db8:100::/48"), {ip("2001:db8:a::2")}},
                                   {prefix("2001:db8:200::/48"), {ip("2001:db8:b::2")}}};
  return router;
}

Edge::Edge(const config::Router& config)
    : links(std::make_shared<config::Packed>(config), 1), forwarder(links, table) {
  for (const char* address : {"192.0.2.2", "198.51.100.2", "198.51.100.3", "2001:db8:a::2", "2001:db8:b::2",
                              "2001:db8:b::3", "100.64.0.1", "100.64.0.2", "100.64.0.3"}) {
    stations[ip(address)] = {mac(static_cast<uint8_t>(stations.size() + 1))};
  }
  links.restart(now);
  configure(config);
  add_backbone_routes(table);
  run_for(5s);
  unanswered.clear();
}

void Edge::configure(const config::Router& config) {
  table.configure(config.customer);
  while (table.has_work()) table.work();
  links.configure(now, std::make_shared<config::Packed>(config));
  forwarder.configure();
}

void Edge::run_for(Duration duration) {
  const Time end = now + duration;
  while (links.next_deadline() <= end) {
    now = std::max(now, links.next_deadline());
    std::ranges::move(settle(), std::back_inserter(unanswered));
  }
  now = end;
}

std::vector<Sent> Edge::send(const Sent& frame) {
  receive(frame);
  return settle();
}

void Edge::receive(const Sent& frame) {
  using Kind = forwarding::Referral::Kind;
  const forwarding::Referral referral = forwarder.on_frame(now, frame.frame(), out_);
  if (referral.kind == Kind::control) links.on_frame(now, frame.frame(), out_, *this);
  if (referral.kind == Kind::moved)
    links.on_frame(now, {frame.port, Bytes(frame.bytes).first(wire::kEthernetHeaderBytes)}, out_, *this);
  if (referral.kind == Kind::resolve) links.resolve(now, referral.circuit, referral.address);
}

std::vector<Sent> Edge::settle() {
  std::vector<Sent> rest;
  for (;;) {
    links.poll(now, out_, *this);
    forwarder.release_waiting(now, out_);
    const std::vector<Sent> frames = out_.take();
    if (frames.empty()) return rest;
    for (const Sent& frame : frames) {
      PERCH_CHECK(frame.ethernet().source == kOurMac);
      if (return_by_gateway(frame)) continue;
      const auto answer = answer_of_station(frame);
      answer ? receive(*answer) : rest.push_back(frame);
    }
  }
}

// Returns whether it is a packet for our own core address.
bool Edge::return_by_gateway(const Sent& frame) {
  const wire::EthernetFrame ethernet = frame.ethernet();
  const auto packet = wire::parse_ip(ethernet);
  if (frame.port.vni != kCore || !packet || packet->destination != packet->source) return false;
  for (const auto& [address, station] : stations) {
    if (station.mac == ethernet.destination && station.forwards)
      receive(frame_of({frame.port, station.mac, kOurMac}, copy_of(packet->bytes)));
  }
  return true;
}

std::optional<Sent> Edge::answer_of_station(const Sent& frame) const {
  const wire::EthernetFrame ethernet = frame.ethernet();
  if (ethernet.type == wire::EtherType::mpls) return std::nullopt;
  const auto request = wire::parse_arp(ethernet.payload);
  const auto nd = request ? std::nullopt : wire::parse_nd(frame.packet());
  if (request ? request->operation != wire::ArpOperation::request
              : !nd || nd->type != wire::NdType::solicitation) {
    return std::nullopt;
  }
  const auto found = stations.find(request ? IpAddress::from(request->target) : nd->target);
  if (found == stations.end()) return std::nullopt;
  const auto& [address, station] = *found;
  const bool flooded = ethernet.destination.is_multicast() && frame.port.via == Ipv4Address{};
  if (!flooded && (ethernet.destination != station.mac || frame.port.via != station.via)) return std::nullopt;
  const wire::Hop back{{frame.port.vni, station.via}, station.mac, kOurMac};
  if (request) return arp(back, wire::ArpOperation::reply, address, IpAddress::from(request->sender));
  Capture answer;
  wire::add_nd_frame(
      answer, back, address, frame.packet().source,
      {wire::NdType::advertisement, wire::kNdSolicited | wire::kNdOverride, address, station.mac});
  return answer.take().front();
}

void Edge::on_segment(Vni /*circuit*/, const wire::IpPacket& /*packet*/) {}

std::string Edge::describe(const Sent& frame) const {
  const wire::EthernetFrame ethernet = frame.ethernet();
  std::string to = ethernet.destination.is_multicast() ? "all" : "sender";
  for (const auto& [address, station] : stations) {
    if (station.mac == ethernet.destination && station.via == frame.port.via) to = to_string(address);
  }
  if (ethernet.type == wire::EtherType::mpls) {
    return fmt::format("core to {}: label {}, {}", to, wire::parse_mpls(ethernet.payload).value().label,
                       describe_packet(wire::parse_ip_or_labelled(ethernet).value()));
  }
  const auto message = wire::parse_arp(ethernet.payload);
  return fmt::format(
      "{} to {}: {}", links.interfaces()->find(frame.port.vni)->name(), to,
      message ? fmt::format("arp {} {} > {}", raw(message->operation), message->sender, message->target)
              : describe_packet(frame.packet()));
}

std::string Edge::drops() const {
  std::string text;
  for (const auto& [reason, count] : forwarder.meters().drops) {
    text += fmt::format("{}{} {}", text.empty() ? "" : ", ", to_string(reason), count);
  }
  return text;
}

}  // namespace perch::test
