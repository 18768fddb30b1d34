#include "largest.h"

#include "config/cost.h"
#include "config/validate.h"
#include "configs.h"
#include "rig.h"

namespace perch::cost_fuzz {
namespace {

void add_neighbours(config::Customer& customer, uint32_t version) {
  lay_out({.neighbours = 1024, .circuits = 1024, .addresses = 1, .switches = 1, .signs = true}, customer);
  for (config::Neighbour& neighbour : customer.neighbours) {
    neighbour.bfd = config::Bfd{};
    neighbour.allowas_in = static_cast<uint8_t>(version);
  }
}

// As in an ordinary VPN, where each site has an origin of its own and as_override.
void add_distinct_neighbours(config::Customer& customer, uint32_t version) {
  add_neighbours(customer, version);
  uint64_t site = 0x0003'fbf4'0000'0000;
  for (config::Neighbour& neighbour : customer.neighbours) {
    neighbour.site_of_origin = config::ExtendedCommunity{++site};
    neighbour.as_override = true;
    neighbour.remove_private_as = version != 0;
  }
}

void add_static_routes(Shape shape, config::Customer& customer, uint32_t version) {
  customer.static_routes.clear();
  for (uint32_t i = 0; i < 10'000; ++i) {
    const Prefix prefix = prefix_of(shape, 10'000 * version + i);
    customer.static_routes.push_back(
        {prefix, {address_on(i % 2, 2 + (i * 7 + version) % 2000, prefix.family())}});
  }
}

void add_prefix_list(Shape shape, config::Customer& customer, uint32_t version) {
  customer.prefix_lists = {{"list"}};
  for (uint32_t i = 0; i < 50'000; ++i) {
    const Prefix prefix = prefix_of(shape, 50'000 * version + i);
    customer.prefix_lists[0].prefixes.push_back({prefix, prefix.length, prefix.length});
  }
  customer.policies[0].terms[0].match.prefix_list = "list";
}

}  // namespace

std::vector<Largest> largest_configs() {
  return {{"1,024 circuits and neighbours", add_neighbours},
          {"1,024 neighbours, each with its own site of origin", add_distinct_neighbours},
          {"10,000 IPv4 static routes", std::bind_front(add_static_routes, Shape::scattered)},
          {"10,000 IPv6 static routes", std::bind_front(add_static_routes, Shape::clustered_ipv6)},
          {"50,000 IPv4 ranges", std::bind_front(add_prefix_list, Shape::scattered)},
          {"50,000 IPv6 ranges", std::bind_front(add_prefix_list, Shape::clustered_ipv6)}};
}

void play(const Largest& largest, Stopwatch& watch) {
  constexpr size_t kRounds = 400;
  config::Router router = bare_router();
  lay_out({.neighbours = 2, .circuits = 2, .addresses = 1, .switches = 1}, router.customer);
  largest.fill(router.customer, 0);
  auto problem = config::validate(router.customer);
  if (!problem) problem = config::check_cost(router.customer);
  if (problem) throw Violation(to_string(*problem));

  Rig rig(std::move(router), watch);
  rig.start_copy();
  rig.run(kRounds);
  largest.fill(rig.config.customer, 1);
  rig.configure();
  rig.run(kRounds);
  rig.fail_over(/*restart=*/true);
  rig.run(kRounds);
}

}  // namespace perch::cost_fuzz
