#include "lab/world/core_router.h"

#include "lab/speakers/customer.h"
#include "wire/arp.h"
#include "wire/icmp.h"
#include "wire/mpls.h"

namespace perch::lab {
namespace {

void send_on(Link link, const wire::IpPacket& packet) {
  if (packet.ttl <= 1 || !link.knows_gate()) return;
  const MutableBytes room =
      wire::add_ethernet_frame(link, link.hop(), wire::EtherType::ipv4, packet.bytes.size());
  std::ranges::copy(packet.bytes, room.begin());
  wire::set_ttl(room, packet.ttl - 1);
}

void send_arp(Link link, const MacAddress& to, const wire::Arp& arp) {
  Writer out(link.add_frame(link.hop().port, wire::kArpFrameBytes));
  wire::write_arp_frame(out, to, arp);
}

}  // namespace

CoreRouter::CoreRouter(ShardContext& context, const std::vector<Customer*>& customers, uint32_t site,
                       uint32_t shard, PeerIndex number)
    : context_(context),
      customers_(customers),
      site_(site),
      shard_(shard),
      number_(number),
      to_borders_(context.plan.borders(), Link(*context.switches[SwitchId{site, switch_of(number)}.index()],
                                               {{kCoreVni}, peer_mac(number)})) {
  for (uint32_t pair = 0; pair < context.plan.border_pairs(); ++pair) {
    reflectors_.emplace_back(context, customers, site, shard, pair * kBorders + number);
    if (shard == context.plan.first_shard_of(site) && context.plan.scenario().fleet.foreign_rds != 0)
      foreign_.emplace_back(context, site, number, reflectors_.back());
  }
}

std::optional<uint32_t> CoreRouter::border_at(Ipv4Address address) const {
  const uint32_t border = address.value - border_address(site_, 0).value;
  return border < to_borders_.size() ? std::optional(border) : std::nullopt;
}

SecondSession* CoreRouter::second_session_with(uint32_t border) {
  return border % kBorders != number_ ? reflectors_[border / kBorders].second_session() : nullptr;
}

void CoreRouter::learn(uint32_t border, Endpoint gate, const MacAddress& mac) {
  to_borders_[border].learn(gate, mac);
  if (SecondSession* second = second_session_with(border)) second->link().learn(gate, mac);
  if (border % kBorders != number_) return;
  reflectors_[border / kBorders].link().learn(gate, mac);
  if (!foreign_.empty()) foreign_[border / kBorders].link().learn(gate, mac);
}

bool CoreRouter::on_frame(Time now, Endpoint from, const wire::EthernetFrame& frame, Customer* sender) {
  if (frame.type == wire::EtherType::arp) return on_arp(from, frame);
  if (frame.type == wire::EtherType::mpls) return answer_labelled_ping(frame);
  const auto packet = wire::parse_ip(frame);
  const bool is_for_gateway = frame.destination == peer_mac(number_);
  if (packet && is_for_gateway && forward_between_sites(now, from, frame, *packet)) return true;
  // The members of a VPN probe each other.
  if (packet && packet->protocol == wire::Protocol::icmp && is_for_gateway)
    return forward_to_sandbox(now, std::nullopt, *packet);
  const bool is_for_reflector = frame.destination == backbone_reflector_mac(shard_, number_);
  if (!packet || !(packet->protocol == wire::Protocol::tcp ||
                   (is_for_reflector && packet->protocol == wire::Protocol::udp)))
    return false;
  if (const auto border = border_at(packet->source.v4())) {
    const bool is_from_other_shard = peer_with_mac(frame.source).has_value();
    if (!is_from_other_shard) learn(*border, from, frame.source);
    const auto other = border_at(packet->destination.v4());
    if (is_for_gateway && other) send_on(to_borders_[*other], *packet);
    if (is_for_gateway && !other) forward_to_sandbox(now, border, *packet);
    if (SecondSession* second = second_session_with(*border); second != nullptr && is_for_reflector)
      second->on_packet(now, *packet);
    if (*border % kBorders != number_) return true;
    const uint32_t pair = *border / kBorders;
    if (is_for_reflector) reflectors_[pair].on_packet(now, *packet);
    if (!foreign_.empty() && frame.destination == foreign_[pair].link().hop().from)
      foreign_[pair].on_packet(now, *packet);
    return true;
  }
  const auto border = border_at(packet->destination.v4());
  if (!border || !is_for_gateway || sender == nullptr) return border.has_value();
  sender->peer(*border % kBorders).on_client_segment(now, ClientWatch::Sender::client, *packet);
  forward_to_border(*border, *packet);
  return true;
}

void CoreRouter::forward_to_border(uint32_t border, const wire::IpPacket& packet) {
  send_on(to_borders_[border], packet);
  if (to_borders_[border].knows_gate()) return;
  for (const Endpoint io_node : context_.underlay[site_].io_nodes) {
    Link branch = to_borders_[border];
    branch.learn(io_node);
    send_arp(branch, MacAddress::broadcast(),
             {.sender_mac = peer_mac(number_),
              .sender = reflector_address(site_, number_),
              .target = packet.destination.v4()});
  }
}

// Tunnels are left to the inlet, which checks their packets.
bool CoreRouter::forward_between_sites(Time now, Endpoint from, const wire::EthernetFrame& frame,
                                       const wire::IpPacket& packet) {
  const Plan& plan = context_.plan;
  if (!plan.has_joined_sites() || packet.protocol == wire::Protocol::udp ||
      packet.source.family != Family::ipv4)
    return false;
  const uint32_t to = site_of(packet.destination.v4());
  if (to >= plan.scenario().fleet.sites) return false;
  if (to == site_) {
    if (links_ == nullptr || site_of(packet.source.v4()) == site_ ||
        site_of(packet.source.v4()) >= plan.scenario().fleet.sites)
      return false;
    if (packet.protocol == SiteLinks::kGreeting) links_->on_greeting(now, packet);
    const auto border = border_at(packet.destination.v4());
    if (!border) return packet.protocol == SiteLinks::kGreeting;
    if (packet.protocol == wire::Protocol::tcp) links_->on_segment(now, packet);
    forward_to_border(*border, packet);
    return true;
  }
  const auto border = border_at(packet.source.v4());
  if (border && !peer_with_mac(frame.source)) learn(*border, from, frame.source);
  const uint32_t in_site = packet.destination.v4().value - core_address(to, kFirstSandboxHost).value;
  const uint32_t next_site = in_site < plan.customers_per_site() || links_ != nullptr ? to : site_;
  const uint32_t next_shard = in_site < plan.customers_per_site() ? plan.customers_in(to)[in_site].shard
                                                                  : plan.first_shard_of(next_site);
  send_on(SiteLinks::link_to(context_, site_, next_site, next_shard, number_), packet);
  return true;
}

// Null unless it answers that border for the address.
const Link* CoreRouter::link_with(Ipv4Address address, uint32_t border) {
  if (address == reflector_address(site_, number_)) return &to_borders_[border];
  if (SecondSession* second = second_session_with(border))
    return address == backbone_reflector_address(site_, shard_, number_) ? &second->link() : nullptr;
  if (border % kBorders != number_) return nullptr;
  const uint32_t pair = border / kBorders;
  if (address == backbone_reflector_address(site_, shard_, number_)) return &reflectors_[pair].link();
  return !foreign_.empty() && address == foreign_reflector_address(site_, number_) ? &foreign_[pair].link()
                                                                                   : nullptr;
}

bool CoreRouter::on_arp(Endpoint from, const wire::EthernetFrame& frame) {
  const auto arp = wire::parse_arp(frame.payload);
  const auto border = arp ? border_at(arp->sender) : std::nullopt;
  if (!border) return arp && answer_for_asbr(from, *arp);
  learn(*border, from, frame.source);
  const Link* link = link_with(arp->target, *border);
  if (arp->operation != wire::ArpOperation::request || link == nullptr) return true;
  send_arp(*link, frame.source,
           {wire::ArpOperation::reply, link->hop().from, arp->target, frame.source, arp->sender});
  return true;
}

bool CoreRouter::answer_labelled_ping(const wire::EthernetFrame& frame) {
  const auto mpls = wire::parse_mpls(frame.payload);
  const auto packet =
      mpls && mpls->label == 0 && mpls->bottom ? wire::parse_ipv4(mpls->payload) : std::nullopt;
  const auto border =
      packet && packet->protocol == wire::Protocol::icmp ? border_at(packet->source.v4()) : std::nullopt;
  if (!border) return false;
  auto ping = wire::parse_icmp(*packet);
  const Link* own = link_with(packet->destination.v4(), *border);
  if (!ping || ping->kind != wire::kEchoRequest.ipv4 || own == nullptr ||
      frame.destination != own->hop().from || reflectors_.front().session().running() != Running::yes)
    return true;
  ping->kind = wire::kEchoReply.ipv4;
  Link link = *own;
  const wire::IpHeader header{packet->destination, packet->source, wire::Protocol::icmp, 64};
  wire::write_icmp(wire::add_ip_frame(link, link.hop(), header, ping->size()), header, *ping);
  return true;
}

bool CoreRouter::answer_for_asbr(Endpoint from, const wire::Arp& arp) {
  if (!context_.plan.has_asbrs() || arp.operation != wire::ArpOperation::request ||
      arp.target != backbone_reflector_address(site_, shard_, number_))
    return false;
  Link link = reflectors_.front().link();
  link.learn(from);
  send_arp(link, arp.sender_mac,
           {wire::ArpOperation::reply, link.hop().from, arp.target, arp.sender_mac, arp.sender});
  return true;
}

bool CoreRouter::forward_to_sandbox(Time now, std::optional<uint32_t> border, const wire::IpPacket& packet) {
  const uint32_t in_site = packet.destination.v4().value - core_address(site_, kFirstSandboxHost).value;
  if (in_site >= context_.plan.customers_per_site()) return false;
  const CustomerPlan& plan = context_.plan.customers_in(site_)[in_site];
  if (Customer* customer = customers_[plan.index]) {
    if (border)
      customer->peer(*border % kBorders).on_client_segment(now, ClientWatch::Sender::border, packet);
    send_on(customer->link_of(number_), packet);
    return true;
  }
  Link to_its_shard = to_borders_[border.value_or(0)];
  to_its_shard.learn(context_.underlay[site_].shards[plan.shard].reflectors.at(number_), peer_mac(number_));
  send_on(to_its_shard, packet);
  return true;
}

}  // namespace perch::lab
