// A quarantined customer runs in two solos, of which etcd loses all record. A host ends a solo as soon as a
// leader's orders leave it out.

#include <gmock/gmock.h>

#include "controller/store/records.h"
#include "edited_state.h"
#include "ownership/solo.h"
#include "test_site.h"

namespace perch::controller::test {
namespace {

class LostSolos : public testing::Test, protected TestSite {
 protected:
  LostSolos() : TestSite({.hosts = 2}) {
    provision("mallory", 1);
    before_quarantine = etcd.list("");
    const CustomerId id{customer("mallory-0")["id"].get<uint32_t>()};
    quarantine(id);
    for (const std::string& host : names("host")) start_solo(host, id);
    EXPECT_TRUE(within(30s, [&] { return is_in_solo("owner") && is_in_solo("shadow"); }));
    EXPECT_TRUE(settles());
  }
  ~LostSolos() override {
    for (sim::Machine& solo : solos_) solo.power_off();
  }

  bool is_in_solo(const char* seat) {
    return customer("mallory-0")[seat].dump().find('+') != std::string::npos;
  }

  void quarantine(CustomerId id) {
    TermRecord record = *decode<TermRecord>(*etcd.find(keys::term(id)));
    record.crashes = {Incarnation{1}, Incarnation{2}};
    etcd.apply({.puts = {{keys::term(id), encode(record)}}});
    drop_state_digest(etcd);
    replace_leader();
    run_for(2s);
  }

  void start_solo(const std::string& host, CustomerId id) {
    const auto boot = [this, host, id](sim::Machine& solo) {
      proto::Hello hello;
      to_proto(Process{solo.name(), Incarnation{solo.address().value}, {solo.address(), sim::kFabricPort}},
               *hello.mutable_process());
      hello.set_role(proto::ROLE_HOST);
      hello.set_rack(host);
      hello.set_solo_for(raw(id));
      hello.set_memory_bytes(uint64_t{4} << 30);
      hello.set_oldest_format(raw(kFormats.oldest));
      hello.set_has_border_changes(true);
      hello.set_newest_format(raw(kFormats.newest));
      std::vector<Endpoint> controllers;
      for (const std::string& name : names("controller"))
        controllers.push_back({machine(name).address(), sim::kFabricPort});
      return std::make_unique<ScriptedNode>(std::move(hello), controllers, solo, stage);
    };
    const Ipv4Address address{0x0a0000f0 + static_cast<uint32_t>(solos_.size())};
    solos_.emplace_back(ownership::solo_name(host, id), address, timeline, underlay, 0s, 0, boot).start();
  }

  void pause_solos() {
    for (sim::Machine& solo : solos_) solo.pause();
  }

  Listing before_quarantine;

 private:
  std::deque<sim::Machine> solos_;
};

// The control.
TEST_F(LostSolos, AreNotStoppedIfEtcdKnowsThem) {
  set_etcd_back_to(etcd.list(""));
  EXPECT_TRUE(stage.solos_stopped.empty());
}

TEST_F(LostSolos, AreNotStoppedWhileTheSiteAwaitsItsRestore) {
  const Json backup = get("/v1/backup");
  set_etcd_back_to({});
  run_for(1min);
  EXPECT_EQ(stage.solos_stopped.size(), 0);
  ASSERT_TRUE(within(10s, [&] { return call("POST", "/v1/restore", backup).status == 200; }));
  EXPECT_TRUE(settles(30s));
  EXPECT_EQ(stage.cold_starts, 0);
}

TEST_F(LostSolos, KeepTheirCustomerAfterARestore) {
  const Json backup = get("/v1/backup");
  set_etcd_back_to({});
  ASSERT_TRUE(within(10s, [&] { return call("POST", "/v1/restore", backup).status == 200; }));
  run_for(1min);
  EXPECT_TRUE(is_in_solo("owner"));
  EXPECT_TRUE(is_in_solo("shadow"));
}

TEST_F(LostSolos, AreNotStoppedWhileTheyServeAfterASoleSurvivor) {
  for (const std::string& name : names()) stage.deaf_to_assigns.insert(name);  // so that nothing moves
  set_etcd_back_to(before_quarantine);
  EXPECT_EQ(customer("mallory-0")["holders"].size(), 2);
  EXPECT_EQ(stage.solos_stopped.size(), 0);
}

TEST_F(LostSolos, AreNotStoppedIfTheEraHasGatheredBeforeTheyHaveCalled) {
  for (const std::string& name : names("host")) stage.deaf_to_assigns.insert(name);
  stage.gates_recall_terms = true;
  pause_solos();
  set_etcd_back_to(before_quarantine);
  run_for(5s);
  ASSERT_THAT(get("/v1/status").dump(), testing::Not(testing::HasSubstr("etcd has lost")));
  EXPECT_EQ(stage.solos_stopped.size(), 0);
}

// A solo that is known is preferred if its customer should ever crash a host.
TEST_F(LostSolos, OneThatNobodyOrderedIsForgottenOnceTheSiteIsRestored) {
  provision("victim", 1);
  const CustomerId victim{customer("victim-0")["id"].get<uint32_t>()};
  const Json backup = get("/v1/backup");
  set_etcd_back_to({});
  start_solo("host-0", victim);
  run_for(5s);
  ASSERT_TRUE(within(10s, [&] { return call("POST", "/v1/restore", backup).status == 200; }));
  run_for(1min);
  EXPECT_EQ(call("GET", "/v1/nodes/" + ownership::solo_name("host-0", victim)).status, 404);
}

}  // namespace
}  // namespace perch::controller::test
