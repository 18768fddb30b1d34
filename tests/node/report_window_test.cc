// A node reports no faster than its leader reads.

#include <gtest/gtest.h>

#include "node/member.h"
#include "wiretap.h"

namespace perch::node {
namespace {

class Reporter final : public Member {
 public:
  explicit Reporter(Wiretap& network)
      : Member({.self = {"host-0", Incarnation{1}}, .controllers = {Endpoint{{1}, 7400}}}, proto::ROLE_HOST,
               network) {}
  using Member::report_soon;

 private:
  void on_bundle(Time /*now*/, const Bundle& /*bundle*/) override {}
  void on_order(Time /*now*/, const proto::FromController& /*order*/) override {}
  void on_peer_message(Time /*now*/, runtime::StreamId /*stream*/, Bytes /*message*/) override {}
  Time work(Time /*now*/, bool /*liveness_changed*/) override { return kNever; }
  void report(Time /*now*/, proto::Report& report, bool /*all*/) override {
    for (const CustomerId id : take_changed()) report.add_replicas()->set_customer(raw(id));
  }
};

class Reporting : public testing::Test {
 protected:
  Reporting() {
    node.poll();
    order.mutable_lead()->set_generation(1);
    order.mutable_lead()->mutable_pace();
  }

  // The leader sends a Lead every 100 ms. Returns the reports that it is sent meanwhile.
  std::vector<proto::Report> run_for(
      Duration span, const std::function<void()>& each_step = [] {}) {
    std::vector<proto::Report> reports;
    for (Duration done{}; done < span; done += 10ms) {
      if (done % 100ms == 0ms) node.on_message(runtime::StreamId{1}, bytes_of(order.SerializeAsString()));
      network.time += 10ms;
      each_step();
      node.poll();
      for (const Buffer& bytes : std::exchange(network.messages, {})) {
        proto::FromNode message;
        message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
        if (message.has_report()) reports.push_back(message.report());
      }
    }
    return reports;
  }

  void read_all() {
    order.mutable_lead()->mutable_pace()->set_read_up_to_ns(network.time.time_since_epoch() / 1ns);
  }

  Wiretap network;
  Reporter node{network};
  proto::FromController order;
};

TEST_F(Reporting, StopsWhileTheLeaderDoesNotRead) {
  EXPECT_LE(run_for(60s).size(), 4);
  read_all();
  EXPECT_FALSE(run_for(100ms).empty());
}

TEST_F(Reporting, GathersNewsMeanwhileAndLosesNone) {
  uint32_t changes = 0;
  const auto early = run_for(10s, [&] { node.report_soon(CustomerId{++changes}); });
  EXPECT_LE(early.size(), 64);
  read_all();
  const auto late = run_for(100ms);
  ASSERT_EQ(late.size(), 1);
  EXPECT_EQ(late[0].replicas_size(), changes - early.size());
}

TEST_F(Reporting, KeepsItsPaceForALeaderThatReadsAndSendsFiguresOnceARound) {
  const auto with_figures = [](const proto::Report& report) { return !report.lacks_figures(); };
  const auto reports = run_for(10s, [&] { read_all(); });
  EXPECT_EQ(reports.size(), 100);
  EXPECT_EQ(std::ranges::count_if(reports, with_figures), 1);
  order.mutable_lead()->mutable_pace()->set_round(1);
  EXPECT_EQ(std::ranges::count_if(run_for(5s, [&] { read_all(); }), with_figures), 1);
}

TEST_F(Reporting, AnswersOrdersThatAreAheadOfTheLeadThatOpensTheWindow) {
  run_for(1s);
  order.mutable_release();
  EXPECT_EQ(run_for(1s).size(), 10);
}

}  // namespace
}  // namespace perch::node
