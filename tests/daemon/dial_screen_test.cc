#include "daemon/etcd/dial_screen.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace perch::daemon::etcd {
namespace {

std::string with_length(size_t length_bytes, const std::string& body) {
  std::string length;
  while (length_bytes-- > 0) length += static_cast<char>(body.size() >> 8 * length_bytes);
  return length + body;
}

std::string record(const std::string& body, char type = SSL3_RT_HANDSHAKE) {
  return type + ("\3\3" + with_length(2, body));
}

std::string handshake(const std::vector<std::string>& certificates) {
  std::string chain;
  for (const std::string& certificate : certificates) chain += with_length(3, certificate);
  return "\x02" + with_length(3, "hello") + "\x0b" + with_length(3, with_length(3, chain));
}

// "refused", or the certificate, which is empty if more bytes are needed.
std::string verdict_on(const std::string& flight) {
  const Result<Buffer> certificate = certificate_in_first_flight(bytes_of(flight));
  return certificate ? std::string(text_of(*certificate)) : "refused";
}

TEST(FirstFlight, GivesItsCertificateOnceThatIsWholeHoweverItIsCut) {
  const std::string messages = handshake({"leaf"});
  for (size_t cut = 0; cut < messages.size(); ++cut) {
    const std::string flight = record(messages.substr(0, cut)) + record(messages.substr(cut));
    for (size_t size = 0; size < flight.size(); ++size) ASSERT_EQ(verdict_on(flight.substr(0, size)), "");
    EXPECT_EQ(verdict_on(flight), "leaf");
  }
}

TEST(FirstFlight, IsRefusedUnlessItShowsOneCertificateInTheClear) {
  EXPECT_EQ(verdict_on(record(handshake({}))), "refused");
  EXPECT_EQ(verdict_on(record(handshake({"leaf", "issuer"}))), "refused");
  EXPECT_EQ(verdict_on(record(handshake({std::string(60'000, 'x')})).substr(0, 9'000)), "refused");
  EXPECT_EQ(verdict_on(record("\x02" + with_length(3, "hello")) + record("hidden", SSL3_RT_APPLICATION_DATA)),
            "refused");
}

TEST(FirstFlight, MayBeDamagedInAnyWay) {
  Random random{1};
  for (int round = 0; round < 20'000; ++round) {
    std::string flight = record(handshake({"leaf"}));
    for (int n = 0; n < 2; ++n) flight[random.below(flight.size())] = static_cast<char>(random.below(32));
    EXPECT_LT(verdict_on(flight).size(), flight.size());
  }
}

}  // namespace
}  // namespace perch::daemon::etcd
