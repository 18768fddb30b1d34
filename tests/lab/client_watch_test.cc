#include "lab/check/client_watch.h"

#include <gtest/gtest.h>

#include "base/ids.h"
#include "lab/speakers/messages.h"

namespace perch::lab {
namespace {

using enum ClientWatch::Sender;

class ClientWatchTest : public testing::Test {
 protected:
  void send(ClientWatch::Sender sender, uint8_t flags, Bytes payload = {}) {
    tcp::Segment segment{.header = {.sequence = next.at(raw(sender)), .flags = flags}, .payload = payload};
    segment.header.window = window;
    (sender == client ? segment.tuple.remote_port : segment.tuple.local_port) = port;
    watch.on_segment(now, sender, segment);
    next.at(raw(sender)) = segment.header.sequence + segment.length();
  }

  void keep_alive(ClientWatch::Sender sender) {
    Buffer message;
    encode_keepalive(message);
    send(sender, tcp::kAck, message);
  }

  void establish() {
    send(client, tcp::kSyn);
    send(border, tcp::kSyn | tcp::kAck);
    Buffer open;
    encode_open(open, {}, Safi::vpn);
    for (const auto sender : {client, border}) send(sender, tcp::kAck, open);
    EXPECT_FALSE(watch.established());
    for (const auto sender : {client, border}) keep_alive(sender);
    EXPECT_TRUE(watch.established());
  }

  Time now = Time{} + 1h;
  uint16_t port = 50'000;
  uint16_t window = 1000;
  std::array<tcp::Sequence, 2> next{tcp::Sequence{100}, tcp::Sequence{9000}};
  ClientWatch watch{9s};
};

TEST_F(ClientWatchTest, SeesAResetInANewConnectionOrAFin) {
  establish();
  EXPECT_EQ(watch.poll(now).ending, "");
  ++port;
  establish();
  EXPECT_NE(watch.poll(now).ending, "");
  send(border, tcp::kFin | tcp::kAck);
  EXPECT_NE(watch.poll(now).ending, "");
}

TEST_F(ClientWatchTest, SeesAResetInAHoldTimeOfSilenceAndSaysWhenThatBegan) {
  establish();
  const Time last_word = now;
  now += 8s;
  keep_alive(border);
  EXPECT_EQ(watch.poll(now).ending, "");
  now += 1s;
  const ClientWatch::News news = watch.poll(now);
  EXPECT_NE(news.ending, "");
  EXPECT_EQ(news.last_heard, last_word);
  keep_alive(border);
  EXPECT_FALSE(watch.established());
}

TEST_F(ClientWatchTest, ABorderMayBeSilentOnlyWhileTheSandboxsWindowIsClosed) {
  establish();
  const auto is_reset_with = [&](uint16_t sandboxs_window) {
    window = sandboxs_window;
    for (int second = 0; second < 9; ++second) {
      now += 1s;
      keep_alive(client);
    }
    return !watch.poll(now).ending.empty();
  };
  EXPECT_FALSE(is_reset_with(0));
  EXPECT_TRUE(is_reset_with(1));
}

TEST_F(ClientWatchTest, ABordersClosedWindowExcusesNoSilence) {
  establish();
  window = 0;
  now += 9s;
  keep_alive(border);
  EXPECT_NE(watch.poll(now).ending, "");
}

TEST_F(ClientWatchTest, SeesAnEndOfRibThatIsSplitBetweenSegments) {
  establish();
  Buffer messages;
  for (const Family family : kFamilies) encode_withdrawal(messages, Safi::vpn, family, {});
  send(client, tcp::kAck, Bytes(messages).first(messages.size() - 2));
  EXPECT_FALSE(watch.has_sent_table());
  send(client, tcp::kAck, Bytes(messages).last(2));
  EXPECT_TRUE(watch.has_sent_table());
  EXPECT_FALSE(watch.has_got_table());
}

TEST_F(ClientWatchTest, SeesAnEndOfRibWhoseFirstPartWasLostAndSentAgain) {
  establish();
  Buffer messages;
  for (const Family family : kFamilies) encode_withdrawal(messages, Safi::vpn, family, {});
  const tcp::Sequence start = next[0];
  next[0] = start + 20;
  send(client, tcp::kAck, Bytes(messages).subspan(20));
  keep_alive(client);
  EXPECT_FALSE(watch.has_sent_table());
  next[0] = start;
  send(client, tcp::kAck, Bytes(messages).first(20));
  EXPECT_TRUE(watch.has_sent_table());
}

}  // namespace
}  // namespace perch::lab
