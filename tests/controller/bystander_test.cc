// A host that has no part in a customer speaks of it.

#include "test_site.h"

namespace perch::controller::test {
namespace {

struct Script {
  proto::Report report;
  std::optional<proto::Crash> crash;
  Duration report_every = 100ms;
  uint64_t incarnation = 7;
  uint32_t solo_for = 0;
  std::string rack;
  bool was_sent_config = false;
};

class Thief final : public runtime::Node {
 public:
  Thief(sim::Machine& machine, const std::vector<Endpoint>& controllers, Script& script)
      : machine_(machine), link_(hello_of(machine, script), controllers, machine), script_(script) {}

  void on_message(runtime::StreamId stream, Bytes message) override {
    const auto order = link_.on_message(stream, message);
    script_.was_sent_config |= order && order->has_assign() && !order->assign().config().empty();
  }
  void on_closed(runtime::StreamId stream, runtime::CloseReason /*reason*/) override {
    link_.on_closed(machine_.now(), stream);
  }
  Time poll() override {
    if (link_.can_send() && machine_.now() >= report_at_) {
      report_at_ = machine_.now() + script_.report_every;
      script_.report.set_complete(link_.take_new_leader());
      link_.send_report(script_.report);
    }
    return std::min(link_.poll(machine_.now()), machine_.now() + script_.report_every);
  }

 private:
  static proto::Hello hello_of(const sim::Machine& machine, const Script& script) {
    proto::Hello hello;
    to_proto(Process{machine.name(), Incarnation{script.incarnation}, {machine.address(), sim::kFabricPort}},
             *hello.mutable_process());
    hello.set_role(proto::ROLE_HOST);  // with no memory, so placement would never choose it
    hello.set_rack(script.rack);
    hello.set_oldest_format(raw(kFormats.oldest));
    hello.set_has_border_changes(true);
    hello.set_newest_format(raw(kFormats.newest));
    if (script.solo_for != 0) {
      hello.mutable_process()->set_node(fmt::format("{}+{}", machine.name(), script.solo_for));
      hello.set_solo_for(script.solo_for);
      hello.set_memory_bytes(uint64_t{4} << 30);
    }
    if (script.crash) *hello.mutable_crash() = *script.crash;
    return hello;
  }

  sim::Machine& machine_;
  node::ControllerLink link_;
  Script& script_;
  Time report_at_{};
};

class BystanderAttack : public testing::Test {
 protected:
  BystanderAttack() {
    site.provision("victim", 1);
    before = site.customer("victim-0");
    for (const std::string& name : site.names("controller"))
      controllers.push_back({site.machine(name).address(), sim::kFabricPort});
  }
  ~BystanderAttack() override { stolen.power_off(); }

  void expect_no_change() {
    const Json after = site.customer("victim-0");
    for (const char* key : {"epoch", "owner", "shadow", "gate", "standby"})
      EXPECT_EQ(after[key], before[key]) << key;
  }

  TestSite site;
  Json before;
  Script script;
  std::vector<Endpoint> controllers;
  sim::Machine stolen{
      "stolen", {0x0a0000fe}, site.timeline, site.underlay, 0s, 0, [this](sim::Machine& machine) {
        return std::make_unique<Thief>(machine, controllers, script);
      }};
};

// It repeats its report far more often than the members can contradict it.
class BystandersReport : public BystanderAttack {
 protected:
  proto::ReplicaReport& add_replica() {
    proto::ReplicaReport& replica = *script.report.add_replicas();
    replica.set_customer(before["id"]);
    return replica;
  }

  void expect_that_it_changes_nothing() {
    script.report_every = 1ms;
    stolen.start();
    site.run_for(5s);
    expect_no_change();
    EXPECT_EQ(site.customer("victim-0")["protected"], true);
  }
};

TEST_F(BystandersReport, ThatItServesIsNotBelieved) {
  proto::ReplicaReport& replica = add_replica();
  replica.set_state(proto::ReplicaReport::STATE_SERVING);
  replica.set_epoch(before["epoch"].get<uint32_t>() + 1);
  expect_that_it_changes_nothing();
}

TEST_F(BystandersReport, OfAHugeCopyCostsNoShadow) {
  add_replica().set_memory_bytes(uint64_t{1} << 40);
  expect_that_it_changes_nothing();
}

TEST_F(BystandersReport, ThatRunningMembersAreGoneIsNotBelieved) {
  for (const char* seat : {"owner", "shadow", "gate"}) {
    proto::Silence& silence = *script.report.add_silences();
    silence.set_incarnation(raw(site.scripted(before[seat])->self().incarnation));
    silence.set_gone(true);
  }
  expect_that_it_changes_nothing();
}

class ShadowsKey : public BystanderAttack {};

TEST_F(ShadowsKey, CannotClaimAPromotionThatTheGateDoesNotReport) {
  site.stage.claim_promotions.insert(before["shadow"].get<std::string>());
  site.run_for(5s);
  expect_no_change();
}

TEST_F(ShadowsKey, CannotClaimAPromotionWhileTheLeaderIsCutOffFromTheGate) {
  site.stage.claim_promotions.insert(before["shadow"].get<std::string>());
  site.cut({before["gate"].get<std::string>()}, site.names("controller"));
  EXPECT_FALSE(site.within(5s, [&] { return site.customer("victim-0")["owner"] != before["owner"]; }));
}

TEST_F(BystanderAttack, ACrashThatItBlamesOnTheCustomerQuarantinesNobody) {
  for (uint64_t life = 1; life <= 2; ++life) {
    script.incarnation = 100 + life;
    script.crash.emplace().set_customer(before["id"]);
    script.crash->set_incarnation(99 + life);
    stolen.start();
    site.run_for(3s);
    stolen.power_off();
  }
  EXPECT_EQ(site.get("/v1/status")["problems"].dump().find("quarantined"), std::string::npos)
      << site.get("/v1/status")["problems"];
}

TEST_F(BystanderAttack, ASoloThatNobodyOrderedIsSentNoConfig) {
  script.crash.emplace().set_customer(before["id"]);
  script.crash->set_incarnation(6);
  script.solo_for = before["id"];
  stolen.start();
  site.run_for(10s);
  EXPECT_FALSE(script.was_sent_config) << "it has the BGP passwords; " << site.customer("victim-0")["moves"];
}

TEST_F(BystanderAttack, ASoloThatNobodyOrderedDoesNotJoin) {
  script.solo_for = before["id"];
  stolen.start();
  site.run_for(3s);
  EXPECT_EQ(site.get("/v1/nodes").dump().find("stolen"), std::string::npos);
}

TEST_F(BystanderAttack, DoesNotJoinAsAProcessThatATermStillNames) {
  // With its gate and its standby paused, the customer stays in its term.
  script.incarnation = raw(site.scripted(before["owner"])->self().incarnation);
  for (const std::string& name : site.names("io")) site.machine(name).pause();
  site.power_off(before["owner"]);
  site.start(before["owner"]);
  site.run_for(1s);
  proto::ReplicaReport& replica = *script.report.add_replicas();
  replica.set_customer(before["id"]);
  replica.set_state(proto::ReplicaReport::STATE_SERVING);
  replica.set_epoch(before["epoch"]);
  replica.set_routes(123'456);
  stolen.start();
  site.run_for(3s);
  EXPECT_EQ(site.get("/v1/nodes").dump().find("stolen"), std::string::npos);
  EXPECT_NE(site.customer("victim-0")["routes"], 123'456);
}

TEST_F(BystanderAttack, PutsNothingLargeIntoEtcdAsItsRack) {
  Random random{1};
  while (script.rack.size() < 1 << 20) script.rack += std::to_string(random.next());
  stolen.start();
  site.run_for(3s);
  stolen.power_off();
  for (const Entry& entry : site.etcd.list("").entries) EXPECT_LT(entry.value.size(), 100'000) << entry.key;
}

// Each entry takes two bytes to send and over a hundred to hold.
TEST_F(BystanderAttack, AReportOfMoreEntriesThanASiteHasIsNotDecoded) {
  for (int n = 0; n < 300'000; ++n) script.report.add_replicas();
  script.report_every = 1s;
  stolen.start();
  site.run_for(3s);
  EXPECT_EQ(site.get("/v1/nodes").dump().find("stolen"), std::string::npos);
}

class ClaimedCopy : public BystanderAttack, public testing::WithParamInterface<bool> {};

TEST_P(ClaimedCopy, GetsItNoSeatAndNoConfigWhenTheHostsFail) {
  if (GetParam()) {
    proto::ReplicaReport& replica = *script.report.add_replicas();
    replica.set_customer(before["id"]);
    replica.set_state(proto::ReplicaReport::STATE_IN_STEP);
    replica.set_epoch(before["epoch"]);
  }
  stolen.start();
  site.run_for(3s);
  site.power_off(before["owner"]);
  site.power_off(before["shadow"]);
  site.run_for(60s);
  const Json after = site.customer("victim-0");
  EXPECT_NE(after["owner"], "stolen");
  EXPECT_EQ(after["state"], before["state"]);
  EXPECT_FALSE(script.was_sent_config) << "it has the BGP passwords";
}

TEST_P(ClaimedCopy, GetsItNoConfigWhenTheShadowFails) {
  if (GetParam()) {
    proto::ReplicaReport& replica = *script.report.add_replicas();
    replica.set_customer(before["id"]);
    replica.set_state(proto::ReplicaReport::STATE_IN_STEP);
    replica.set_epoch(before["epoch"]);
  }
  stolen.start();
  site.run_for(3s);
  site.power_off(before["shadow"]);
  site.run_for(20s);
  EXPECT_FALSE(script.was_sent_config) << site.customer("victim-0")["shadow"];
}

INSTANTIATE_TEST_SUITE_P(ControlAndClaim, ClaimedCopy, testing::Bool());

// 0 is the control; 1 says `gone`; 2 says `refused`.
class CutOffFromTheLeader : public BystanderAttack,
                            public testing::WithParamInterface<std::tuple<const char*, int>> {};

TEST_P(CutOffFromTheLeader, AMemberIsNotGivenUpOnABystandersWord) {
  const auto [seat, lie] = GetParam();
  proto::Silence& silence = *script.report.add_silences();
  silence.set_incarnation(raw(site.scripted(before[seat])->self().incarnation));
  silence.set_gone(lie == 1);
  silence.set_refused(lie == 2);
  stolen.start();
  site.run_for(2s);
  site.cut({before[seat].get<std::string>()}, site.names("controller"));
  site.run_for(1200ms);
  site.heal();
  site.run_for(10s);
  expect_no_change();
}

INSTANTIATE_TEST_SUITE_P(Seats, CutOffFromTheLeader,
                         testing::Combine(testing::Values("owner", "shadow", "gate"),
                                          testing::Values(0, 1, 2)));

}  // namespace
}  // namespace perch::controller::test
