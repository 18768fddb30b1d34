#include <gtest/gtest.h>

#include "edge.h"

namespace perch::test {
namespace {

TEST(StaticRoutes, KeepAPacketsWayBetweenTheSlicesOfAChange) {
  const IpAddress right = ip("192.0.2.2");
  const IpAddress wrong = ip("198.51.100.2");
  using Routes = std::vector<config::StaticRoute>;
  routing::Table table;
  bool is_first = true;
  for (const Routes& routes :
       {Routes{{prefix("90.0.0.0/8"), {right}}}, Routes{{prefix("90.128.0.0/9"), {right}}},
        Routes{{prefix("90.0.0.0/8"), {right}}},
        Routes{{prefix("90.0.0.0/8"), {wrong}}, {prefix("90.128.0.0/9"), {right}}}}) {
    config::Customer customer = edge_config().customer;
    customer.static_routes = routes;
    customer.static_routes.push_back({prefix("0.0.0.0/0"), {wrong}});
    for (int n = 0; n < 5000; ++n)
      customer.static_routes.push_back({prefix(fmt::format("90.{}.{}.0/24", n / 256, n % 256)), {right}});
    for (table.configure(customer); table.has_work(); table.work())
      ASSERT_TRUE(is_first || table.lookup(ip("90.200.0.1")).front().address == right);
    is_first = false;
  }
}

}  // namespace
}  // namespace perch::test
