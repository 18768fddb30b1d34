#include "node/report_filter.h"

#include <gtest/gtest.h>

namespace perch::node {
namespace {

constexpr int kCustomers = 1000;

class ReportFilterTest : public testing::Test {
 protected:
  ReportFilterTest() {
    for (uint32_t id = 1; id <= kCustomers; ++id) {
      proto::ReplicaReport& entry = *truth.add_replicas();
      entry.set_customer(id);
      entry.set_state(proto::ReplicaReport::STATE_SERVING);
      entry.set_packets_per_s(10'000);
    }
    lead(/*wants_all=*/false);
    EXPECT_EQ(round().replicas_size(), kCustomers);
  }

  void lead(bool wants_all) {
    proto::Lead message;
    message.mutable_pace()->set_wants_all(wants_all);
    filter.on_lead(message);
  }

  proto::Report round() {
    proto::Report report = truth;
    filter.apply(report);
    return report;
  }

  proto::Report truth;
  ReportFilter filter;
};

TEST_F(ReportFilterTest, SendsStateRoutesAndLargeChangesAtOnceAndOnlyOnce) {
  truth.mutable_replicas(3)->mutable_session_states()->set_neighbours_up(1);
  truth.mutable_replicas(4)->set_routes(1);
  truth.mutable_replicas(5)->set_packets_per_s(20'000);
  const proto::Report report = round();
  ASSERT_EQ(report.replicas_size(), 1);
  EXPECT_EQ(report.replicas(0).SerializeAsString(), truth.replicas(3).SerializeAsString());
  ASSERT_EQ(report.figures_size(), 2);
  EXPECT_EQ(report.figures(0).routes(), 1);
  EXPECT_EQ(report.figures(1).packets_per_s(), 20'000);
  EXPECT_EQ(round().ByteSizeLong(), 0);
}

TEST_F(ReportFilterTest, SendsSmallChangesInTurn) {
  for (proto::ReplicaReport& entry : *truth.mutable_replicas()) entry.set_packets_per_s(10'001);
  std::set<uint32_t> sent;
  for (int rounds = 0; rounds < 8; ++rounds) {
    const proto::Report report = round();
    EXPECT_LE(report.figures_size(), 128);
    for (const proto::Figures& figures : report.figures()) sent.insert(figures.customer());
  }
  EXPECT_EQ(sent.size(), kCustomers);
}

TEST_F(ReportFilterTest, SendsEverythingToANewLeaderOrOneThatAsks) {
  lead(/*wants_all=*/true);
  EXPECT_EQ(round().replicas_size(), kCustomers);
  lead(/*wants_all=*/false);
  truth.set_complete(true);
  EXPECT_EQ(round().replicas_size(), kCustomers);
}

}  // namespace
}  // namespace perch::node
