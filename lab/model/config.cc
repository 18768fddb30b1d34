#include "lab/model/config.h"

#include <nlohmann/json.hpp>

#include "lab/model/addresses.h"
#include "lab/model/policy.h"
#include "wire/mpls.h"

namespace perch::lab {
namespace {

using nlohmann::json;

constexpr uint32_t kEthernetMtu = 1500;
constexpr uint32_t kJumboMtu = 9000;

std::string framing_of(const Plan& plan) {
  return plan.scenario().load.framing == LoadFraming::bundled ? "bundled" : "plain";
}

uint32_t circuit_mtu(const Plan& plan) {
  return std::max(kEthernetMtu, plan.scenario().load.size_bytes.value_or(0));
}

std::string provider_number(uint32_t number) { return fmt::format("{}:{}", kProviderAs, number); }

json circuit(const Plan& plan, const CustomerPlan& customer, PeerIndex router, Endpoint its_switch) {
  json addresses = json::array();
  for (const Family family : kFamilies) {
    const Prefix address{circuit_address(family, router, End::sandbox),
                         static_cast<uint8_t>(family == Family::ipv4 ? 24 : 64)};
    if (carries(customer, family)) addresses.push_back(to_string(address));
  }
  json config{{"name", fmt::format("circuit-{}", router - kReflectors)},
              {"switches", json::array({to_string(its_switch)})},
              {"framing", framing_of(plan)},
              {"addresses", addresses},
              {"mtu", circuit_mtu(plan)}};
  const CircuitKey key = vni_of(customer, router);
  config["vni"] = perch::vni_of(key);
  if (vlan_of(key) != 0) config["vlan"] = vlan_of(key);
  if (inner_vlan_of(key) != 0) config["inner_vlan"] = inner_vlan_of(key);
  if (vlan_protocol_of(key) == VlanProtocol::dot1ad) config["vlan_protocol"] = "dot1ad";
  if (customer.rate_kbps != 0) {
    config["rate_kbps"] = config["rate_out_kbps"] = customer.rate_kbps;
    config["priority"] = {{"rate_kbps", customer.rate_kbps / 10}};
  }
  return config;
}

json neighbour(const CustomerPlan& customer, PeerIndex router) {
  const RouterTraits traits = traits_of(customer, router);
  json neighbour{{"address", to_string(circuit_address(transport_of(customer, router), router, End::peer))},
                 {"asn", peer_as(router)},
                 {"hold_s", customer.hold_s},
                 {"import_policy", "import"}};
  if (carries(customer, Family::ipv6)) neighbour["families"] = json::array({"ipv4", "ipv6"});
  if (traits.full_feed) neighbour["export_policy"] = "export";
  if (!traits.full_feed) neighbour["default_originate"] = true;
  if (customer.overrides_as()) neighbour["as_override"] = true;
  if (traits.md5) neighbour["md5_password"] = md5_password(customer, router);
  if (traits.bfd)
    neighbour["bfd"] = {{"interval_ms", customer.bfd_interval / 1ms}, {"multiplier", kBfdMultiplier}};
  return neighbour;
}

// Only the reflectors are sent the marker.
json policies(const CustomerPlan& customer, ConfigVersion version) {
  const json markers{{"prefixes", json::array({"198.18.0.0/15 ge 32"})}};
  json to_routers = Policy(Policy::Side::export_, customer.policy_terms).terms();
  to_routers.insert(to_routers.begin(), json{{"name", "marker"}, {"match", markers}, {"action", "reject"}});

  const json tag{{"add_communities", json::array({community_text(marker_community(version))})}};
  const json to_backbone =
      json::array({{{"name", "marker"}, {"match", markers}, {"set", tag}, {"action", "accept"}},
                   {{"name", "rest"}, {"action", "accept"}}});
  return json::array(
      {{{"name", "import"}, {"terms", Policy(Policy::Side::import, customer.policy_terms).terms()}},
       {{"name", "export"}, {"terms", to_routers}},
       {{"name", "to-backbone"}, {"terms", to_backbone}}});
}

// The member's route lies among the last markers, which no router is sent. It alone has the group's target,
// and it lacks the customer's own, so the reflectors do not see it either.
void join_group_vpn(const Plan& plan, const CustomerPlan& customer, json& config) {
  const std::string target = provider_number(group_target_number(customer));
  const std::string prefix =
      fmt::format("{}/32", Ipv4Address{kFirstMarker + kMarkers - 1 - customer.in_site});
  config["tenant"] = plan.scenario().groups[customer.name.group].name;
  config["static_routes"].push_back({{"prefix", prefix}});
  config["vpn"]["import_targets"].push_back(target);
  config["vpn"]["export_targets"] = json::array();
  json& terms = config["policies"].back()["terms"];
  for (json& term : terms)
    term["set"]["add_communities"].push_back("target:" + provider_number(target_number(customer)));
  terms.insert(terms.begin(), json{{"name", "member"},
                                   {"match", {{"prefixes", json::array({prefix})}}},
                                   {"set", {{"add_communities", json::array({"target:" + target})}}},
                                   {"action", "accept"}});
}

json asbr(const LabSpec& lab, uint32_t site, uint32_t shard, PeerIndex number) {
  const uint32_t first = first_target_of_asbrs(shard);
  json peer{
      {"address", to_string(backbone_reflector_address(site, shard, number))},
      {"role", "asbr"},
      {"asn", kCoreAs},
      {"targets", json::array({fmt::format("{}-{}", provider_number(first), first + kTargetsOfAShard - 1)})}};
  if (lab.asbrs_have_bfd)
    peer["bfd"] = {{"interval_ms", kAsbrsBfdInterval / 1ms}, {"multiplier", kBfdMultiplier}};
  return peer;
}

json borders(const Plan& plan, uint32_t site) {
  json borders;
  if (plan.border_pairs() > 1) borders["pairs"] = plan.border_pairs();
  for (uint32_t border = 0; border < plan.borders(); ++border)
    borders["addresses"].push_back(to_string(border_address(site, border)));
  for (PeerIndex number = 0; number < kBorders; ++number) {
    for (uint32_t shard = 0; shard < plan.shards(); ++shard) {
      if (!plan.serves(shard, site)) continue;
      if (plan.has_asbrs()) {
        borders["peers"].push_back(asbr(plan.scenario().lab, site, shard, number));
        continue;
      }
      borders["peers"].push_back({{"address", to_string(backbone_reflector_address(site, shard, number))},
                                  {"border", number == 0 ? "a" : "b"},
                                  {"vpns", "all"}});
    }
    for (uint32_t far = 0; plan.has_joined_sites() && far < plan.scenario().fleet.sites; ++far) {
      for (uint32_t border = number; far != site && border < plan.borders(); border += kBorders) {
        borders["peers"].push_back({{"address", to_string(border_address(far, border))},
                                    {"role", "site"},
                                    {"border", number == 0 ? "a" : "b"}});
      }
    }
    if (plan.scenario().fleet.foreign_rds == 0) continue;
    borders["peers"].push_back({{"address", to_string(foreign_reflector_address(site, number))},
                                {"border", number == 0 ? "a" : "b"}});
  }
  return borders;
}

json remote_subnets(const Plan& plan, uint32_t site) {
  if (!plan.has_joined_sites()) return json::array({"0.0.0.0/0"});
  json subnets;
  for (uint32_t far = 0; far < plan.scenario().fleet.sites; ++far) {
    if (far != site) subnets.push_back(fmt::format("{}/16", core_address(far, 0)));
  }
  return subnets;
}

}  // namespace

std::string marker_prefix(ConfigVersion version) {
  return fmt::format("{}/32", Ipv4Address{kFirstMarker + version % kMarkers});
}

json site_config(const Plan& plan, const Underlay& underlay, uint32_t site) {
  json switches = json::array();
  json reflectors = json::array();
  for (PeerIndex reflector = 0; reflector < kReflectors; ++reflector) {
    reflectors.push_back(to_string(reflector_address(site, reflector)));
    for (uint32_t shard = 0; shard < plan.shards(); ++shard) {
      const auto& own = underlay[site].shards[shard].reflectors;
      if (plan.serves(shard, site) && (reflector == 0 || own[reflector] != own[0]))
        switches.push_back(to_string(own[reflector]));
    }
  }
  if (switches.empty())
    switches.push_back(to_string(underlay[site].shards[0].reflectors[0]));  // no customers
  const json core{{"vni", raw(kCoreVni)},
                  {"switches", switches},
                  {"framing", framing_of(plan)},
                  {"subnet", fmt::format("{}/16", core_address(site, 0))},
                  {"sandbox_addresses", fmt::format("{}/17", core_address(site, kFirstSandboxHost - 1))},
                  {"gateways", reflectors},
                  {"remote_subnets", remote_subnets(plan, site)},
                  {"mtu", std::max<size_t>(kJumboMtu, circuit_mtu(plan) + wire::kMplsInUdpBytes)}};
  json config{{"name", fmt::format("site-{}", site)},
              {"number", site},
              {"asn", kProviderAs},
              {"core", core},
              {"reflectors", reflectors},
              {"hold_s", plan.scenario().hold_s}};
  if (plan.has_borders()) {
    config.erase("reflectors");
    config["borders"] = borders(plan, site);
  }
  if (const std::string& forwarding = plan.scenario().fleet.forwarding; !forwarding.empty())
    config["forwarding"] = forwarding;
  return config;
}

json customer_config(const Plan& plan, const Underlay& underlay, CustomerIndex index, ConfigVersion version,
                     bool held) {
  const CustomerPlan& customer = plan.customer(index);
  const json targets = json::array({provider_number(target_number(customer))});
  json config{{"name", customer.local_name},
              {"identity",
               {{"address", to_string(sandbox_address(customer))},
                {"mac", to_string(sandbox_mac(customer))},
                {"rd", provider_number(distinguisher_number(customer))},
                {"label", sandbox_label(customer)}}},
              {"vpn",
               {{"import_targets", targets},
                {"export_targets", targets},
                {"import_policy", "import"},
                {"export_policy", "to-backbone"},
                {"hold_s", customer.hold_s}}},
              {"static_routes", json::array({json{{"prefix", marker_prefix(version)}}})},
              {"policies", policies(customer, version)},
              {"expected_routes", customer.routes}};
  if (backbone_target_number(customer) != target_number(customer)) {
    const std::string internet = provider_number(backbone_target_number(customer));
    config["vpn"]["import_targets"].push_back(internet);
    config["vpn"]["shared_targets"].push_back({{"target", internet}, {"with", json::array({"*"})}});
    config["vpn"]["extranet_targets"].push_back(internet);
  }
  if (plan.scenario().groups[customer.name.group].one_vpn) join_group_vpn(plan, customer, config);
  // The backbone's packets come from the reflectors, also to a customer that has no route of theirs.
  for (PeerIndex reflector = 0; customer.behind_borders && !customer.behind_asbrs && reflector < kReflectors;
       ++reflector)
    config["vpn"]["tunnel_sources"].push_back(
        fmt::format("{}/32", reflector_address(customer.name.site, reflector)));
  if (customer.behind_asbrs) config["vpn"]["external"] = true;
  const Endpoint its_switch = underlay[customer.name.site].shards[customer.shard].customers;
  for (PeerIndex router = kReflectors; router < customer.peers(); ++router) {
    config["circuits"].push_back(circuit(plan, customer, router, its_switch));
    config["neighbours"].push_back(neighbour(customer, router));
  }
  if (plan.border_pairs() > 1) config["border_pair"] = customer.pair + 1;
  if (held && !customer.preferred_host.empty()) config["preferred_host"] = customer.preferred_host;
  return config;
}

}  // namespace perch::lab
