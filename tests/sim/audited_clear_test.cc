// A clear is recorded before the owner is asked, and the owner may be out of the leader's reach.

#include "seats_fixture.h"

namespace perch::sim {
namespace {

class AuditedClear : public SeatsTest, public testing::WithParamInterface<bool> {};

TEST_P(AuditedClear, IsRecordedAsDoneOnlyIfItWas) {
  start_customers();
  if (GetParam()) cut(holder_of("owner"), site.controllers());
  call("POST", customer + "/clear", {{"peer", lab_config()["neighbours"][0]["address"]}});
  timeline.run_for(5s);
  const Json entries = get("audit").at("entries");
  const auto recorded = std::ranges::count_if(entries, [](const Json& entry) {
    return entry["status"] == 200 && entry["request"].get<std::string>().find("/clear") != std::string::npos;
  });
  EXPECT_EQ(resets(), static_cast<uint64_t>(recorded)) << "the audit log has another count";
  EXPECT_EQ(entries.back().at("status"), GetParam() ? 202 : 200);
}

INSTANTIATE_TEST_SUITE_P(Owners, AuditedClear, testing::Bool(),
                         [](const auto& test) { return test.param ? "cut_off" : "control"; });

}  // namespace
}  // namespace perch::sim
