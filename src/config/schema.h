#pragma once

// The keys of each struct, for reading and printing alike.

#include <tuple>

#include <boost/pfr/core.hpp>

#include "config/document.h"
#include "config/forms.h"

namespace perch::config {

enum class Presence : uint8_t {
  optional,
  required,
  shown,  // optional, but printed even if it is the default
};

// With a `Special` form, the member's scalars are written in that instead of their type's.
template <class Struct, class Member, class Special = void>
struct Key {
  using Form = Special;

  std::string_view name;
  Member Struct::*member;
  Presence presence = Presence::optional;
};

template <class... Keys>
constexpr size_t members_with(const std::tuple<Keys...>& /*keys*/) {
  return (size_t{!TagForm<typename Keys::Form>} + ...);
}

template <class Special = void, class Struct, class Member>
constexpr Key<Struct, Member, Special> key(std::string_view name, Member Struct::*member, Presence presence) {
  return {name, member, presence};
}

template <class T>
struct Schema;

template <class T>
concept HasSchema = requires {
  Schema<T>::kKeys;
};

template <class T>
inline constexpr bool kIsOptional = false;
template <class T>
inline constexpr bool kIsOptional<std::optional<T>> = true;
template <class T>
inline constexpr bool kIsList = false;
template <class T>
inline constexpr bool kIsList<std::vector<T>> = true;

// May also be written `true`, for its defaults, or `false`.
template <class T>
inline constexpr bool kIsSwitch = std::same_as<T, std::optional<Bfd>>;

template <class T, class Special>
using FormOf = std::conditional_t<std::is_void_v<Special>, Form<T>, Special>;

#define KEY(name) key(#name, &T::name, Presence::optional)
#define KEY_AS(name, form) key<form>(#name, &T::name, Presence::optional)
#define REQUIRED(name) key(#name, &T::name, Presence::required)
#define SHOWN(name) key(#name, &T::name, Presence::shown)
#define TAG(name, form) key<form>(#name, &T::vni, Presence::optional)
#define SCHEMA(Struct, ...)                                                                  \
  template <>                                                                                \
  struct Schema<Struct> {                                                                    \
    using T = Struct;                                                                        \
    static constexpr std::string_view kName = #Struct;                                       \
    static constexpr auto kKeys = std::make_tuple(__VA_ARGS__);                              \
    static_assert(members_with(kKeys) <= boost::pfr::tuple_size_v<T>, "a field has no key"); \
  }

SCHEMA(AclRule, SHOWN(action), KEY(source), KEY(destination), KEY_AS(protocol, ProtocolForm),
       KEY(source_port), KEY(destination_port));
SCHEMA(Acl, REQUIRED(name), KEY(description), KEY(rules));
SCHEMA(Priority, KEY_AS(dscp, DscpForm), REQUIRED(rate_kbps));
SCHEMA(RouterAdvertisements, KEY(interval_s), KEY(default_router), KEY(managed), KEY(other_config),
       KEY(dns_servers));
SCHEMA(Circuit, REQUIRED(name), KEY(description), REQUIRED(vni), TAG(vlan, VlanForm),
       TAG(inner_vlan, InnerVlanForm), TAG(vlan_protocol, VlanProtocolForm), REQUIRED(switches), KEY(framing),
       REQUIRED(addresses), KEY(mtu), KEY(acl_in), KEY(acl_out), KEY(urpf), KEY(rate_kbps),
       KEY(rate_out_kbps), KEY(priority), KEY(shutdown), KEY(dhcp_relay), KEY(router_advertisements));

SCHEMA(PrefixList, REQUIRED(name), KEY(description), KEY(prefixes));
SCHEMA(Match, KEY(family), KEY(prefix_list), KEY(prefixes), KEY(as_path), KEY(communities), KEY(rpki),
       KEY(tenants), KEY(protocol), KEY(local_pref));
SCHEMA(Set, KEY(local_pref), KEY(local_pref_change), KEY(med), KEY(prepend), KEY(remove_communities),
       KEY(add_communities));
SCHEMA(Term, KEY(name), KEY(match), KEY(set), SHOWN(action));
SCHEMA(Policy, REQUIRED(name), KEY(description), KEY(terms));

SCHEMA(MaxPrefix, REQUIRED(limit), KEY(warn_percent), KEY(tear_down), KEY(retry_s));
SCHEMA(Bfd, KEY(interval_ms), KEY(multiplier));
SCHEMA(Neighbour, REQUIRED(address), REQUIRED(asn), KEY(description),
       key("template", &T::from_template, Presence::optional), KEY(families), KEY(hold_s),
       KEY_AS(import_policy, ChainForm), KEY_AS(export_policy, ChainForm), KEY(default_originate),
       KEY(passive), KEY(shutdown), KEY(shutdown_message), KEY(graceful_restart), KEY(graceful_shutdown),
       KEY(blackhole), KEY(as_override), KEY_AS(site_of_origin, ExtendedForm<kOrigin>), KEY(allowas_in),
       KEY(local_as), KEY(remove_private_as), KEY(max_prefix), KEY(md5_password), KEY(ttl_security),
       KEY(send_hold_s), KEY(bfd), KEY(circuit), KEY(multihop), KEY(local_address), KEY(enforce_first_as),
       KEY(origin_validation));
SCHEMA(StaticRoute, REQUIRED(prefix), KEY(via), KEY(circuit), KEY(distance), KEY(bfd), KEY(communities));
SCHEMA(Identity, KEY(address), KEY(mac), KEY(rd), KEY(label));
SCHEMA(SharedTarget, key<AnyTargetForm>("target", &T::target, Presence::required), REQUIRED(with));
SCHEMA(BackboneFilter, KEY(max_as_path_length), KEY(max_attribute_bytes), KEY(pass_attributes),
       KEY(pass_extended_communities), KEY(pass_reserved_communities));
SCHEMA(Vpn, KEY_AS(import_targets, ExtendedForm<kTarget>), KEY_AS(export_targets, ExtendedForm<kTarget>),
       KEY_AS(import_policy, ChainForm), KEY_AS(export_policy, ChainForm), KEY(hold_s), KEY(shared_targets),
       KEY(backbone_filter), KEY_AS(extranet_targets, AnyTargetForm), KEY(tunnel_sources), KEY(external));
SCHEMA(Limits, KEY(routes), KEY(memory_mb), KEY(cpu_percent), KEY(control_pps), KEY(data_pps));
SCHEMA(Customer, REQUIRED(name), KEY(description), KEY(tenant), KEY(identity), KEY(vpn), KEY(internet),
       KEY(public_prefixes), KEY(circuits), KEY(neighbours), KEY(static_routes), KEY(aggregates),
       KEY(advertise_connected), KEY(max_paths), KEY(prefix_lists), KEY(policies), KEY(acls), KEY(limits),
       KEY(expected_routes), KEY(preferred_host), KEY(border_pair));

SCHEMA(Core, REQUIRED(vni), REQUIRED(switches), KEY(framing), REQUIRED(subnet), REQUIRED(sandbox_addresses),
       KEY(gateways), KEY(mtu), KEY(remote_subnets), KEY(other_sandboxes));
SCHEMA(Collector, REQUIRED(address), KEY(port));
SCHEMA(RpkiCache, REQUIRED(address), KEY(port));
SCHEMA(BorderPeer, REQUIRED(address), KEY(role), KEY(asn), KEY(targets), KEY(border), KEY(vpns),
       KEY(md5_password), KEY(bfd), KEY(max_prefix), KEY(graceful_shutdown), KEY(shutdown));
SCHEMA(InternetTargets, key<ExtendedForm<kTarget>>("table", &T::table, Presence::required),
       key<ExtendedForm<kTarget>>("defaults", &T::defaults, Presence::required),
       key<ExtendedForm<kTarget>>("customers", &T::customers, Presence::required));
SCHEMA(Borders, KEY(pairs), KEY(addresses), KEY(peers), KEY(internet_targets), KEY(memory_mb),
       KEY(client_password));
SCHEMA(EvpnPeer, REQUIRED(address), REQUIRED(asn), KEY(rack), KEY(md5_password));
SCHEMA(EvpnTarget, KEY(first_vni), KEY(last_vni), KEY_AS(target, ExtendedForm<kTarget>), KEY(asn), KEY(form));
SCHEMA(Evpn, REQUIRED(asn), REQUIRED(peers), KEY(route_targets), KEY(learning_switches), KEY(hold_s));

// Whether a neighbour can have that key from a template.
constexpr bool is_inherited(std::string_view key) {
  return key != "address" && key != "asn" && key != "circuit" && key != "template" && key != "md5_password" &&
         !key.starts_with("shutdown");
}

template <size_t index>
constexpr auto neighbours_key_if_inherited() {
  constexpr auto kKey = std::get<index>(Schema<Neighbour>::kKeys);
  if constexpr (is_inherited(kKey.name)) {
    return std::tuple(kKey);
  } else {
    return std::tuple();
  }
}

template <>
struct Schema<NeighbourTemplate> {
  using T = NeighbourTemplate;
  static constexpr std::string_view kName = "NeighbourTemplate";
  static constexpr auto kKeys = []<size_t... index>(std::index_sequence<index...>) {
    return std::tuple_cat(std::tuple(REQUIRED(name)), neighbours_key_if_inherited<index>()...);
  }
  (std::make_index_sequence<std::tuple_size_v<decltype(Schema<Neighbour>::kKeys)>>());
};

SCHEMA(Shared, KEY(prefix_lists), KEY(policies), KEY(acls), KEY(neighbour_templates));
SCHEMA(Site, REQUIRED(name), KEY(number), REQUIRED(asn), REQUIRED(core), KEY(borders), KEY(reflectors),
       KEY(hold_s), KEY(recovery_updates_per_s), KEY(bmp), KEY(forwarding), KEY(shared), KEY(evpn),
       KEY(rpki_caches), KEY(own_rds));
SCHEMA(IoNode, REQUIRED(name), REQUIRED(incarnation), REQUIRED(address), REQUIRED(port));
SCHEMA(Tenure, REQUIRED(tenant), KEY(targets), KEY(public_prefixes),
       KEY_AS(internet_targets, ExtendedForm<kTarget>));
SCHEMA(Hold, REQUIRED(id), REQUIRED(name), KEY(address), KEY(label), KEY(targets), KEY(tenant), KEY(retired),
       KEY(tenures));
SCHEMA(Backup, SHOWN(last_id), KEY_AS(own_targets, ExtendedForm<kTarget>), KEY(ids), KEY(io_nodes),
       KEY(revoked_tokens), KEY(holds), KEY(has_tenants), KEY(records), KEY(records_sha256), KEY(border_ids));
SCHEMA(Document, KEY(based_on), KEY(site), KEY(customers), KEY(backup));

#undef KEY
#undef KEY_AS
#undef REQUIRED
#undef SHOWN
#undef TAG
#undef SCHEMA

template <HasSchema T>
void for_each_key(auto&& visit) {
  std::apply([&](const auto&... keys) { (visit(keys), ...); }, Schema<T>::kKeys);
}

// A neighbour with a template shows the keys that it gives itself, even at their defaults, and no others.
template <HasSchema T, class K>
bool is_printed(const T& value, const K& key) {
  if constexpr (TagForm<typename K::Form>) return K::Form::print(value.*key.member) != K::Form::print({});
  static const T kDefaults{};
  if (key.presence != Presence::optional) return true;
  if constexpr (std::same_as<T, Neighbour>) {
    if (!value.from_template.name.empty() && is_inherited(key.name))
      return std::ranges::count(value.from_template.own_keys, key.name) != 0;
  }
  return value.*key.member != kDefaults.*key.member;
}

}  // namespace perch::config
