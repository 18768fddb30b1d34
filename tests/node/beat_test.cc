// A node's heartbeats leave together, and wake nobody unless the peer may be waiting for one.

#include <gmock/gmock.h>

#include "fabric_fixture.h"

namespace perch::node {
namespace {

using ownership::kHeartbeat;

bool is_unhurried(const Wiretap::Sent& sent) { return runtime::is_unhurried({{}, {}, sent.traffic_class}); }

class Beat : public FabricTest {
 protected:
  Beat() {
    run_for(200ms);
    pass_time_to(gate.fabric.next_beat(gate.network.time + 1ns));
    gate.poll();
    host.hear(gate);
  }

  void pass_time_to(Time time) { gate.network.time = host.network.time = time; }

  void add(uint32_t customer, bool is_hurried, size_t bytes = 1) {
    const wire::RecordHeader header{wire::RecordKind::frame, CustomerId{customer}};
    is_hurried ? gate.fabric.add(*watch, header, bytes) : gate.fabric.add_unhurried(*watch, header, bytes);
  }

  std::vector<uint32_t> customers_at_host() {
    std::vector<uint32_t> customers;
    for (const auto& sent : std::exchange(gate.network.sent, {})) {
      const auto bundle = host.fabric.receive(host.network.time, {gate.self.endpoint, sent.bytes});
      for (Reader in(bundle ? bundle->records : Bytes{}); wire::has_entries(in);)
        customers.push_back(raw(wire::read_record(in).value().header.customer));
    }
    return customers;
  }
};

TEST(Beats, ANodeWakesOnceForAllItsPeersWheneverItMetThem) {
  Wiretap network;
  Fabric fabric({"io", Incarnation{1}, {{1}, 7400}}, 1400, network, nullptr);
  std::vector<Watch> watches;
  for (uint32_t peer = 2; peer < 10; ++peer, network.time += 1100us) {
    watches.push_back(fabric.watch({"host", Incarnation{peer}, {{peer}, 7400}}));
    fabric.poll(network.time);
    fabric.flush();
  }
  // They are all long down by then, and no silence is timed.
  for (const Time until = network.time + 2s; network.time < until; fabric.flush())
    network.time = fabric.poll(network.time);
  for (int beat = 0; beat < 10; ++beat) {
    network.sent.clear();
    const Time next = fabric.poll(network.time);
    fabric.flush();
    EXPECT_EQ(network.sent.size(), watches.size());
    EXPECT_EQ(next - std::exchange(network.time, next), kHeartbeat);
  }
}

TEST_F(Beat, CarriesWhatHasGatheredAndWakesNobody) {
  add(1, /*is_hurried=*/false);
  add(2, /*is_hurried=*/false);
  gate.poll();
  EXPECT_TRUE(gate.network.sent.empty());
  pass_time_to(gate.network.time + kHeartbeat);
  gate.poll();
  EXPECT_THAT(gate.network.sent, testing::ElementsAre(testing::Truly(is_unhurried)));
  EXPECT_THAT(customers_at_host(), testing::ElementsAre(1, 2));
}

TEST_F(Beat, AHurriedRecordTakesAlongWhatWasBeforeIt) {
  add(1, /*is_hurried=*/false);
  add(2, /*is_hurried=*/true);
  add(3, /*is_hurried=*/false);
  gate.poll();
  EXPECT_THAT(gate.network.sent, testing::ElementsAre(testing::Not(testing::Truly(is_unhurried))));
  EXPECT_THAT(customers_at_host(), testing::ElementsAre(1, 2, 3));
}

TEST_F(Beat, WhereDatagramsAreDearOnlyAPacketLeavesBeforeIt) {
  gate.fabric.set_linger(8ms);
  gate.fabric.add(*watch, {wire::RecordKind::table, CustomerId{1}}, 1);
  gate.fabric.add(*watch, {wire::RecordKind::segment, CustomerId{2}}, 1);
  gate.poll();
  EXPECT_THAT(customers_at_host(), testing::IsEmpty());
  add(3, /*is_hurried=*/true);
  gate.poll();
  EXPECT_THAT(customers_at_host(), testing::ElementsAre(1, 2, 3));
}

TEST_F(Beat, NoMoreThanADatagramWaitsForIt) {
  for (uint32_t customer = 1; customer <= 3; ++customer) add(customer, /*is_hurried=*/false, 500);
  gate.poll();
  EXPECT_THAT(customers_at_host(), testing::ElementsAre(1, 2, 3));
}

TEST_F(Beat, OneThatIsLateWakesThePeer) {
  pass_time_to(gate.network.time + 3 * kHeartbeat);
  gate.poll();
  EXPECT_THAT(gate.network.sent, testing::ElementsAre(testing::Not(testing::Truly(is_unhurried))));
}

TEST_F(Beat, ASilenceRunsFromTheArrivalOfTheLastAndNotFromItsReading) {
  host.poll();
  gate.hear(host);
  pass_time_to(host.fabric.next_beat(host.network.time + 1ns));
  host.poll();
  const Wiretap::Sent last = host.network.sent.back();
  ASSERT_TRUE(is_unhurried(last));
  pass_time_to(gate.network.time + (gate.network.wait = 9ms));
  gate.fabric.receive(gate.network.time, {host.self.endpoint, last.bytes, last.traffic_class});
  EXPECT_EQ(gate.fabric.silence(host.self.incarnation), 9ms);
}

}  // namespace
}  // namespace perch::node
