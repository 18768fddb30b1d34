#include "controller/catalog/spreading.h"

#include <numeric>

namespace perch::controller {
namespace {

// About a tenth of what that memory holds.
constexpr uint64_t kMovedRoutesInAMegabyte = 2048;

// Pairs are even if they differ by no more than this part of their mean.
constexpr uint64_t kEvenWithin = 20;

// A tenant's customers on one pair.
struct Lot {
  PairNumber pair = 0;
  uint64_t weight = 0;
  std::vector<const Customer*> customers;
};

std::vector<Lot> heaviest_first(const Cell& cell) {
  std::map<std::pair<std::string_view, PairNumber>, Lot> by_tenant;
  for (const auto& [name, id] : cell.ids) {
    const Customer& customer = cell.customers.at(id);
    Lot& lot = by_tenant[{customer.config().tenant_or_name(), customer.config().pair()}];
    lot.pair = customer.config().pair();
    lot.weight += weight_at_borders(customer);
    lot.customers.push_back(&customer);
  }
  std::vector<Lot> lots;
  for (auto& [key, lot] : by_tenant) lots.push_back(std::move(lot));
  std::ranges::stable_sort(lots, std::greater(), &Lot::weight);
  return lots;
}

// Each lot goes to the lightest pair. Unless it `may_overfill` that, a large one leaves the room to smaller
// ones.
std::vector<config::Customer> moves_of(const std::vector<Lot>& lots, PairNumber pairs, uint64_t room,
                                       bool may_overfill) {
  std::vector<uint64_t> weights(config::kMostPairs);
  for (const Lot& lot : lots) weights[lot.pair - 1] += lot.weight;
  const uint64_t mean = std::accumulate(weights.begin(), weights.end(), uint64_t{0}) / pairs;
  const uint64_t slack = mean / kEvenWithin;

  std::vector<config::Customer> moves;
  uint64_t moved = 0;
  for (const Lot& lot : lots) {
    const auto lightest = std::ranges::min_element(weights.begin(), weights.begin() + pairs);
    uint64_t& own = weights[lot.pair - 1];
    const uint64_t filled = *lightest + lot.weight;
    const bool is_worth_it = own > mean && own > filled + slack && (may_overfill || filled <= mean + slack);
    if (lot.pair <= pairs && !is_worth_it) continue;
    if (moved != 0 && moved + lot.weight > room) break;
    moved += lot.weight;
    own -= lot.weight;
    *lightest = filled;
    for (const Customer* customer : lot.customers)
      moves.emplace_back(customer->config()).border_pair = lightest - weights.begin() + 1;
  }
  return moves;
}

}  // namespace

Result<Edit> next_step_of_spreading(const Cell& cell, PairNumber pairs) {
  for (const auto& [name, id] : cell.ids) {
    if (const auto former = former_pairs(cell.customers.at(id), cell); !former.empty())
      return fail("customer {} has yet to leave pair {}; see `perch get borders`", name, *former.begin());
  }
  const std::vector<Lot> lots = heaviest_first(cell);
  const uint64_t room = cell.site->borders->memory_mb * kMovedRoutesInAMegabyte;
  config::Document document{.customers = moves_of(lots, pairs, room, /*may_overfill=*/false)};
  if (document.customers.empty()) document.customers = moves_of(lots, pairs, room, /*may_overfill=*/true);
  return Edit{.document = std::make_shared<config::Document>(std::move(document))};
}

}  // namespace perch::controller
