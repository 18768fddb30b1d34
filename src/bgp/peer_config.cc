#include "bgp/peer_config.h"

#include "bgp/sandbox_mark.h"
#include "config/asbrs.h"
#include "config/edge_checks.h"
#include "config/internet.h"
#include "config/remote_pes.h"

namespace perch::bgp {
namespace {

// The last chunk of a copy carries every buffer, so the sessions of a sandbox share a few megabytes.
uint16_t buffer_kb(const config::Packed& config) {
  constexpr size_t kTotalKb = 2048;
  const size_t sessions = config.neighbour_count() + config.outline().backbone_sessions();
  return static_cast<uint16_t>(std::clamp<size_t>(kTotalKb / sessions, 16, 128));
}

// No router forwards to 0/8, 127/8, a link-local address or the broadcast address (RFC 1812, 5.3.7).
bool can_be_a_pe(const IpAddress& address, const config::Core& core) {
  if (address.family != Family::ipv4) return false;
  if (core.subnet.contains(address)) return true;
  return address.octets[0] != 0 && address.octets[0] != 127 && !address.is_link_local() &&
         address.v4().value != UINT32_MAX;
}

routing::Policy vpn_policy(const routing::Table& table, const std::string& name) {
  return name.empty() ? routing::Policy::accept_all() : table.policy(name);
}

void add_edge_checks(routing::ImportRules& rules, const config::Router& router,
                     const config::Neighbour& neighbour) {
  if (config::enforces_first_as(router, neighbour)) rules.first_as = neighbour.asn;
  rules.origin_validation = config::origin_validation_of(router, neighbour);
  if (!rules.validates_origins() || router.customer.public_prefixes.empty()) return;
  rules.public_origin = router.site.asn;
  // The customer's other routes stay in its VPN, which may use anybody's addresses.
  if (!neighbour.origin_validation) rules.validated_prefixes = router.customer.public_prefixes;
}

}  // namespace

std::vector<routing::AsbrImports> asbr_imports(const config::Router& router) {
  std::vector<routing::AsbrImports> imports;
  for (const Ipv4Address asbr : config::asbrs_of(router.site))
    imports.push_back(
        {asbr, config::targets_imported_from(*config::asbr_at(router.site, asbr), router.customer)});
  return imports;
}

uint32_t PeerKey::digest() const {
  uint64_t digest = mix(raw(circuit));
  for (const uint8_t octet : address.bytes()) digest = mix(digest + octet);
  return static_cast<uint32_t>(digest);
}

std::string PeerKey::cursor() const { return fmt::format("{}-{}", raw(circuit), address); }

std::vector<std::pair<PeerKey, PeerConfig>> PeerConfig::all_of(
    const config::Packed& config, const std::function<bool(const PeerKey&)>& is_kept) {
  std::vector<std::pair<PeerKey, PeerConfig>> peers;
  PeerConfig peer;
  peer.config_ = &config;
  const config::Site& site = config.outline().site;
  for (const Ipv4Address reflector : site.reflectors_and_borders()) {
    const PeerKey key{site.core.vni, IpAddress::from(reflector)};
    if (!site.border_at(reflector)) {
      peers.emplace_back(key, peer);
    } else if (std::ranges::count(config.outline().own_borders(), reflector) != 0 ||
               (is_kept && is_kept(key))) {
      peers.emplace_back(key, peer).second.neighbour_ = kBorder;
    }
  }
  // NOLINTNEXTLINE(bugprone-too-small-loop-variable): a valid config has far fewer neighbours.
  for (; peer.neighbour_ < config.neighbour_count(); ++peer.neighbour_) {
    const config::Neighbour neighbour = config.neighbour(peer.neighbour_);
    const config::Packed::Circuit& circuit = config.circuit_of(peer.neighbour_);
    peer.circuit_ = static_cast<uint16_t>(&circuit - config.circuits().data());
    const auto& max_prefix = neighbour.max_prefix;
    peer.prefix_limit_ = max_prefix && max_prefix->tear_down ? max_prefix->limit : kNoLimit;
    peers.push_back({{circuit.vni, neighbour.address}, peer});
  }
  std::ranges::stable_sort(peers, {}, [](const auto& peer) { return peer.first; });
  return peers;
}

config::Neighbour PeerConfig::neighbour() const {
  return is_reflector() ? config::Neighbour() : config_->neighbour(neighbour_);
}

std::optional<config::ExtendedCommunity> PeerConfig::loop_mark() const {
  if (is_reflector() || (!config_->has_several_local_asns() && neighbour().allowas_in == 0))
    return std::nullopt;
  const Ipv4Address own = router().customer.identity.address.value_or(Ipv4Address{});
  return config::ExtendedCommunity{uint64_t{0x0103} << 48 | uint64_t{own.value} << 16};  // origin:ADDRESS:0
}

bool PeerConfig::sends_loop_mark() const {
  const config::Neighbour neighbour = this->neighbour();
  return loop_mark() &&
         (neighbour.allowas_in != 0 || neighbour.local_as.value_or(router().site.asn) != router().site.asn);
}

SessionSettings PeerConfig::session_settings(const IpAddress& remote) const {
  const config::Neighbour neighbour = this->neighbour();
  SessionSettings settings{.remote = remote,
                           .local_asn = neighbour.local_as.value_or(router().site.asn),
                           .router_id = router().customer.identity.address.value_or(Ipv4Address{}),
                           .send_hold_s = neighbour.send_hold_s,
                           .buffer_kb = buffer_kb(*config_),
                           .passive = neighbour.passive,
                           .shutdown = neighbour.shutdown,
                           .graceful_restart = neighbour.graceful_restart,
                           .ttl_security = neighbour.ttl_security,
                           .has_bfd = neighbour.bfd.has_value(),
                           .md5_password = routing::Shared(neighbour.md5_password)};
  is_reflector() ? fill_in_reflector(settings) : fill_in_neighbour(settings, neighbour);
  return settings;
}

void PeerConfig::fill_in_reflector(SessionSettings& settings) const {
  const config::Site& site = router().site;
  const config::Vpn& vpn = router().customer.vpn;
  settings.local = IpAddress::from(settings.router_id);
  settings.mss = tcp::mss_for(Family::ipv4, site.core.mtu);
  settings.hold_s = vpn.hold_s != 0 ? vpn.hold_s : site.hold_s;
  settings.remote_asn = site.asn;
  settings.families = {AfiSafi::vpnv4, AfiSafi::vpnv6, AfiSafi::rt_constraint};
  if (is_border()) settings.md5_password = routing::Shared(site.borders->client_password);
}

void PeerConfig::fill_in_neighbour(SessionSettings& settings, const config::Neighbour& neighbour) const {
  const Family transport = settings.remote.family;
  settings.local = config_->local_address_of(neighbour_);
  settings.multihop = neighbour.multihop;
  settings.names_circuit = !neighbour.circuit.empty();
  settings.mss =
      neighbour.multihop == 0 ? tcp::mss_for(transport, circuit().mtu) : tcp::mss_for_any_path(transport);
  settings.hold_s = neighbour.hold_s;
  settings.remote_asn = neighbour.asn;
  if (neighbour.families.empty()) settings.families.add(unicast(transport));
  for (const Family family : neighbour.families) {
    if (own_next_hop(family)) settings.families.add(unicast(family));
  }
}

routing::ImportRules PeerConfig::import_rules(const routing::Table& table) const {
  if (is_reflector()) {
    // Our own AS in the path is no loop here: a hub site may have passed the route back to the backbone.
    const config::Vpn& vpn = router().customer.vpn;
    const config::Core& core = router().site.core;
    const routing::Policy policy = vpn_policy(table, vpn.import_policy);
    const bool heeds_names = std::ranges::any_of(policy.definition().terms, config::matches_tenants);
    return {.policy = policy,
            .targets = imported_targets(router()),
            .tenancy = routing::Shared(routing::Tenancy::of(router().customer)),
            .reachable_pes = core.gateways.empty() ? std::optional(core.subnet) : std::nullopt,
            .public_routes = {router().customer.internet != config::Internet::gateway},
            .asbrs = asbr_imports(router()),
            .sandbox_pools = heeds_names ? config::sandbox_pools(core) : std::vector<Prefix>()};
  }
  const config::Neighbour neighbour = this->neighbour();
  routing::ImportRules rules{.policy = table.policy(neighbour.import_policy),
                             .own_asns = {router().site.asn},
                             .allowas_in = neighbour.allowas_in,
                             .graceful_shutdown = neighbour.graceful_shutdown,
                             .blackhole = neighbour.blackhole,
                             .site_of_origin = neighbour.site_of_origin,
                             .loop_mark = {loop_mark(), neighbour.max_prefix.has_value()}};
  if (neighbour.local_as) rules.own_asns.push_back(*neighbour.local_as);
  add_edge_checks(rules, router(), neighbour);
  return rules;
}

routing::ExportView PeerConfig::export_view(const routing::Table& table, const Channel& channel) const {
  const config::Neighbour neighbour = this->neighbour();
  routing::ExportView view{.default_originate = neighbour.default_originate,
                           .site_of_origin = neighbour.site_of_origin};
  for (const Family family : kFamilies) {
    view.families[family] = channel.families().has(is_reflector() ? vpn(family) : unicast(family));
  }
  view.rewrite = {.internal = is_reflector(),
                  .four_byte_as = channel.received().four_byte_as,
                  .long_lived_stale = channel.received().long_lived.has_value(),
                  .graceful_shutdown = neighbour.graceful_shutdown,
                  .asn = router().site.asn,
                  .local_as = neighbour.local_as};
  if (neighbour.as_override) view.rewrite.as_override = neighbour.asn;
  if (neighbour.remove_private_as) view.rewrite.remove_private_as = neighbour.asn;
  if (is_reflector()) {
    view.policy = vpn_policy(table, router().customer.vpn.export_policy);
    view.rewrite.targets = router().customer.vpn.export_targets;
    const Ipv4Address own = own_next_hop(Family::ipv4)->v4();
    view.rewrite.mark =
        is_border() && router().customer.vpn.external ? external_sandbox_mark(own) : sandbox_mark(own);
    view.rewrite.tenancy = routing::Shared(routing::Tenancy::of(router().customer));
    view.rewrite.backbone_filter = router().customer.vpn.backbone_filter;
  } else {
    view.policy = table.policy(neighbour.export_policy);
    if (sends_loop_mark()) view.rewrite.mark = loop_mark();
    const auto customers = config::internet_import_target(router());
    if (customers && router().customer.internet == config::Internet::gateway)
      view.rewrite.targets = {*customers};
  }
  return view;
}

std::optional<IpAddress> PeerConfig::own_next_hop(Family family) const {
  if (is_reflector()) return IpAddress::from(router().customer.identity.address.value_or(Ipv4Address{}));
  const IpAddress& local = config_->local_address_of(neighbour_);
  if (local.family == family && (family == Family::ipv4 || !local.is_link_local())) return local;
  std::optional<IpAddress> loopback;
  std::optional<IpAddress> link_local;
  if (local.family == family) link_local = local;
  for (const Prefix& own : circuit().addresses) {
    if (own.family() != family) continue;
    if (!own.address.is_link_local() && own.length != address_bits(family)) return own.address;
    std::optional<IpAddress>& first = own.address.is_link_local() ? link_local : loopback;
    if (!first) first = own.address;
  }
  // A router on the circuit refuses a next hop that is in none of its subnets (RFC 2545, 3).
  return !link_local || (loopback && neighbour().multihop != 0) ? loopback : link_local;
}

bool PeerConfig::reaches(const IpAddress& next_hop, bool is_multihop) const {
  if (next_hop.is_unspecified() || next_hop.is_multicast()) return false;
  if (is_reflector())
    return can_be_a_pe(next_hop, router().site.core) && next_hop != own_next_hop(Family::ipv4);
  if (is_multihop) return !next_hop.is_link_local() && !config_->has_address(next_hop);
  return routing::is_on_circuit(addresses(), next_hop);
}

}  // namespace perch::bgp
