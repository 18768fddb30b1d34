#include "lab/world/inlet.h"

#include "base/prefetch.h"
#include "lab/traffic/packet.h"
#include "lab/world/path_probes.h"
#include "wire/arp.h"
#include "wire/mpls.h"
#include "wire/pe_probe.h"

namespace perch::lab {
namespace {

constexpr CustomerIndex kNobody = ~CustomerIndex{0};

// A gratuitous ARP (RFC 5227, 2.3).
bool is_announcement(const wire::EthernetFrame& frame) {
  if (frame.type != wire::EtherType::arp) return false;
  const auto arp = wire::parse_arp(frame.payload);
  return arp && arp->sender == arp->target;
}

bool is_for(PeerIndex peer, const wire::EthernetFrame& frame) {
  return peer_with_mac(frame.destination) == peer || frame.destination.is_multicast();
}

}  // namespace

Inlet::Inlet(const Plan& plan, const std::vector<Customer*>& customers, std::deque<CoreRouter>& core_routers,
             Traffic& traffic, Recorder& recorder, Learning learning)
    : plan_(plan),
      customers_(customers),
      core_routers_(core_routers),
      traffic_(traffic),
      recorder_(recorder),
      learning_(learning),
      circuits_(plan.scenario().fleet.sites) {
  for (const CustomerPlan& customer : plan.customers()) {
    for (PeerIndex router = kReflectors; router < customer.peers(); ++router) {
      circuits_[customer.name.site].push_back({customer.index, router});
    }
  }
}

[[gnu::flatten]] void Inlet::on_datagram(const Delivery& delivery, Bytes datagram) {
  const SwitchId at = delivery.at;
  const std::vector<Exit>& circuits = circuits_[at.site];
  const bool at_reflector = is_reflector(raw(at.role));
  // Their tables are too large for the cache, so all the frames' entries are asked for first.
  std::ignore = wire::for_each_frame(datagram, [&](Vni vni, Bytes bytes) {
    const uint32_t circuit = number_of_circuit(wire::tags_in({{vni}, bytes}).circuit);
    if (circuit < circuits.size()) prefetch_line(&circuits[circuit]);
    const auto frame = wire::parse_ethernet(bytes);
    if (const Customer* sender = frame ? sender_of(*frame) : nullptr) prefetch_line(sender);
  });
  // What cannot be parsed or placed is missed where it should have arrived.
  std::ignore = wire::for_each_frame(datagram, [&](Vni vni, Bytes bytes) {
    if (vni == kBackboneVni) return on_backbone_frame(delivery, bytes);
    if (at_reflector != (vni == kCoreVni)) return;
    wire::Frame untagged{{vni}, bytes};
    wire::remove_tags(untagged, untagged_bytes_);
    const auto frame = wire::parse_ethernet(untagged.bytes);
    if (!frame) return;
    const uint32_t circuit = number_of_circuit(untagged.port.vni);
    if (untagged.port.vni == kCoreVni) on_core_frame(delivery, *frame);
    if (at.role == SwitchRole::customers && circuit < circuits.size())
      on_circuit_frame(delivery, circuits[circuit], *frame);
  });
}

// Of the frames that come from the usual gate, one in a round is enough to show that it is alive.
void Inlet::learn(Customer& customer, PeerIndex peer, const Delivery& delivery,
                  const wire::EthernetFrame& frame) {
  if (learning_ == Learning::at_once) {
    customer.learn(delivery.now, delivery.arrived, peer, delivery.from, is_announcement(frame));
  } else if (deferred_.empty() || !customer.has_settled_on(delivery.from)) {
    deferred_.push_back({&customer, peer, delivery});
  }
}

void Inlet::learn_deferred() {
  for (const auto& [customer, peer, delivery] : deferred_)
    customer->learn(delivery.now, delivery.arrived, peer, delivery.from, /*announcement=*/false);
  deferred_.clear();
}

Customer* Inlet::sender_of(const wire::EthernetFrame& frame) const {
  const auto index = customer_with_mac(frame.source);
  return index && *index < customers_.size() ? customers_[*index] : nullptr;
}

Customer* Inlet::any_customer_in(uint32_t site) const {
  const auto found = std::ranges::find_if(
      customers_, [site](const Customer* c) { return c != nullptr && c->plan().name.site == site; });
  return found == customers_.end() ? nullptr : *found;
}

Customer* Inlet::customer_at(uint32_t site, Ipv4Address address) const {
  const auto plans = plan_.customers_in(site);
  const uint32_t in_site = address.value - core_address(site, kFirstSandboxHost).value;
  return in_site < plans.size() ? customers_[plans[in_site].index] : nullptr;
}

void Inlet::on_circuit_frame(const Delivery& delivery, Exit circuit, const wire::EthernetFrame& frame) {
  const Time now = delivery.now;
  Customer* customer = customers_[circuit.customer];
  if (const auto probe = parse_path_probe(frame))
    return answer_path_probe(*probe, customer, circuit.peer, delivery.from);
  const bool from_its_sandbox = customer != nullptr && customer == sender_of(frame);
  if (from_its_sandbox) learn(*customer, circuit.peer, delivery, frame);
  const auto packet = wire::parse_ip(frame);
  const bool addressed_rightly = from_its_sandbox && peer_with_mac(frame.destination) == circuit.peer;
  if (packet &&
      traffic_.on_packet(delivery.arrived, circuit, SwitchRole::customers, *packet, addressed_rightly))
    return;
  if (!from_its_sandbox) {
    return recorder_.incident(Incident::Kind::misdelivered, circuit.customer, now, [&] {
      return fmt::format("{} was sent a frame from {}", peer_name(circuit.peer), frame.source);
    });
  }
  if (!is_for(circuit.peer, frame)) return;
  if (frame.type == wire::EtherType::arp) customer->peer(circuit.peer).on_arp(frame.payload);
  if (packet) customer->peer(circuit.peer).on_control_packet(now, *packet);
}

// Every shard hears every sandbox's broadcasts, and answers only its own.
void Inlet::on_core_frame(const Delivery& delivery, const wire::EthernetFrame& frame) {
  const auto& [now, arrived, at, from] = delivery;
  const PeerIndex reflector = raw(at.role);
  if (const auto probe = parse_path_probe(frame))
    return answer_path_probe(*probe, any_customer_in(at.site), reflector, from);
  if (const auto echo = parse_echo(frame, reflector))
    return return_echo(*echo, frame.source, customer_at(at.site, echo->destination.v4()),
                       any_customer_in(at.site), reflector, from);
  Customer* customer = sender_of(frame);
  if (customer != nullptr && customer->plan().name.site != at.site) customer = nullptr;
  if (customer != nullptr) learn(*customer, reflector, delivery, frame);
  if (plan_.has_borders() &&
      core_routers_[at.site * kReflectors + reflector].on_frame(now, from, frame, customer))
    return;
  if (frame.type == wire::EtherType::mpls) return on_frame_for_asbr(arrived, at, frame);
  if (!is_for(reflector, frame)) return;
  if (customer != nullptr && frame.type == wire::EtherType::arp)
    customer->peer(reflector).on_arp(frame.payload);
  const auto packet = wire::parse_ip(frame);
  if (!packet || wire::probe_in_tunnel(*packet)) return;
  if (packet->protocol == wire::Protocol::udp) {
    const auto udp = wire::parse_udp(packet->payload);
    if (udp && udp->destination_port == wire::kMplsInUdpPort) on_labelled(arrived, at, *packet, udp->payload);
  } else if (customer != nullptr) {
    customer->peer(reflector).on_control_packet(now, *packet);
  }
}

// The Internet's table has one label for all who import it.
CustomerIndex Inlet::user_of_label(const CustomerPlan& labelled_for, Ipv4Address sender) const {
  if (!labelled_for.internet_of || !labelled_for.behind_borders) return labelled_for.index;
  const auto neighbours = plan_.customers_in(labelled_for.name.site);
  const uint32_t in_site = sender.value - sandbox_address(neighbours.front()).value;
  const bool imports_it =
      in_site < neighbours.size() && neighbours[in_site].internet_of == labelled_for.index;
  return imports_it ? neighbours[in_site].index : labelled_for.index;
}

// Labels are unique over all sites, so the label alone says whose packet the backbone takes this for.
void Inlet::on_labelled(Time now, SwitchId at, const wire::IpPacket& outer, Bytes labelled) {
  const auto mpls = wire::parse_mpls(labelled);
  const auto inner = mpls && mpls->bottom ? wire::parse_ip(mpls->payload) : std::nullopt;
  if (!inner) return;
  const CustomerIndex for_backbone = mpls->label - backbone_label(plan_.customer(0));
  const CustomerIndex for_sandbox = mpls->label - sandbox_label(plan_.customer(0));
  if (for_backbone < customers_.size()) {
    const bool addressed_rightly =
        !plan_.has_asbrs() && outer.destination.v4() == reflector_address(at.site, raw(at.role));
    traffic_.on_packet(now, {user_of_label(plan_.customer(for_backbone), outer.source.v4()), 0}, at.role,
                       *inner, addressed_rightly);
  } else if (for_sandbox < customers_.size() && plan_.customer(for_sandbox).name.site != at.site) {
    const bool addressed_rightly = outer.destination.v4() == sandbox_address(plan_.customer(for_sandbox));
    traffic_.on_packet(now, {for_sandbox, 0}, at.role, *inner, addressed_rightly);
    if (addressed_rightly) send_over_backbone(raw(at.role), for_sandbox, *inner);
  } else {
    traffic_.on_packet(now, {kNobody, 0}, at.role, *inner, false);
  }
}

// Only a label of this very ASBR leads to the customer's VPN.
void Inlet::on_frame_for_asbr(Time now, SwitchId at, const wire::EthernetFrame& frame) {
  const PeerIndex asbr = raw(at.role);
  Customer* sender = sender_of(frame);
  if (sender == nullptr || frame.destination != backbone_reflector_mac(sender->plan().shard, asbr) ||
      !sender->peer(asbr).running())
    return;
  const auto mpls = wire::parse_mpls(frame.payload);
  const auto inner = mpls && mpls->bottom ? wire::parse_ip(mpls->payload) : std::nullopt;
  if (!inner) return;
  const CustomerIndex labelled_for = mpls->label - asbr_label(plan_.customer(0), asbr);
  const bool is_known = plan_.has_asbrs() && labelled_for < customers_.size();
  traffic_.on_packet(now, {is_known ? labelled_for : kNobody, 0}, at.role, *inner, is_known);
}

// A flood ends here: it would cost a namesake packets that nothing in its own site explains.
void Inlet::send_over_backbone(PeerIndex reflector, CustomerIndex to, const wire::IpPacket& packet) {
  const auto read = read_packet(packet);
  if (!read || read->stamp.shard == Stamp::kUnnumbered || read->stamp.customer >= customers_.size()) return;
  Customer* sender = customers_[read->stamp.customer];
  if (sender != nullptr && sender->mesh() != nullptr)
    sender->mesh()->send_packet(to, reflector, packet.bytes);
}

void Inlet::on_backbone_frame(const Delivery& delivery, Bytes bytes) {
  const auto frame = parse_trunk_frame(bytes);
  if (!frame || frame->reflector != raw(delivery.at.role) || frame->to >= customers_.size()) return;
  Customer* customer = customers_[frame->to];
  if (customer == nullptr || customer->mesh() == nullptr) return;
  customer->mesh()->on_frame(delivery.now, *frame);
  const auto packet = frame->kind == TrunkFrame::Kind::packet ? wire::parse_ip(frame->body) : std::nullopt;
  if (packet) traffic_.pass_on(delivery.now, *customer, frame->reflector, *packet);
}

}  // namespace perch::lab
