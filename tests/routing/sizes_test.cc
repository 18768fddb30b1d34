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

Table one_prefix_with_500_long_paths() {
  Table table;
  for (uint32_t n = 0; n < 500; ++n) {
    const PeerId peer =
        table.add_peer(IpAddress::from(Ipv4Address{n}), Protocol::ebgp, {Policy::accept_all()});
    table.announce(peer, {}, {.med = n, .unknown = Buffer(3900, 0xc0)}, std::array{slash24(0)});
  }
  return table;
}

TEST(NewImportRules, TakeAPrefixWithManyLongPathsOverManySlicesAndACopy) {
  Table table = one_prefix_with_500_long_paths();
  for (uint16_t n = 0; n < 500; ++n) table.set_import_rules(PeerId{n}, {});
  const auto accepted = [&] {
    uint32_t sum = 0;
    for (uint16_t n = 0; n < 500; ++n) sum += table.counts(PeerId{n}, Family::ipv4).accepted;
    return sum;
  };
  table.work();
  EXPECT_GT(accepted(), 400u);
  table = *copy_at_once(table);
  for (int slices = 0; slices < 100; ++slices) table.work();
  EXPECT_FALSE(table.has_work());
  EXPECT_EQ(accepted(), 0u);
}

TEST(StaticRoutes, AreWrittenInSlicesAndALaterConfigRemovesThemAll) {
  config::Customer customer;
  for (uint32_t i = 0; i < 5000; ++i) customer.static_routes.push_back({slash24(i)});
  Table table;
  table.configure(customer);
  EXPECT_LT(table.prefixes(), 2000u);
  table = *copy_at_once(table);
  finish_work(table);
  EXPECT_EQ(table.prefixes(), 5000u);

  table.configure({});
  table.configure({.static_routes = {{slash24(7)}}});
  finish_work(table);
  EXPECT_EQ(table.prefixes(), 1u);
}

TEST(TableCopy, APrefixWithManyLongPathsTakesManyChunks) {
  Table table = one_prefix_with_500_long_paths();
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
