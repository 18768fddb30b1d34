#include "lab/model/plan.h"

#include <cmath>
#include <numeric>

#include "base/check.h"
#include "base/random.h"
#include "lab/model/addresses.h"

namespace perch::lab {
namespace {

constexpr uint32_t kFullFeedsUpToRoutes = 5000;
constexpr size_t kMostShardsWithAsbrs = 4;  // in a site, which can have eight ASBRs
constexpr size_t kMostLanesOfAShard = 32;

// Probing a customer both ways every 3 ms takes 667 packets a second. They fill bundles poorly, so each
// counts double.
constexpr double kProbeWeight = 1334;

uint32_t draw(const Spread& spread, Random& random) {
  const double unit = random.unit();
  if (spread.min >= spread.max) return spread.min;
  const double low = std::max(spread.min, 1u);
  const double high = spread.max + 1.0;
  const double value =
      spread.skew <= 0 ? low * std::pow(high / low, unit)
                       : low / std::pow(1 - unit * (1 - std::pow(low / high, spread.skew)), 1 / spread.skew);
  return std::clamp(static_cast<uint32_t>(value), spread.min, spread.max);
}

// Rounds at random, so that the share holds over a group whose members have few routers.
uint32_t share_of(uint32_t count, double share, Random& random) {
  return std::min(count, static_cast<uint32_t>(count * share + random.unit()));
}

void draw_shape(CustomerPlan& customer, const Group& group) {
  Random random{customer.seed};
  customer.routes = draw(group.routes, random);
  customer.routers = std::max(draw(group.sessions, random), kReflectors + 1) - kReflectors;
  customer.from_backbone = group.from_backbone;
  customer.ipv6 = group.ipv6;
  customer.policy_terms = std::max(group.policy_terms, 1u);
  customer.hold_s = group.hold_s;
  customer.tags = group.tags;
  customer.rate_kbps = group.rate_kbps;
  customer.bfd_interval = group.bfd_ms * 1ms;
  const uint32_t usual_feeds = customer.routes <= kFullFeedsUpToRoutes ? customer.routers : 2;
  customer.full_feeds = std::min(group.full_feeds.value_or(usual_feeds), customer.routers);
  customer.graceful = share_of(customer.routers, group.graceful_restart, random);
  customer.slow_readers = share_of(customer.routers, group.slow_readers, random);
  customer.md5 = share_of(customer.routers, group.md5, random);
  customer.bfd = share_of(customer.routers, group.bfd, random);
}

std::vector<CustomerName> flooders(const Scenario& scenario) {
  std::vector<CustomerName> names;
  for (const Step& step : scenario.steps) {
    if (const auto* flood = std::get_if<step::Flood>(&step.action)) names.push_back(flood->customer);
  }
  return names;
}

double pps_per_thread(const Scenario& scenario) {
  if (scenario.load.framing == LoadFraming::bundled) return 250'000;
  return scenario.fleet.port == IoPort::xdp ? 700'000 : 60'000;
}

// Each segment that crosses a card's veth is a datagram of its own, and its sender runs the gate's program
// too.
double sessions_per_thread(const Scenario& scenario) {
  return scenario.fleet.port == IoPort::xdp && scenario.load.framing == LoadFraming::plain ? 15'000 : 40'000;
}

// Roughly what share of all customers a step has probed at once. Each has two hosts and a gate.
double share_probed(const Step& step, const FleetSpec& fleet) {
  const auto share_on = [&](Role role) {
    return role == Role::controller ? 0 : (role == Role::host ? 2.0 : 1.0) / count_of(fleet, role);
  };
  double share = 0;
  if (const auto* patch = std::get_if<step::PatchAll>(&step.action)) {
    for (const Role role : patch->roles) share = std::max(share, share_on(role) * patch->at_once);
    if (patch->by_rack) share = 3.0 * patch->at_once / rack_count(fleet);
  }
  for (const Selectors& side : selectors_of(step.action)) {
    for (const Selector& selector : side) {
      if (selector.kind == Selector::Kind::others) continue;
      for (const NodeName node : fixed_nodes(fleet, selector, false).value_or(std::vector{selector.node})) {
        share += share_on(node.role) / fleet.sites;
      }
    }
  }
  return std::min(share, 1.0);
}

// A lane has no socket and no trunk, and knows of no flood.
bool may_have_lanes(const Scenario& scenario) {
  constexpr uint32_t kLargestInImix = 1500;
  return scenario.fleet.port == IoPort::xdp && scenario.load.framing == LoadFraming::plain &&
         scenario.load.size_bytes.value_or(0) <= kLargestInImix && scenario.fleet.sites == 1 &&
         flooders(scenario).empty();
}

double threads_for_packets(const CustomerPlan& customer, const Scenario& scenario) {
  return customer.traffic_share * static_cast<double>(scenario.load.pps) / pps_per_thread(scenario);
}

// The part of a shard that a customer keeps busy, by its packets and by its BGP.
double effort(const CustomerPlan& customer, const Scenario& scenario) {
  const double threads = threads_for_packets(customer, scenario);
  return (threads > 1 && may_have_lanes(scenario) ? 1 : threads) +
         customer.peers() / sessions_per_thread(scenario) + customer.routes / 10'000'000.0;
}

}  // namespace

RouterTraits traits_of(const CustomerPlan& customer, PeerIndex router) {
  const uint32_t number = router - kReflectors;
  const auto among = [&](uint32_t count, uint64_t salt) {
    return (number + mix(customer.seed + salt) % customer.routers) % customer.routers < count;
  };
  // Slow readers are counted from the second router: one of two full feeds is then slow, and one is not.
  return {.full_feed = number < customer.full_feeds,
          .graceful = among(customer.graceful, 1),
          .slow_reader = (number + customer.routers - 1) % customer.routers < customer.slow_readers,
          .md5 = among(customer.md5, 2),
          .bfd = among(customer.bfd, 3)};
}

Plan::Plan(Scenario scenario, uint32_t shards) : scenario_(std::move(scenario)), shards_(shards) {
  PERCH_CHECK(shards > 0);
  group_starts_.push_back(0);
  for (Group& group : scenario_.groups) {
    // Each customer's ASBRs are its own shard's, and announce only their own routes.
    if (has_asbrs()) {
      group.span_sites = 1;
      group.internet = false;
    }
    group_starts_.push_back(group_starts_.back() + group.count + group.provisioned);
  }
  for (uint32_t site = 0; site < scenario_.fleet.sites; ++site) {
    add_site(site);
    share_pairs();
    share_load(site);
  }
  for (CustomerPlan& customer : customers_) {
    customer.behind_borders = has_borders();
    customer.behind_asbrs = has_asbrs();
  }
  if (has_borders()) {
    const WithBorders& differences = scenario_.with_borders;
    if (differences.host_memory_mb != 0) scenario_.fleet.host_memory_mb = differences.host_memory_mb;
    std::ranges::copy(differences.expectations, std::back_inserter(scenario_.expectations));
  }
  assign_shards();
  for (uint32_t site = 0; site < scenario_.fleet.sites; ++site) {
    const auto members = customers_in(site);
    first_shards_.push_back(members.empty() ? 0 : std::ranges::min(members, {}, &CustomerPlan::shard).shard);
  }
}

uint32_t Plan::shards_wanted(const Scenario& scenario) {
  const Plan plan(scenario, 1);
  double total = 0;
  for (const CustomerPlan& customer : plan.customers()) total += effort(customer, scenario);
  double probed = 0;
  for (const Step& step : scenario.steps) probed = std::max(probed, share_probed(step, scenario.fleet));
  total += probed * plan.customers().size() * kProbeWeight * to_seconds(LabSpec{}.probe_interval) /
           to_seconds(scenario.lab.probe_interval) / pps_per_thread(scenario);
  const uint32_t wanted =
      std::max(1u, static_cast<uint32_t>(std::ceil(total))) + (flooders(scenario).empty() ? 0 : 1);
  return plan.has_asbrs() ? std::min<uint32_t>(wanted, kMostShardsWithAsbrs * scenario.fleet.sites) : wanted;
}

std::vector<uint32_t> Plan::shards_of_lanes() const {
  if (!may_have_lanes(scenario_)) return {};
  std::vector<double> threads(shards_);
  for (const CustomerPlan& customer : customers_)
    threads[customer.shard] += threads_for_packets(customer, scenario_);
  std::vector<uint32_t> shards;
  for (uint32_t shard = 0; shard < shards_; ++shard) {
    if (const auto lanes = static_cast<size_t>(std::lround(threads[shard])); lanes > 1)
      shards.insert(shards.end(), std::min(lanes, kMostLanesOfAShard), shard);
  }
  return shards;
}

CustomerIndex Plan::index_of(CustomerName name) const {
  return name.site * customers_per_site() + group_starts_[name.group] + name.number;
}

CustomerIndex Plan::first_with_internet_like(const CustomerPlan& customer) const {
  const auto shape_of = [](const CustomerPlan& each) {
    return std::tuple(each.name.site, each.pair, each.routes, each.from_backbone, each.ipv6,
                      each.policy_terms);
  };
  const auto first = std::ranges::find_if(customers_, [&](const CustomerPlan& other) {
    return other.internet_of && shape_of(other) == shape_of(customer);
  });
  return first == customers_.end() ? customer.index : first->index;
}

void Plan::add_site(uint32_t site) {
  uint32_t next_vni = raw(kFirstCircuitVni);
  for (uint32_t g = 0; g < scenario_.groups.size(); ++g) {
    const Group& group = scenario_.groups[g];
    const uint32_t span = std::max(group.span_sites, 1u);
    const uint32_t first_site = site / span * span;
    for (uint32_t number = 0; number < group.count + group.provisioned; ++number) {
      CustomerPlan customer{.index = index_of({site, g, number}),
                            .name = {site, g, number},
                            .local_name = fmt::format("{}-{}", group.name, number),
                            .in_site = group_starts_[g] + number,
                            .provisioned = number >= group.count,
                            // The members of a VPN share one table, and so one seed.
                            .seed = mix(mix(mix(mix(scenario_.seed) + first_site) + g) + number),
                            .first_vni = Vni{next_vni}};
      draw_shape(customer, group);
      if (group.internet) customer.internet_of = customer.index;
      customer.internet_seed = mix(scenario_.seed);
      next_vni += customer.routers;
      if (!group.start_on.empty() && !customer.provisioned) {
        customer.preferred_host = local_name(group.start_on[number % group.start_on.size()]);
      }
      for (uint32_t other = first_site; other < std::min(first_site + span, scenario_.fleet.sites); ++other) {
        customer.vpn.push_back(index_of({other, g, number}));
      }
      customers_.push_back(std::move(customer));
    }
  }
}

// The lab chooses, as its reflectors must know. Largest first, each goes to the pair with the fewest routes.
void Plan::share_pairs() {
  const auto members = std::span(customers_).last(customers_per_site());
  std::vector<CustomerPlan*> by_size;
  for (CustomerPlan& customer : members) by_size.push_back(&customer);
  std::ranges::stable_sort(by_size, std::greater(), &CustomerPlan::routes);
  std::vector<uint64_t> routes(std::max(border_pairs(), 1U));
  for (CustomerPlan* customer : by_size) {
    customer->pair = static_cast<uint32_t>(std::ranges::min_element(routes) - routes.begin());
    routes[customer->pair] += customer->routes + 1;
  }
  for (CustomerPlan& customer : members) {
    if (customer.internet_of) customer.internet_of = first_with_internet_like(customer);
  }
}

// Packets follow Zipf's law over the customers. Churn follows the root of a table's size instead: the busiest
// customer may have 50 routes, which cannot take a fifth of a site's churn.
void Plan::share_load(uint32_t site) {
  const auto members = std::span(customers_).last(customers_per_site());
  std::vector<uint32_t> ranks(members.size());
  std::iota(ranks.begin(), ranks.end(), 1);
  Random random{mix(scenario_.seed + 1) + site};
  for (size_t i = ranks.size(); i > 1; --i) std::swap(ranks[i - 1], ranks[random.below(i)]);

  double traffic = 0;
  double churn = 0;
  for (CustomerPlan& customer : members) {
    const double weight = scenario_.groups[customer.name.group].weight;
    customer.traffic_share = weight * std::pow(ranks[customer.in_site], -scenario_.load.customer_skew);
    customer.churn_share =
        weight * std::sqrt(customer.routes * (customer.internet_of ? 1 - customer.from_backbone : 1));
    if (customer.provisioned) continue;
    traffic += customer.traffic_share;
    churn += customer.churn_share;
  }
  for (CustomerPlan& customer : members) {
    if (traffic > 0) customer.traffic_share /= traffic;
    if (churn > 0) customer.churn_share /= churn;
  }
}

// With a shard for each site or more, each keeps to one, so that no site has to know them all.
uint32_t Plan::idlest_for(const CustomerPlan& customer, const std::vector<double>& busy) const {
  const uint32_t step = busy.size() >= scenario_.fleet.sites ? scenario_.fleet.sites : 1;
  uint32_t idlest = customer.name.site % step;
  for (uint32_t shard = idlest; shard < busy.size(); shard += step) {
    if (busy[shard] < busy[idlest]) idlest = shard;
  }
  return idlest;
}

bool Plan::serves(uint32_t shard, uint32_t site) const {
  const auto members = customers_in(site);
  return std::ranges::find(members, shard, &CustomerPlan::shard) != members.end();
}

// Largest first, each to the shard with least to do. Customers that will flood get the last shard to
// themselves, so that what comes back of a flood does not crowd their neighbours out of the lab's own
// sockets.
void Plan::assign_shards() {
  const auto names = flooders(scenario_);
  std::vector<double> busy(shards_ > 1 && !names.empty() ? shards_ - 1 : shards_);
  std::vector<std::pair<double, CustomerIndex>> efforts;
  for (const CustomerPlan& customer : customers_)
    efforts.emplace_back(effort(customer, scenario_), customer.index);
  std::ranges::sort(efforts, std::greater());
  for (const auto& [cost, index] : efforts) {
    CustomerPlan& customer = customers_[index];
    const bool floods = std::ranges::count(names, customer.name) > 0;
    customer.shard = floods ? shards_ - 1 : idlest_for(customer, busy);
    if (!floods) busy[customer.shard] += cost;
  }
}

}  // namespace perch::lab
