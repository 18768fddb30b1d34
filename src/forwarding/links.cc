#include "forwarding/links.h"

#include "forwarding/border_paths.h"
#include "forwarding/meters.h"

namespace perch::forwarding {
namespace {

BfdEvent reason_given_in(const wire::BfdPacket& packet) {
  if (packet.state == wire::BfdState::admin_down) return BfdEvent::disabled_at_peer;
  return packet.diagnostic == wire::BfdDiagnostic::detection_time_expired ? BfdEvent::timed_out_at_peer
                                                                          : BfdEvent::down_at_peer;
}

}  // namespace

Links::Links(std::shared_ptr<const config::Packed> config, uint64_t seed)
    : interfaces_(std::make_shared<Interfaces>(std::move(config))),
      neighbours_(*interfaces_, seed),
      random_{mix(seed)} {}

void Links::configure(Time now, std::shared_ptr<const config::Packed> config) {
  const auto before = std::exchange(interfaces_, std::make_shared<Interfaces>(std::move(config)));
  neighbours_.configure(now, *interfaces_);
  configure_bfd(now);
}

void Links::configure_bfd(Time now) {
  std::vector<BfdPeer> wanted;
  const auto want = [&](const IpAddress& address, const auto& neighbour) {
    if (!neighbour.bfd || neighbour.shutdown) return;
    const BfdSession* running = bfd(address);
    wanted.push_back({address, running != nullptr ? *running : BfdSession(now, random_.next())});
    wanted.back().session.configure(now, neighbour.bfd);
  };
  for (const config::Neighbour& neighbour : interfaces_->config().neighbours())
    want(neighbour.address, neighbour);
  for (const config::BorderPeer& peer : border_peers(interfaces_->config().outline()))
    want(IpAddress::from(peer.address), peer);
  std::ranges::sort(wanted, AddressOrder{}, &BfdPeer::address);
  const size_t configured = wanted.size();
  for (BfdPeer& peer : bfd_) {
    if (std::ranges::binary_search(std::span(wanted).first(configured), peer.address, AddressOrder{},
                                   &BfdPeer::address))
      continue;
    peer.is_wanted = false;
    wanted.push_back(peer);
  }
  std::ranges::stable_sort(wanted, AddressOrder{}, &BfdPeer::address);
  bfd_ = std::move(wanted);
  if (!bfd_.empty()) bfd_at_ = now;
}

void Links::on_frame(Time now, const wire::Frame& frame, wire::FrameSink& out, LinkListener& listener) {
  const Interface* in = interfaces_->find(frame.port.vni);
  const auto ethernet = wire::parse_ethernet(frame.bytes);
  if (!started_ || in == nullptr || !ethernet) return;
  neighbours_.note_frame(now);
  if (ethernet->payload.empty()) {
    neighbours_.follow(*in, ethernet->source, frame.port.via);
  } else if (const auto packet = wire::parse_ip(*ethernet)) {
    neighbours_.follow(*in, packet->source, ethernet->source, frame.port.via);
    on_packet(now, *in, {frame.port, interfaces_->mac(), ethernet->source}, *packet, out, listener);
  } else if (const auto arp = wire::parse_arp(ethernet->payload)) {
    on_resolved(now, *in, neighbours_.on_arp(now, *in, frame.port.via, *arp, out), listener);
  }
}

void Links::on_packet(Time now, const Interface& in, const wire::Hop& back, const wire::IpPacket& packet,
                      wire::FrameSink& out, LinkListener& listener) {
  if (packet.protocol == wire::Protocol::tcp) {
    listener.on_segment(in.vni, packet);
  } else if (packet.protocol == wire::Protocol::udp) {
    on_bfd_packet(now, in, packet, listener);
  } else if (packet.protocol == wire::Protocol::icmp) {
    if (const auto reply = in.core ? wire::parse_icmp(packet) : std::nullopt)
      pes_.on_reply(now, packet.source.v4(), reply->body);
  } else if (const auto message = wire::parse_nd(packet)) {
    on_resolved(now, in, neighbours_.on_nd(now, in, back, packet, *message, out), listener);
  }
}

void Links::on_bfd_packet(Time now, const Interface& in, const wire::IpPacket& packet,
                          LinkListener& listener) {
  BfdSession* session = find_bfd(packet.source);
  const auto control = wire::parse_bfd(packet, bfd_port(packet.source));
  if (session == nullptr || !control || circuit_of_bfd(packet.source) != &in) return;
  const bool was_up = session->state() == wire::BfdState::up;
  const BfdSession::Change change = session->on_packet(now, *control);
  if (was_up != (session->state() == wire::BfdState::up))
    listener.on_bfd_event(packet.source, was_up ? reason_given_in(*control) : BfdEvent::up);
  report_bfd(now, change, packet.source, listener, /*by_packet=*/true);
  if (session->state() == wire::BfdState::up) neighbours_.confirm(now, in, packet.source);
  bfd_at_ = std::min(bfd_at_, session->next_deadline());
}

void Links::report_bfd(Time now, BfdSession::Change change, const IpAddress& neighbour,
                       LinkListener& listener, bool by_packet) {
  if (change == BfdSession::Change::none) return;
  // A neighbour that reports the failure itself is alive.
  const Interface* on = interfaces_->facing(neighbour);
  if (change == BfdSession::Change::failed && !by_packet && on != nullptr)
    neighbours_.verify_after_bfd_failure(now, *on, neighbour);
  listener.on_bfd(neighbour, change == BfdSession::Change::up, by_packet);
}

void Links::on_resolved(Time now, const Interface& on, const std::optional<IpAddress>& neighbour,
                        LinkListener& listener) {
  if (!neighbour) return;
  listener.on_resolved(on.vni, *neighbour);
  if (BfdSession* session = circuit_of_bfd(*neighbour) == &on ? find_bfd(*neighbour) : nullptr) {
    session->resume(now);
    bfd_at_ = now;
  }
}

void Links::resolve(Time now, Vni circuit, const IpAddress& address) {
  if (const Interface* on = interfaces_->find(circuit)) neighbours_.resolve(now, *on, address);
}

void Links::poll(Time now, wire::FrameSink& out, LinkListener& listener) {
  if (!started_) return;
  neighbours_.poll(now, out, [&](const routing::Adjacency& each) { return listener.is_bgp_next_hop(each); });
  if (bfd_at_ <= now) poll_bfd(now, out, listener);
}

void Links::poll_bfd(Time now, wire::FrameSink& out, LinkListener& listener) {
  bfd_at_ = kNever;
  for (auto& [address, session, is_wanted] : bfd_) {
    const bool was_up = session.state() == wire::BfdState::up;
    // BIRD takes AdminDown for a failure. If that overtook our Cease, it would keep our routes as stale.
    if (!is_wanted && !listener.is_closing_bgp(address)) session.configure(now, std::nullopt);
    const BfdSession::Change change = session.expire(now);
    if (was_up && session.state() != wire::BfdState::up)
      listener.on_bfd_event(address,
                            change == BfdSession::Change::failed ? BfdEvent::timed_out : BfdEvent::disabled);
    report_bfd(now, change, address, listener, /*by_packet=*/false);
    while (const auto packet = session.poll_output(now)) send_bfd(address, *packet, out);
    bfd_at_ = std::min(bfd_at_, session.next_deadline());
  }
  std::erase_if(bfd_, [](const BfdPeer& peer) { return peer.session.is_finished(); });
}

void Links::send_bfd(const IpAddress& to, const wire::BfdPacket& packet, wire::FrameSink& out) const {
  const Interface* on = circuit_of_bfd(to);
  const auto hop = on == nullptr ? std::nullopt : hop_to_peer(*on, to);
  if (hop) wire::add_bfd_frame(out, *hop, on->address_toward(to).value(), to, packet, bfd_port(to));
}

// Only a border runs BFD on the core, and it has no other circuit.
const Interface* Links::circuit_of_bfd(const IpAddress& neighbour) const {
  return interfaces_->config().outline().border() ? &interfaces_->core() : interfaces_->facing(neighbour);
}

uint16_t Links::bfd_port(const IpAddress& neighbour) const {
  const bool is_multihop = interfaces_->config().outline().border() &&
                           next_hop_of_border_session(*interfaces_, neighbours_, neighbour) != neighbour;
  return is_multihop ? wire::kMultihopBfdPort : wire::kBfdPort;
}

std::optional<wire::Hop> Links::hop_to_peer(const Interface& on, const IpAddress& peer) const {
  const bool may_be_routed = on.core && ends_at_border(interfaces_->config().outline(), peer);
  return neighbours_.hop_to(
      on, may_be_routed ? next_hop_of_border_session(*interfaces_, neighbours_, peer) : peer);
}

Time Links::next_deadline() const {
  return started_ ? std::min(neighbours_.next_deadline(), bfd_at_) : kNever;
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
}

bool Links::relies_on_gateway(Ipv4Address gateway) const {
  const Neighbour* known = neighbours_.find(interfaces_->core(), IpAddress::from(gateway));
  return known != nullptr && known->configured && known->resolved && !known->is_silent();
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
  neighbours_.announce(now);
  resume(now);
}

// BFD needs nothing from TCP, so a session that the peer still holds up stays up, and its routes with it.
void Links::restart(Time now) {
  started_ = true;
  neighbours_.configure(now, *interfaces_);
  neighbours_.restart(now);
  configure_bfd(now);
  for (BfdPeer& peer : bfd_) peer.session.allow_for_slow_peer(now);
  resume(now);
}

void Links::shut_down(Time now) {
  for (BfdPeer& peer : bfd_) peer.is_wanted = false;
  bfd_at_ = now;
}

const BfdSession* Links::bfd(const IpAddress& neighbour) const {
  const auto found = std::ranges::lower_bound(bfd_, neighbour, AddressOrder{}, &BfdPeer::address);
  return found == bfd_.end() || found->address != neighbour ? nullptr : &found->session;
}

size_t Links::memory_bytes() const {
  // A circuit also has meters and a table of neighbours, whose vector is about three quarters full.
  const size_t circuit_bytes = sizeof(CircuitMeters) + sizeof(std::vector<Neighbour>);
  return interfaces_->config().memory_bytes() + interfaces_->memory_bytes() +
         interfaces_->all().size() * circuit_bytes + neighbours_.size() * sizeof(Neighbour) * 4 / 3 +
         bfd_.size() * sizeof(BfdPeer) + pes_.memory_bytes();
}

BfdSession* Links::find_bfd(const IpAddress& neighbour) { return const_cast<BfdSession*>(bfd(neighbour)); }

}  // namespace perch::forwarding
