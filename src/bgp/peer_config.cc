#include "bgp/peer_config.h"

namespace perch::bgp {
namespace {

const config::Neighbour kReflector;

// Our address on the subnet that holds `address`.
const Prefix* subnet_of(const config::Circuit& circuit, const IpAddress& address) {
  const auto found =
      std::ranges::find_if(circuit.addresses, [&](const Prefix& own) { return own.contains(address); });
  return found == circuit.addresses.end() ? nullptr : &*found;
}

// The last chunk of a copy carries every buffer, so the sessions of a sandbox share a few megabytes.
uint16_t buffer_kb(const config::Router& router) {
  constexpr size_t kTotalKb = 2048;
  const size_t sessions = router.customer.neighbours.size() + router.site.reflectors.size();
  return static_cast<uint16_t>(std::clamp<size_t>(kTotalKb / sessions, 16, 128));
}

routing::Policy vpn_policy(const routing::Table& table, const std::string& name) {
  return name.empty() ? routing::Policy::accept_all() : table.policy(name);
}

}  // namespace

std::vector<std::pair<PeerKey, PeerConfig>> PeerConfig::all_of(const config::Router& router) {
  std::vector<std::pair<PeerKey, PeerConfig>> peers;
  for (const Ipv4Address reflector : router.site.reflectors) {
    peers.push_back({{router.site.core.vni, IpAddress::from(reflector)}, {router, kReflector, nullptr}});
  }
  const auto& circuits = router.customer.circuits;
  for (const config::Neighbour& neighbour : router.customer.neighbours) {
    const auto circuit = std::ranges::find_if(
        circuits, [&](const config::Circuit& candidate) { return subnet_of(candidate, neighbour.address); });
    if (circuit != circuits.end())
      peers.push_back({{circuit->vni, neighbour.address}, {router, neighbour, &*circuit}});
  }
  std::ranges::stable_sort(peers, {}, [](const auto& peer) { return peer.first; });
  return peers;
}

SessionSettings PeerConfig::session_settings(const IpAddress& remote) const {
  SessionSettings settings{.remote = remote,
                           .local_asn = neighbour_->local_as.value_or(router_->site.asn),
                           .router_id = router_->customer.identity.address.value_or(Ipv4Address{}),
                           .send_hold_s = neighbour_->send_hold_s,
                           .buffer_kb = buffer_kb(*router_),
                           .passive = neighbour_->passive,
                           .shutdown = neighbour_->shutdown,
                           .graceful_restart = neighbour_->graceful_restart,
                           .ttl_security = neighbour_->ttl_security,
                           .md5_password = neighbour_->md5_password};
  is_reflector() ? fill_in_reflector(settings) : fill_in_neighbour(settings);
  return settings;
}

void PeerConfig::fill_in_reflector(SessionSettings& settings) const {
  const config::Site& site = router_->site;
  const config::Vpn& vpn = router_->customer.vpn;
  settings.local = IpAddress::from(settings.router_id);
  settings.mss = tcp::mss_for(Family::ipv4, site.core.mtu);
  settings.hold_s = vpn.hold_s != 0 ? vpn.hold_s : site.hold_s;
  settings.remote_asn = site.asn;
  settings.families = {AfiSafi::vpnv4, AfiSafi::vpnv6, AfiSafi::rt_constraint};
}

void PeerConfig::fill_in_neighbour(SessionSettings& settings) const {
  const Family transport = settings.remote.family;
  settings.local = subnet_of(*circuit_, settings.remote)->address;
  settings.mss = tcp::mss_for(transport, circuit_->mtu);
  settings.hold_s = neighbour_->hold_s;
  settings.remote_asn = neighbour_->asn;
  if (neighbour_->families.empty()) settings.families.add(unicast(transport));
  for (const Family family : neighbour_->families) {
    if (own_next_hop(family)) settings.families.add(unicast(family));
  }
}

routing::ImportRules PeerConfig::import_rules(const routing::Table& table) const {
  if (is_reflector()) {
    // Our own AS in the path is no loop here: a hub site may have passed the route back to the backbone.
    const config::Vpn& vpn = router_->customer.vpn;
    return {.policy = vpn_policy(table, vpn.import_policy), .targets = vpn.import_targets};
  }
  routing::ImportRules rules{.policy = table.policy(neighbour_->import_policy),
                             .own_asns = {router_->site.asn},
                             .allowas_in = neighbour_->allowas_in,
                             .graceful_shutdown = neighbour_->graceful_shutdown,
                             .blackhole = neighbour_->blackhole,
                             .site_of_origin = neighbour_->site_of_origin};
  if (neighbour_->local_as) rules.own_asns.push_back(*neighbour_->local_as);
  return rules;
}

routing::ExportView PeerConfig::export_view(const routing::Table& table, const Channel& channel) const {
  routing::ExportView view{.default_originate = neighbour_->default_originate,
                           .site_of_origin = neighbour_->site_of_origin};
  for (const Family family : kFamilies) {
    view.families[family] = channel.families().has(is_reflector() ? vpn(family) : unicast(family));
  }
  view.rewrite = {.internal = is_reflector(),
                  .four_byte_as = channel.received().four_byte_as,
                  .long_lived_stale = channel.received().long_lived.has_value(),
                  .remove_private_as = neighbour_->remove_private_as,
                  .graceful_shutdown = neighbour_->graceful_shutdown,
                  .asn = router_->site.asn,
                  .local_as = neighbour_->local_as};
  if (neighbour_->as_override) view.rewrite.as_override = neighbour_->asn;
  if (is_reflector()) {
    view.policy = vpn_policy(table, router_->customer.vpn.export_policy);
    view.rewrite.targets = router_->customer.vpn.export_targets;
  } else {
    view.policy = table.policy(neighbour_->export_policy);
  }
  return view;
}

std::optional<IpAddress> PeerConfig::own_next_hop(Family family) const {
  if (is_reflector()) return IpAddress::from(router_->customer.identity.address.value_or(Ipv4Address{}));
  const IpAddress& local = subnet_of(*circuit_, neighbour_->address)->address;
  if (local.family == family && (family == Family::ipv4 || !local.is_link_local())) return local;
  for (const Prefix& own : circuit_->addresses) {
    if (own.family() == family && !own.address.is_link_local()) return own.address;
  }
  return local.family == family ? std::optional(local) : std::nullopt;
}

bool PeerConfig::reaches(const IpAddress& next_hop) const {
  if (next_hop.is_unspecified() || next_hop.is_multicast()) return false;
  if (is_reflector()) return next_hop.family == Family::ipv4 && next_hop != own_next_hop(Family::ipv4);
  const auto is_ours = [&](const Prefix& own) { return own.address == next_hop; };
  if (std::ranges::any_of(circuit_->addresses, is_ours)) return false;
  return subnet_of(*circuit_, next_hop) != nullptr ||
         (next_hop.family == Family::ipv6 && next_hop.is_link_local());
}

}  // namespace perch::bgp
