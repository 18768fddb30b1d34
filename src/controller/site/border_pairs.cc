#include "controller/site/border_pairs.h"

namespace perch::controller {
namespace {

constexpr uint64_t kWeightOfASession = 200;

// A border takes in so many in half of the time after which a restart gives up its missing tables.
constexpr uint64_t kRoutesOfAPair = 30'000'000;

const Customer* find_border(const Cell& cell, config::BorderId id, PairNumber pair) {
  const auto found = cell.border_ids.find(config::name_of(id, pair));
  return found != cell.border_ids.end() ? &cell.customers.at(found->second) : nullptr;
}

// Null unless it is known to be running.
const proto::ReplicaReport* report_of(const Cell& cell, config::BorderId id, PairNumber pair) {
  const Customer* border = find_border(cell, id, pair);
  return border != nullptr && is_served(*border, cell.fleet) ? border->owner_report() : nullptr;
}

bool has_session(const proto::ReplicaReport* border, Ipv4Address peer) {
  return border != nullptr && border->established() != 0 &&
         std::ranges::count(border->session_states().reflectors_down(), peer.value) == 0;
}

Result<> check_peers(const Cell& cell, PairNumber from, PairNumber to,
                     const std::vector<config::BorderPeer>& peers) {
  for (const config::BorderId id : config::kBorderIds) {
    const proto::ReplicaReport* former = report_of(cell, id, from);
    const proto::ReplicaReport* next = report_of(cell, id, to);
    for (const config::BorderPeer& peer : peers) {
      if (peer.is_peer_of(id) && !peer.shutdown && has_session(former, peer.address) &&
          !has_session(next, peer.address))
        return fail("{} has no session to {}", config::name_of(id, to), peer.address);
    }
  }
  return Ok{};
}

}  // namespace

uint64_t weight_at_borders(const config::Customer& customer, uint64_t routes) {
  return kWeightOfASession + std::max<uint64_t>(routes, customer.expected_routes);
}

uint64_t weight_at_borders(const Customer& customer) {
  return weight_at_borders(customer.config(), customer.routes);
}

PairNumber pair_count(const config::Site* site) {
  return site != nullptr && site->borders ? site->borders->pair_count() : 1;
}

PairNumber pairs_needed(const Cell& cell) {
  uint64_t routes = 0;
  for (PairNumber pair = 1; pair <= pair_count(cell.site.get()); ++pair) {
    uint64_t most = 0;
    for (const config::BorderId id : config::kBorderIds) {
      if (const proto::ReplicaReport* report = report_of(cell, id, pair))
        most = std::max(most, report->routes());
    }
    routes += most;
  }
  return static_cast<PairNumber>(std::min<uint64_t>(routes / kRoutesOfAPair + 1, config::kMostPairs));
}

std::set<PairNumber> former_pairs(const Customer& customer, const Cell& cell) {
  std::set<PairNumber> pairs;
  const proto::ReplicaReport* report = customer.owner_report();
  if (report == nullptr || !cell.site) return pairs;
  for (const uint32_t address : report->session_states().former_borders()) {
    if (const auto index = cell.site->border_index_of({address}))
      pairs.insert(static_cast<PairNumber>(*index / config::kBorderIds.size() + 1));
  }
  return pairs;
}

Result<> check_reach(const Cell& cell, PairNumber from, PairNumber to) {
  return cell.site && cell.site->borders ? check_peers(cell, from, to, cell.site->borders->peers) : Ok{};
}

Result<> check_way(const Cell& cell, PairNumber from, PairNumber to) {
  for (const config::BorderId id : config::kBorderIds) {
    const proto::ReplicaReport* report = report_of(cell, id, to);
    if (report == nullptr) return fail("{} is not running yet", config::name_of(id, to));
    if (report_of(cell, id, from) == nullptr) continue;
    if (!has_session(report, cell.site->borders->addresses_of(from)[raw(id)]))
      return fail("{} has no session to {}", config::name_of(id, to), config::name_of(id, from));
  }
  return check_peers(cell, from, to, cell.site->borders->peers_of(from));
}

}  // namespace perch::controller
