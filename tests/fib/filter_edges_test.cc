#include <gtest/gtest.h>

#include "gate.h"

namespace perch::fib {
namespace {

using test::ip;

Verdict verdict_on(const config::Router& config, const Update& table, const Buffer& bytes) {
  Fib fib;
  const Grantor owner = fib.add_grantor();
  const auto vrf = Vrf::create(fib, config);
  const Time now{1h};
  vrf->begin_overlay();
  EXPECT_TRUE(vrf->apply(now, table));
  vrf->set_usable(true);
  vrf->set_lease({{{{owner, owner}}}});
  fib.renew(owner, kNever);
  const test::Sent sent = test::frame_of({{kWest, kSwitch}, test::mac(0xa0), test::mac(1)}, bytes);
  const UserFrame frame{sent.bytes};
  Packet packet{.now = now.time_since_epoch().count(),
                .vni = raw(kWest),
                .via = kSwitch.value,
                .frame_bytes = static_cast<uint32_t>(sent.bytes.size()),
                .in = vrf->find_circuit(kWest)};
  decide_batch(fib.memory(), {&frame, 1}, {&packet, 1});
  return packet.verdict;
}

TEST(GateFilters, PassALaterFragmentWhoseProtocolIsBehindAnotherHeader) {
  config::Router config = config_of(1);
  config.customer.acls = {{.name = "udp", .rules = {{.protocol = 17}}}};
  config.customer.circuits[0].acl_in = "udp";
  Update table = table_of(1);
  table.routes.push_back({test::prefix("2001:db8::/32"), kToEast});
  const Buffer fragment{60, 0, 0, 104, 0, 0, 0, 7, 1, 2, 3, 4, 5, 6, 7, 8};
  EXPECT_EQ(
      verdict_on(config, table,
                 test::packet_of({ip("2001:db8::1"), ip("2001:db8::2"), wire::Protocol::fragment}, fragment)),
      Verdict::send);
}

TEST(GateFilters, LeaveUrpfToTheSandboxIfTheWayBackIsAFullGroup) {
  config::Router config = config_of(1);
  config.customer.circuits[0].urpf = config::Urpf::strict;
  Update table = table_of(1);
  const Buffer packet = test::udp({"10.2.0.1", "10.1.0.1"});
  EXPECT_EQ(verdict_on(config, table, packet), Verdict::drop);
  std::vector<NextHop>& hops = table.groups[1].next_hops;
  while (hops.size() < kMaxNextHops)
    hops.push_back({NextHop::Kind::neighbour, ip(fmt::format("198.51.100.{}", 10 + hops.size())), kEast});
  EXPECT_EQ(verdict_on(config, table, packet), Verdict::punt);
}

}  // namespace
}  // namespace perch::fib
