#include "controller/api/border_views.h"

#include "config/asbrs.h"
#include "config/route_targets.h"
#include "config/text.h"
#include "controller/api/handlers.h"
#include "controller/site/border_pairs.h"

namespace perch::controller {

Json borders_view(const Cell& cell) {
  Json views = Json::array();
  for (const auto& [name, id] : cell.border_ids) {
    const Customer& border = cell.customers.at(id);
    Json& view = views.emplace_back(customer_view(cell, border, /*with_config=*/false)());
    view["address"] = to_string(border.config().identity.address.value_or(Ipv4Address{}));
    view["pair"] = border.config().pair();
    if (const proto::ReplicaReport* report = border.owner_report())
      view["clients"] = report->session_states().clients();
  }
  return views;
}

static Json pairs_view(const Cell& cell) {
  Json views = Json::array();
  for (PairNumber pair = 1; !cell.border_ids.empty() && pair <= pair_count(cell.site.get()); ++pair) {
    uint64_t customers = 0;
    uint64_t weight = 0;
    Json leaving = Json::array();
    for (const auto& [name, id] : cell.ids) {
      const Customer& customer = cell.customers.at(id);
      if (former_pairs(customer, cell).contains(pair)) leaving.push_back(name);
      if (customer.config().pair() != pair) continue;
      ++customers;
      weight += weight_at_borders(customer);
    }
    views.push_back({{"pair", pair}, {"customers", customers}, {"weight", weight}, {"leaving", leaving}});
  }
  return views;
}

Answer list_borders(const Call& call) {
  return ok({{"borders", borders_view(call.cell())}, {"pairs", pairs_view(call.cell())}});
}

std::vector<std::string> border_peers_down(const Customer& border, const Cell& cell) {
  std::vector<std::string> peers;
  if (!cell.site || !cell.site->borders) return peers;
  const std::vector<Ipv4Address> down = backbone_sessions_down(border, cell);
  for (const config::BorderPeer& peer : cell.site->borders->peers_of(border.config().pair())) {
    if (peer.shutdown || std::ranges::count(down, peer.address) == 0) continue;
    const auto index = cell.site->border_index_of(peer.address);
    peers.push_back(index ? config::Borders::name_at(*index) : to_string(peer.address));
  }
  return peers;
}

// Customers that are `external` in a site where only ASBRs lead outside, and none of whose targets crosses
// one.
static std::vector<std::string> customers_without_asbr(const Cell& cell) {
  const std::vector<config::BorderPeer>& peers = cell.site->borders->peers;
  std::vector<std::string> names;
  if (config::asbrs_of(*cell.site).empty() ||
      std::ranges::count(peers, config::PeerRole::reflector, &config::BorderPeer::role) != 0)
    return names;
  const auto crosses = [&](const config::SharedTarget& use) {
    return std::ranges::any_of(peers,
                               [&](const auto& peer) { return config::covers(peer.targets, use.target); });
  };
  for (const auto& [name, id] : cell.ids) {
    const config::Customer& customer = cell.customers.at(id).config();
    if (customer.vpn.external && std::ranges::none_of(config::targets_used_by(customer), crosses))
      names.push_back(name);
  }
  return names;
}

static void add_asbr_faults(const Cell& cell, std::vector<SessionFault>& faults) {
  std::set<std::string> messages;
  for (const auto& [name, id] : cell.border_ids) {
    if (const proto::ReplicaReport* report = cell.customers.at(id).owner_report())
      messages.insert(report->session_states().asbr_faults().begin(),
                      report->session_states().asbr_faults().end());
  }
  for (const std::string& message : messages) faults.push_back({"asbr_unfit", printable(message)});
  std::vector<std::string> customers = customers_without_asbr(cell);
  if (customers.empty()) return;
  std::string message = fmt::format(
      "no ASBR has a target of {}, though vpn.external is set; see site.borders.peers", list_some(customers));
  faults.push_back({"asbr_unfit", std::move(message), {}, std::move(customers)});
}

std::vector<SessionFault> find_border_faults(const Cell& cell) {
  std::vector<SessionFault> faults;
  if (!cell.site || !cell.site->borders) return faults;
  for (const auto& [name, id] : cell.border_ids) {
    const std::vector<std::string> peers = border_peers_down(cell.customers.at(id), cell);
    if (!peers.empty())
      faults.push_back({"border_peer_down", fmt::format("{} has no session to {}", name, list_some(peers))});
    const proto::ReplicaReport* report = cell.customers.at(id).owner_report();
    if (report == nullptr) continue;
    if (const auto& flapping = report->session_states().flapping_backbone_peers(); !flapping.empty()) {
      faults.push_back(
          {"backbone_flapping",
           fmt::format("the sessions of {} to {} are reset again and again; `perch show history` says why",
                       name, printable(list_some({flapping.begin(), flapping.end()})))});
    }
    if (!report->session_states().has_refused()) continue;
    const proto::ReplicaReport::RefusedRoute& route = report->session_states().refused();
    faults.push_back(
        {"border_lacks_routes",
         fmt::format("{} has dropped routes, such as those with {} from {}, and will ask for them again once "
                     "it has room; if this lasts, raise site.borders.memory_mb",
                     name, config::to_string(config::ExtendedCommunity{route.target()}), route.next_hop())});
  }
  add_asbr_faults(cell, faults);
  return faults;
}

}  // namespace perch::controller
