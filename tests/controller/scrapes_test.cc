#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "test_site.h"

namespace perch::controller::test {
namespace {

TEST(Scrapes, TakeACustomersCountersOnlyFromItsPresentGate) {
  TestSite site;
  site.provision("acme", 8);
  const std::string leader = site.leader();
  std::string text;
  site.machine(leader).post([&] {
    dynamic_cast<Controller&>(site.process(leader))
        .handle({.method = "GET", .path = "/v1/metrics/circuits"},
                [&](const Response& page) { text = page.render(); });
  });
  site.run_for(1s);
  for (const Json& customer : site.customers()) {
    EXPECT_THAT(text, testing::HasSubstr(fmt::format("customer={},circuit={}", customer.at("name").dump(),
                                                     customer.at("gate").dump())));
  }
}

}  // namespace
}  // namespace perch::controller::test
