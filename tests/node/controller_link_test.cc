#include "node/controller_link.h"

#include <gtest/gtest.h>

#include "node/notebook.h"
#include "wiretap.h"

namespace perch::node {
namespace {

class Following : public testing::Test {
 protected:
  Following() { hear_leader_for(1s); }

  void hear_leader_for(Duration span) {
    proto::FromController lead;
    lead.mutable_lead()->set_generation(1);
    for (Duration done{}; done < span; done += 100ms) {
      link.poll(network.time += 100ms);
      link.on_message(runtime::StreamId{network.streams}, bytes_of(lead.SerializeAsString()));
    }
  }

  // Returns the number of streams that it opened.
  uint64_t hear_nothing_for(Duration span) {
    const uint64_t before = network.streams;
    for (Duration done{}; done < span; done += 100ms) link.poll(network.time += 100ms);
    return network.streams - before;
  }

  Wiretap network;
  ControllerLink link{{}, {Endpoint{{1}, 7400}}, network};
};

TEST_F(Following, GrowsPatientWithALeaderThatKeepsFallingSilent) {
  EXPECT_EQ(hear_nothing_for(2s), 1);
  for (int round = 0; round < 5; ++round) {
    hear_leader_for(1s);
    EXPECT_EQ(hear_nothing_for(2s), 0);
  }
  hear_leader_for(11s);
  EXPECT_EQ(hear_nothing_for(2s), 1);
}

// Each new stream costs the leader a handshake, and begins the wait again.
TEST_F(Following, ReachesALeaderThatTakesASecondToAnswerANewStream) {
  hear_nothing_for(10s);
  int longest_wait = 0;
  for (int tick = 0, waited = 0; tick < 300; ++tick) {
    waited = hear_nothing_for(100ms) == 0 ? waited + 1 : 0;
    longest_wait = std::max(longest_wait, waited);
  }
  EXPECT_GE(longest_wait * 100ms, 1s);
}

class PaperNotebook final : public Notebook {
 public:
  [[nodiscard]] std::string read() const override { return notes_; }
  void write(std::string notes) override { notes_ = std::move(notes); }

 private:
  std::string notes_;
};

TEST(Notes, OutliveTheProcessAndALeaderThatKnowsLess) {
  const auto notebook = std::make_shared<PaperNotebook>();
  const auto run_and_hear = [&](const proto::FromController& message) {
    Wiretap network;
    ControllerLink link({}, {Endpoint{{1}, 7400}}, network, notebook);
    link.poll(network.time += 100ms);
    link.on_message(runtime::StreamId{network.streams}, bytes_of(message.SerializeAsString()));
  };
  proto::FromController first;
  first.mutable_lead()->mutable_roster()->add_io_nodes()->set_node("io-7");
  first.mutable_lead()->add_revoked_tokens(1);
  run_and_hear(first);
  proto::FromController second;
  second.mutable_lead()->add_revoked_tokens(2);
  run_and_hear(second);

  proto::Notes notes;
  ASSERT_TRUE(notes.ParseFromString(notebook->read()));
  EXPECT_EQ(notes.roster().io_nodes_size(), 1);
  EXPECT_EQ(notes.revoked_tokens_size(), 2);
}

TEST_F(Following, TriesAsOftenAsEverThroughAPartition) {
  hear_nothing_for(30s);
  network.connects = false;
  EXPECT_GE(hear_nothing_for(7s), 10);
}

TEST_F(Following, ForgetsThatALeaderWasSlowOnceItHasBeenSteady) {
  hear_nothing_for(30s);
  hear_leader_for(11s);
  EXPECT_EQ(hear_nothing_for(2500ms), 2);
}

TEST_F(Following, AddsToAnOutageTheTimeForWhichTheOrderWaited) {
  proto::FromController order;
  order.mutable_assign()->set_outage_ms(2000);
  order.mutable_assign()->set_outage_at_ns(network.time.time_since_epoch() / 1ns);
  network.time += 60s;
  const auto read = link.on_message(runtime::StreamId{network.streams}, bytes_of(order.SerializeAsString()));
  EXPECT_EQ(read.value().assign().outage_ms(), 62'000);
}

}  // namespace
}  // namespace perch::node
