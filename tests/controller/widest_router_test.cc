#include <gtest/gtest.h>

#include "controller/site/switches.h"

namespace perch::controller {
namespace {

TEST(ProbedRouters, IncludeOneWhoseCircuitIsWiderOnlyByItsTag) {
  Switches switches;
  constexpr uint32_t kLast = Switches::kProbedRouters + 1;
  for (uint32_t id = 1; id <= kLast; ++id) {
    config::Customer customer;
    customer.circuits.push_back(
        {"one", circuit_key(id, id == kLast ? 7 : 0), {{{9}, 4789}}, {}, {*Prefix::parse("192.0.2.1/30")}});
    customer.neighbours.push_back({*IpAddress::parse("192.0.2.2"), 65001});
    switches.set_customer(CustomerId{id}, customer);
  }
  const proto::Switches list = switches.to_proto();
  EXPECT_EQ(std::ranges::count(list.switches(0).routers(), kLast, &proto::Switch::Router::customer), 1);
}

}  // namespace
}  // namespace perch::controller
