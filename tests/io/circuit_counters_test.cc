#include <gtest/gtest.h>

#include "io/handover/counter_transfer.h"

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

TEST(CircuitCounters, StartFromZeroUnderANewName) {
  config::Router renamed = with_circuits({20});
  renamed.customer.circuits[0].name = "10";
  Gate gate(6, 2);
  gate.counters.configure(renamed, 99);
  EXPECT_EQ(gate.read().received_bytes(), 0U);
  gate.offer(Gate(2, 0).leave());
  ASSERT_TRUE(gate.transfer.is_readable());
  EXPECT_EQ(gate.read().received_bytes(), 0U);
  EXPECT_EQ(gate.read().discontinuity_ms(), 99U);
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

}  // namespace
}  // namespace perch::io
