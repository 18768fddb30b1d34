#include <gtest/gtest.h>

#include "link.h"

namespace perch::tcp::testing {
namespace {

bool both_close(Link& link, Duration limit) {
  return link.run_until([&] { return link.client.tcp.closed() && link.server.tcp.closed(); }, limit);
}

TEST(Open, BothEndsAtOnce) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    Link link(seed);
    link.faults.loss = seed == 1 ? 0 : 0.2;
    link.connect();
    link.server.tcp = Connection::connect(reversed(client_tuple()), {5}, {});
    link.client.to_write = link.server.to_write = 5000;
    EXPECT_TRUE(link.transfer()) << "seed " << seed;
  }
}

TEST(Open, IsRefusedWhenNobodyListens) {
  Link link;
  link.server.listening = false;
  link.connect();
  link.run_for(2ms);
  EXPECT_EQ(link.client.tcp.failure(), Failure::refused);
}

TEST(Open, GivesUpOnSilence) {
  Link link;
  link.faults.loss = 1;
  link.connect();
  link.run_for(10s);
  EXPECT_EQ(link.client.tcp.failure(), Failure::timed_out);
  EXPECT_EQ(link.client.segments_sent, 8);
}

TEST(Open, ClearsWhatThePeerRemembersOfAnEarlierConnection) {
  Link link;
  ASSERT_TRUE(link.establish());
  link.connect(Family::ipv4, {900'000'000});
  link.server.listening = true;
  EXPECT_TRUE(link.run_until([&] { return link.server.tcp.failure() == Failure::reset; }, 5ms));
  link.client.to_write = 100;
  EXPECT_TRUE(link.transfer(1s));
}

TEST(Open, NeedsTheSameKeyAtBothEnds) {
  for (const auto& [ours, theirs] : {std::pair{"a", "b"}, {"a", ""}, {"", "b"}}) {
    Link link;
    link.client.settings.md5_key = ours;
    link.server.settings.md5_key = theirs;
    EXPECT_FALSE(link.establish());
    EXPECT_EQ(link.client.tcp.failure(), Failure::timed_out);
  }
}

TEST(Open, KeepsSegmentsWithinTheSmallerMssSignatureIncluded) {
  Link link;
  link.client.settings = {.mss = 8960, .md5_key = "key"};
  link.server.settings = {.mss = 1000, .md5_key = "key"};
  size_t longest = 0;
  link.drop = [&](const Packet& packet) { return longest = std::max(longest, packet.bytes.size()), false; };
  link.client.to_write = link.server.to_write = 50'000;
  link.connect();
  EXPECT_TRUE(link.transfer());
  EXPECT_EQ(longest, kHeaderBytes + 1000);
}

TEST(Close, DeliversWhatWasWrittenFirst) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    Link link(seed);
    ASSERT_TRUE(link.establish());
    link.faults = {.loss = 0.1, .reordering = 0.3};
    link.client.to_write = 20'000;
    link.client.work();
    link.client.tcp.close(link.now);
    ASSERT_TRUE(link.run_until([&] { return link.server.tcp.peer_closed(); }));
    EXPECT_EQ(link.server.read, 20'000);
    EXPECT_EQ(link.server.tcp.state(), State::close_wait);
    link.server.tcp.close(link.now);
    EXPECT_TRUE(both_close(link, 10s));
    EXPECT_EQ(link.client.tcp.failure(), Failure::none);
  }
}

TEST(Close, BothEndsAtOnce) {
  Link link;
  ASSERT_TRUE(link.establish());
  link.client.tcp.close(link.now);
  link.server.tcp.close(link.now);
  EXPECT_TRUE(both_close(link, 2s));
  EXPECT_EQ(link.client.tcp.failure(), Failure::none);
  EXPECT_EQ(link.server.tcp.failure(), Failure::none);
}

TEST(Close, DoesNotWaitForEverOnAPeerThatNeverReads) {
  Link link;
  link.client.to_write = 1'000'000;
  link.server.reading = false;
  link.connect();
  link.run_for(1s);
  link.client.tcp.close(link.now);
  EXPECT_TRUE(both_close(link, 10'001ms));
  EXPECT_EQ(link.server.tcp.failure(), Failure::reset);
}

TEST(Close, AbortResetsThePeerEvenBehindLostData) {
  Link link;
  ASSERT_TRUE(link.establish());
  link.faults.loss = 1;
  link.client.to_write = 100;
  link.run_for(1ms);
  link.faults.loss = 0;
  Packets out;
  link.client.tcp.abort(out);
  link.carry(out);
  EXPECT_TRUE(both_close(link, 5ms));
  EXPECT_EQ(link.server.tcp.failure(), Failure::reset);
}

// Sends the server what its peer never would.
class Forgery : public ::testing::Test {
 protected:
  static constexpr Sequence kNext{1001};
  static constexpr Sequence kAcked{7'000'001};

  Verdict inject(const Header& header, std::string_view payload = {}) {
    return server.on_segment(link.now, packet(client_tuple(), header, bytes_of(payload)).segment());
  }

  Packets answers() {
    Packets out;
    server.poll(link.now, out);
    return out;
  }

  Link link;
  Connection& server = link.server.tcp;
};

TEST_F(Forgery, DrawsAtMostAChallengeAndChangesNothing) {
  struct Case {
    const char* name;
    Header header;
    const char* payload;
    size_t answers;
  };
  const std::vector<Case> cases{
      {"reset in the window", {kNext + 100, {}, kRst}, "", 1},
      {"reset outside it", {kNext + 10'000'000, {}, kRst}, "", 0},
      {"SYN", {kNext, {}, kSyn}, "", 1},
      {"ACK of what was never sent", {kNext, kAcked + 1, kAck}, "x", 1},
      {"ACK from long ago", {kNext, kAcked - 10'000'000, kAck}, "x", 1},
      {"data outside the window", {kNext + 0x8000'0000, kAcked, kAck}, "x", 1},
      {"data without ACK", {kNext, kAcked, 0}, "x", 0},
  };
  ASSERT_TRUE(link.establish());
  for (const Case& c : cases) {
    SCOPED_TRACE(c.name);
    link.run_for(1s);
    EXPECT_EQ(inject(c.header, c.payload), Verdict::unacceptable);
    EXPECT_EQ(answers().size(), c.answers);
    EXPECT_EQ(server.state(), State::established);
    EXPECT_EQ(server.buffered_bytes(), 0);
  }
  EXPECT_EQ(inject({kNext, {}, kRst}), Verdict::accepted);
  EXPECT_EQ(server.failure(), Failure::reset);
}

TEST_F(Forgery, CannotStartAnAckWar) {
  ASSERT_TRUE(link.establish());
  size_t answered = 0;
  for (int i = 0; i < 100; ++i) {
    inject({kNext - 5, kAcked, kAck});
    answered += answers().size();
  }
  EXPECT_EQ(answered, 1);
}

TEST_F(Forgery, CannotResetASignedConnection) {
  link.client.settings.md5_key = link.server.settings.md5_key = "secret";
  ASSERT_TRUE(link.establish());
  EXPECT_EQ(inject({kNext, {}, kRst}), Verdict::bad_signature);
  EXPECT_TRUE(server.connected());
}

TEST_F(Forgery, CannotGrowReassemblyWithHoles) {
  ASSERT_TRUE(link.establish());
  for (uint32_t offset = 1; offset < 200'000; offset += 2) inject({kNext + offset, kAcked, kAck}, "x");
  EXPECT_LT(save(server).size(), 2000);
  inject({kNext, kAcked, kAck}, "y");
  EXPECT_EQ(text_of(server.readable()), "yx");
}

}  // namespace
}  // namespace perch::tcp::testing
