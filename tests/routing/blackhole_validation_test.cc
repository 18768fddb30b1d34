#include <gtest/gtest.h>

#include "routing/table.h"

namespace perch::routing {
namespace {

class ShorterRoa final : public OriginValidator {
  config::Validity validate(const OriginQuery& query) override {
    return query.ignores_max_length ? config::Validity::valid : config::Validity::invalid;
  }
};

TEST(BlackholeValidation, ExcusesTheLengthOnlyOfARouteThatDiscards) {
  config::Customer customer;
  customer.policies = {{"scrub", {{.set = {.remove_communities = {.standard = {kBlackhole}}}}}}};
  ShorterRoa roa;
  Table table;
  table.configure(customer);
  table.set_validator(&roa);
  ImportRules rules{.policy = Policy::accept_all(),
                    .blackhole = true,
                    .origin_validation = config::OriginValidation::reject_invalid};
  const Prefix route = Prefix::parse("203.0.113.0/24").value();
  const IpAddress router = IpAddress::from(Ipv4Address{0xc0000202});
  const PeerId peer = table.add_peer(router, Protocol::ebgp, rules);
  Attributes attributes;
  attributes.add(kBlackhole);
  table.announce(peer, {.next_hop = {NextHop::Kind::neighbour, router}}, attributes, {&route, 1});
  ASSERT_EQ(table.lookup(route.address).size(), 1);
  EXPECT_EQ(table.lookup(route.address).front().kind, NextHop::Kind::discard);

  rules.policy = table.policy("scrub");
  table.set_import_rules(peer, rules);
  while (table.has_work()) table.work();
  EXPECT_TRUE(table.lookup(route.address).empty());
}

}  // namespace
}  // namespace perch::routing
