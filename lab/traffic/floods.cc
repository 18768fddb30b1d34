#include "lab/traffic/floods.h"

#include "lab/traffic/packet.h"
#include "wire/arp.h"
#include "wire/mpls.h"
#include "wire/nd.h"

namespace perch::lab {
namespace {

constexpr uint32_t kMaxBurst = 1024;
constexpr uint32_t kPacketsPerAim = 8;  // aiming is most of the cost of a packet

// A flood takes its four forms in turn. Garbage gets ever deeper into the sandbox before it is found out.
constexpr uint32_t kForms = 4;
enum class Garbage : uint8_t { frame, packet, payload, bgp_segment };

// The first two are for the sandbox, and would each make it learn a neighbour.
enum class Storm : uint8_t { arp_for_sandbox, solicitation, arp_for_another, broadcast };

// The first two come from a switch that is configured for nothing, the others over the flooder's circuit.
enum class Spoof : uint8_t { victims_circuit, core_circuit, mpls_in_udp, bare_mpls };

// A packet that the victim's sandbox would deliver to its first router, if it were let in.
void write_bait(Writer& out, CustomerIndex flooder) {
  write_packet(out.extend(kSmallestPacketBytes), circuit_address(Family::ipv4, kReflectors + 1, End::peer),
               shorten(circuit_address(Family::ipv4, kReflectors, End::peer)), {.customer = flooder});
}

void write_labelled_bait(Writer& out, CustomerIndex flooder, const CustomerPlan& victim) {
  const wire::MplsInUdp tunnel{
      reflector_address(victim.name.site, 0), sandbox_address(victim), 0, {sandbox_label(victim)}};
  wire::write_mpls_in_udp(out, tunnel, kSmallestPacketBytes);
  write_bait(out, flooder);
}

}  // namespace

void Floods::set(Time now, Customer& customer, FloodKind kind, uint64_t pps) {
  std::erase_if(floods_,
                [&](const Flood& flood) { return flood.customer == &customer && flood.kind == kind; });
  const double frames_per_s = kind == FloodKind::queries ? 0 : static_cast<double>(pps);
  if (pps != 0) floods_.emplace_back(Flood{&customer, kind}).pacer.set_rate(now, frames_per_s);
  if (kind == FloodKind::heavy) mark_heavy(customer, pps != 0);
  const bool flooding = std::ranges::find(floods_, &customer, &Flood::customer) != floods_.end();
  context_.recorder.set_flooding(customer.plan().index, now, flooding);
}

void Floods::mark_heavy(Customer& customer, bool flooding) {
  for (const auto& peer : customer.peers()) {
    peer->view().expect_heavy_routes();
    if (!flooding) peer->feed().withdraw_heavy_routes();
    context_.schedule.wake(*peer);
  }
}

void Floods::stop(Time now) {
  while (!floods_.empty()) set(now, *floods_.back().customer, floods_.back().kind, 0);
}

void Floods::poll(Time now) {
  for (Flood& flood : floods_) {
    uint64_t skipped = 0;  // shows in Figures::flood_sent
    uint64_t sent = 0;
    for (uint32_t due = flood.pacer.take(now, kMaxBurst, skipped); due > 0; --due) sent += send(now, flood);
    if (sent == 0) continue;
    context_.recorder.note_even_if_flooding(flood.customer->plan().index, now,
                                            [&](Figures& figures) { figures.flood_sent += sent; });
  }
}

Time Floods::next_deadline() const {
  Time deadline = kNever;
  for (const Flood& flood : floods_) deadline = std::min(deadline, flood.pacer.next_deadline());
  return deadline;
}

bool Floods::send(Time now, Flood& flood) {
  Customer& customer = *flood.customer;
  const uint32_t turn = flood.sent++;
  if (!customer.in_service()) return false;
  if (flood.kind == FloodKind::data) return send_data(now, flood, turn);
  if (flood.kind == FloodKind::bgp) return send_update(now, customer, turn);
  if (flood.kind == FloodKind::heavy) return send_heavy_update(customer, turn);
  if (flood.kind == FloodKind::storm) return send_storm(customer, turn);
  const PeerIndex router = kReflectors + static_cast<uint32_t>(random_.below(customer.plan().routers));
  Link& link = customer.peer(router).link();
  if (!link.knows_gate()) return false;
  if (flood.kind == FloodKind::spoof) return send_spoof(customer.plan(), link, turn);
  send_garbage(link, router, turn);
  return true;
}

bool Floods::send_data(Time now, Flood& flood, uint32_t turn) {
  Customer& customer = *flood.customer;
  std::optional<Aim>& aim = flood.aim;
  if (!aim || turn % kPacketsPerAim == 0) aim = take_aim(now, customer, Direction::up, 0, random_);
  if (!aim) aim = Aim{kReflectors, shorten(source_address(0, Family::ipv4))};  // which has no route
  if (!customer.peer(aim->from).link().knows_gate()) return false;
  const Family family = aim->destination.family;
  write_packet(
      add_packet(customer.link_of(aim->from), customer.plan(), aim->from, family, kSmallestPacketBytes),
      source_address(aim->from, family), aim->destination, {.customer = customer.plan().index});
  return true;
}

// One UPDATE with new attributes for one route, as long as TCP takes them.
bool Floods::send_update(Time now, Customer& customer, uint32_t turn) {
  const Routes& routes = customer.routes();
  RouteRange range = routes.table().routes_of_member(kFamilies[turn % 2], customer.plan().member());
  if (range.empty())
    range = routes.table().routes_of_member(kFamilies[(turn + 1) % 2], customer.plan().member());
  if (range.empty()) return false;
  const RouteIndex route = range.begin + static_cast<uint32_t>(random_.below(range.size()));
  const RouteChange* last = routes.last_change(route);
  const bool churning =
      last != nullptr && (last->withdrawn || (last->toggled && !routes.may_change(now, route)));
  if (churning || !customer.may_speak(now, routes.table().set_of(route).origin)) return false;
  customer.change(now, route, routes.state_of(route).announced_anew(), false);
  return true;
}

bool Floods::send_heavy_update(Customer& customer, uint32_t turn) {
  Peer& router = customer.peer(kReflectors + turn % customer.plan().routers);
  if (!router.speaking() || !router.feed().add_heavy_update()) return false;
  context_.schedule.wake(router);
  return true;
}

// On the first router's circuit, from ever other addresses.
bool Floods::send_storm(Customer& customer, uint32_t turn) {
  constexpr uint32_t kOtherHosts = 250;  // on a /24, after the sandbox and the router
  Link& link = customer.peer(kReflectors).link();
  if (!link.knows_gate()) return false;
  const MacAddress mac = peer_mac(kReflectors);
  const auto form = static_cast<Storm>(turn % kForms);
  if (form == Storm::broadcast) {
    fill_at_random(wire::add_ethernet_frame(link, {link.hop().port, mac, MacAddress::broadcast()},
                                            wire::EtherType::ipv4, kSmallestPacketBytes));
  } else if (form == Storm::solicitation) {
    IpAddress source{Family::ipv6, {0xfe, 0x80}};
    store_be(&source.octets[12], turn);
    const IpAddress target = circuit_address(Family::ipv6, kReflectors, End::sandbox);
    const IpAddress group = wire::solicited_node(target);
    wire::add_nd_frame(link, {link.hop().port, mac, wire::multicast_mac(group)}, source, group,
                       {.target = target, .mac = mac});
  } else {
    const Ipv4Address sandbox = circuit_address(Family::ipv4, kReflectors, End::sandbox).v4();
    const auto host = [&] {
      return Ipv4Address{sandbox.value + 2 + static_cast<uint32_t>(random_.below(kOtherHosts))};
    };
    Writer out(link.add_frame(link.hop().port, wire::kArpFrameBytes));
    wire::write_arp_frame(
        out, MacAddress::broadcast(),
        {.sender_mac = mac, .sender = host(), .target = form == Storm::arp_for_sandbox ? sandbox : host()});
  }
  return true;
}

void Floods::send_garbage(Link& link, PeerIndex router, uint32_t turn) {
  constexpr std::array kTypes{wire::EtherType::ipv4, wire::EtherType::ipv6, wire::EtherType::arp};
  constexpr std::array kProtocols{wire::Protocol::tcp, wire::Protocol::udp, wire::Protocol::icmp};
  const auto form = static_cast<Garbage>(turn % kForms);
  const size_t size = random_.below(200);
  if (form == Garbage::frame) return fill_at_random(link.add_frame(link.hop().port, size));
  if (form == Garbage::packet)
    return fill_at_random(wire::add_ethernet_frame(link, link.hop(), kTypes[random_.below(3)], size));
  const wire::IpHeader header{
      circuit_address(Family::ipv4, router, End::peer), circuit_address(Family::ipv4, router, End::sandbox),
      form == Garbage::payload ? kProtocols[random_.below(3)] : wire::Protocol::tcp, 255};
  const MutableBytes payload = wire::add_ip_frame(link, link.hop(), header, tcp::kHeaderBytes + size);
  fill_at_random(payload);
  if (form == Garbage::payload) return;
  constexpr size_t kPortAt = 2;
  constexpr size_t kChecksumAt = 16;
  store_be<uint16_t>(&payload[kPortAt], kBgpPort);
  store_be<uint16_t>(&payload[kChecksumAt], 0);
  store_be(&payload[kChecksumAt], wire::transport_checksum(header, payload));
}

bool Floods::send_spoof(const CustomerPlan& customer, Link& link, uint32_t turn) {
  const Plan& plan = context_.plan;
  const uint32_t others = plan.customers_per_site() - 1;
  if (others == 0) return false;
  const auto place = static_cast<uint32_t>((customer.in_site + 1 + random_.below(others)) % (others + 1));
  const CustomerPlan& victim = plan.customer(customer.index - customer.in_site + place);

  const auto form = static_cast<Spoof>(turn % kForms);
  const auto& io_nodes = context_.underlay[customer.name.site].io_nodes;
  Link rogue(*context_.switches[SwitchId{customer.name.site, SwitchRole::rogue}.index()], victim,
             form == Spoof::victims_circuit ? kReflectors : 0);
  rogue.learn(io_nodes[random_.below(io_nodes.size())]);
  Link& way = form <= Spoof::core_circuit ? rogue : link;
  wire::Hop hop = way.hop();
  if (random_.chance(0.5)) hop.to = sandbox_mac(victim);

  if (form == Spoof::victims_circuit) {
    Writer out(wire::add_ethernet_frame(way, hop, wire::EtherType::ipv4, kSmallestPacketBytes));
    write_bait(out, customer.index);
  } else if (form == Spoof::bare_mpls || (form == Spoof::core_circuit && victim.behind_asbrs)) {
    Writer out(wire::add_ethernet_frame(way, hop, wire::EtherType::mpls,
                                        wire::kMplsEntryBytes + kSmallestPacketBytes));
    wire::write_mpls(out, {sandbox_label(victim)});
    write_bait(out, customer.index);
  } else {
    Writer out(wire::add_ethernet_frame(way, hop, wire::EtherType::ipv4,
                                        wire::kMplsInUdpBytes + kSmallestPacketBytes));
    write_labelled_bait(out, customer.index, victim);
  }
  return true;
}

void Floods::fill_at_random(MutableBytes room) {
  for (size_t at = 0; at < room.size(); at += sizeof(uint64_t)) {
    const uint64_t noise = random_.next();
    std::memcpy(&room[at], &noise, std::min(sizeof noise, room.size() - at));
  }
}

}  // namespace perch::lab
