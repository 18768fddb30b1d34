// The part of Catalog that gives each customer a pair of borders, and judges a change of pairs.

#include "config/asbrs.h"
#include "controller/catalog/catalog.h"
#include "controller/site/border_pairs.h"
#include "controller/site/site_format.h"

namespace perch::controller {
namespace {

bool has_asbrs(const config::Site* site) { return site != nullptr && !config::asbrs_of(*site).empty(); }

// Who is on which pair.
class Shares {
 public:
  void add(const config::Customer& customer, uint64_t weight) {
    weights_[customer.pair()] += weight;
    pairs_.try_emplace(customer.tenant_or_name(), customer.pair());
  }

  // That of its tenant, whose routes then cross only one border. Otherwise the lightest of those `open`.
  PairNumber choose(const config::Customer& customer, const std::vector<PairNumber>& open) {
    if (const auto found = pairs_.find(customer.tenant_or_name()); found != pairs_.end())
      return found->second;
    return std::ranges::min(open, {}, [&](PairNumber pair) { return weights_[pair]; });
  }

 private:
  std::map<PairNumber, uint64_t> weights_;
  std::map<std::string_view, PairNumber> pairs_;  // by tenant
};

}  // namespace

std::set<const Customer*> Catalog::Plan::edited() const {
  std::set<const Customer*> all(deletions.begin(), deletions.end());
  for (const Change& change : changes) all.insert(change.before);
  return all;
}

void Catalog::choose_pairs(const Edit& edit, Plan& plan) const {
  const auto is_ours_to_choose = [&](const Change& change) {
    return !change.before && change.index != Change::kBorder &&
           !edit.document->customers[change.index].border_pair;
  };
  if (pair_count(plan.site.get()) == 1 || edit.document->backup ||
      std::ranges::none_of(plan.changes, is_ours_to_choose))
    return;

  Shares shares;
  const std::set<const Customer*> edited = plan.edited();
  for (const auto& [name, id] : cell_.ids) {
    const Customer& customer = cell_.customers.at(id);
    if (!edited.contains(&customer)) shares.add(customer.config(), weight_at_borders(customer));
  }
  std::vector<config::Customer*> newcomers;
  std::map<std::string_view, uint64_t> tenants;
  for (const Change& change : plan.changes) {
    config::Customer& customer = change.record->config;
    const uint64_t weight = weight_at_borders(customer, change.before ? change.before->routes : 0);
    if (is_ours_to_choose(change)) {
      newcomers.push_back(&customer);
      tenants[customer.tenant_or_name()] += weight;
    } else if (change.index != Change::kBorder) {
      shares.add(customer, weight);
    }
  }

  // A pair that the operator's reflectors have yet to be told of would cut its customers off.
  std::vector<PairNumber> open;
  for (PairNumber pair = 1, last = pairs_that_outlast_trials(plan); pair <= last; ++pair) {
    if (check_reach(cell_, 1, pair)) open.push_back(pair);
  }
  std::ranges::stable_sort(newcomers, std::greater(),
                           [&](const config::Customer* each) { return tenants.at(each->tenant_or_name()); });
  for (config::Customer* customer : newcomers) {
    if (const PairNumber pair = shares.choose(*customer, open); pair != 1) customer->border_pair = pair;
    shares.add(*customer, weight_at_borders(*customer, 0));
  }
}

std::optional<config::Problem> Catalog::check_pairs_exist(const Plan& plan) const {
  const PairNumber pairs = pair_count(plan.site.get());
  if (pairs < pair_count(cell_.site.get())) {
    const std::set<const Customer*> edited = plan.edited();
    for (const auto& [name, id] : cell_.ids) {
      const Customer& customer = cell_.customers.at(id);
      if (customer.config().pair() <= pairs || edited.contains(&customer)) continue;
      return config::Problem{
          "site.borders.pairs",
          fmt::format("would be {0}, but customer {1} is on pair {2}; first run `perch spread --pairs {0}`",
                      pairs, name, customer.config().pair())};
    }
  }
  for (const Change& change : plan.changes) {
    if (const PairNumber pair = change.record->config.pair(); pair > pairs)
      return change.locate({"border_pair", fmt::format("is {}, but site.borders.pairs is {}", pair, pairs)});
  }
  return std::nullopt;
}

// A node or a controller of an earlier release would refuse what it cannot hold. A way back or a renaming
// does not wait for a controller that is silent: those that answer are a majority, so every later majority
// has one that can lead.
std::optional<Rejection> Catalog::check_format(const Edit& edit, const Plan& plan) const {
  Format needed = plan.changes_site && plan.site ? format_needed(*plan.site) : kFormats.oldest;
  for (const Change& change : plan.changes) needed = std::max(needed, format_needed(change.record->config));
  if (!plan.names->empty()) needed = std::max(needed, kIdentityFormat);
  if (needed == kFormats.oldest || needed <= format_of_config(cell_)) return std::nullopt;
  const bool must_all_answer = !edit.document->backup && plan.new_names.empty();
  const Result<> spoken = check_spoken_by_all(cell_, needed, must_all_answer);
  if (spoken) return std::nullopt;
  config::Problem problem{"", plan.new_names.empty() ? "a setting can be used" : "a tenant can be renamed"};
  if (has_asbrs(plan.site.get()) && !has_asbrs(cell_.site.get()))
    problem = {"site.borders.peers", "can have an ASBR"};
  if (pair_count(plan.site.get()) > 1 && pair_count(cell_.site.get()) == 1)
    problem = {"site.borders.pairs", "can be above 1"};
  problem.message += " only once every node is upgraded, but " + spoken.error().message;
  return Rejection{std::move(problem), Rejection::Kind::conflict};
}

std::optional<Rejection> Catalog::check_change_of_pairs(const Edit& edit, const Plan& plan) const {
  const auto conflict = [](config::Problem problem) {
    return Rejection{std::move(problem), Rejection::Kind::conflict};
  };
  const PairNumber pairs = pair_count(plan.site.get());
  std::map<std::pair<PairNumber, PairNumber>, Result<>> ways;
  for (const Change& change : plan.changes) {
    if (!change.before || change.before->config().pair() == change.record->config.pair()) continue;
    const PairNumber from = change.before->config().pair();
    const PairNumber to = change.record->config.pair();
    const auto refuse = [&](const std::string& why) {
      return conflict({"", fmt::format("customer {} cannot go to pair {} of the borders: {}",
                                       change.before->name(), to, why)});
    };
    if (from > pairs)
      return refuse(fmt::format("pair {} must stay until it has left; first run `perch spread --pairs {}`",
                                from, pairs));
    if (to > pair_count(cell_.site.get()))
      return refuse(
          fmt::format("that must be running first; raise site.borders.pairs to {} by itself", pairs));
    const std::set<PairNumber> former = former_pairs(*change.before, cell_);
    if (former.contains(to)) continue;
    if (!former.empty()) return refuse(fmt::format("it has yet to leave pair {}", *former.begin()));
    // A sandbox keeps its present pair until the other has all its routes, so a way back need not wait here.
    if (edit.is_rollback) continue;
    if (!ways.contains({from, to})) ways.emplace(std::pair(from, to), check_way(cell_, from, to));
    if (const Result<>& way = ways.at({from, to}); !way) return refuse(way.error().message);
  }

  for (const Customer* border : plan.deletions) {
    const PairNumber pair = border->config().pair();
    // A pair that is on trial is given no customers.
    if (!border->is_border() || pair <= pairs || edit.only_ends_trials) continue;
    const proto::ReplicaReport* report = border->owner_report();
    if (report == nullptr && is_out_of_sight(*border, cell_.fleet, cell_.now()))
      return conflict({"site.borders.pairs", border->name() + " is not heard, and may still have clients"});
    const auto deleted = std::ranges::count_if(plan.deletions, [&](const Customer* each) {
      return !each->is_border() && each->config().pair() == pair;
    });
    if (report != nullptr && report->session_states().clients() > deleted) {
      return Rejection{{"site.borders.pairs",
                        fmt::format("{} still has clients; see `perch get borders`", border->name())},
                       Rejection::Kind::not_free_yet};
    }
  }
  return std::nullopt;
}

}  // namespace perch::controller
