// One gate's last entries are read page by page, and written into another's table.

#include <gtest/gtest.h>

#include "fib/stream.h"
#include "restarted_gate.h"
#include "wire/fabric.h"

namespace perch::fib {
namespace {

constexpr int kRoutes = 3000;
constexpr int kOthers = 200;

IpAddress destination(int number, Family family) {
  return test::ip(family == Family::ipv4 ? fmt::format("10.{}.{}.0", number / 256, number % 256)
                                         : fmt::format("2001:db8:{:x}::", number));
}

std::vector<NextHop> next_hops_of(int number) {
  std::vector<NextHop> next_hops;
  for (size_t i = 0; i < (number % 500 == 0 ? kMaxNextHops : 1); ++i) {
    const size_t host = 10 + i + static_cast<size_t>(number % 100);
    next_hops.push_back(number % 2 == 0 ? by_pe(fmt::format("100.65.0.{}", host))
                                        : by_router(fmt::format("192.0.2.{}", host), kWest));
  }
  return next_hops;
}

void copy_last_entries(RestartedGate& from, RestartedGate& to) {
  for (Page page; page.next.part != Bookmark::Part::end; page.from = page.next) {
    page.update = encode(from.vrf().read_last_entries({}, page.next));
    EXPECT_LE(save(Message{{}, page}).size(), wire::kMaxPayloadBytes);
    to.apply(decode(page.update).value());
  }
  to.vrf().begin_overlay();
}

TEST(LastEntries, HaveEveryRouteThatWasNotPublishedAgain) {
  RestartedGate gate;
  for (int i = 0; i < kRoutes; ++i) {
    gate.publish(to_string(destination(i, Family::ipv4)) + "/24", next_hops_of(i));
    gate.publish(to_string(destination(i, Family::ipv6)) + "/48", next_hops_of(i));
  }
  gate.vrf().begin_overlay();
  gate.publish("10.0.0.0/24", next_hops_of(0));
  RestartedGate next;
  copy_last_entries(gate, next);
  EXPECT_EQ(next.next_hops("10.0.0.1"), "none");
  for (int i = 1; i < kRoutes; ++i) {
    for (const Family family : kFamilies) {
      const Lookup found = next.vrf().look_up({}, destination(i, family));
      ASSERT_EQ(found.next_hops, next_hops_of(i)) << i;
      ASSERT_TRUE(found.is_last_route);
    }
  }
}

TEST(LastEntries, HaveEveryNeighbourAndPe) {
  Update update;
  for (uint8_t i = 0; i < kOthers; ++i) {
    const IpAddress address = test::ip(fmt::format("192.0.2.{}", 10 + i));
    update.neighbours.push_back(
        {kWest, address, Neighbour::State::reachable, {{2, 0, 0, 0, 7, i}}, {}, i % 3 == 0});
    update.pes.push_back({{0x64410000U + i}, Duration::max()});
  }
  RestartedGate gate;
  gate.apply(update);
  gate.vrf().begin_overlay();
  RestartedGate next;
  EXPECT_FALSE(next.vrf().look_up({}, {}, update.pes.front().address).knows_sender);
  copy_last_entries(gate, next);
  EXPECT_EQ(next.vrf().last_neighbours({}, kOthers + 1), update.neighbours);
  for (const Pe& pe : update.pes) EXPECT_TRUE(next.vrf().look_up({}, {}, pe.address).knows_sender);
}

}  // namespace
}  // namespace perch::fib
