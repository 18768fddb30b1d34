#include "config/text.h"

#include <gtest/gtest.h>

namespace perch::config {
namespace {

template <class T>
void expect_both_ways(std::optional<T> (*parse)(std::string_view), std::string_view text, uint64_t wire) {
  EXPECT_EQ(parse(text), static_cast<T>(wire)) << text;
  EXPECT_EQ(to_string(static_cast<T>(wire)), text);
}

TEST(Text, IdentifiersHaveTheLayoutOfTheirRfcs) {
  expect_both_ways(parse_community, "64500:100", 0xfbf4'0064);
  expect_both_ways(parse_community, "no-export", 0xffff'ff01);
  expect_both_ways(parse_community, "blackhole", 65535U << 16 | 666);
  expect_both_ways(parse_extended_community, "target:64500:70000", 0x0002'fbf4'0001'1170);
  expect_both_ways(parse_extended_community, "target:192.0.2.1:7", 0x0102'c000'0201'0007);
  expect_both_ways(parse_extended_community, "origin:70000:7", 0x0203'0001'1170'0007);
  expect_both_ways(parse_extended_community, "origin:64500L:7", 0x0203'0000'fbf4'0007);
  expect_both_ways(parse_extended_community, "0x030c000000000008", 0x030c'0000'0000'0008);
  expect_both_ways(parse_route_distinguisher, "64500:7", 0x0000'fbf4'0000'0007);
  expect_both_ways(parse_route_distinguisher, "192.0.2.1:7", 0x0001'c000'0201'0007);
  expect_both_ways(parse_route_distinguisher, "70000:7", 0x0002'0001'1170'0007);
}

TEST(Text, RefusesNumbersThatDoNotFit) {
  for (const char* text :
       {"", "1", "1:", ":1", "70000:70000", "192.0.2.1:65536", "1:4294967296", "1:+1", "1:1:1"})
    EXPECT_FALSE(parse_route_distinguisher(text)) << text;
  EXPECT_FALSE(parse_community("1:65536"));
  EXPECT_FALSE(parse_large_community("1:2"));
  EXPECT_FALSE(parse_port_range("2-1"));
  EXPECT_FALSE(parse_port_range("2-"));
}

TEST(Text, PrefixRangesMeanWhatTheyDoOnOtherRouters) {
  for (const auto& [text, least, most] : {std::tuple{"10.0.0.0/8", 8, 8},
                                          {"10.0.0.0/8 le 24", 8, 24},
                                          {"10.0.0.0/8 ge 16", 16, 32},
                                          {"::/0 ge 16 le 48", 16, 48}}) {
    const PrefixRange range = parse_prefix_range(text).value();
    EXPECT_EQ(range.min_length, least);
    EXPECT_EQ(range.max_length, most);
    EXPECT_EQ(to_string(range), text);
  }
  EXPECT_FALSE(parse_prefix_range("10.0.0.0/8 le 24 ge 16"));
}

}  // namespace
}  // namespace perch::config
