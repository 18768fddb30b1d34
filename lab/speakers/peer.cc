#include "lab/speakers/peer.h"

#include "lab/speakers/backbone_reflector.h"
#include "lab/speakers/customer.h"
#include "wire/arp.h"
#include "wire/icmp.h"
#include "wire/nd.h"

namespace perch::lab {
namespace {

constexpr size_t kCircuitMtu = 1500;
constexpr Duration kBacklog = 200ms;

RouterTraits traits_of_peer(const CustomerPlan& customer, PeerIndex peer) {
  return is_reflector(peer) ? RouterTraits{.graceful = true} : traits_of(customer, peer);
}

Manner manner_of(const LabSpec& lab, const CustomerPlan& customer, PeerIndex peer) {
  if (peer == 1 && lab.reflector_like_gobgp) return Manner::like_gobgp;
  if (!traits_of_peer(customer, peer).graceful) return Manner::no_restart;
  return peer % 2 == 0 ? Manner::like_bird : Manner::like_frr;
}

Session::Settings settings_of(const CustomerPlan& customer, PeerIndex peer) {
  const RouterTraits traits = traits_of_peer(customer, peer);
  return {is_reflector(peer) ? Safi::vpn : Safi::unicast,
          tcp::mss_for(transport_of(customer, peer), is_reflector(peer) ? kCoreMtu : kCircuitMtu),
          traits.md5 ? md5_password(customer, peer) : "", traits.slow_reader};
}

}  // namespace

Peer::Peer(ShardContext& context, Customer& customer, PeerIndex index)
    : context_(context),
      customer_(customer),
      plan_(customer.plan()),
      index_(index),
      random_{mix(plan_.seed + plan_.index) + mix(index)},
      link_(*context.switches[SwitchId{plan_.name.site, switch_of(index)}.index()], plan_, index),
      reflector_(plan_.behind_borders && is_reflector(index)
                     ? context.reflectors[plan_.name.site * context.plan.borders() + plan_.border(index)]
                     : nullptr),
      session_(reflector_ != nullptr
                   ? reflector_->session()
                   : own_session_.emplace(*this, link_, settings_of(plan_, index), random_, context.update)),
      view_(plan_, index, customer.routes(), customer.config(), context.recorder),
      feed_(context.plan, plan_, index, customer.routes()),
      helper_(manner_of(context.plan.scenario().lab, plan_, index), view_) {
  if (reflector_ == nullptr) return;
  reflector_->add(plan_, *this);
  client_ = std::make_unique<ClientWatch>(std::chrono::seconds(plan_.hold_s));
  relayed_ = std::make_unique<RelayedChanges>(std::chrono::seconds(plan_.hold_s));
}

bool Peer::has_address(const IpAddress& address) const {
  return address == address_of(plan_, index_, End::peer, address.family);
}

void Peer::on_arp(Bytes payload) {
  const auto arp = wire::parse_arp(payload);
  if (!arp || arp->operation != wire::ArpOperation::request || !has_address(IpAddress::from(arp->target)))
    return;
  Writer out(link_.add_frame(link_.hop().port, wire::kArpFrameBytes));
  wire::write_arp_frame(
      out, arp->sender_mac,
      {wire::ArpOperation::reply, peer_mac(index_), arp->target, arp->sender_mac, arp->sender});
}

void Peer::on_control_packet(Time now, const wire::IpPacket& packet) {
  if (packet.protocol == wire::Protocol::icmpv6) return on_solicitation(packet);
  if (!has_address(packet.destination)) return;
  if (packet.protocol == wire::Protocol::tcp) on_segment(now, packet);
  if (auto ping = packet.protocol == wire::Protocol::icmp ? wire::parse_icmp(packet) : std::nullopt;
      ping && ping->kind == wire::kEchoRequest.ipv4 && is_reflector(index_)) {
    ping->kind = wire::kEchoReply.ipv4;
    const wire::IpHeader header{packet.destination, packet.source, wire::Protocol::icmp, 64};
    wire::write_icmp(wire::add_ip_frame(link_, link_.hop(), header, ping->size()), header, *ping);
  }
  if (packet.protocol == wire::Protocol::udp && session_.running() != Running::killed &&
      traits_of_peer(plan_, index_).bfd) {
    const auto control = wire::parse_bfd(packet);
    if (!control) return;
    if (!bfd_)
      bfd_ =
          std::make_unique<BfdSession>(packet.destination, packet.source, plan_.bfd_interval, random_.next());
    bfd_->on_packet(now, *control);
    return context_.bfd_schedule.wake(bfd_turns_);
  }
  context_.schedule.wake(*this);
}

// As a real peer must before it sends packets, although this one knows the answer. A switch floods such
// frames to every I/O node, and they tell the sandbox our MAC in the family that the session does not use.
void Peer::solicit() {
  const auto address = [&](End end, Family family) { return address_of(plan_, index_, end, family); };
  for (const Endpoint io_node : context_.underlay[plan_.name.site].io_nodes) {
    Link branch = link_;
    branch.learn(io_node);
    Writer out(branch.add_frame(branch.hop().port, wire::kArpFrameBytes));
    wire::write_arp_frame(out, MacAddress::broadcast(),
                          {.sender_mac = peer_mac(index_),
                           .sender = address(End::peer, Family::ipv4).v4(),
                           .target = address(End::sandbox, Family::ipv4).v4()});
    if (is_reflector(index_) || !carries(plan_, Family::ipv6)) continue;
    const IpAddress target = address(End::sandbox, Family::ipv6);
    const IpAddress group = wire::solicited_node(target);
    wire::add_nd_frame(branch, {branch.hop().port, peer_mac(index_), wire::multicast_mac(group)},
                       address(End::peer, Family::ipv6), group, {.target = target, .mac = peer_mac(index_)});
  }
}

void Peer::on_solicitation(const wire::IpPacket& packet) {
  const auto message = wire::parse_nd(packet);
  if (!message || message->type != wire::NdType::solicitation || !has_address(message->target)) return;
  wire::add_nd_frame(link_, link_.hop(), message->target, packet.source,
                     {wire::NdType::advertisement, wire::kNdRouter | wire::kNdSolicited | wire::kNdOverride,
                      message->target, peer_mac(index_)});
}

void Peer::on_segment(Time now, const wire::IpPacket& packet) {
  if (packet.source != address_of(plan_, index_, End::sandbox, transport_of(plan_, index_))) return;
  if (const auto evidence = own_session_ ? own_session_->on_segment(now, packet) : std::nullopt) {
    context_.recorder.incident(Incident::Kind::stale_accepted, plan_.index, now,
                               [&] { return fmt::format("{}: {}", peer_name(index_), *evidence); });
  }
}

void Peer::on_client_segment(Time now, ClientWatch::Sender sender, const wire::IpPacket& packet) {
  const auto segment = tcp::decode(packet.source, packet.destination, packet.payload);
  if (!segment) return;
  if (client_->on_segment(now, sender, *segment)) context_.schedule.wake(*this);
  if (!client_->is_current(sender, *segment)) return;
  if (established())
    relayed_->on_read_by_border(now, session_.acknowledged() - session_.tcp().unread_by_peer());
  if (sender == ClientWatch::Sender::border) {
    relayed_->on_border_segment(*segment);
    if (FarRoutes* far = customer_.far_routes()) far->on_segment(now, index_, *segment);
  } else {
    relayed_->on_client_segment(*segment);
  }
  if (established()) note_late_change(now, relayed_->look(now, customer_.routes()));
}

Time Peer::next_deadline() const {
  const Time below = own_session_ ? own_session_->next_deadline() : client_->next_deadline();
  if (!running()) return below;
  if (own_session_ && established() && !feed_.empty() && session_.tcp().writable() != 0) return Time{};
  return std::min(below, helper_.next_deadline());
}

size_t Peer::poll(Time now) {
  size_t bytes = own_session_ ? own_session_->poll(now) : 0;
  if (running()) helper_.poll(now);
  if (client_) follow_client(now);
  if (running() && session_.established()) {
    follow_acknowledgements(now);
    if (own_session_) bytes += write(now);
    if (reflector_ != nullptr && !feed_.empty()) reflector_->wait_for_turn(*this);
  }
  if (own_session_) own_session_->flush(now);
  if (stale_since_ != kNever && !view_.holds_stale())
    note_staleness(std::exchange(stale_since_, kNever), now);
  customer_.on_peer_polled(now, index_);
  return bytes;
}

size_t Peer::BfdTurns::poll(Time now) {
  if (!peer_.bfd_ || !peer_.running() || !peer_.bfd_->poll(now, peer_.link_) || !peer_.established())
    return 0;
  peer_.session_.notify(now, kBfdDown, Ending::hard_reset,
                        peer_.bfd_->timed_out() ? "BFD heard nothing" : "BFD was told that the path is down");
  peer_.context_.schedule.wake(peer_);
  return 0;
}

Time Peer::BfdTurns::next_deadline() const {
  return peer_.bfd_ && peer_.running() ? peer_.bfd_->next_deadline() : kNever;
}

void Peer::originate(RouteIndex route) {
  if (established() && customer_.routes().last_change(route)->toggled) {
    customer_.routes().await(route);
    customer_.routes().await_reading(route);
    undelivered_.push_back(route);
    unread_changes_.add(customer_.routes().last_change(route)->sent, route);
    if (client_) relayed_->add(customer_.routes().last_change(route)->sent, route);
  }
  advertise(route);
}

void Peer::on_relayed(Time now, RouteIndex route) {
  if (!established()) return;
  customer_.routes().await_reading(route);
  relayed_->add_relayed(now, customer_.routes().last_change(route)->sent, route);
}

bool Peer::has_told_other_border() const {
  return reflector_ == nullptr || !plan_.behind_asbrs || reflector_->second_session()->has_delivered_table();
}

void Peer::stop_awaiting_delivery(Time now) {
  for (const RouteIndex route : std::exchange(undelivered_, {})) customer_.routes().stop_awaiting(now, route);
}

void Peer::advertise(RouteIndex route) {
  feed_.changed(route);
  if (reflector_ != nullptr && plan_.behind_asbrs) reflector_->second_session()->changed(plan_, route);
  context_.schedule.wake(*this);
}

void Peer::set_running(Time now, Running running) {
  if (reflector_ != nullptr) reflector_->set_running(now, running);
  if (own_session_) own_session_->set_running(now, running);
  if (running == Running::killed) {
    helper_.on_down(now, session_.theirs(),
                    Ending::own_crash);  // for the routes that it held from an earlier session
    bfd_.reset();
  }
  context_.bfd_schedule.wake(bfd_turns_);
  context_.schedule.wake(*this);
}

void Peer::read_at_full_speed() {
  if (session_.read_at_full_speed()) context_.schedule.wake(*this);
}

bool Peer::backlogged(Time now) const { return unacknowledged_since_ < now - kBacklog; }

void Peer::finish(Time now) {
  if (const Time since = std::min(stale_since_, client_stale_since_); since != kNever)
    note_staleness(since, now);
  const uint64_t differences = running() ? view_.differences() : 0;
  if (differences == 0) return;
  context_.recorder.incident(
      Incident::Kind::wrong_route, plan_.index, now,
      [&] { return fmt::format("{} ({} differences)", view_.describe_difference(), differences); },
      differences);
}

std::string Peer::describe_wait() const {
  if (client_ && !client_->established())
    return fmt::format("it has no session to {}", border_name(plan_.border(index_)));
  if (!established()) {
    const std::string& last_ending = session_.last_ending();
    return fmt::format("{} has no session: {}", peer_name(index_),
                       !last_ending.empty() ? last_ending
                       : link_.knows_gate() ? "it has not been opened"
                                            : "nothing has been heard on its circuit");
  }
  if (!view_.whole()) return view_.describe_difference();
  if (!has_told_other_border())
    return fmt::format("{} has yet to send both borders its table", peer_name(index_));
  if (table_delivered_)
    return fmt::format("End-of-RIB has yet to pass between it and {}", border_name(plan_.border(index_)));
  return fmt::format("{} is still sending its table", peer_name(index_));
}

}  // namespace perch::lab
