#include "io/datapath/inbound.h"

#include <absl/cleanup/cleanup.h>

#include "wire/arp.h"
#include "wire/bfd.h"
#include "wire/dhcp.h"
#include "wire/ecn.h"
#include "wire/icmp.h"
#include "wire/mld.h"
#include "wire/mpls.h"
#include "wire/nd.h"
#include "wire/pe_probe.h"
#include "wire/router_discovery.h"
#include "wire/udp.h"
#include "wire/vxlan.h"

namespace perch::io {
namespace {

using Kind = ownership::Steering::Kind;
using State = ownership::GateFsm::State;

constexpr uint16_t kBgpPort = 179;

constexpr Duration kRelayMayResume = 3s;  // outlasts the quiet after which an old gate stops

// The longest time between the arrivals of two copies of a frame that a switch has flooded to two nodes.
constexpr Duration kLongestSkew = 20ms;

// Of one core neighbour's, each of which is copied for every customer. VRRP routers send five at a time.
constexpr Rate kAnnouncementRate{5, 2s};

// By the group bit of its destination.
bool is_multicast(const wire::Frame& frame) { return (frame.bytes[0] & 1) != 0; }

// Routers mark what they send to their neighbours as network control, and the tables would only hand it back.
bool is_worth_offering(Bytes frame) {
  const auto ethernet = wire::parse_ethernet(frame);
  if (!ethernet || ethernet->payload.size() < 2 || frame.size() > wire::kMaxFrameBytes) return false;
  return ethernet->type == wire::EtherType::mpls ||
         wire::traffic_class_of(ethernet->payload) < wire::kNetworkControl;
}

bool is_bfd_for(const Attachment& attachment, const wire::Frame& frame) {
  const Circuit* circuit = attachment.find_circuit(frame.port.vni);
  const auto ethernet = wire::parse_ethernet(frame.bytes);
  const auto packet = ethernet ? wire::parse_ip(*ethernet) : std::nullopt;
  if (packet && wire::parse_bfd(*packet, wire::kMultihopBfdPort))
    return attachment.is_border() || attachment.is_multihop_address(packet->destination);
  return packet && circuit != nullptr && wire::parse_bfd(*packet) &&
         std::ranges::count(circuit->addresses, packet->destination) != 0;
}

bool is_icmp(const wire::IpPacket& packet, const wire::IcmpMeaning& meaning) {
  return packet.protocol == wire::icmp_protocol(packet.family()) && !packet.payload.empty() &&
         packet.payload[0] == meaning.in(packet.family()).type;
}

bool is_bgp(const wire::IpPacket& packet) {
  Reader ports(packet.payload);
  const uint16_t source = ports.u16();
  const uint16_t destination = ports.u16();
  return packet.protocol == wire::Protocol::tcp && (source == kBgpPort || destination == kBgpPort);
}

bool is_fragment(const wire::IpPacket& packet) {
  return (packet.fragmentation & (wire::kMoreFragments | wire::kFragmentOffsetMask)) != 0;
}

// BGP, BMP on the core, BFD, ND, and the probes by which PEs watch each other. A sandbox takes no fragments.
bool is_for_control_plane(const Customer& customer, const Circuit& circuit, const wire::IpPacket& packet) {
  const Attachment& attachment = customer.attachment;
  if (is_fragment(packet)) return false;
  if (packet.protocol == wire::Protocol::udp) {
    if (customer.sessions.has_bfd_packet(circuit.vni, packet)) return true;
    if (circuit.is_core && wire::probe_in_tunnel(packet)) return true;
    const auto udp = wire::parse_udp(packet.payload);
    if (udp && udp->destination_port == wire::kMultihopBfdPort)
      return circuit.is_core ? attachment.is_border() : attachment.is_peer(packet.source);
    return udp && udp->destination_port == wire::kBfdPort &&
           (circuit.is_core || attachment.is_peer(packet.source));
  }
  if (packet.protocol == wire::Protocol::tcp)
    return circuit.is_core || (is_bgp(packet) && attachment.is_peer(packet.source));
  return wire::is_nd(packet) || (circuit.is_core && (is_icmp(packet, wire::kExtendedEchoRequest) ||
                                                     is_icmp(packet, wire::kExtendedEchoReply)));
}

// What hosts and switches ask of a router by multicast, besides ARP and ND. A machine that has moved says so
// by RARP.
bool is_request_of_lan(const wire::EthernetFrame& frame, const std::optional<wire::IpPacket>& packet) {
  constexpr uint16_t kRarp = 0x8035;
  if (!packet) return raw(frame.type) == kRarp;
  if (packet->protocol != wire::Protocol::udp)
    return wire::is_router_solicitation(*packet) || wire::parse_mld_query(*packet);
  const auto udp = wire::parse_udp(packet->payload);
  return udp && udp->destination_port == wire::dhcp_server_port(packet->family());
}

// For a unicast frame that the control plane needs, but for a known segment. It is ARP if it has no `packet`.
std::optional<ControlPolicer::Unproven> unproven_kind(const Customer& customer, const Circuit& circuit,
                                                      const std::optional<wire::IpPacket>& packet) {
  using enum ControlPolicer::Unproven;
  if (!packet || wire::is_nd(*packet)) return arp_or_nd;
  if (packet->protocol == wire::Protocol::udp && !customer.sessions.has_bfd_packet(circuit.vni, *packet) &&
      !wire::probe_in_tunnel(*packet))
    return bfd;
  if (is_bgp(*packet)) return bgp;
  return std::nullopt;
}

[[gnu::noinline]] bool admits_control(Time now, Customer& customer, const Circuit& circuit,
                                      const wire::Frame& frame) {
  const auto ethernet = wire::parse_ethernet(frame.bytes);
  const auto packet = ethernet ? wire::parse_ip(*ethernet) : std::nullopt;
  ControlPolicer& policer = customer.control_policer;
  const size_t size = frame.bytes.size();
  if (packet && !is_multicast(frame) && is_icmp(*packet, wire::kEchoRequest))
    return policer.admit_ping(now, customer.attachment, circuit, size);
  const bool is_needed = packet ? is_for_control_plane(customer, circuit, *packet)
                                : ethernet && ethernet->type == wire::EtherType::arp;
  if (!is_needed && is_multicast(frame) && !(ethernet && is_request_of_lan(*ethernet, packet)))
    return policer.admit_unheeded(now, customer.attachment, circuit, size);
  if (is_needed && !is_multicast(frame)) {
    const auto kind = unproven_kind(customer, circuit, packet);
    if (kind == ControlPolicer::Unproven::arp_or_nd && customer.sessions.take_reply(circuit.vni, *ethernet))
      return true;
    if (kind) return policer.admit_unproven(now, customer.attachment, circuit, *kind, size);
  }
  return is_needed || is_multicast(frame)
             ? policer.admit(now, customer.attachment, circuit, is_multicast(frame), size)
             : policer.admit_other(now, customer.attachment, circuit, size);
}

// Nearly every control frame is one, and it is of interest only to the policer and the sandbox.
bool is_known_segment(const Customer& customer, const Circuit& circuit, const wire::Frame& frame) {
  const auto ethernet = wire::parse_ethernet(frame.bytes);
  const auto packet = ethernet && !is_multicast(frame) ? wire::parse_ip(*ethernet) : std::nullopt;
  return packet && !is_fragment(*packet) && is_bgp(*packet) &&
         customer.sessions.has_segment(customer.attachment.session_circuit(circuit, packet->destination),
                                       *packet);
}

// From a gate that may have had it too briefly for the switches to follow.
bool is_coming_back(const Customer& customer) {
  return customer.steering == ownership::Steering::Kind::closed &&
         customer.state != Customer::State::dropped &&
         customer.gate.state() == ownership::GateFsm::State::left;
}

}  // namespace

void Inbound::on_datagram(Time now, const Datagram& datagram) {
  arrived_at_ = now;
  const bool sound = wire::for_each_frame(datagram.bytes, [&](Vni vni, Bytes bytes) {
    wire::Frame& frame = arrivals_[arrived_].frame = {{vni, datagram.peer.address}, bytes};
    wire::remove_tags(frame, rewritten_[arrived_]);
    if (reachability_.take_reply(now, frame, datagram.bytes[0] == wire::kBundleMark)) [[unlikely]]
      return;
    if (!wire::is_unmarked(datagram.traffic_class) && !take_congestion_mark(datagram.traffic_class, arrived_))
        [[unlikely]]
      return drop(Drop::congestion);
    if (++arrived_ == kGroup) finish_group();
  });
  if (!sound) drop(Drop::malformed);
}

void Inbound::finish_group() {
  std::span<Arrival> rest = take_transit(arrived_at_, std::span(arrivals_).first(std::exchange(arrived_, 0)));
  for (size_t size = 0; !rest.empty(); rest = rest.subspan(size))
    admit_group(arrived_at_, rest.first(size = std::min(rest.size(), kAdmittedTogether)));
}

// Returns the others, in their order.
[[gnu::flatten]] std::span<Inbound::Arrival> Inbound::take_transit(Time now, std::span<Arrival> group) {
  for (Arrival& arrival : group) arrival.match.customer = classifier_.addressee_of(arrival.frame.bytes);
  // Together, as one that misses the TLB holds up all but its like.
  for (const Arrival& arrival : group) prefetch_line(arrival.match.customer);
  for (auto& [frame, match, is_taken] : group) {
    is_taken = false;
    Customer* customer = match.customer;
    if (customer != nullptr && customer->is_gate() && !customer->capture && !customer->bypass &&
        now >= customer->relayed_until && is_worth_offering(frame.bytes))
      dispatcher_.offer(*customer, frame, is_taken);
  }
  dispatcher_.finish_group(now);
  size_t others = 0;
  for (const Arrival& arrival : group) {
    if (arrival.is_taken) {
      dispatcher_.note_taken(*arrival.match.customer);
    } else {
      classifier_.prefetch(arrival.frame.port.vni);
      group[others++] = arrival;
    }
  }
  admitted_ += group.size() - others;
  control_over_data_ -= std::ssize(group) - static_cast<ptrdiff_t>(others);
  return group.first(others);
}

// False if the packet cannot carry the outer header's mark.
[[gnu::noinline]] bool Inbound::take_congestion_mark(uint8_t outer_class, size_t arrival) {
  Bytes& frame = arrivals_[arrival].frame.bytes;
  const auto ethernet = wire::parse_ethernet(frame);
  const auto packet = ethernet ? wire::parse_ip_or_labelled(*ethernet) : std::nullopt;
  if (!packet) return true;
  const std::optional<uint8_t> inner_class = wire::decapsulated_class(outer_class, packet->traffic_class);
  if (inner_class && inner_class != packet->traffic_class) {
    Buffer& copy = rewritten_[arrival];
    if (frame.data() != copy.data()) copy.assign(frame.begin(), frame.end());
    wire::set_traffic_class(MutableBytes(copy).subspan(packet->bytes.data() - frame.data()), *inner_class);
    frame = copy;
  }
  return inner_class.has_value();
}

[[gnu::flatten]] void Inbound::admit_group(Time now, std::span<Arrival> group) {
  for (auto& [frame, match, is_taken] : group) {
    match = classifier_.classify(frame);
    if (match.customer == nullptr) continue;
    match.customer->prefetch();
    prefetch_between(match.circuit, match.circuit + 1);
    if (match.customer->goes_by_table) match.customer->prefetch_for_control();
  }
  for (const auto& [frame, match, is_taken] : group) {
    if (match.customer != nullptr && match.customer->goes_by_table)
      match.customer->prefetch_for_control(*match.circuit);
  }
  for (const auto& [frame, match, is_taken] : group) {
    if (match.customer != nullptr) {
      admit(now, *match.customer, *match.circuit, frame);
    } else if (!spread_announcement(now, frame)) {
      drop_stray(now, frame, Drop::not_our_customer);
    }
  }
  dispatcher_.finish_group(now);
}

// A gratuitous ARP on the core is for no customer in particular. If it comes from a neighbour that they all
// have, all must hear of its move. False for any other frame.
[[gnu::noinline]] bool Inbound::spread_announcement(Time now, const wire::Frame& frame) {
  const auto ethernet = wire::parse_ethernet(frame.bytes);
  if (!ethernet || !ethernet->destination.is_multicast() || ethernet->type != wire::EtherType::arp)
    return false;
  const auto arp = wire::parse_arp(ethernet->payload);
  if (!arp || arp->sender != arp->target || classifier_.by_address().empty()) return false;
  const auto concerns = [&](const Attachment& attachment) {
    return frame.port.vni == attachment.core().vni &&
           attachment.core().find_switch(frame.port.via) != nullptr &&
           attachment.is_core_neighbour(arp->sender);
  };
  // The site's config is the same for all, so one is asked before all are.
  if (!concerns(classifier_.by_address().begin()->second->attachment) ||
      !announcements_[arp->sender].take(now, kAnnouncementRate))
    return false;
  const wire::Frame unpadded{frame.port,
                             frame.bytes.first(std::min(frame.bytes.size(), wire::kArpFrameBytes))};
  for (const auto& [address, customer] : classifier_.by_address()) {
    if (customer->is_gate() && concerns(customer->attachment))
      admit(now, *customer, customer->attachment.core(), unpadded);
  }
  return true;
}

// For a frame that has come although this node has not spoken for its destination.
[[gnu::noinline]] void Inbound::drop_stray(Time now, const wire::Frame& frame, Drop reason) {
  const auto ethernet = wire::parse_ethernet(frame.bytes);
  if (ethernet && !ethernet->destination.is_multicast()) {
    flooding_.note(now, frame.port, ethernet->destination);
    if (!has_probe_destination(frame.bytes)) strays_.note(frame.port, ethernet->destination);
  }
  drop(reason);
}

void Inbound::note_tested(Customer& customer, wire::Port port) {
  if (customer.untested_ports.erase(port) != 0 && customer.untested_ports.empty())
    unheeded_.push_back(customer.id);
}

void Inbound::admit(Time now, Customer& customer, const Circuit& circuit, const wire::Frame& frame) {
  if (customer.capture) [[unlikely]]
    customer.capture->add(now, Capture::Direction::in, frame);
  const auto plane = customer.attachment.admit(circuit, frame);
  if (!plane) return drop(plane.error());
  if (customer.bypass && !is_multicast(frame)) [[unlikely]]
    end_bypass(customer, frame.port);
  if (*plane == Plane::control && is_known_segment(customer, circuit, frame)) {
    if (!customer.control_policer.admit(now, customer.attachment, circuit, false, frame.bytes.size()))
      return drop(Drop::control_limit);
    note_tested(customer, frame.port);
  } else if (*plane == Plane::control) {
    const BfdEngine::Fate fate = bfd_.take(now, customer, circuit, frame);
    const bool is_taken = fate == BfdEngine::Fate::taken;
    if (fate == BfdEngine::Fate::refused || (!is_taken && !admits_control(now, customer, circuit, frame)))
      return drop(Drop::control_limit);
    if (!circuit.is_core && !is_taken) reachability_.note_neighbour(now, customer.id, frame, circuit.mtu);
    if (!is_multicast(frame)) {
      reachability_.note_unicast(now, frame);
      note_tested(customer, frame.port);
    }
    if (is_taken) {
      ++admitted_;
      ++control_over_data_;
      return;
    }
    dispatcher_.answer_for_absent_owner(now, customer, circuit, frame);
  } else if (!customer.data_policer.admit(now, customer.attachment, circuit)) {
    return drop(Drop::data_limit);
  }
  ++customer.packets;
  ++admitted_;
  control_over_data_ += *plane == Plane::control ? 1 : -1;
  // With no host left the gate runs no term, but may still have a lease for its table.
  if (!customer.is_gate() && *plane == Plane::data && customer.has_table_in_force(now)) [[unlikely]]
    return dispatcher_.steer(now, customer, circuit, *plane, frame);
  if (!customer.is_gate() && !customer.goes_by_table && !is_multicast(frame)) [[unlikely]]
    strays_.note(frame.port, customer.attachment.mac());
  if (is_coming_back(customer) && !is_multicast(frame) &&
      !flooding_.floods(now, frame.port, customer.attachment.mac())) [[unlikely]]
    return dispatcher_.hold(now, customer, frame);
  // A flooded copy reaches the gate by itself, and counts only there. But an EVPN leaf floods only to
  // the nodes whose routes it has had.
  if (customer.steering == Kind::closed ||
      (customer.steering == Kind::relay && is_multicast(frame) && !customer.awaits_fabric)) {
    const Drop reason = customer.gate.is_awaiting_term() ? Drop::no_term : Drop::not_our_customer;
    return customer.gate.state() == State::idle ? drop_stray(now, frame, reason) : drop(reason);
  }
  if (customer.steering == Kind::relay) [[unlikely]]
    on_straggler(now, customer, frame);
  if (now < customer.relayed_until) [[unlikely]]
    return admit_after_move(now, customer, circuit, *plane, frame);
  dispatcher_.steer(now, customer, circuit, *plane, frame);
}

[[gnu::noinline]] void Inbound::admit_after_move(Time now, Customer& customer, const Circuit& circuit,
                                                 Plane plane, const wire::Frame& frame) {
  if (!customer.straggling.empty() && !is_multicast(frame)) note_direct(customer, frame);
  if (is_duplicate(now, customer, frame, DuplicateFilter::kDirect)) return drop(Drop::not_our_customer);
  // A node that has yet to stop relaying from its last turn must not keep a frame which the other gate has
  // too.
  const bool may_overtake = customer.merge && plane == Plane::data && customer.is_gate();
  if (!may_overtake) return dispatcher_.steer(now, customer, circuit, plane, frame);
  dispatcher_.withhold(now, customer, frame);
}

void Inbound::on_relayed(Time now, Customer& customer, const wire::Frame& frame, node::Link& by, Epoch term) {
  const Circuit* circuit = customer.attachment.find_circuit(frame.port.vni);
  if (circuit == nullptr) return drop(Drop::wrong_circuit);
  const auto plane = customer.attachment.admit(*circuit, frame);
  if (!plane) return drop(plane.error());
  customer.relayed_until = std::max(customer.relayed_until, now + kRelayMayResume);
  const bool reminds = !is_multicast(frame) && answer_straggler(now, customer, *circuit, frame, by);
  // After the frame, which may be a station's answer: the reminder has the sandbox ask that station again.
  const absl::Cleanup remind = [&] {
    if (reminds) remind_switch(now, customer, *circuit, frame.port.via, /*draws_answer=*/!circuit->is_core);
  };
  if (*plane == Plane::control) {
    const BfdEngine::Fate fate = bfd_.take(now, customer, *circuit, frame);
    if (fate == BfdEngine::Fate::refused) return drop(Drop::control_limit);
    if (fate == BfdEngine::Fate::taken) return;
  }
  // If the customer has been elsewhere since that term, the gate in between has had its own flooded copy.
  const bool is_for_earlier_turn =
      term < customer.opened_in || (term == customer.opened_in && customer.steering == Kind::closed);
  if (is_for_earlier_turn && flooding_.floods(now, frame.port, customer.attachment.mac()))
    return drop(Drop::not_our_customer);
  if (is_duplicate(now, customer, frame, by.peer().endpoint.address)) return drop(Drop::not_our_customer);
  if (flooding_.floods(now, frame.port, customer.attachment.mac()))
    customer.inspect_frames(customer.relayed_until);
  if (customer.merge && *plane == Plane::data) customer.merge->on_relayed();
  // The word that the old gate has left may have been lost, and will come again.
  customer.steering == Kind::closed ? dispatcher_.hold(now, customer, frame)
                                    : dispatcher_.steer(now, customer, *circuit, *plane, frame);
  dispatcher_.finish_group(now);
}

// A frame that this node relayed may come back if the customer does, and is then no copy of itself.
bool Inbound::is_duplicate(Time now, const Customer& customer, const wire::Frame& frame, Ipv4Address way) {
  const MacAddress mac = customer.attachment.mac();
  if (is_multicast(frame) || !flooding_.floods(now, frame.port, mac)) return false;
  // A session's BFD packets are all alike, so a new one would be taken for a copy if the switch learns after
  // all. A copy does no harm.
  if (is_bfd_for(customer.attachment, frame)) return false;
  const bool is_copy =
      duplicates_.is_duplicate(now, uint64_t{raw(customer.id)} << 32 | customer.turns, frame, way);
  if (is_copy) flooding_.note(now, frame.port, mac);
  return is_copy;
}

std::vector<wire::Port> Inbound::flooded_ports(Time now, const Customer& customer) const {
  std::vector<wire::Port> ports;
  if (flooding_.empty()) return ports;
  const auto add = [&](const Circuit& circuit) {
    for (const Endpoint& each : circuit.switches) {
      const wire::Port port{circuit.vni, each.address};
      if (flooding_.floods(now, port, customer.attachment.mac())) ports.push_back(port);
    }
  };
  add(customer.attachment.core());
  std::ranges::for_each(customer.attachment.circuits(), add);
  return ports;
}

void Inbound::tell_of_flooding(Time now, const Customer& customer, node::Link& next_gate) {
  for (const wire::Port port : flooded_ports(now, customer))
    fabric_.add(next_gate, {wire::RecordKind::flooding, customer.id, {}, port}, 0);
}

void Inbound::on_flooding(Time now, const Customer& customer, wire::Port port) {
  flooding_.note(now, port, customer.attachment.mac());
}

// The old gate forwarded what it read before its marker, and this node has a flooded copy of that, on the
// wire or in its socket. Until this node opens it drops those, and loses nothing by that: no switch has
// learned it yet. A node that cannot empty its socket opens after all, as an outage is worse than a
// duplicate.
std::optional<Time> Inbound::postpones_opening(Time now, const Customer& customer,
                                               absl::FunctionRef<Time()> drained_at) const {
  const bool is_inheriting = customer.gate.epoch() == Epoch{} && customer.inherited_term != Epoch{} &&
                             now < customer.inherited_at + ownership::kLongestHandover;
  if (!is_inheriting || flooded_ports(now, customer).empty()) return std::nullopt;
  const Time arrived_by = customer.inherited_at + kLongestSkew;
  if (now < arrived_by) return arrived_by;
  return drained_at() < arrived_by ? std::optional(now) : std::nullopt;
}

void Inbound::on_opened(Time now, Customer& customer) {
  customer.opened_at = now;
  customer.straggling.clear();
  customer.untested_ports.clear();
  // A customer's first gate has no forerunner.
  if (ownership::term_of(customer.gate.epoch()) == ownership::kFirstEpoch) return;
  // The sandbox is about to ask a station at each of these for its address.
  for (const Circuit& circuit : customer.attachment.circuits()) {
    for (const Endpoint& each : circuit.switches) customer.untested_ports.insert({circuit.vni, each.address});
  }
  // An old gate that cannot reach this one holds its copies, and may send them at any time until it stops.
  const bool has_copies = !flooded_ports(now, customer).empty();
  customer.relayed_until = now + kRelayMayResume + (has_copies ? ownership::kLongestRelay : Duration{});
  if (has_copies) customer.inspect_frames(customer.relayed_until);
}

Time Inbound::poll(Time now) {
  flooding_.sweep(now);
  return merge(now);
}

}  // namespace perch::io
