#include <gmock/gmock.h>

#include "config/edge_checks.h"
#include "config/validate.h"

namespace perch::config {
namespace {

IpAddress ip(std::string_view text) { return IpAddress::parse(text).value(); }
Prefix prefix(std::string_view text) { return Prefix::parse(text).value(); }

Customer with_two_circuits() {
  Customer customer{.name = "acme"};
  for (const uint32_t number : {1, 2}) {
    customer.circuits.push_back(
        {.name = fmt::format("c{}", number),
         .vni = Vni{number},
         .switches = {{ip("192.0.2.1").v4(), kVxlanPort}},
         .addresses = {prefix(fmt::format("10.0.{}.1/24", number)), prefix("fe80::1/64")}});
  }
  customer.neighbours = {{.address = ip("10.0.1.2"), .asn = 65001}};
  customer.static_routes = {{prefix("10.9.0.0/16"), {ip("10.0.1.2")}}};
  customer.policies = {{"by-rpki", {{.match = {.rpki = Validity::valid}}}}};
  return customer;
}

void expect_problem(std::string_view words, const std::function<void(Customer&)>& edit) {
  Customer customer = with_two_circuits();
  ASSERT_FALSE(validate(customer));
  edit(customer);
  EXPECT_THAT(to_string(validate(customer).value_or(Problem{})), testing::HasSubstr(words));
}

TEST(EdgeConfig, NamesWhatIsWrongWithANeighbour) {
  expect_problem("name one as `circuit`", [](Customer& c) { c.neighbours[0].address = ip("fe80::2"); });
  expect_problem("not on a subnet of circuit c2", [](Customer& c) { c.neighbours[0].circuit = "c2"; });
  expect_problem("not among this customer's circuits", [](Customer& c) { c.neighbours[0].circuit = "c3"; });
  expect_problem("several ipv4 addresses", [](Customer& c) { c.neighbours[0].multihop = 2; });
  expect_problem("needs `multihop`", [](Customer& c) { c.neighbours[0].local_address = ip("10.0.1.1"); });
  expect_problem("no static route leads to 10.8.0.1", [](Customer& c) {
    c.neighbours[0] = {.address = ip("10.8.0.1"), .asn = 1, .multihop = 2, .local_address = ip("10.0.1.1")};
  });
  expect_problem("address of ours", [](Customer& c) {
    c.neighbours[0] = {.address = ip("10.9.0.1"), .asn = 1, .multihop = 2, .local_address = ip("10.0.1.7")};
  });
  expect_problem("matches `rpki`", [](Customer& c) { c.neighbours[0].export_policy = "by-rpki"; });
}

TEST(EdgeConfig, NamesWhatIsWrongWithACircuitOrARoute) {
  expect_problem("overlaps", [](Customer& c) { c.circuits[1].addresses[0] = prefix("10.0.1.1/24"); });
  expect_problem("overlaps", [](Customer& c) { c.circuits[1].addresses[1] = prefix("fe80::1/96"); });
  expect_problem("overlaps", [](Customer& c) { c.circuits[1].addresses.push_back(prefix("fe80::9/64")); });
  expect_problem("no routable ipv6 address", [](Customer& c) { c.circuits[0].dhcp_relay = {ip("fd00::5")}; });
  expect_problem("our own address", [](Customer& c) { c.circuits[0].dhcp_relay = {ip("10.0.2.1")}; });
  expect_problem("interval_s",
                 [](Customer& c) { c.circuits[0].router_advertisements.emplace().interval_s = 3; });
  expect_problem("given twice", [](Customer& c) {
    c.static_routes.push_back({.prefix = prefix("10.9.0.0/16"), .distance = 1});
  });
  expect_problem("distance", [](Customer& c) { c.static_routes[0].distance = 0; });
  expect_problem("needs `via`",
                 [](Customer& c) { c.static_routes = {{.prefix = prefix("::/0"), .bfd = Bfd{}}}; });
}

TEST(EdgeConfig, ACircuitThatAMultihopNeighbourNeedsCanBeShutDown) {
  for (const size_t index : {0, 1}) {
    Customer customer = with_two_circuits();
    customer.neighbours[0] = {
        .address = ip("10.9.0.1"), .asn = 1, .multihop = 2, .local_address = ip("10.0.2.1")};
    customer.circuits[index].shutdown = true;
    EXPECT_FALSE(validate(customer));
  }
}

TEST(EdgeConfig, ChecksAreOnWhereRoutesReachTheInternet) {
  Router router;
  router.site.rpki_caches = {{ip("192.0.2.9").v4()}};
  EXPECT_FALSE(enforces_first_as(router, {}));
  EXPECT_EQ(origin_validation_of(router, {}), OriginValidation::off);
  router.customer.internet = Internet::gateway;
  EXPECT_TRUE(enforces_first_as(router, {}));
  EXPECT_FALSE(enforces_first_as(router, {.enforce_first_as = false}));
  EXPECT_EQ(origin_validation_of(router, {}), OriginValidation::reject_invalid);
}

}  // namespace
}  // namespace perch::config
