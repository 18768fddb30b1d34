#include "io/tables/route_sources.h"

#include <algorithm>
#include <map>

#include "base/archive.h"
#include "config/edge_checks.h"
#include "config/internet.h"

namespace perch::io {
namespace {

enum class Source : uint8_t { circuit, neighbour, static_route, import_target, backbone };

size_t digest(const auto&... values) {
  Buffer bytes;
  (Saver{bytes}(values), ...);
  return std::hash<std::string>{}(std::string(bytes.begin(), bytes.end()));
}

// By name. Each covers the prefix lists that the policy matches by.
std::map<std::string, size_t> policy_digests(const config::Customer& customer) {
  std::map<std::string, size_t> lists;
  for (const config::PrefixList& list : customer.prefix_lists) lists[list.name] = digest(list.prefixes);
  std::map<std::string, size_t> policies;
  for (const config::Policy& policy : customer.policies) {
    size_t& sum = policies[policy.name] = digest(policy.terms);
    for (const config::Term& term : policy.terms) sum = digest(sum, lists[term.match.prefix_list]);
  }
  return policies;
}

// Their digests, sorted.
std::vector<size_t> route_sources(const config::Router& config) {
  const config::Customer& customer = config.customer;
  std::map<std::string, size_t> policies = policy_digests(customer);
  std::vector<size_t> sources;
  for (const config::Circuit& circuit : customer.circuits) {
    for (const Prefix& address : circuit.addresses)
      sources.push_back(digest(Source::circuit, circuit.vni, address));
  }
  for (const config::Neighbour& peer : customer.neighbours) {
    if (peer.shutdown) continue;
    sources.push_back(digest(Source::neighbour, peer.address, peer.asn, peer.families,
                             policies[peer.import_policy], peer.blackhole, peer.allowas_in, peer.local_as,
                             peer.max_prefix, peer.circuit, config::enforces_first_as(config, peer),
                             config::origin_validation_of(config, peer)));
  }
  for (const config::StaticRoute& route : customer.static_routes) {
    for (const IpAddress& via : route.via)
      sources.push_back(digest(Source::static_route, route.prefix, via, route.circuit));
  }
  for (const config::ExtendedCommunity target : customer.vpn.import_targets)
    sources.push_back(digest(Source::import_target, target));
  if (const auto target = config::internet_import_target(config))
    sources.push_back(digest(Source::import_target, *target));
  sources.push_back(digest(Source::backbone, config.site.asn, policies[customer.vpn.import_policy]));
  std::ranges::sort(sources);
  return sources;
}

}  // namespace

void note_route_sources(ReceivedTable& table, const config::Router& config) {
  const std::vector<size_t> before = std::exchange(table.route_sources, route_sources(config));
  // A node cannot tell what the configs before its first allowed.
  if (before.empty() || !std::ranges::includes(table.route_sources, before))
    table.narrowed_in = config.revision;
}

}  // namespace perch::io
