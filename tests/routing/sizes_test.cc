#include <gtest/gtest.h>

#include "fixtures.h"

namespace perch::routing::testing {
namespace {

TEST(Policies, ShareOnePrefixListInATableAndInItsCopy) {
  config::Customer customer{.prefix_lists = {{"irr"}}};
  for (uint32_t i = 0; i < 20'000; ++i) customer.prefix_lists[0].prefixes.push_back({slash24(3 * i), 24, 24});
  const auto bytes_with = [&](uint32_t policies) {
    for (auto i = static_cast<uint32_t>(customer.policies.size()); i < policies; ++i)
      customer.policies.push_back(
          {fmt::format("in-{}", i), {{.match = {.prefix_list = "irr"}, .set = {.med = i}}}});
    Table table;
    table.configure(customer);
    TableSender sender(table);
    Buffer copy;
    while (!sender.next(16 << 10, copy)) continue;
    return std::pair(table.allocated_bytes(), copy.size());
  };
  const auto [memory_of_one, copy_of_one] = bytes_with(1);
  const auto [memory, copy] = bytes_with(100);
  EXPECT_GT(memory_of_one, 20'000u * 8);
  EXPECT_LT(memory, 2 * memory_of_one);
  EXPECT_LT(copy, 2 * copy_of_one);
}

TEST(TableCopy, APrefixWithManyLongPathsTakesManyChunks) {
  Table table;
  for (uint32_t n = 0; n < 500; ++n) {
    const PeerId peer =
        table.add_peer(IpAddress::from(Ipv4Address{n}), Protocol::ebgp, {Policy::accept_all()});
    table.announce(peer, {}, {.med = n, .unknown = Buffer(3900, 0xc0)}, std::array{slash24(0)});
  }
  TableSender sender(table);
  TableReceiver receiver;
  for (bool last = false; !last;) {
    Buffer chunk;
    last = sender.next(16 << 10, chunk);
    EXPECT_LT(chunk.size(), 64u << 10);
    const auto copy = receiver.add(chunk);
    ASSERT_TRUE(copy);
    EXPECT_TRUE(!last || (*copy)->routes() == 500);
  }
}

}  // namespace
}  // namespace perch::routing::testing
