#include "forwarding/links.h"

#include <map>

#include "config/bfd_timers.h"
#include "forwarding/border_paths.h"
#include "forwarding/meters.h"
#include "wire/udp.h"

namespace perch::forwarding {
namespace {

BfdEvent reason_given_in(const wire::BfdPacket& packet) {
  if (packet.state == wire::BfdState::admin_down) return BfdEvent::disabled_at_peer;
  return packet.diagnostic == wire::BfdDiagnostic::detection_time_expired ? BfdEvent::timed_out_at_peer
                                                                          : BfdEvent::down_at_peer;
}

// For ARP and a handshake of three packets at one a second (RFC 5880, 6.8.3), with one of them lost.
constexpr Duration kBfdStartsWithin = 5s;

// For a session that is kept up only for the router's sake. No move, failover or stall outlasts it.
constexpr config::Bfd kIdleBfd{.interval_ms = 1000, .multiplier = UINT8_MAX};
// We bear the router's silence for as long, since it would take our Down for a failure too.
constexpr Duration kIdleBfdGrace = kIdleBfd.multiplier * kIdleBfd.interval_ms * 1ms;

const MultihopPeer* as_multihop(const Interfaces& interfaces, const routing::Adjacency& neighbour) {
  return neighbour.circuit == interfaces.core_vni() ? nullptr : interfaces.multihop_peer(neighbour.address);
}

// BIRD and FRR take AdminDown for a failure. So it waits until there is no BGP session that it would reset,
// nor a Cease that it could overtake, after which they would keep our routes as stale.
void wind_down(Time now, BfdSession& session, const BgpStanding& bgp) {
  if (bgp.is_closing) return;
  const bool is_relied_on = bgp.up_since && session.state() == wire::BfdState::up;
  session.configure(now, is_relied_on ? std::optional(kIdleBfd) : std::nullopt);
}

}  // namespace

Links::Links(std::shared_ptr<const config::Packed> config, uint64_t seed)
    : interfaces_(std::make_shared<Interfaces>(std::move(config))),
      neighbours_(*interfaces_, seed),
      random_{mix(seed)} {}

void Links::configure(Time now, std::shared_ptr<const config::Packed> config) {
  const auto before = std::exchange(interfaces_, std::make_shared<Interfaces>(std::move(config)));
  neighbours_.configure(now, *interfaces_);
  rekey_bfd(*before);
  configure_bfd(now);
  advertiser_.configure(now, *before, *interfaces_);
}

// A session keeps its number of hops when its address becomes a multihop neighbour, or ceases to be one. In
// that case nothing is left to send a multihop session's packets from.
void Links::rekey_bfd(const Interfaces& before) {
  std::vector<BfdPeer> kept;
  for (BfdPeer& peer : bfd_) {
    const bool is_single_hop = peer.is_beside_multihop || as_multihop(before, peer.neighbour) == nullptr;
    const bool has_multihop = as_multihop(*interfaces_, peer.neighbour) != nullptr;
    peer.is_beside_multihop = is_single_hop && has_multihop;
    if (is_single_hop || has_multihop) kept.push_back(peer);
  }
  bfd_ = std::move(kept);
}

void Links::configure_bfd(Time now) {
  struct Use {
    std::optional<config::Bfd> by_bgp;
    std::optional<config::Bfd> by_routes;
  };
  std::map<BfdPeer::Key, Use> uses;
  const config::Packed& config = interfaces_->config();
  for (size_t index = 0; index < config.neighbour_count(); ++index) {
    const config::Neighbour peer = config.neighbour(index);
    if (peer.bfd && !peer.shutdown)
      uses[{{config.circuit_of(index).vni, peer.address}, false}].by_bgp = peer.bfd;
  }
  for (const config::BorderPeer& peer : border_peers(config.outline())) {
    if (peer.bfd && !peer.shutdown)
      uses[{{interfaces_->core_vni(), IpAddress::from(peer.address)}, false}].by_bgp = peer.bfd;
  }
  for (const config::Packed::StaticNextHop& hop : config.static_next_hops()) {
    if (!hop.bfd) continue;
    const MultihopPeer* multihop = interfaces_->multihop_peer(hop.address);
    uses[{{hop.circuit, hop.address}, multihop != nullptr}].by_routes = hop.bfd;
    // See take_bfd_down().
    const auto other =
        multihop != nullptr ? uses.find({{multihop->circuit, hop.address}, false}) : uses.end();
    if (other != uses.end()) other->second.by_bgp = config::faster_of(other->second.by_bgp, hop.bfd);
  }
  for (const BfdPeer& peer : bfd_) uses.try_emplace(peer.key());

  std::vector<BfdPeer> peers;
  peers.reserve(uses.size());
  for (const auto& [key, use] : uses) {
    const BfdPeer* running = find_bfd(key);
    const bool is_wanted = use.by_bgp || use.by_routes;
    // The router has left the idle session, which would now fail at once.
    if (is_wanted && running != nullptr && !running->is_wanted && !is_at_gate(*running) &&
        running->session.is_overdue(now))
      running = nullptr;
    BfdPeer& peer =
        peers.emplace_back(running != nullptr ? *running
                                              : BfdPeer{.neighbour = key.first,
                                                        .session = BfdSession(now, random_.next()),
                                                        .is_beside_multihop = key.second});
    // Routes that begin to use a session inherit no verdict but that it is up, or has failed while in use.
    const bool has_failed = peer.is_wanted && peer.verdict == BfdPeer::Verdict::down;
    if (use.by_routes && !peer.is_for_routes && !has_failed && !peer.is_awaited() &&
        peer.session.state() != wire::BfdState::up)
      set_verdict(now, peer, BfdPeer::Verdict::starting);
    peer.is_wanted = is_wanted;
    peer.is_for_bgp = use.by_bgp.has_value();
    peer.is_for_routes = use.by_routes.has_value();
    if (peer.is_wanted) peer.session.configure(now, config::faster_of(use.by_bgp, use.by_routes));
  }
  bfd_ = std::move(peers);
  ++bfd_changes_;
  bfd_changed_ = true;
  if (!bfd_.empty()) bfd_at_ = now;
}

void Links::on_frame(Time now, const wire::Frame& frame, wire::FrameSink& out, LinkListener& listener) {
  const Interface* in = interfaces_->find(frame.port.vni);
  const auto ethernet = wire::parse_ethernet(frame.bytes);
  if (!started_ || in == nullptr || !ethernet) return;
  neighbours_.note_frame(now);
  // The gate asks us directly, and from no address, while an old gate relays that switch's frames.
  const auto heed_gate = [&](const IpAddress& sender) {
    if (sender.is_unspecified() && !ethernet->destination.is_multicast())
      neighbours_.draw_answers(now, *in, frame.port.via);
  };
  if (ethernet->payload.empty()) {
    neighbours_.follow(*in, ethernet->source, frame.port.via);
  } else if (const auto packet = wire::parse_ip(*ethernet)) {
    neighbours_.follow(*in, packet->source, ethernet->source, frame.port.via);
    if (wire::is_nd(*packet)) heed_gate(packet->source);
    on_packet(now, *in, {frame.port, interfaces_->mac(), ethernet->source}, *packet, out, listener);
  } else if (const auto arp = wire::parse_arp(ethernet->payload)) {
    heed_gate(IpAddress::from(arp->sender));
    on_resolved(now, *in, neighbours_.on_arp(now, *in, frame.port.via, *arp, out), listener);
  }
}

void Links::on_packet(Time now, const Interface& in, const wire::Hop& back, const wire::IpPacket& packet,
                      wire::FrameSink& out, LinkListener& listener) {
  if (packet.protocol == wire::Protocol::tcp) {
    if (in.core && packet.source == packet.destination) return gateways_.on_returned(packet);
    listener.on_segment(interfaces_->session_circuit(in, packet), packet);
  } else if (const auto probe = in.core ? wire::probe_in_tunnel(packet) : std::nullopt) {
    on_probe_reply(now, *probe, listener);
  } else if (packet.protocol == wire::Protocol::udp) {
    on_bfd_packet(now, in, packet, listener);
  } else if (packet.protocol == wire::Protocol::icmp) {
    if (in.core) on_probe_reply(now, packet, listener);
  } else if (const auto message = wire::parse_nd(packet)) {
    on_resolved(now, in, neighbours_.on_nd(now, in, back, packet, *message, out), listener);
  } else if (wire::is_router_solicitation(packet)) {
    advertiser_.on_solicitation(now, in, back, packet.source, out);
  }
}

void Links::on_probe_reply(Time now, const wire::IpPacket& packet, LinkListener& listener) {
  const auto reply = wire::parse_icmp(packet);
  if (!reply) return;
  const Ipv4Address from = packet.source.v4();
  if (reply->kind == wire::kEchoReply.ipv4) return listener.on_answer_to_ping(from);
  if (from == interfaces_->core_address()) return gateways_.on_returned(*reply, neighbours_);
  doubted_pes_.on_reply(from);
  if (wire::purpose_of(*reply) == wire::ProbeFor::routing) pes_.on_reply(now, from, reply->body);
}

void Links::on_bfd_packet(Time now, const Interface& in, const wire::IpPacket& packet,
                          LinkListener& listener) {
  auto* peer = const_cast<BfdPeer*>(find_bfd(in, packet));
  const auto control = peer != nullptr ? wire::parse_bfd(packet, port_of(*peer)) : std::nullopt;
  if (!control) return;
  on_bfd_packet(now, *peer, *control, listener);
  if (peer->session.state() == wire::BfdState::up) neighbours_.confirm(now, in, peer->neighbour.address);
}

void Links::on_bfd_packet(Time now, BfdPeer& peer, const wire::BfdPacket& packet, LinkListener& listener) {
  ++bfd_changes_;
  const bool was_up = peer.session.state() == wire::BfdState::up;
  if (is_at_gate(peer)) peer.session.forget_final();  // a peer repeats its Poll until the gate has answered
  const BfdSession::Change change = peer.session.on_packet(now, packet);
  const bool is_up = peer.session.state() == wire::BfdState::up;
  if (is_up && !was_up) {
    peer.serial = std::max(peer.serial, least_serial_) + 1;
    peer.adopted_hop.reset();
  }
  if (was_up != is_up)
    listener.on_bfd_event(peer.neighbour.address, was_up ? reason_given_in(packet) : BfdEvent::up);
  report_bfd(now, change, peer, listener, /*by_packet=*/true);
  // RFC 5882, 3.2. It may still name the discriminator of a sandbox that has been lost since.
  if (!is_up && packet.state == wire::BfdState::admin_down &&
      (was_up || peer.verdict != BfdPeer::Verdict::up))
    set_verdict(now, peer, BfdPeer::Verdict::up);
  if (!is_at_gate(peer) || peer.session.counts_polls())
    bfd_at_ = std::min(bfd_at_, peer.session.next_deadline());
}

void Links::report_bfd(Time now, BfdSession::Change change, BfdPeer& peer, LinkListener& listener,
                       bool by_packet) {
  if (change == BfdSession::Change::none) return;
  const bool is_up = change == BfdSession::Change::up;
  set_verdict(now, peer, is_up ? BfdPeer::Verdict::up : BfdPeer::Verdict::down);
  // A neighbour that reports the failure itself is alive.
  const Interface* on = interfaces_->find(peer.neighbour.circuit);
  if (!is_up && !by_packet && on != nullptr)
    neighbours_.verify_after_bfd_failure(now, *on, peer.neighbour.address);
  if (peer.is_for_bgp) listener.on_bfd(peer.neighbour, is_up, by_packet);
}

void Links::set_verdict(Time now, BfdPeer& peer, BfdPeer::Verdict verdict) {
  peer.verdict = verdict;
  peer.starts_until = now + kBfdStartsWithin;
  if (!peer.is_for_routes && as_multihop(*interfaces_, peer.neighbour) == nullptr) return;
  bfd_changed_ = true;
  bfd_at_ = now;  // the routing table is told after a poll
}

std::optional<std::vector<routing::Adjacency>> Links::take_bfd_down() {
  if (!bfd_changed_) return std::nullopt;
  bfd_changed_ = false;
  std::vector<routing::Adjacency> down;
  for (const BfdPeer& peer : bfd_) {
    const bool is_down =
        peer.verdict == BfdPeer::Verdict::down || peer.verdict == BfdPeer::Verdict::relearning;
    if (!peer.is_for_routes || !is_down) continue;
    // A router on the circuit that is a multihop neighbour may run only that session with us.
    const MultihopPeer* multihop = as_multihop(*interfaces_, peer.neighbour);
    const BfdSession* other =
        multihop != nullptr ? bfd({multihop->circuit, multihop->address}, wire::kMultihopBfdPort) : nullptr;
    if (other == nullptr || other->state() != wire::BfdState::up) down.push_back(peer.neighbour);
  }
  return down;
}

void Links::relearn_static_bfd(Time now) {
  for (BfdPeer& peer : bfd_) {
    if (peer.is_for_routes && peer.verdict == BfdPeer::Verdict::starting)
      set_verdict(now, peer, BfdPeer::Verdict::relearning);
  }
}

bool Links::is_relearning_next_hops() const {
  for (const Interface& interface : interfaces_->all()) {
    if (std::ranges::any_of(neighbours_.on(interface), &Neighbour::is_unproven_next_hop)) return true;
  }
  return is_relearning_static_bfd();
}

bool Links::is_relearning_static_bfd() const {
  return std::ranges::any_of(bfd_, [](const BfdPeer& peer) {
    return peer.is_for_routes && peer.verdict == BfdPeer::Verdict::relearning;
  });
}

void Links::on_resolved(Time now, const Interface& on, const std::optional<IpAddress>& neighbour,
                        LinkListener& listener) {
  if (!neighbour) return;
  listener.on_resolved(on.vni, *neighbour);
  for (BfdPeer& peer :
       std::ranges::equal_range(bfd_, routing::Adjacency{on.vni, *neighbour}, {}, &BfdPeer::neighbour)) {
    peer.session.resume(now);
    bfd_at_ = now;
  }
}

void Links::resolve(Time now, Vni circuit, const IpAddress& address) {
  if (const Interface* on = interfaces_->find(circuit)) neighbours_.resolve(now, *on, address);
}

const Neighbour* Links::find_neighbour(Vni circuit, const IpAddress& address) const {
  const Interface* on = interfaces_->find(circuit);
  return on != nullptr ? neighbours_.find(*on, address) : nullptr;
}

void Links::inherit(Time now, std::span<const fib::Neighbour> neighbours) {
  for (const fib::Neighbour& each : neighbours) {
    if (const Interface* on = interfaces_->find(each.circuit)) neighbours_.inherit(now, *on, each);
  }
}

void Links::poll(Time now, wire::FrameSink& out, LinkListener& listener) {
  if (!started_) return;
  if (is_bfd_at_gate_ && neighbours_.next_deadline() <= now) confirm_bfd_peers(now);
  neighbours_.poll(now, out, [&](const routing::Adjacency& each) { return listener.is_bgp_next_hop(each); });
  gateways_.poll(now, *interfaces_, neighbours_, out, [&] { return has_detour(listener); });
  if (bfd_at_ <= now) poll_bfd(now, out, listener);
  advertiser_.poll(now, *interfaces_, out, random_);
}

void Links::poll_bfd(Time now, wire::FrameSink& out, LinkListener& listener) {
  bfd_at_ = kNever;
  for (BfdPeer& peer : bfd_) {
    // Its Down would end the session that the gate may have kept Up.
    if (awaits_gates_sessions_ && peer.session.state() != wire::BfdState::up) continue;
    run_bfd_timers(now, peer, listener);
    if (is_at_gate(peer)) {
      // One that idles must look at BGP now and then.
      if (peer.session.counts_polls() || !peer.is_wanted)
        bfd_at_ = std::min(bfd_at_, peer.session.follow_gate(now));
      continue;
    }
    while (const auto packet = peer.session.poll_output(now, peer.is_awaited()))
      fib::add_bfd_frame(out, way_to(peer, listener), *packet);
    bfd_at_ = std::min({bfd_at_, peer.session.next_deadline(grace_of(peer)),
                        peer.is_awaited() ? peer.starts_until : kNever});
  }
  std::erase_if(bfd_, [](const BfdPeer& peer) { return peer.session.is_finished(); });
}

Duration Links::grace_of(const BfdPeer& peer) { return peer.is_wanted ? 0s : kIdleBfdGrace; }

void Links::run_bfd_timers(Time now, BfdPeer& peer, LinkListener& listener) {
  BfdSession& session = peer.session;
  if (!peer.is_wanted) {
    ++bfd_changes_;
    const bool was_up = session.state() == wire::BfdState::up;
    wind_down(now, session, listener.bgp_with(peer.neighbour));
    if (was_up && session.state() != wire::BfdState::up) {
      listener.on_bfd_event(peer.neighbour.address, BfdEvent::disabled);
      bfd_changed_ = true;
      session.resume(now);
    }
  }
  if (!is_at_gate(peer)) expire_bfd(now, peer, grace_of(peer), listener);
}

void Links::expire_bfd(Time now, BfdPeer& peer, Duration grace, LinkListener& listener) {
  BfdSession& session = peer.session;
  const IpAddress& address = peer.neighbour.address;
  const Time silent_since = session.silent_since();
  const Duration detection_time = session.detection_time();
  if (session.expire(now, grace) == BfdSession::Change::failed) {
    ++bfd_changes_;
    // A router may drop its BFD session with the BGP session, and without a word. If BGP has come up again
    // since, the path has worked during this silence.
    const BgpStanding bgp = listener.bgp_with(peer.neighbour);
    // A sandbox that has adopted the session has no record of the BGP session that it has replaced.
    const bool fell_with_bgp =
        bgp.reset_at ? bgp.reset_at >= silent_since - detection_time : peer.adopted_hop.has_value();
    const bool is_restarting = fell_with_bgp && bgp.up_since >= silent_since;
    const bool is_explained = is_restarting || (fell_with_bgp && !bgp.up_since && bgp.was_reset_on_purpose);
    listener.on_bfd_event(address, is_explained ? BfdEvent::ended_with_bgp : BfdEvent::timed_out);
    if (is_restarting) return set_verdict(now, peer, BfdPeer::Verdict::restarting);
    report_bfd(now, BfdSession::Change::failed, peer, listener, /*by_packet=*/false);
  } else if (peer.is_awaited() && now >= peer.starts_until) {
    if (peer.verdict != BfdPeer::Verdict::restarting) return set_verdict(now, peer, BfdPeer::Verdict::down);
    listener.on_bfd_event(address, BfdEvent::timed_out);
    report_bfd(now, BfdSession::Change::failed, peer, listener, /*by_packet=*/false);
  }
}

fib::BfdEntry Links::way_to(const BfdPeer& peer, const LinkView& above) const {
  const routing::Adjacency& to = peer.neighbour;
  fib::BfdEntry way{.circuit = to.circuit, .peer = to.address, .port = port_of(peer)};
  const Interface* on = interfaces_->find(to.circuit);
  if (on == nullptr) return way;
  const MultihopPeer* multihop = peer.is_beside_multihop ? nullptr : as_multihop(*interfaces_, to);
  // Through a gateway, it follows the way that BGP has found.
  const uint8_t detours = on->core ? above.bgp_with(to).detours : 0;
  auto hop = peer.is_beside_multihop ? neighbours_.hop_to(*on, to.address)
                                     : hop_to_peer(*on, to.address, above, {detours, false});
  if (!hop && peer.adopted_hop && !above.bgp_with(to).up_since) hop = peer.adopted_hop;
  const auto source = multihop != nullptr ? multihop->local : on->address_toward(to.address);
  if (!source) return way;
  way.source = *source;
  way.hop = hop;
  return way;
}

uint16_t Links::port_of(const BfdPeer& peer) const {
  return peer.is_beside_multihop ? wire::kBfdPort : bfd_port(peer.neighbour);
}

uint16_t Links::bfd_port(const routing::Adjacency& neighbour) const {
  const bool is_multihop =
      interfaces_->config().outline().border()
          ? next_hop_of_border_session(*interfaces_, neighbours_, neighbour.address) != neighbour.address
          : as_multihop(*interfaces_, neighbour) != nullptr;
  return is_multihop ? wire::kMultihopBfdPort : wire::kBfdPort;
}

std::optional<wire::Hop> Links::hop_to_peer(const Interface& on, const IpAddress& peer,
                                            const LinkView& listener, Detour detour) const {
  if (as_multihop(*interfaces_, {on.vni, peer}) != nullptr) {
    const auto first = listener.first_hop_to(peer);
    const Interface* exit = first ? interfaces_->find(first->circuit) : nullptr;
    return exit != nullptr && !exit->core ? neighbours_.hop_to(*exit, first->address) : std::nullopt;
  }
  const bool may_be_routed = on.core && ends_at_border(interfaces_->config().outline(), peer);
  return neighbours_.hop_to(
      on, may_be_routed ? next_hop_of_border_session(*interfaces_, neighbours_, peer, detour) : peer);
}

size_t Links::ways_to_peer(const Interface& on, const IpAddress& peer) const {
  const config::Router& router = interfaces_->config().outline();
  const bool is_routed = on.core && ends_at_border(router, peer) &&
                         next_hop_of_border_session(*interfaces_, neighbours_, peer) != peer;
  return is_routed ? std::max<size_t>(router.site.core.gateways.size(), 1) : 1;
}

Time Links::next_deadline() const {
  return started_ ? std::min(neighbours_.next_deadline(), next_urgent_deadline()) : kNever;
}

Time Links::next_urgent_deadline() const {
  if (!started_) return kNever;
  return std::min({neighbours_.next_urgent_deadline(), bfd_at_, advertiser_.next_deadline(),
                   gateways_.next_deadline(*interfaces_)});
}

bool Links::is_routine_reply(const wire::Frame& frame) const {
  const auto ethernet = wire::parse_ethernet(frame.bytes);
  if (!ethernet || ethernet->type != wire::EtherType::arp) return false;
  const auto arp = wire::parse_arp(ethernet->payload);
  if (!arp || arp->operation != wire::ArpOperation::reply) return false;
  const Neighbour* known = find_neighbour(frame.port.vni, IpAddress::from(arp->sender));
  return known != nullptr && known->resolved && known->unanswered == 1 && known->mac == arp->sender_mac &&
         known->via == frame.port.via;
}

void Links::resume(Time now) {
  for (BfdPeer& peer : bfd_) peer.session.resume(now);
  if (!bfd_.empty()) bfd_at_ = now;
}

void Links::end_hold(Time now, Duration held) {
  for (BfdPeer& peer : bfd_) peer.session.end_hold(now, held);
  if (!bfd_.empty()) bfd_at_ = now;
}

void Links::doubt_gateway(Time now, Ipv4Address gateway) {
  neighbours_.doubt(now, interfaces_->core(), IpAddress::from(gateway));
  gateways_.doubt(gateway, neighbours_);
}

bool Links::relies_on_gateway(Ipv4Address gateway) const {
  const Neighbour* known = neighbours_.find(interfaces_->core(), IpAddress::from(gateway));
  return known != nullptr && known->configured && neighbours_.is_working_gateway(*known);
}

bool Links::has_detour(const LinkView& above) const {
  const config::Router& router = interfaces_->config().outline();
  std::vector<Ipv4Address> peers = router.site.reflectors_and_borders();
  if (router.border()) {
    for (const config::BorderPeer& peer : router.site.borders->peers) peers.push_back(peer.address);
  }
  return std::ranges::any_of(peers, [&](Ipv4Address peer) {
    return above.bgp_with({interfaces_->core().vni, IpAddress::from(peer)}).detours != 0;
  });
}

bool Links::lacks_gateway() const {
  const std::vector<Ipv4Address>& gateways = interfaces_->config().outline().site.core.gateways;
  return !gateways.empty() && std::ranges::all_of(gateways, [this](Ipv4Address gateway) {
    const Neighbour* known = neighbours_.find(interfaces_->core(), IpAddress::from(gateway));
    return known != nullptr && known->is_silent();
  });
}

// The old gate may have lost BFD packets both ways, and the next periodic one could be the last in time.
void Links::announce(Time now) {
  neighbours_.announce_new_gate(now);
  resume(now);
}

// BFD needs nothing from TCP, so a session that the peer still holds up stays up, and its routes with it.
void Links::restart(Time now) {
  started_ = true;
  neighbours_.configure(now, *interfaces_);
  neighbours_.restart(now);
  configure_bfd(now);
  advertiser_.configure(now, *interfaces_, *interfaces_);
  for (BfdPeer& peer : bfd_) peer.session.allow_for_slow_peer(now);
  resume(now);
}

void Links::shut_down(Time now) {
  for (BfdPeer& peer : bfd_) peer.is_wanted = false;
  bfd_at_ = now;
  advertiser_.shut_down(now);
}

const BfdSession* Links::bfd(const routing::Adjacency& neighbour, uint16_t port) const {
  const BfdPeer* peer = find_bfd(neighbour, port);
  return peer != nullptr ? &peer->session : nullptr;
}

size_t Links::memory_bytes() const {
  // A circuit also has meters and a table of neighbours, whose vector is about three quarters full.
  const size_t circuit_bytes = sizeof(CircuitMeters) + sizeof(std::vector<Neighbour>);
  return interfaces_->config().memory_bytes() + interfaces_->memory_bytes() +
         interfaces_->all().size() * circuit_bytes + neighbours_.size() * sizeof(Neighbour) * 4 / 3 +
         bfd_.size() * sizeof(BfdPeer) + pes_.memory_bytes() + advertiser_.memory_bytes();
}

const Links::BfdPeer* Links::find_bfd(const BfdPeer::Key& key) const {
  const auto found = std::ranges::lower_bound(bfd_, key, {}, &BfdPeer::key);
  return found != bfd_.end() && found->key() == key ? &*found : nullptr;
}

const Links::BfdPeer* Links::find_bfd(const routing::Adjacency& neighbour, uint16_t port) const {
  const BfdPeer* peer = find_bfd({neighbour, port != bfd_port(neighbour)});
  return peer != nullptr && port_of(*peer) == port ? peer : nullptr;
}

// The discriminator alone selects the session, since a router may change its source (RFC 5880, 6.3).
const Links::BfdPeer* Links::find_bfd(const Interface& in, const wire::IpPacket& packet) const {
  const auto udp = wire::parse_udp(packet.payload);
  if (!udp) return nullptr;
  const uint16_t port = udp->destination_port;
  if (port != wire::kBfdPort && port != wire::kMultihopBfdPort) return nullptr;
  const Vni circuit = port == wire::kBfdPort ? in.vni : interfaces_->session_circuit(in, packet);
  const BfdPeer* by_source = find_bfd(routing::Adjacency{circuit, packet.source}, port);
  const uint32_t named = wire::your_discriminator_in(udp->payload);
  if (named == 0 || (by_source != nullptr && by_source->session.discriminator() == named)) return by_source;
  const auto found = std::ranges::find_if(bfd_, [&](const BfdPeer& peer) {
    if (peer.session.discriminator() != named || port_of(peer) != port) return false;
    const bool may_use_any_circuit = port == wire::kMultihopBfdPort && !in.core;
    return may_use_any_circuit ? peer.neighbour.circuit != interfaces_->core_vni()
                               : peer.neighbour.circuit == in.vni;
  });
  return found != bfd_.end() ? &*found : by_source;
}

std::optional<IpAddress> Links::bfd_sender(const Interface& in, const wire::IpPacket& packet) const {
  const BfdPeer* peer = find_bfd(in, packet);
  return peer != nullptr ? std::optional(peer->neighbour.address) : std::nullopt;
}

}  // namespace perch::forwarding
