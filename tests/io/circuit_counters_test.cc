#include <gtest/gtest.h>

#include "io/counting/counter_transfer.h"

namespace perch::io {
namespace {

config::Router with_circuits(std::initializer_list<uint32_t> vnis) {
  config::Router config;
  config.site.core.vni = Vni{1};
  for (const uint32_t vni : vnis) config.customer.circuits.push_back({std::to_string(vni), Vni{vni}});
  return config;
}

// It counts one packet, on circuit 20, in a term that begins at a time equal to its number.
struct Gate {
  Gate(uint32_t term, uint32_t term_before) {
    counters.configure(with_circuits({20, 10}), 0);
    transfer.on_signal(ownership::Ready{.served = Epoch{term_before}});
    transfer.follow_gate({}, Epoch{term}, false, term);
    counters.count_received(2, 100);
  }

  proto::Counts leave() {
    transfer.follow_gate({}, Epoch{}, false, 0);
    proto::GateReport report;
    transfer.report_counts({}, report);
    return report.final_counts(0);
  }

  void offer(const proto::Counts& counts) {
    proto::GateReport report;
    transfer.report_state(report);
    proto::EarlierCounts order;
    order.set_before_term(report.counts_from_term());
    *order.add_counts() = counts;
    transfer.on_order(order);
  }

  [[nodiscard]] proto::Counts::Circuit read() const {
    proto::Counts counts;
    counters.write(counts);
    return counts.circuits().at(20);
  }

  CircuitCounters counters;
  CounterTransfer transfer{counters};
};

TEST(CircuitCounters, StayWithTheirCircuitWhenAnotherIsRemoved) {
  Gate gate(2, 0);
  gate.counters.configure(with_circuits({20}), 99);
  EXPECT_EQ(gate.read().received_bytes(), 100U);
  EXPECT_EQ(gate.read().discontinuity_ms(), 2U);
}

TEST(CircuitCounters, StayWithTheirNameWhenACircuitIsRenamed) {
  config::Router renamed = with_circuits({20});
  renamed.customer.circuits[0].name = "10";
  Gate gate(6, 2);
  gate.counters.configure(renamed, 99);
  EXPECT_EQ(gate.read().received_bytes(), 0U);
  gate.offer(Gate(2, 0).leave());
  ASSERT_TRUE(gate.transfer.is_readable());
  EXPECT_EQ(gate.read().received_bytes(), 0U);
  EXPECT_EQ(gate.read().discontinuity_ms(), 2U) << "the name's own, which has counted nothing";
  EXPECT_EQ(gate.transfer.counts().circuits().size(), 3U);
  for (const proto::Counts all = gate.transfer.counts(); const auto& [key, circuit] : all.circuits())
    EXPECT_EQ(circuit.received_bytes(), circuit.name() == "20" ? 200U : 0U);
}

std::map<std::string, uint64_t> received_bytes(const CircuitCounters& counters) {
  proto::Counts counts;
  counters.write(counts);
  std::map<std::string, uint64_t> by_name;
  for (const auto& [key, circuit] : counts.circuits()) by_name[circuit.name()] = circuit.received_bytes();
  return by_name;
}

TEST(CircuitCounters, OfARemovedCircuitGetItsTablesLastAndStayForAnHour) {
  Gate gate(2, 0);
  gate.counters.configure(with_circuits({10}), 1000);
  gate.counters.add(std::nullopt, {Vni{20}, {.received_packets = 1, .received_bytes = 50}});
  gate.counters.forget_removed(3'600'999);
  EXPECT_EQ(received_bytes(gate.counters).at("20"), 150U);
  gate.counters.forget_removed(3'601'000);
  EXPECT_FALSE(received_bytes(gate.counters).contains("20"));
}

TEST(CircuitCounters, NeitherFallNorCountTwiceWhenAFrameIsSentAgain) {
  Gate gate(2, 0);
  gate.counters.discount_received(2, 100);
  EXPECT_EQ(gate.read().received_bytes(), 100U);
  gate.counters.count_received(2, 100);
  EXPECT_EQ(gate.read().received_bytes(), 100U);
}

TEST(CounterTransfer, AddsEachGatesCountsOnceAndLeavesNoGap) {
  const proto::Counts first = Gate(2, 0).leave();
  const proto::Counts second = Gate(6, 2).leave();
  Gate third(10, 6);
  third.offer(first);
  EXPECT_FALSE(third.transfer.is_readable());
  for (const proto::Counts* counts : {&second, &second}) third.offer(*counts);
  EXPECT_FALSE(third.transfer.is_readable());
  for (const proto::Counts* counts : {&first, &first}) third.offer(*counts);
  EXPECT_TRUE(third.transfer.is_readable());
  EXPECT_EQ(third.read().received_packets(), 3U);
  EXPECT_EQ(third.read().discontinuity_ms(), 2U);
}

class CounterCopies : public testing::Test {
 protected:
  // Returns the bytes that it took.
  size_t copy(bool arrives = true) {
    size_t bytes = 0;
    round = sender.send_round(now, gate.counters, gate.transfer.terms(), [&](proto::CountsCopy part) {
      bytes += part.ByteSizeLong();
      if (arrives && standby.copy().on_part(now, Epoch{2}, part))
        sender.on_acknowledgement(now, part.round());
    });
    return bytes;
  }

  // What the standby shows once it has taken over, and the leader has given up.
  uint64_t bytes_at_successor(std::optional<proto::Counts> last_read = std::nullopt) {
    counters.configure(with_circuits({20, 10}), 0);
    standby.follow_gate(now, Epoch{4}, false, 4);
    order.set_before_term(4);
    order.set_are_others_lost(true);
    if (last_read) order.set_last_read(last_read->SerializeAsString());
    standby.on_order(order);
    EXPECT_TRUE(standby.is_readable());
    return received_bytes(counters).at("20");
  }

  void SetUp() override {
    copy();
    copy();
  }

  Time now{1h};
  Gate gate{2, 0};
  CopySender sender;
  uint32_t round = 0;
  CircuitCounters counters;
  CounterTransfer standby{counters};
  proto::EarlierCounts order;
};

TEST_F(CounterCopies, AreGoneOnFromWithNoReadingOfALeaders) { EXPECT_EQ(bytes_at_successor(), 100U); }

TEST_F(CounterCopies, AndTheLeadersReadingAreNotAddedUp) {
  const proto::Counts read = gate.transfer.counts();
  gate.counters.count_received(2, 50);
  copy();
  EXPECT_EQ(bytes_at_successor(read), 150U);
}

TEST_F(CounterCopies, YieldToAHigherReading) {
  gate.counters.count_received(2, 50);
  EXPECT_EQ(bytes_at_successor(gate.transfer.counts()), 150U);
}

TEST_F(CounterCopies, MakeUpForARoundThatWasLost) {
  gate.counters.count_received(2, 50);
  copy(/*arrives=*/false);
  EXPECT_FALSE(sender.may_show(now, round, true));
  copy();
  EXPECT_TRUE(sender.may_show(now, round - 1, true));
  EXPECT_EQ(bytes_at_successor(), 150U);
}

TEST_F(CounterCopies, AreNotGoneOnFromOnceTheGateMayHaveShownMore) {
  gate.counters.count_received(2, 50);
  copy(/*arrives=*/false);
  while (!sender.may_show(now, round, true)) now += 1ms;
  EXPECT_FALSE(sender.may_show(now, round, /*is_owner_heard=*/false));
  EXPECT_EQ(bytes_at_successor(), 0U) << "from 150 to 100 would be billed again";
}

TEST_F(CounterCopies, AreGoneOnFromAtAnyAgeIfTheLeaderHasStoredNoReading) {
  now += 1h;
  order.set_unkept("");
  order.set_unkept_from_term(2);
  EXPECT_EQ(bytes_at_successor(), 100U);
}

TEST_F(CounterCopies, YieldToAStoredReading) {
  now += 1h;
  gate.counters.count_received(2, 50);
  order.set_unkept(gate.transfer.counts().SerializeAsString());
  order.set_unkept_from_term(2);
  EXPECT_EQ(bytes_at_successor(), 150U);
}

TEST_F(CounterCopies, AreNotGoneOnFromIfAStoredReadingOfTheirTermMayBeLost) {
  now += 1h;
  order.set_unkept("");
  order.set_unkept_from_term(6);
  EXPECT_EQ(bytes_at_successor(), 0U);
}

TEST_F(CounterCopies, OfManyCircuitsGoInPartsAndLeaveOutWhatIsUnchanged) {
  config::Router config = with_circuits({});
  for (uint32_t vni = 10; vni < 1034; ++vni)
    config.customer.circuits.push_back({std::to_string(vni), Vni{vni}});
  gate.counters.configure(config, 5);
  EXPECT_GT(copy(), wire::kMaxFrameBytes);
  gate.counters.count_received(11, 50);
  EXPECT_LT(copy(), 100U);
  EXPECT_EQ(bytes_at_successor(), 150U);
}

}  // namespace
}  // namespace perch::io
