#include "forwarding/interfaces.h"

#include "config/asbrs.h"
#include "wire/nd.h"

namespace perch::forwarding {
namespace {

const config::Acl* find_acl(const config::Customer& customer, const std::string& name) {
  const auto found = std::ranges::find(customer.acls, name, &config::Acl::name);
  return name.empty() || found == customer.acls.end() ? nullptr : &*found;
}

bool is_ipv6_link_local(const IpAddress& address) {
  return address.family == Family::ipv6 && address.is_link_local();
}

std::vector<MultihopPeer> multihop_peers_of(const config::Packed& config) {
  std::vector<MultihopPeer> peers;
  for (size_t index = 0; index < config.neighbour_count(); ++index) {
    const config::Neighbour neighbour = config.neighbour(index);
    if (neighbour.multihop == 0) continue;
    const uint8_t ttl = neighbour.ttl_security ? UINT8_MAX : neighbour.multihop;
    peers.push_back({neighbour.address, config.local_address_of(index), ttl, config.circuit_of(index).vni});
  }
  std::ranges::sort(peers, AddressOrder{}, &MultihopPeer::address);
  return peers;
}

}  // namespace

bool Interface::has_switch(Ipv4Address address) const {
  return std::ranges::count(circuit->switches, address, &Endpoint::address) != 0;
}

bool Interface::on_link(const IpAddress& address) const {
  return std::ranges::any_of(circuit->addresses, [&](const Prefix& own) {
    return own.contains(address) || (own.family() == Family::ipv6 && is_ipv6_link_local(address));
  });
}

std::optional<IpAddress> Interface::address_toward(const IpAddress& other) const {
  std::optional<IpAddress> first;
  for (const Prefix& own : circuit->addresses) {
    if (own.contains(other)) return own.address;
    if (!first && own.family() == other.family) first = own.address;
  }
  return first;
}

Interfaces::Interfaces(std::shared_ptr<const config::Packed> config)
    : mac_(config->outline().customer.identity.mac.value()),
      core_address_(config->outline().customer.identity.address.value()),
      label_(config->outline().customer.identity.label.value()),
      core_vni_(config->outline().site.core.vni),
      config_(std::move(config)) {
  interfaces_.reserve(config_->circuits().size() + 1);
  local_.reserve(config_->circuits().size());
  add(config_->core());
  for (const config::Packed::Circuit& circuit : config_->circuits()) add(circuit);
  local_.shrink_to_fit();
  std::ranges::stable_sort(interfaces_, {}, &Interface::vni);
  std::ranges::sort(local_, AddressOrder{}, &Local::address);
  for (const Local& own : local_) {
    if (own.address.family == Family::ipv4) local_ipv4_.push_back(own.address.v4().value);
  }
  for (Interface& interface : interfaces_) {
    interface.index = static_cast<uint32_t>(vnis_.size());
    vnis_.push_back(interface.vni);
  }
  core_ = &*std::ranges::find(interfaces_, true, &Interface::core);
  multihop_peers_ = multihop_peers_of(*config_);
  const config::Site& site = config_->outline().site;
  core_routers_.assign(site.core.gateways.begin(), site.core.gateways.end());
  for (const Ipv4Address reflector : site.reflectors) {
    if (!core_routers_.empty() && !is_core_router(reflector)) core_routers_.push_back(reflector);
    configured_pes_.push_back({reflector.value, UINT32_MAX});
  }
  asbrs_ = config::asbrs_of(site);
  admitted_asbrs_ = config::asbrs_that_may_send(config_->outline());
  used_asbrs_ = config::asbrs_that_may_receive(config_->outline());
  core_routers_.insert(core_routers_.end(), asbrs_.begin(), asbrs_.end());
  for (const Prefix& sources : config_->outline().customer.vpn.tunnel_sources) {
    const auto mask = static_cast<uint32_t>(
        ~(uint64_t{UINT32_MAX} >> std::min(sources.length, address_bits(Family::ipv4))));
    configured_pes_.push_back({sources.address.v4().value, mask});
  }
}

void Interfaces::add(const config::Packed::Circuit& packed) {
  const config::Circuit circuit = packed.unpack();
  const bool core = &packed == &config_->core();
  interfaces_.push_back(
      {.vni = circuit.vni,
       .priority_kbps = circuit.priority ? circuit.priority->rate_kbps : 0,
       .mtu = circuit.mtu,
       .core = core,
       .has_several_switches = circuit.switches.size() > 1,
       .is_policed = circuit.rate_kbps != 0 || circuit.rate_out_kbps != 0 || circuit.priority,
       .urpf = circuit.urpf,
       .relays_dhcp = !circuit.dhcp_relay.empty(),
       .advertises_router = circuit.router_advertisements.has_value(),
       .acl_in = find_acl(config_->outline().customer, circuit.acl_in),
       .acl_out = find_acl(config_->outline().customer, circuit.acl_out),
       .circuit = &packed,
       .priority_dscps = circuit.priority ? circuit.priority->dscp_bits() : 0,
       .rate_kbps = {circuit.rate_kbps, circuit.rate_out_kbps}});
  if (core) return;
  relays_dhcp_ |= interfaces_.back().relays_dhcp;
  for (const Prefix& own : circuit.addresses) local_.push_back({own.address, own.length, circuit.vni});
}

// Subnets do not overlap, so our address in the right one is the next above or the next below.
const Interface* Interfaces::facing(const IpAddress& address) const {
  const auto holds = [&](const Local& own) {
    return Prefix{own.address, own.subnet_length}.contains(address);
  };
  const auto above = std::ranges::lower_bound(local_, address, AddressOrder{}, &Local::address);
  if (above != local_.end() && holds(*above)) return find(above->vni);
  return above != local_.begin() && holds(above[-1]) ? find(above[-1].vni) : nullptr;
}

const MultihopPeer* Interfaces::multihop_peer(const IpAddress& address) const {
  const auto found =
      std::ranges::lower_bound(multihop_peers_, address, AddressOrder{}, &MultihopPeer::address);
  return found != multihop_peers_.end() && found->address == address ? &*found : nullptr;
}

const MultihopPeer* Interfaces::multihop_sender(const Interface& in, const wire::IpHeader& packet) const {
  const MultihopPeer* peer = in.core ? nullptr : multihop_peer(packet.source);
  return peer != nullptr && peer->local == packet.destination ? peer : nullptr;
}

bool Interfaces::owns(const Interface& interface, const IpAddress& address) const {
  if (std::ranges::count(interface.circuit->addresses, address, &Prefix::address) != 0) return true;
  return address == wire::link_local_of(mac_) && interface.on_link(address);
}

std::optional<IpAddress> Interfaces::any_address_like(const IpAddress& other) const {
  const auto found =
      std::ranges::find(local_, other.family, [](const Local& own) { return own.address.family; });
  return found == local_.end() ? std::nullopt : std::optional(found->address);
}

std::optional<IpAddress> Interfaces::any_routable_address_like(const IpAddress& other) const {
  const auto found = std::ranges::find_if(local_, [&](const Local& own) {
    return own.address.family == other.family && !own.address.is_link_local();
  });
  return found == local_.end() ? std::nullopt : std::optional(found->address);
}

}  // namespace perch::forwarding
