#include "bgp/update.h"

#include <gtest/gtest.h>

#include "bgp/render.h"
#include "bgp/update_writer.h"
#include "wire_text.h"

namespace perch::bgp::testing {
namespace {

const Dialect kCustomer{{AfiSafi::ipv4, AfiSafi::ipv6}};
const Dialect kOldCustomer{{AfiSafi::ipv4}, false};
const Dialect kBackbone{{AfiSafi::ipv4, AfiSafi::vpnv4, AfiSafi::vpnv6}, true, true};

const std::string kOrigin = "400101 00";
const std::string kPath = "400206 0201 0000fde9";
const std::string kNextHop = "400304 0a000002";
const std::string kGood = kOrigin + kPath + kNextHop;
const std::string kNlri = "18 c63364";
const std::string kIpv6 = "20010db8000000000000000000000002";
const std::string kReach = "800e1a 0002 01 10" + kIpv6 + "00 20 20010db8";

enum class Verdict { accept, discard, withdraw, reset };

struct Case {
  const char* name;
  Verdict verdict;
  std::string attributes;
  std::string announced = kNlri;
  std::string withdrawn;
  Dialect dialect = kCustomer;
};

Verdict judge(Bytes body, const Dialect& dialect) {
  Update update;
  if (decode_update(body, dialect, update)) return Verdict::reset;
  if (update.damage == Damage::treat_as_withdraw) return Verdict::withdraw;
  return update.damage == Damage::attribute_discarded ? Verdict::discard : Verdict::accept;
}

Update decoded(const Buffer& body, const Dialect& dialect) {
  Update update;
  EXPECT_FALSE(decode_update(body, dialect, update));
  return update;
}

std::vector<Prefix> prefixes_of(const NlriList& nlri) {
  std::vector<Prefix> all;
  nlri.for_each_run(
      [&](VpnTag, std::span<const Prefix> run) { all.insert(all.end(), run.begin(), run.end()); });
  return all;
}

TEST(Rfc7606, EachErrorGetsItsRemedy) {
  using enum Verdict;
  const Case cases[] = {
      {"nothing wrong", accept, kGood},
      {"3.c ORIGIN marked optional", withdraw, "c00101 00" + kPath + kNextHop},
      {"3.c MED marked transitive", withdraw, kGood + "c00404 00000001"},
      {"3.d no ORIGIN", withdraw, kPath + kNextHop},
      {"3.d no AS_PATH", withdraw, kOrigin + kNextHop},
      {"3.d no NEXT_HOP", withdraw, kOrigin + kPath},
      {"3.d no NEXT_HOP is needed with MP_REACH", accept, kReach + kOrigin + kPath, ""},
      {"3.g MP_REACH twice", reset, kReach + kReach + kOrigin + kPath, ""},
      {"3.g MP_UNREACH twice", reset, "800f03 000201 800f03 000201", ""},
      {"3.g ORIGIN twice", discard, kGood + "400101 07"},
      {"3.h the gravest counts", withdraw, kGood + "400601 00  800401 00"},
      {"4 an attribute overruns the list", withdraw, kGood + "c00808 00000001"},
      {"4 two bytes are left over", withdraw, kGood + "c008"},
      {"4 MP_REACH overruns the list", reset, kOrigin + kPath + "800e30 000201", ""},
      {"5.2 an error with nothing announced", reset, "400101 07", ""},
      {"5.2 a discard with nothing announced", discard, "400601 00", "", kNlri},
      {"5.3 a prefix of 33 bits", reset, kGood, "21 c633640000"},
      {"5.3 a prefix cut short", reset, kGood, "18 c633"},
      {"5.3 a withdrawal cut short", reset, "", "", "18 c633"},
      {"5.3 a prefix of 129 bits", reset, "800f15 000201 81" + kIpv6 + "00", ""},
      {"5.3 MP_REACH too short", reset, "800e04 00020100" + kOrigin + kPath, ""},
      {"5.3 MP_UNREACH too short", reset, "800f02 0002", ""},
      {"5.3 MP_UNREACH marked transitive", reset, "c00f03 000201", ""},
      {"5.3 a VPN prefix shorter than its label", reset, "800f07 000180 18 000011", "", "", kBackbone},
      {"7.1 ORIGIN of two bytes", withdraw, "400102 0000" + kPath + kNextHop},
      {"7.1 ORIGIN undefined", withdraw, "400101 03" + kPath + kNextHop},
      {"7.2 unknown segment type", withdraw, kOrigin + "400206 0501 0000fde9" + kNextHop},
      {"7.2 confederation segment", withdraw, kOrigin + "400206 0301 0000fde9" + kNextHop},
      {"7.2 segment overruns", withdraw, kOrigin + "400206 0202 0000fde9" + kNextHop},
      {"7.2 a byte is left over", withdraw, kOrigin + "400207 0201 0000fde9 02" + kNextHop},
      {"7.2 empty segment", withdraw, kOrigin + "400202 0200" + kNextHop},
      {"7.3 NEXT_HOP of five bytes", withdraw, kOrigin + kPath + "400305 0a00000200"},
      {"7.4 MED of three bytes", withdraw, kGood + "800403 000001"},
      {"7.5 LOCAL_PREF from a customer", discard, kGood + "400501 00"},
      {"7.5 LOCAL_PREF of one byte", withdraw, kGood + "400501 00", kNlri, "", kBackbone},
      {"7.6 ATOMIC_AGGREGATE with a value", discard, kGood + "400601 00"},
      {"7.7 AGGREGATOR of the other size", discard, kGood + "c00706 fde9 0a000002"},
      {"7.8 no communities", withdraw, kGood + "c00800"},
      {"7.8 part of a community", withdraw, kGood + "c00806 000000010000"},
      {"7.9 ORIGINATOR_ID from a customer", discard, kGood + "800901 00"},
      {"7.9 ORIGINATOR_ID of one byte", withdraw, kGood + "800901 00", kNlri, "", kBackbone},
      {"7.10 CLUSTER_LIST from a customer", discard, kGood + "800a01 00"},
      {"7.10 CLUSTER_LIST of one byte", withdraw, kGood + "800a01 00", kNlri, "", kBackbone},
      {"7.11 next hop of the wrong length", reset,
       "800e0e 0002 01 04 0a000002 00 20 20010db8" + kOrigin + kPath, ""},
      {"7.14 part of an extended community", withdraw, kGood + "c01004 00020001"},
      {"7.14 extended community of unknown type", accept, kGood + "c01008 3f3f000000000001"},
      {"7.15 part of an IPv6 extended community", withdraw, kGood + "c01904 00020001"},
      {"7.16 ATTR_SET whose attribute overruns it", withdraw, kGood + "c08007 0000fde9 400101"},
      {"7.16 ATTR_SET that is sound", discard, kGood + "c08008 0000fde9 400101 00"},
      {"RFC 8092 part of a large community", withdraw, kGood + "c02008 0000000100000002"},
      {"RFC 7607 AS 0 in the path", withdraw, kOrigin + "400206 0201 00000000" + kNextHop},
      {"RFC 7607 AS 0 as aggregator", discard, kGood + "c00708 00000000 0a000002"},
      {"RFC 6793 malformed AS4_PATH", discard, kOrigin + "400204 0201fde9" + kNextHop + "c01102 0201", kNlri,
       "", kOldCustomer},
      {"RFC 4271 unknown well-known attribute", reset, kGood + "406300"},
      {"RFC 4271 unknown optional attribute", accept, kGood + "c06301 00  806401 00"},
  };
  for (const Case& c : cases) {
    EXPECT_EQ(judge(update_body(c.withdrawn, c.attributes, c.announced), c.dialect), c.verdict) << c.name;
  }
  EXPECT_EQ(judge(hex("0005 0000"), kCustomer), reset) << "3.b withdrawn routes overrun the message";
  EXPECT_EQ(judge(hex("0000 0005 400101 00"), kCustomer), reset) << "3.b attributes overrun the message";
}

TEST(Update, KeepsTheFirstOfARepeatAndNothingThatOnlyIbgpMaySay) {
  const Update update = decoded(
      update_body("", kGood + "800404 00000001 800404 00000002 400504 000001f4 800904 01020304", "17 c63365"),
      kCustomer);
  EXPECT_EQ(update.attributes.med, 1);
  EXPECT_FALSE(update.attributes.local_pref);
  EXPECT_FALSE(update.originator_id);
  EXPECT_EQ(prefixes_of(update.announced[0].nlri), std::vector{prefix("198.51.100.0/23")});
}

TEST(Update, PassesOnUnknownTransitiveAttributesAsPartialButNoneThatSteersTheBackbone) {
  const Update update = decoded(
      update_body("", kGood + "d0630001 aa  806401 bb  c01701 cc  c08004 0000fde9", kNlri), kCustomer);
  EXPECT_EQ(update.attributes.unknown, hex("e06301 aa"));
}

TEST(Update, IgnoresAFamilyThatWasNotNegotiated) {
  EXPECT_EQ(decoded(update_body("", kReach + kOrigin + "400200", ""), kOldCustomer).prefixes(), 0);
}

TEST(Update, TellsEndOfRibFromAWithdrawal) {
  EXPECT_EQ(decoded(update_body("", "", ""), kCustomer).end_of_rib, AfiSafi::ipv4);
  EXPECT_EQ(decoded(update_body("", "800f03 000280", ""), kBackbone).end_of_rib, AfiSafi::vpnv6);
  EXPECT_FALSE(decoded(update_body("00", "", ""), kCustomer).end_of_rib);
  EXPECT_FALSE(decoded(update_body("", "800f04 000201 00", ""), kCustomer).end_of_rib);
}

TEST(Update, RebuildsAnOldSpeakersPathFromAs4Path) {
  const std::string start = kOrigin + "400208 0203 fde9 5ba0 0007" + kNextHop;
  const auto path = [&](const std::string& rest) {
    return to_string(decoded(update_body("", start + rest, kNlri), kOldCustomer).attributes.as_path);
  };
  const std::string as4_path = "c0110a 0202 00030d40 00000007";
  EXPECT_EQ(path(as4_path), "65001 200000 7");
  EXPECT_EQ(path("c01112 0204 00000001 00000002 00000003 00000004"), "65001 23456 7")
      << "longer than AS_PATH";
  EXPECT_EQ(path("c00706 fde9 0a000002" + as4_path + "c01208 00030d40 0a000003"), "65001 23456 7")
      << "aggregated since by an old speaker";
}

TEST(UpdateWriter, WritesVpnRoutesAsRfc4364And4659Say) {
  const VpnTag tag{*config::parse_route_distinguisher("64500:7"), config::Label{1007}};
  const std::string attributes = kOrigin + "400200";
  const std::string rd = "0000fbf400000007";
  Buffer out;
  UpdateWriter(out, AfiSafi::vpnv4, ip("100.64.0.9"), tag)
      .announce(hex(attributes), routing::packed(std::array{prefix("10.1.0.0/16")}));
  UpdateWriter(out, AfiSafi::vpnv6, ip("100.64.0.9"), tag)
      .announce(hex(attributes), routing::packed(std::array{prefix("2001::/16")}));
  UpdateWriter(out, AfiSafi::vpnv4, {}, tag).withdraw(routing::packed(std::array{prefix("10.1.0.0/16")}));

  Buffer expected;
  for (const std::string& field :
       {"900e001f 000180 0c 0000000000000000 64400009 00 68 003ef1" + rd + "0a01" + attributes,
        "900e002b 000280 18 0000000000000000 00000000000000000000ffff64400009 00 68 003ef1" + rd + "2001" +
            attributes,
        "900f0011 000180 68 800000" + rd + "0a01"}) {
    append(expected, message(MessageType::update, update_body("", field, "")));
  }
  EXPECT_EQ(out, expected);
}

TEST(UpdateWriter, FillsMessagesAndLosesNothingOfALongPath) {
  routing::Attributes attributes = via_ases(std::vector<config::Asn>(300, 200'000));
  attributes.aggregator = {300'000, ip("192.0.2.1").v4()};
  attributes.large_communities = {{1, 2, 3}};
  const std::vector<Prefix> prefixes = many_prefixes(2000);
  for (const AfiSafi kind : {AfiSafi::ipv4, AfiSafi::vpnv4}) {
    const Dialect dialect{{kind}, kind == AfiSafi::vpnv4};
    Buffer encoded;
    encode_attributes(encoded, attributes, dialect.four_byte_as);
    Buffer out;
    UpdateWriter(out, kind, ip("192.0.2.1")).announce(encoded, routing::packed(prefixes));

    std::vector<Prefix> received;
    for (Reader in(out); !in.empty();) {
      const Bytes whole = in.take(decode_header(in.rest())->length);
      EXPECT_TRUE(in.empty() || whole.size() > kMaxMessageBytes - (is_vpn(kind) ? kVpnTagBytes : 0) - 1 -
                                                   leading_bytes(prefixes[0].length));
      const Update update = decoded(copy_of(whole.subspan(kHeaderBytes)), dialect);
      EXPECT_EQ(update.attributes, attributes);
      std::ranges::copy(prefixes_of(update.announced[is_vpn(kind)].nlri), std::back_inserter(received));
    }
    EXPECT_EQ(received, prefixes);
  }
}

}  // namespace
}  // namespace perch::bgp::testing
