#include "lab/speakers/peer.h"

#include "lab/speakers/customer.h"
#include "wire/arp.h"
#include "wire/nd.h"

namespace perch::lab {
namespace {

constexpr size_t kCircuitMtu = 1500;
constexpr size_t kCoreMtu = 9000;
constexpr Duration kBacklog = 200ms;

RouterTraits traits_of_peer(const CustomerPlan& customer, PeerIndex peer) {
  return is_reflector(peer) ? RouterTraits{.graceful = true} : traits_of(customer, peer);
}

Manner manner_of(const LabSpec& lab, const CustomerPlan& customer, PeerIndex peer) {
  if (peer == 1 && lab.reflector_like_gobgp) return Manner::like_gobgp;
  if (!traits_of_peer(customer, peer).graceful) return Manner::no_restart;
  return peer % 2 == 0 ? Manner::like_bird : Manner::like_frr;
}

}  // namespace

Peer::Peer(ShardContext& context, Customer& customer, PeerIndex index)
    : context_(context),
      customer_(customer),
      plan_(customer.plan()),
      index_(index),
      random_{mix(plan_.seed + plan_.index) + mix(index)},
      link_(*context.switches[SwitchId{plan_.name.site, switch_of(index)}.index()], plan_, index),
      listener_(link_, tcp::mss_for(transport_of(plan_, index), is_reflector(index) ? kCoreMtu : kCircuitMtu),
                traits_of_peer(plan_, index).md5 ? md5_password(plan_, index) : "", random_.next()),
      view_(plan_, index, customer.routes(), customer.config(), context.recorder),
      feed_(context.plan, plan_, index, customer.routes()),
      helper_(manner_of(context.plan.scenario().lab, plan_, index), view_),
      slow_(traits_of_peer(plan_, index).slow_reader) {}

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
  if (packet.protocol == wire::Protocol::udp && running_ != Running::killed &&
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
  const auto segment = tcp::decode(packet.source, packet.destination, packet.payload);
  if (!segment) return;
  if (const auto evidence = listener_.on_segment(now, *segment, running_ != Running::killed)) {
    context_.recorder.incident(Incident::Kind::stale_accepted, plan_.index, now,
                               [&] { return fmt::format("{}: {}", peer_name(index_), *evidence); });
  }
}

// A paused daemon's kernel goes on with TCP.
size_t Peer::poll(Time now) {
  size_t bytes = 0;
  if (running_ == Running::yes) {
    bytes += read(now);
    if (listener_.has_caller()) answer_caller(now);
    run_timers(now);
    bytes += write(now);
  }
  listener_.poll(now);
  if (stale_since_ != kNever && !view_.holds_stale())
    note_staleness(std::exchange(stale_since_, kNever), now);
  customer_.on_peer_polled(now, index_);
  return bytes;
}

void Peer::originate(RouteIndex route) {
  if (established() && customer_.routes().last_change(route)->toggled) {
    customer_.routes().await(route);
    undelivered_.push_back(route);
    unread_changes_.add(customer_.routes().last_change(route)->sent, route);
  }
  advertise(route);
}

void Peer::stop_awaiting_delivery(Time now) {
  for (const RouteIndex route : std::exchange(undelivered_, {})) customer_.routes().stop_awaiting(now, route);
}

void Peer::advertise(RouteIndex route) {
  feed_.changed(route);
  context_.schedule.wake(*this);
}

void Peer::set_running(Time now, Running running) {
  running_ = running;
  if (running == Running::killed) {
    leave_session(now, Ending::own_crash, "it was killed");
    helper_.on_down(now, theirs_, Ending::own_crash);  // for the routes that it held from an earlier session
    listener_.hang_up(now);
    bfd_.reset();
  }
  context_.bfd_schedule.wake(bfd_turns_);
  context_.schedule.wake(*this);
}

void Peer::read_at_full_speed() {
  if (std::exchange(slow_, false)) context_.schedule.wake(*this);
}

bool Peer::backlogged(Time now) const { return unacknowledged_since_ < now - kBacklog; }

void Peer::finish(Time now) {
  if (stale_since_ != kNever) note_staleness(stale_since_, now);
  const uint64_t differences = running_ == Running::yes ? view_.differences() : 0;
  if (differences == 0) return;
  context_.recorder.incident(
      Incident::Kind::wrong_route, plan_.index, now,
      [&] { return fmt::format("{} ({} differences)", view_.describe_difference(), differences); },
      differences);
}

std::string Peer::describe_wait() const {
  if (!established()) {
    return fmt::format("{} has no session: {}", peer_name(index_),
                       !last_ending_.empty() ? last_ending_
                       : link_.knows_gate()  ? "it has not been opened"
                                             : "nothing has been heard on its circuit");
  }
  if (!view_.whole()) return view_.describe_difference();
  return fmt::format("{} is still sending its table", peer_name(index_));
}

}  // namespace perch::lab
