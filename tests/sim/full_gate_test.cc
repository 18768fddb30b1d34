// Other customers' ACLs fill the I/O nodes' tables.

#include <gtest/gtest.h>

#include "seats_fixture.h"

namespace perch::sim {
namespace {

class FullGate : public SeatsTest {
 protected:
  FullGate() : SeatsTest({.name = "c"}, {.table_bytes = 2 << 20}, {.pps = 100, .size_bytes = 128}, "gate") {}

  // They take 320 kB at a gate.
  Json with_filtered_circuits(Json config, int first_vni) {
    Json rules = Json::array();
    for (int i = 0; i < 500; ++i)
      rules.push_back({{"source", fmt::format("10.{}.{}.0/24", i / 256, i % 256)}});
    for (int i = 0; i < 8; ++i) {
      const std::string name = fmt::format("filtered-{}", i);
      config["acls"].push_back({{"name", name}, {"rules", rules}});
      config["circuits"].push_back({{"name", name},
                                    {"vni", first_vni + i},
                                    {"switches", lab_config()["circuits"][0]["switches"]},
                                    {"addresses", {fmt::format("192.168.{}.1/24", i)}},
                                    {"acl_in", name}});
    }
    return config;
  }
};

TEST_F(FullGate, TakesACustomerBackOnceItHasRoom) {
  constexpr int kOthers = 7;
  start_customers();
  for (int i = 0; i < kOthers; ++i)
    apply(with_filtered_circuits({{"name", fmt::format("other-{}", i)}}, 7'000'000 + 10 * i));
  timeline.run_for(2s);
  apply(with_filtered_circuits(lab_config(), 8'000'000));
  ASSERT_TRUE(becomes(customer, "/forwarding", "host"));
  for (int i = 0; i < kOthers; ++i) call("DELETE", fmt::format("customers/other-{}", i));
  EXPECT_TRUE(becomes(customer, "/forwarding", "gate"));
  EXPECT_EQ(finish().packets_lost, 0u);
}

}  // namespace
}  // namespace perch::sim
