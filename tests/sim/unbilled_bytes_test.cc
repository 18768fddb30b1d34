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

enum class Loss : uint8_t {
  crash,
  crash_with_no_leader,
  crash_cut_from_the_leader,
  pause,
  cut,
  crash_of_the_only_gate
};

class LostGate : public BilledBytes, public testing::WithParamInterface<std::tuple<Loss, int>> {};

INSTANTIATE_TEST_SUITE_P(AfterMs, LostGate,
                         testing::Combine(testing::Values(Loss::crash, Loss::crash_with_no_leader,
                                                          Loss::crash_cut_from_the_leader, Loss::pause,
                                                          Loss::cut, Loss::crash_of_the_only_gate),
                                          testing::Values(6200, 8800)));

TEST_P(LostGate, CostsUnderASecondOfPacketsAndBillsNoneTwice) {
  const auto [loss, after_ms] = GetParam();
  start_customers();
  Machine& gate = holder_of("gate");
  const Json before = get(customer + "/show/circuits");
  Site::Machines others = site.all();
  std::erase(others, &gate);
  if (loss == Loss::crash_with_no_leader) switch_off_controllers();
  if (loss == Loss::crash_cut_from_the_leader) cut(gate, site.controllers());
  for (Machine* node : loss == Loss::crash_of_the_only_gate ? site.io_nodes() : Site::Machines{}) {
    if (node != &gate) node->kill();
  }
  timeline.run_for(after_ms * 1ms);
  loss == Loss::pause ? gate.pause() : loss == Loss::cut ? cut(gate, others) : gate.power_off();
  timeline.run_for(4s);
  for (const Machine* other : loss == Loss::cut ? others : Site::Machines{})
    mend(gate.address(), other->address());
  if (loss == Loss::pause) gate.resume();
  if (loss == Loss::crash_of_the_only_gate) gate.start();
  for (Machine* each : loss == Loss::crash_with_no_leader ? site.controllers() : Site::Machines{})
    each->start();
  timeline.run_for(15s);
  const lab::Figures total = finish();
  const Json after = get(customer + "/show/circuits");
  const uint64_t delivered = total.packets_sent - total.packets_lost;
  EXPECT_GT(after.at("forwarded_packets"), delivered - 1000);
  EXPECT_LE(after.at("forwarded_packets"), total.packets_sent);
  EXPECT_EQ(after.at("discontinuity_time_ms"), before.at("discontinuity_time_ms"));
}

TEST_F(BilledBytes, DoNotFallWhenAGateAndTheLeaderDieJustAfterAReading) {
  start_customers();
  Machine& gate = holder_of("gate");
  timeline.run_for(5100ms);
  outside.shard().stop_load(timeline.now());
  const Json before = core_circuit();
  gate.power_off();
  switch_off_controllers();
  for (Machine* controller : site.controllers()) controller->start();
  timeline.run_for(15s);
  EXPECT_GE(core_circuit().at("received_bytes"), before.at("received_bytes"));
  EXPECT_EQ(core_circuit().at("discontinuity_time_ms"), before.at("discontinuity_time_ms"));
}

// The parameters are for how long, and who reads the counters at the end of that.
enum class Client : uint8_t { none, show, scrape };
class StandbyCutFromItsGate : public BilledBytes,
                              public testing::WithParamInterface<std::tuple<int, Client>> {};

INSTANTIATE_TEST_SUITE_P(ForMs, StandbyCutFromItsGate,
                         testing::Combine(testing::Values(1200, 20'000),
                                          testing::Values(Client::none, Client::show, Client::scrape)));

TEST_P(StandbyCutFromItsGate, GoesOnFromNoLessThanWasShownWhenGateAndLeaderDie) {
  const auto [for_ms, client] = GetParam();
  start_customers();
  spare(site.io_nodes()).kill();
  timeline.run_for(5s);
  Machine& gate = holder_of("gate");
  const Json before = core_circuit();
  uint64_t shown = before.at("received_bytes");
  cut(gate, {&holder_of("standby")});
  timeline.run_for(for_ms * 1ms);
  outside.shard().stop_load(timeline.now());
  if (client == Client::show) shown = core_circuit().at("received_bytes");
  if (client == Client::scrape) shown = scraped_bytes("core").value();
  gate.power_off();
  switch_off_controllers();
  for (Machine* controller : site.controllers()) controller->start();
  timeline.run_for(15s);
  EXPECT_GE(core_circuit().at("received_bytes"), shown);
  EXPECT_EQ(core_circuit().at("discontinuity_time_ms"), before.at("discontinuity_time_ms"));
  const uint64_t sent = finish().packets_sent;
  EXPECT_GT(get(customer + "/show/circuits").at("forwarded_packets").get<uint64_t>() + 7000, sent);
  EXPECT_LE(get(customer + "/show/circuits").at("forwarded_packets"), sent);
}

TEST_F(BilledBytes, DoNotFallToAStoredReadingThatTheStandbyHasSincePassed) {
  start_customers();
  spare(site.io_nodes()).kill();
  Machine& gate = holder_of("gate");
  Machine& standby = holder_of("standby");
  cut(gate, {&standby});
  timeline.run_for(10s);
  mend(gate.address(), standby.address());
  timeline.run_for(10s);
  outside.shard().stop_load(timeline.now());
  const Json before = core_circuit();
  gate.power_off();
  switch_off_controllers();
  for (Machine* controller : site.controllers()) controller->start();
  timeline.run_for(15s);
  EXPECT_GE(core_circuit().at("received_bytes"), before.at("received_bytes"));
}

TEST_F(BilledBytes, AreStillShownWhileTheOnlyStandbyIsCutOff) {
  start_customers();
  spare(site.io_nodes()).kill();
  cut(holder_of("gate"), {&holder_of("standby")});
  timeline.run_for(4s);
  const uint64_t before = scraped_bytes("core").value();
  timeline.run_for(1s);
  EXPECT_GT(scraped_bytes("core"), before);
}

TEST_F(BilledBytes, OfARemovedCircuitAreStillScrapedAlsoAtTheNextGate) {
  start_customers();
  timeline.run_for(5s);
  Json without = lab_config();
  const std::string name = without["circuits"][0]["name"];
  const uint64_t before = scraped_bytes(name).value();
  timeline.run_for(300ms);
  for (const char* list : {"circuits", "neighbours"}) without[list].erase(0);
  apply(without);
  timeline.run_for(3s);
  const std::optional<uint64_t> last = scraped_bytes(name);
  EXPECT_GT(last, before);
  holder_of("gate").power_off();
  timeline.run_for(5s);
  EXPECT_EQ(scraped_bytes(name), last);
}

TEST_F(BilledBytes, OfADeletedCustomerAreStillScrapedAlsoFromTheNextLeader) {
  start_customers();
  const uint64_t before = scraped_bytes("core").value();
  timeline.run_for(2s);
  call("DELETE", customer);
  timeline.run_for(12s);
  const std::optional<uint64_t> last = scraped_bytes("core");
  EXPECT_GT(last, before);
  switch_off_controllers();
  for (Machine* controller : site.controllers()) controller->start();
  timeline.run_for(15s);
  EXPECT_EQ(scraped_bytes("core"), last);
}

TEST_F(BilledBytes, OfADeletedCustomerOutliveAGateThatIsLostAsItIsDeleted) {
  start_customers();
  const uint64_t before = scraped_bytes("core").value();
  timeline.run_for(3s);
  holder_of("gate").pause();
  call("DELETE", customer);
  timeline.run_for(15s);
  EXPECT_GT(scraped_bytes("core"), before) << "what came since the last scrape is never billed";
}

TEST_F(BilledBytes, OfADeletedCustomerOutliveEveryNode) {
  start_customers();
  timeline.run_for(2s);
  call("DELETE", customer);
  timeline.run_for(12s);
  const uint64_t last = scraped_bytes("core").value();
  for (Machine* node : site.io_nodes()) node->power_off();
  switch_off_controllers();
  for (Machine* controller : site.controllers()) controller->start();
  timeline.run_for(15s);
  EXPECT_EQ(scraped_bytes("core"), last);
}

class DeletedInAMove : public BilledBytes, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(AfterMs, DeletedInAMove, testing::Values(0, 5, 10, 20, 50, 100, 200, 400));

TEST_P(DeletedInAMove, ItsCountersNeverFallAndLackNoSecond) {
  start_customers();
  timeline.run_for(3s);
  const uint64_t first = scraped_bytes("core").value();
  timeline.run_for(2s);
  uint64_t last = scraped_bytes("core").value();
  const uint64_t in_two_seconds = last - first;
  const uint64_t due = last + in_two_seconds * 3 / 4;
  timeline.run_for(2s);
  call("POST", customer + "/move", {{"to", spare(site.io_nodes()).name()}});
  timeline.run_for(GetParam() * 1ms);
  call("DELETE", customer);
  for (int i = 0; i < 60; ++i) {
    const uint64_t now = scraped_bytes("core").value();
    EXPECT_GE(now, std::exchange(last, now));
    timeline.run_for(250ms);
  }
  EXPECT_GE(last, due);
  EXPECT_LT(last, due + in_two_seconds);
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
