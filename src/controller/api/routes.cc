#include "controller/api/routes.h"

#include <absl/strings/str_split.h>

namespace perch::controller {
namespace {

template <Answer (*handler)(const Call&)>
Answer of_config(const Call& call) {
  return unless_config_is_lost(call, handler);
}

constexpr std::array kRoutes{
    Route{"GET", "/v1/moves", list_moves, Needs::settled},
    Route{"GET", "/v1/status", get_status, Needs::settled, Access::reading, Reports::of_site},
    Route{"GET", "/v1/events", list_events, Needs::settled},
    Route{"GET", "/v1/incidents", list_incidents, Needs::settled},
    Route{"GET", "/v1/metrics/circuits", nullptr, Needs::leadership, Access::reading, Reports::none,
          scrape_circuits},
    Route{"GET", "/v1/metrics/peers", nullptr, Needs::leadership, Access::reading, Reports::none,
          scrape_peers},
    Route{"GET", "/v1/ticket", get_ticket, Needs::leadership},
    Route{"POST", "/v1/apply", apply, Needs::commit, Access::provisioning},
    Route{"GET", "/v1/history", list_revisions, Needs::barrier},
    Route{"GET", "/v1/history/*", get_revision, Needs::barrier},
    Route{"POST", "/v1/rollback", rollback, Needs::commit, Access::provisioning},
    Route{"POST", "/v1/borders/spread", spread_customers, Needs::commit, Access::admin},
    Route{"POST", "/v1/tenants/*/rename", rename_tenant, Needs::commit, Access::provisioning},
    Route{"POST", "/v1/confirm", confirm, Needs::commit, Access::provisioning},
    Route{"GET", "/v1/backup", get_backup, Needs::barrier, Access::admin},
    Route{"POST", "/v1/restore", restore, Needs::commit},
    Route{"GET", "/v1/config", of_config<get_config>, Needs::barrier},
    Route{"GET", "/v1/identities", of_config<list_identities>, Needs::barrier},
    Route{"GET", "/v1/site", get_site, Needs::barrier},
    Route{"DELETE", "/v1/site", delete_site, Needs::commit},
    Route{"GET", "/v1/customers", of_config<list_customers>, Needs::barrier, Access::reading,
          Reports::of_site},
    Route{"GET", "/v1/borders", of_config<list_borders>, Needs::barrier, Access::reading, Reports::of_site},
    Route{"GET", "/v1/placements", of_config<list_placements>, Needs::barrier, Access::reading,
          Reports::of_site},
    Route{"GET", "/v1/customers/*", of_config<get_customer>, Needs::barrier, Access::customer,
          Reports::of_customer},
    Route{"DELETE", "/v1/customers/*", delete_customer, Needs::commit, Access::provisioning},
    Route{"POST", "/v1/customers/*/move", move_customer, Needs::commit, Access::operations},
    Route{"POST", "/v1/customers/*/pardon", pardon_customer, Needs::commit},
    Route{"POST", "/v1/customers/*/disable", disable, Needs::commit, Access::operations},
    Route{"POST", "/v1/customers/*/enable", enable, Needs::commit, Access::operations},
    Route{"POST", "/v1/customers/*/clear", nullptr, Needs::commit, Access::operations, Reports::none, clear},
    Route{"GET", "/v1/customers/*/show/*", nullptr, Needs::leadership, Access::customer, Reports::none, show},
    Route{"POST", "/v1/customers/*/ping", nullptr, Needs::leadership, Access::operations, Reports::none,
          ping},
    Route{"POST", "/v1/customers/*/capture", nullptr, Needs::leadership, Access::operations, Reports::none,
          capture},
    Route{"GET", "/v1/nodes", list_nodes, Needs::settled, Access::reading, Reports::of_site},
    Route{"GET", "/v1/nodes/*", get_node, Needs::settled, Access::reading, Reports::of_site},
    Route{"DELETE", "/v1/nodes/*", delete_node, Needs::commit},
    Route{"POST", "/v1/drain", drain, Needs::commit, Access::operations, Reports::of_site},
    Route{"POST", "/v1/undrain", undrain, Needs::commit, Access::operations, Reports::of_site},
    Route{"POST", "/v1/refill", refill, Needs::commit, Access::operations},
    Route{"GET", "/v1/drains", list_drains, Needs::settled, Access::reading, Reports::of_site},
    Route{"POST", "/v1/fence", fence, Needs::commit, Access::operations},
    Route{"GET", "/v1/patches", list_patches, Needs::settled},
    Route{"POST", "/v1/patch/*", claim_patch, Needs::commit, Access::operations},
    Route{"POST", "/v1/patch/*/renew", renew_patch, Needs::barrier, Access::operations},
    Route{"POST", "/v1/patch/*/commands", announce_commands, Needs::commit, Access::operations},
    Route{"DELETE", "/v1/patch/*", end_patch, Needs::commit, Access::operations},
    Route{"GET", "/v1/tokens", list_tokens, Needs::barrier, Access::admin},
    Route{"POST", "/v1/tokens", create_token, Needs::commit},
    Route{"DELETE", "/v1/tokens/*", revoke_token, Needs::commit},
    Route{"POST", "/v1/tokens/*/reinstate", reinstate_token, Needs::commit},
    Route{"GET", "/v1/audit", list_audit, Needs::barrier, Access::admin},
};

// A handler reads the leader's picture, which may be ahead of etcd. Only a ticket shows nothing of it.
static_assert(std::ranges::all_of(kRoutes, [](const Route& route) {
  return route.needs != Needs::leadership || route.pattern == "/v1/ticket" || route.handler == nullptr;
}));

// What stands in `path` for each * of `pattern`, if it matches.
std::optional<std::vector<std::string>> match(std::string_view pattern, const std::string& path) {
  const std::vector<std::string> wanted = absl::StrSplit(std::string(pattern), '/');
  const std::vector<std::string> given = absl::StrSplit(path, '/');
  if (wanted.size() != given.size()) return std::nullopt;
  std::vector<std::string> names;
  for (size_t i = 0; i < wanted.size(); ++i) {
    if (wanted[i] == "*") {
      names.push_back(given[i]);
    } else if (wanted[i] != given[i]) {
      return std::nullopt;
    }
  }
  return names;
}

}  // namespace

Match find_route(const Request& request) {
  for (const Route& route : kRoutes) {
    if (route.method != request.method) continue;
    if (auto names = match(route.pattern, request.path)) return {&route, std::move(*names)};
  }
  return {};
}

}  // namespace perch::controller
