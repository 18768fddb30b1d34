// A record of a copy is used only once it is known to be sound.

#include <gtest/gtest.h>

#include "base/tagged_archive.h"
#include "fixtures.h"
#include "routing/copy_format.h"

namespace perch::routing::testing {
namespace {

bool is_accepted(Record record, const auto& definition, const auto&... fields) {
  Buffer chunk;
  Saver{chunk}(uint64_t{raw(record)} << 1, /*digest=*/uint64_t{1}, save_tagged(definition), fields...);
  return static_cast<bool>(TableReceiver().add(chunk));
}

TEST(MalformedCopy, APrefixLongerThanItsFamilyAllowsIsRefusedInAListAndInAPolicy) {
  for (const IpAddress& network : {address("0.0.0.0"), address("::")}) {
    for (int length = 0; length <= UINT8_MAX; ++length) {
      const std::vector<config::PrefixRange> ranges{{{network, static_cast<uint8_t>(length)}, 0, UINT8_MAX}};
      const std::vector<config::Term> terms{{.match = {.prefixes = ranges}}};
      const bool is_sound = length <= address_bits(network.family);
      EXPECT_EQ(is_accepted(Record::prefix_list, config::PrefixList{"list", ranges}), is_sound) << length;
      EXPECT_EQ(is_accepted(Record::policy, terms, std::vector<uint64_t>()), is_sound) << length;
    }
  }
}

TEST(MalformedCopy, AnUnknownActionIsRefused) {
  const std::vector<config::Term> terms{{.action = config::Action{3}}};
  EXPECT_FALSE(is_accepted(Record::policy, terms, std::vector<uint64_t>()));
}

}  // namespace
}  // namespace perch::routing::testing
