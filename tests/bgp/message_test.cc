#include <gtest/gtest.h>

#include "bgp/open.h"
#include "wire_text.h"

namespace perch::bgp::testing {
namespace {

const std::string kMarker(32, 'f');

TEST(Header, RefusesWhatRfc4271Refuses) {
  const struct {
    std::string bytes;
    Notification error;
  } cases[] = {
      {"fe" + kMarker.substr(2) + "0013 04", {ErrorCode::not_synchronised}},
      {kMarker + "0012 04", {ErrorCode::bad_message_length, hex("0012")}},
      {kMarker + "0014 04", {ErrorCode::bad_message_length, hex("0014")}},
      {kMarker + "001c 01", {ErrorCode::bad_message_length, hex("001c")}},
      {kMarker + "0016 02", {ErrorCode::bad_message_length, hex("0016")}},
      {kMarker + "1001 02", {ErrorCode::bad_message_length, hex("1001")}},
      {kMarker + "0014 03", {ErrorCode::bad_message_length, hex("0014")}},
      {kMarker + "0013 06", {ErrorCode::bad_message_type, hex("06")}},
  };
  for (const auto& [bytes, error] : cases) {
    const auto header = decode_header(hex(bytes));
    ASSERT_FALSE(header) << bytes;
    EXPECT_EQ(header.error(), error) << bytes;
  }
  EXPECT_TRUE(decode_header(hex(kMarker + "1000 02")));
}

TEST(Open, IsWrittenAsTheRfcsSayAndReadBack) {
  const AfiSafiSet families{AfiSafi::vpnv4};
  const Open open{.asn = 4'200'000'001,
                  .hold_s = 9,
                  .router_id = ip("192.0.2.1").v4(),
                  .families = families,
                  .four_byte_as = true,
                  .route_refresh = true,
                  .graceful_restart = GracefulRestart{true, true, 99, families, families},
                  .long_lived = LongLivedRestart{families, families, 2}};
  const Buffer body =
      hex("04 5ba0 0009 c0000201 21 021f"
          "0104 00010080  0200  4006 c063 00018080  4104 fa56ea01  4707 000180 80 000002");
  Buffer bytes;
  encode_open(bytes, open);
  EXPECT_EQ(bytes, message(MessageType::open, body));
  EXPECT_EQ(*decode_open(body), open);
}

TEST(Open, WithoutCapabilitiesMeansIpv4AndShortAsNumbers) {
  const Open open = *decode_open(hex("04 fde9 00b4 0a000002 00"));
  EXPECT_EQ(open, (Open{65001, 180, ip("10.0.0.2").v4(), {AfiSafi::ipv4}}));
}

TEST(Open, SkipsUnknownCapabilitiesInParametersOfEitherLength) {
  for (const auto* parameters :
       {"0d 0203 490161 0206 010400020001", "ff ff000c 020009 490161 010400020001"}) {
    const auto open = decode_open(hex(std::string("04 fde9 00b4 0a000002") + parameters));
    ASSERT_TRUE(open) << parameters;
    EXPECT_EQ(open->families, AfiSafiSet{AfiSafi::ipv6});
  }
}

TEST(Open, NamesWhatIsWrongWithIt) {
  const std::pair<const char*, ErrorCode> cases[] = {
      {"03 fde9 00b4 0a000002 00", ErrorCode::unsupported_version},
      {"04 0000 00b4 0a000002 00", ErrorCode::bad_peer_as},
      {"04 fde9 0002 0a000002 00", ErrorCode::unacceptable_hold_time},
      {"04 fde9 00b4 00000000 00", ErrorCode::bad_identifier},
      {"04 fde9 00b4 0a000002 02 0100", ErrorCode::unsupported_parameter},
      {"04 fde9 00b4 0a000002 03 0200", ErrorCode::malformed_open},
      {"04 fde9 00b4 0a000002 04 0202 4104", ErrorCode::malformed_open},
      {"04 fde9 00b4 0a000002 06 0204 41020001", ErrorCode::malformed_open},
  };
  for (const auto& [body, code] : cases) {
    const auto open = decode_open(hex(body));
    ASSERT_FALSE(open) << body;
    EXPECT_EQ(open.error().code, code) << body;
  }
}

TEST(Notification, IsShownWithItsCauseAndOnlyPrintableText) {
  EXPECT_EQ(to_string(decode_notification(hex("0609 0602 04 6279651b"))),
            "administrative shutdown \"bye?\" (hard reset)");
  EXPECT_EQ(to_string(decode_notification(hex("0602 09 62"))), "administrative shutdown");
  EXPECT_EQ(to_string(decode_notification(hex("2a07"))), "error 42/7");
}

}  // namespace
}  // namespace perch::bgp::testing
