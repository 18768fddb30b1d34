// A billing system reads the counters now and then, and adds up what has grown.

#include "seats_fixture.h"

namespace perch::sim {
namespace {

class BilledBytes : public SeatsTest {
 protected:
  Json core_circuit() { return get(customer + "/show/circuits").at("circuits").at(0); }
  Json own_circuit() { return get(customer + "/show/circuits").at("circuits").at(1); }

  // Empty if the scrape lacks it.
  std::optional<uint64_t> scraped_bytes(const std::string& circuit) {
    const std::string text = get("metrics/circuits");
    const std::string series =
        fmt::format(R"(received_bytes_total{{customer="c-0",circuit="{}"}} )", circuit);
    const size_t at = text.find(series);
    return at == std::string::npos ? std::nullopt
                                   : std::optional(std::stoull(text.substr(at + series.size())));
  }
};

TEST_F(BilledBytes, IncludeThoseOfTheHalfMinuteBeforeAGatesCrash) {
  start_customers();
  timeline.run_for(30s);
  const uint64_t carried = core_circuit().at("received_bytes");
  ASSERT_GT(carried, 0u);
  outside.shard().stop_load(timeline.now());
  timeline.run_for(10s);
  holder_of("gate").power_off();
  timeline.run_for(5s);
  EXPECT_GE(core_circuit().at("received_bytes").get<uint64_t>(), carried) << "the rest is never billed";
}

TEST_F(BilledBytes, IncludeThoseThatNobodyHadReadBeforeAGatesCrash) {
  start_customers();
  const Json before = get(customer + "/show/circuits");
  timeline.run_for(30s);
  const lab::Figures total = finish();
  timeline.run_for(3s);
  holder_of("gate").power_off();
  timeline.run_for(5s);
  const Json after = get(customer + "/show/circuits");
  EXPECT_EQ(after.at("forwarded_packets"), total.packets_sent);
  EXPECT_EQ(after.at("discontinuity_time_ms"), before.at("discontinuity_time_ms"));
  EXPECT_FALSE(before.contains("gap_time_ms"));
  EXPECT_TRUE(after.contains("gap_time_ms"));
}

TEST_F(BilledBytes, IncludeThoseBeforeACircuitWasDisabled) {
  start_customers();
  timeline.run_for(5s);
  const Json before = own_circuit();
  const std::string name = before.at("name");
  call("POST", customer + "/disable", {{"circuit", name}});
  call("POST", customer + "/move", {{"to", spare(site.io_nodes()).name()}});
  timeline.run_for(5s);
  EXPECT_GE(scraped_bytes(name), before.at("received_bytes").get<uint64_t>());
  call("POST", customer + "/enable", {{"circuit", name}});
  timeline.run_for(1s);
  EXPECT_GE(own_circuit().at("received_bytes"), before.at("received_bytes"));
  EXPECT_EQ(own_circuit().at("discontinuity_time_ms"), before.at("discontinuity_time_ms"));
}

TEST_F(BilledBytes, HaveAGapIfAStandbyAndTheOwnerDieBeforeALeaderHearsOfTheirTerm) {
  start_customers();
  Machine& gate = holder_of("gate");
  Machine& standby = holder_of("standby");
  Machine& owner = holder_of("owner");
  Machine& shadow = holder_of("shadow");
  switch_off_controllers();
  stall_briefly(gate);
  timeline.run_for(5s);
  for (Machine* each : {&standby, &owner, &shadow}) each->kill();
  for (Machine* each : {&standby, &owner, &shadow}) each->start();
  for (Machine* controller : site.controllers()) controller->start();
  timeline.run_for(20s);
  const lab::Figures total = finish();
  const Json after = get(customer + "/show/circuits");
  ASSERT_LT(after.at("forwarded_packets"), total.packets_sent - total.packets_lost - 4000);
  EXPECT_TRUE(after.contains("gap_time_ms")) << after;
}

TEST_F(BilledBytes, DoNotFallWhenAStalledGateSucceedsOneThatDiedWithTheOwner) {
  start_customers();
  spare(site.io_nodes()).kill();
  Machine& first = holder_of("gate");
  // Or what waits in its socket would tell it of the term that it has missed.
  cut(first, {&holder_of("owner"), &holder_of("standby")});
  first.pause();
  timeline.run_for(10s);
  const Json before = core_circuit();
  Machine& owner = holder_of("owner");
  holder_of("gate").kill();
  owner.kill();
  first.resume();
  timeline.run_for(2s);
  owner.start();
  timeline.run_for(5s);
  ASSERT_EQ(get(customer)["gate"], first.name());
  EXPECT_GE(core_circuit().at("received_bytes"), before.at("received_bytes"));
  EXPECT_EQ(core_circuit().at("discontinuity_time_ms"), before.at("discontinuity_time_ms"));
  EXPECT_TRUE(get(customer + "/show/circuits").contains("gap_time_ms"));
}

}  // namespace
}  // namespace perch::sim
