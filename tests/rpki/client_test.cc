#include "rpki/client.h"

#include <gmock/gmock.h>

#include "base/writer.h"

namespace perch::rpki {
namespace {

using config::Validity;
using testing::HasSubstr;

constexpr Endpoint kFirst{{0xc0000201}, 323};
constexpr Endpoint kSecond{{0xc0000202}, 323};
constexpr uint16_t kSession = 77;

Buffer pdu(uint8_t type, uint16_t field, std::initializer_list<uint32_t> words = {}, uint8_t version = 1) {
  Buffer bytes{version, type};
  Appender out(bytes);
  out.u16(field);
  out.u32(8 + 4 * words.size());
  for (const uint32_t word : words) out.u32(word);
  return bytes;
}

Buffer reset_query() { return pdu(2, 0); }
Buffer response() { return pdu(3, kSession); }
Buffer announcement(config::Asn asn) { return pdu(4, 0, {0x01181800, 0xcb007100, asn}); }
Buffer withdrawal(config::Asn asn) { return pdu(4, 0, {0x00181800, 0xcb007100, asn}); }
Buffer end_of_data(uint32_t serial) { return pdu(7, kSession, {serial, 3600, 600, 7200}); }

class RpkiClient : public testing::Test {
 protected:
  RpkiClient() {
    client_.set_caches(now_, {kFirst, kSecond});
    run_for(0s);
  }

  Client& client() { return client_; }
  const Snapshot& snapshot() { return client_.snapshot(); }
  Validity validity_from(config::Asn asn) {
    return snapshot().vrps->validate(Prefix::parse("203.0.113.0/24").value(), asn);
  }

  // A byte at a time, as TCP may cut anywhere.
  void receive(std::initializer_list<Buffer> pdus) {
    client_.take_output();
    for (const Buffer& bytes : pdus) {
      for (const uint8_t& byte : bytes) client_.on_bytes(now_, {&byte, 1});
    }
  }
  void load() { receive({response(), announcement(1), end_of_data(5)}); }

  void run_for(Duration duration) {
    const Time end = now_ + duration;
    while (client_.next_deadline() <= end) client_.poll(now_ = std::max(now_, client_.next_deadline()));
    now_ = end;
  }
  void refuse() {
    client_.on_failure(now_, "refused");
    run_for(0s);
  }

 private:
  Time now_{1h};
  Client client_;
};

TEST_F(RpkiClient, UsesDataOnlyOnceItIsComplete) {
  EXPECT_EQ(client().take_output(), reset_query());
  receive({response(), announcement(1), pdu(9, 0, {0, 0, 0, 0, 0, 0})});
  EXPECT_EQ(snapshot(), Snapshot{.is_loading = true});
  receive({end_of_data(5)});
  EXPECT_FALSE(snapshot().is_loading);

  receive({pdu(0, kSession, {6})});
  EXPECT_EQ(client().take_output(), pdu(1, kSession, {5}));
  receive({response(), withdrawal(1), announcement(2), pdu(0, kSession, {7})});
  EXPECT_EQ(validity_from(1), Validity::valid);
  receive({end_of_data(6)});
  EXPECT_EQ(validity_from(1), Validity::invalid);
  EXPECT_EQ(validity_from(2), Validity::valid);
  EXPECT_EQ(client().take_output(), pdu(1, kSession, {6}));
}

TEST_F(RpkiClient, LeavesASlowCacheButNotTheLast) {
  for (const Endpoint cache : {kFirst, kSecond}) {
    run_for(0s);
    ASSERT_EQ(client().cache(), cache);
    receive({response()});
    for (config::Asn asn = 1; asn < 20 && client().cache() == cache; ++asn, run_for(5s))
      receive({announcement(asn)});
  }
  receive({end_of_data(5)});
  ASSERT_NE(snapshot().vrps, nullptr);
  EXPECT_EQ(validity_from(19), Validity::valid);
}

TEST_F(RpkiClient, ClosesASlowCachesConnectionAndGoesBackToItIfTheNextIsDead) {
  Client own;
  Time now{};
  own.set_caches(now, {kFirst, kSecond});
  own.poll(now);
  own.poll(now += Client::kLongestLoad);
  EXPECT_EQ(own.cache(), std::nullopt);
  own.poll(now);
  ASSERT_EQ(own.cache(), kSecond);
  own.on_failure(now, "refused");
  EXPECT_EQ(own.snapshot().problem, "");
  for (const Endpoint cache : {kFirst, kSecond}) {
    own.poll(now += 1s);
    ASSERT_EQ(own.cache(), cache);
    own.on_failure(now, "refused");
  }
  EXPECT_NE(own.snapshot().problem, "");
}

TEST_F(RpkiClient, StartsAfreshAtACacheReset) {
  load();
  run_for(1h);
  receive({pdu(8, 0)});
  EXPECT_EQ(client().take_output(), reset_query());
  EXPECT_EQ(validity_from(1), Validity::valid);
  receive({response(), announcement(2), end_of_data(1)});
  EXPECT_EQ(validity_from(1), Validity::invalid);
}

TEST_F(RpkiClient, KeepsTheDataOfALostCacheUntilItExpires) {
  load();
  refuse();
  run_for(2h - 1s);
  EXPECT_EQ(validity_from(1), Validity::valid);
  EXPECT_THAT(snapshot().problem, HasSubstr("192.0.2.2:323: it has not answered for 10 s"));
  run_for(1s);
  EXPECT_EQ(snapshot().vrps, nullptr);
  EXPECT_FALSE(snapshot().is_loading);
}

TEST_F(RpkiClient, IsWaitedForUntilEveryCacheHasFailed) {
  receive({pdu(10, 2, {0, 0})});
  run_for(0s);
  EXPECT_EQ(client().cache(), kSecond);
  EXPECT_TRUE(snapshot().is_loading);
  refuse();
  EXPECT_EQ(snapshot(), Snapshot{.problem = "192.0.2.1:323: it has no data yet; 192.0.2.2:323: refused"});
  run_for(1s);
  EXPECT_EQ(client().cache(), kFirst);
  load();
  EXPECT_EQ(snapshot().problem, "");
}

TEST_F(RpkiClient, IsNotWaitedForWhileACacheSendsWithoutEnd) {
  receive({response()});
  for (config::Asn asn = 1; asn <= 6; ++asn) {
    receive({announcement(asn)});
    run_for(Client::kLongestLoad / 6);
  }
  EXPECT_FALSE(snapshot().is_loading);
  run_for(0s);
  EXPECT_EQ(client().cache(), kSecond);
}

TEST_F(RpkiClient, FallsBackToVersionZero) {
  receive({pdu(10, 4, {0, 0}, 0)});
  run_for(0s);
  EXPECT_EQ(client().cache(), kFirst);
  EXPECT_EQ(client().take_output(), pdu(2, 0, {}, 0));
  receive({pdu(3, kSession, {}, 0), pdu(7, kSession, {5}, 0)});
  EXPECT_EQ(validity_from(1), Validity::not_found);
}

TEST_F(RpkiClient, ReportsBadDataAndKeepsTheGood) {
  const std::vector<std::pair<Buffer, int>> cases{
      {withdrawal(9), 6},
      {announcement(1), 7},
      {pdu(4, 0, {0x01181700, 0, 1}), 0},  // a maximum below the length
      {pdu(4, 0, {0x01212100, 0, 1}), 0},  // 33 bits
      {pdu(4, 0, {0x01181800, 0}), 0},
      {pdu(7, kSession + 1, {6, 1, 1, 1}), 0},
      {{1, 4, 0, 0, 255, 255, 255, 255}, 0},
      {pdu(99, 0), 5},
      {pdu(4, 0, {0x01181800, 0, 1}, 2), 8}};
  for (const auto& [bytes, code] : cases) {
    load();
    const auto good = snapshot().vrps;
    receive({pdu(0, kSession, {6})});
    receive({response(), announcement(2), bytes, end_of_data(6)});
    const Buffer report = client().take_output();
    ASSERT_GE(report.size(), 16);
    EXPECT_EQ(load_be<uint32_t>(report.data()), 0x010a0000 + code);
    EXPECT_EQ(client().cache(), std::nullopt);
    EXPECT_EQ(snapshot().vrps, good);
    run_for(1s);
  }
}

}  // namespace
}  // namespace perch::rpki
