#include "controller/store/election.h"

#include <deque>

#include <gtest/gtest.h>

namespace perch::controller {
namespace {

// The clock and the store of one follower, whose reads are answered by hand.
class Follower final : runtime::Network, Store {
 public:
  void ask() { election.poll(/*may_stand=*/true); }
  void wait(Duration span) { now_ += span; }

  void answer_latest(uint64_t generation, const std::string& node, int64_t revision) {
    const Entry entry{keys::kLeader, encode(LeaderRecord{generation, {node}}), StoreRevision{revision}};
    Listing listing{entry.modified, {entry}};
    if (pulse != 0) listing.entries.push_back({keys::kPulse, "", StoreRevision{pulse}});
    reads_.back()(listing);
    reads_.pop_back();
  }

  void read_after(Duration span, uint64_t generation, const std::string& node, int64_t revision) {
    wait(span);
    ask();
    answer_latest(generation, node, revision);
  }

  Election election{{"self"}, 1, *this, *this};
  int times_stood = 0;
  int64_t pulse = 0;

 private:
  void read(std::string, std::function<void(Result<Listing>)> done) override {
    reads_.push_back(std::move(done));
  }
  void commit(Transaction, std::function<void(Commit)>) override { ++times_stood; }

  [[nodiscard]] Time now() const override { return now_; }
  void send(runtime::Socket, std::span<const Datagram>) override {}
  runtime::StreamId connect(Endpoint) override { return {}; }
  void send(runtime::StreamId, Bytes) override {}
  void close(runtime::StreamId) override {}
  [[nodiscard]] size_t backlog(runtime::StreamId) const override { return 0; }

  Time now_{};
  std::deque<std::function<void(Result<Listing>)>> reads_;
};

TEST(Election, FollowsTheLeaderOfAStoreThatWasSetBack) {
  Follower follower;
  follower.read_after(1s, 1, "lost", 500);
  follower.read_after(30s, 1'000'001, "survivor", 100);
  ASSERT_NE(follower.election.other_leader(), nullptr);
  EXPECT_EQ(follower.election.other_leader()->node, "survivor");
  EXPECT_EQ(follower.times_stood, 0);
}

TEST(Election, DeposesNoLeaderThatHasReachedTheRevisionOfALostOne) {
  Follower follower;
  follower.read_after(1s, 1, "lost", 500);
  follower.read_after(30s, 1'000'001, "survivor", 500);
  EXPECT_EQ(follower.election.generation(), 1'000'001);
  EXPECT_EQ(follower.times_stood, 0);
}

TEST(Election, HeedsAPulseThatHasNotReachedTheRevisionOfALostOne) {
  Follower follower;
  follower.pulse = 600;
  follower.read_after(1s, 1, "lost", 500);
  follower.pulse = 0;
  follower.read_after(30s, 1'000'001, "survivor", 510);
  for (follower.pulse = 511; follower.pulse < 530; ++follower.pulse)
    follower.read_after(200ms, 1'000'001, "survivor", 510);
  EXPECT_EQ(follower.times_stood, 0);
  follower.read_after(200ms, 1'000'001, "survivor", 510);
  follower.read_after(1s, 1'000'001, "survivor", 510);
  EXPECT_EQ(follower.times_stood, 1);
}

TEST(Election, IgnoresAReadThatWasOvertaken) {
  Follower follower;
  follower.ask();
  follower.read_after(200ms, 2, "later", 500);
  follower.wait(200ms);
  follower.answer_latest(1, "earlier", 499);
  EXPECT_EQ(follower.election.generation(), 2);
}

}  // namespace
}  // namespace perch::controller
