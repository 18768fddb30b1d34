#include "base/address.h"

#include <gtest/gtest.h>

namespace perch {
namespace {

TEST(Prefix, PrintsAsItWasWritten) {
  for (const char* text : {"0.0.0.0/0", "192.0.2.1/30", "2001:db8::/32", "::1/128"}) {
    EXPECT_EQ(to_string(*Prefix::parse(text)), text);
  }
}

TEST(Prefix, RefusesWhatIsNotOne) {
  for (const char* text :
       {"", "10.0.0.0", "10.0.0.0/33", "10.0.0/8", "10.0.0.0/8x", "::/129", "10.0.0.0/-1"}) {
    EXPECT_FALSE(Prefix::parse(text)) << text;
  }
}

TEST(Prefix, ContainsOnlyItsOwnAddresses) {
  const Prefix prefix = Prefix::parse("10.20.200.9/17")->network();
  EXPECT_EQ(to_string(prefix), "10.20.128.0/17");
  EXPECT_TRUE(prefix.contains(*IpAddress::parse("10.20.255.255")));
  EXPECT_FALSE(prefix.contains(*IpAddress::parse("10.20.127.255")));
  EXPECT_FALSE(Prefix::parse("::/0")->contains(*IpAddress::parse("10.0.0.1")));
}

TEST(Endpoint, NeedsAPortUnlessThereIsADefault) {
  EXPECT_FALSE(Endpoint::parse("192.0.2.1"));
  EXPECT_FALSE(Endpoint::parse("192.0.2.1:65536"));
  EXPECT_EQ(to_string(*Endpoint::parse("192.0.2.1", 4789)), "192.0.2.1:4789");
}

}  // namespace
}  // namespace perch
