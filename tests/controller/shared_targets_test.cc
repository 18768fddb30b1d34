// Customers use one route target only if each has named the others in `vpn.shared_targets`.

#include <gmock/gmock.h>

#include "base/tagged_archive.h"
#include "bgp/tenant_mark.h"
#include "controller/store/records.h"
#include "lone_site.h"
#include "routing/import_rules.h"
#include "security/token.h"

namespace perch::controller::test {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

constexpr auto kTarget = "64500:7";

// A customer without circuits that imports and exports `target`, and shares it with `with`.
Json member(const std::string& name, const Names& with = {}, const std::string& target = kTarget) {
  Json vpn{{"import_targets", {target}}, {"export_targets", {target}}};
  if (with.empty()) return {{"name", name}, {"vpn", vpn}};
  vpn["shared_targets"] = Json::array({{{"target", target}, {"with", with}}});
  vpn["import_policy"] = "equals";
  const Json policies = Json::parse(R"([{"name": "equals", "terms": [{"match": {"tenants": ["*"]}}]}])");
  return {{"name", name}, {"vpn", vpn}, {"policies", policies}};
}

Json outsider(const std::string& name) { return {{"name", name}}; }

// By the rules that sandboxes run.
bool imports_routes_of(const config::Customer& receiver, const config::Customer& sender) {
  routing::Attributes route;
  for (const config::ExtendedCommunity target : sender.vpn.export_targets) route.add(target);
  bgp::add_tenant_mark(routing::Tenancy::of(sender), route);
  const routing::Via via{.tenant_mark = routing::Shared(bgp::take_tenant_mark(route))};
  const routing::ImportRules rules{.targets = receiver.vpn.import_targets,
                                   .tenancy = routing::Shared(routing::Tenancy::of(receiver))};
  return !rules.discards(via, route);
}

class SharedTargets : public testing::Test, protected TestSite {
 protected:
  SharedTargets() {
    remove_reflectors(*this);
    stage.on_assign = [this, check = stage.on_assign](const proto::Assign& order) {
      check(order);
      if (const auto config = load_tagged<config::Router>(bytes_of(order.config())))
        configs_run_.push_back(config->customer);
    };
  }

  // Who has been able to get whose routes, even if reflectors kept every route for ever.
  [[nodiscard]] std::set<std::string> leaks() const {
    std::set<std::string> found;
    EXPECT_FALSE(configs_run_.empty());
    for (const config::Customer& receiver : configs_run_) {
      for (const config::Customer& sender : configs_run_) {
        if (receiver.name != sender.name && imports_routes_of(receiver, sender))
          found.insert(sender.name + " to " + receiver.name);
      }
    }
    return found;
  }

  // Returns the revision.
  Json store(const std::vector<Json>& customers) {
    const Answer answer = apply(customers);
    EXPECT_EQ(answer.status, 200) << answer.body;
    EXPECT_TRUE(settles());
    return answer.body.value("revision", Json());
  }

  void expect_refusal(const std::vector<Json>& customers, const std::string& text, int status = 400) {
    const Json before = get("/v1/config");
    const Answer answer = apply(customers);
    ASSERT_EQ(answer.status, status) << answer.body;
    EXPECT_THAT(answer.message(), HasSubstr(text));
    EXPECT_EQ(get("/v1/config"), before);
  }

  void remove(const std::string& name) { EXPECT_EQ(call("DELETE", "/v1/customers/" + name).status, 200); }

 private:
  std::vector<config::Customer> configs_run_;  // all that a node has ever been sent
};

TEST_F(SharedTargets, APastedTargetIsRefusedWhereverItStands) {
  store({member("bank")});
  expect_refusal({member("florist")},
                 "customers[0].vpn.import_targets[0]: target:64500:7 is used by customer bank, and bank does "
                 "not name florist for it in vpn.shared_targets");
  Json florist = outsider("florist");
  florist["vpn"]["export_targets"] = {"64500:8", kTarget};
  expect_refusal({florist}, "vpn.export_targets[1]: target:64500:7 is used by customer bank");
  florist = outsider("florist");
  florist["policies"] =
      Json::parse(R"([{"name": "p", "terms": [{"set": {"add_communities": ["target:64500:7"]}}]}])");
  expect_refusal({florist}, "policies: target:64500:7 is used by customer bank");
}

TEST_F(SharedTargets, ATargetThatTheControllerHandedOutIsProtectedToo) {
  store({outsider("bank")});
  const std::string own = get("/v1/customers/bank")["config"]["vpn"]["export_targets"][0];
  expect_refusal({member("florist", {"bank"}, own)}, "is used by customer bank");
}

TEST_F(SharedTargets, BothSidesMustConsent) {
  expect_refusal({member("bank"), member("florist")}, "florist does not name bank");
  expect_refusal({member("bank"), member("florist", {"bank"})}, "bank does not name florist");
  store({member("bank", {"florist"})});
  expect_refusal({member("florist")}, "florist does not name bank");
  store({member("florist", {"bank"})});
  expect_refusal({member("stranger", {"bank", "florist"})}, "does not name stranger");
  EXPECT_THAT(leaks(), testing::ElementsAre("bank to florist", "florist to bank"));
}

TEST_F(SharedTargets, ConsentIsForOneTargetOnly) {
  Json bank = member("bank", {"*"}, "64500:9");
  bank["vpn"]["import_targets"].push_back(kTarget);
  store({bank, member("service", {"*"}, "64500:9")});
  expect_refusal({member("florist", {"*"})}, "bank does not name florist");
}

TEST_F(SharedTargets, APatternAdmitsTheSpokesOfAHub) {
  std::vector<Json> customers{member("bank-hub", {"bank-*"})};
  for (int n = 0; n < 20; ++n) customers.push_back(member(fmt::format("bank-{}", n), {"bank-*"}));
  store(customers);
  store({member("bank-new", {"bank-*"})});
  expect_refusal({member("banker", {"bank-*"})}, "does not name banker");
}

TEST_F(SharedTargets, ConsentCannotBeTakenBackWhileTheOtherUsesTheTarget) {
  store({member("bank", {"florist"}), member("florist", {"bank"})});
  expect_refusal({member("bank")}, "is used by customer florist, and bank does not name florist");
  store({member("bank"), outsider("florist")});
}

TEST_F(SharedTargets, ANewLeaderKnowsWhoUsesWhat) {
  store({member("bank")});
  replace_leader();
  expect_refusal({member("florist")}, "is used by customer bank");
}

TEST_F(SharedTargets, ATargetCannotChangeHandsInOneEdit) {
  store({member("bank")});
  expect_refusal({outsider("bank"), member("florist")}, "is still used by customer bank");
}

TEST_F(SharedTargets, ADeletedCustomersTargetIsHeldWhileReflectorsMayHaveItsRoutes) {
  store({member("bank")});
  remove("bank");
  replace_leader();
  run_for(100s);
  expect_refusal({member("florist")}, "was used by customer bank", 409);
  run_for(25s);
  store({member("florist")});
  EXPECT_THAT(get("/v1/identities")["held"], IsEmpty());
}

TEST_F(SharedTargets, ATargetIsHeldForAsLongAsTheOwnerHasNotHeardThatItIsGivenUp) {
  store({member("bank")});
  const Json bank = customer("bank");
  cut(names("controller"), {bank["owner"], bank["shadow"]});
  ASSERT_EQ(apply({outsider("bank")}).status, 200);
  run_for(130s);
  expect_refusal({member("florist")}, "was used by customer bank", 409);
  heal();
  run_for(130s);
  store({member("florist")});
}

TEST_F(SharedTargets, TheSameCustomerOrANamedSuccessorNeedNotWait) {
  const Json revision = store({member("bank", {"successor"})});
  remove("bank");
  EXPECT_EQ(call("POST", "/v1/rollback", {{"to", revision}}).status, 200);
  remove("bank");
  store({member("successor", {"bank"})});
}

TEST_F(SharedTargets, TheWayBackIsOpenJustAfterAPartnerHasLeft) {
  store({member("bank", {"florist"}), member("florist", {"bank"})});
  remove("florist");
  store({member("bank")});
  const Json before = get("/v1/customers/bank")["config"];
  ASSERT_EQ(call("POST", "/v1/apply?confirm_within_s=3", {{"customers", {outsider("bank")}}}).status, 200);
  run_for(5s);
  EXPECT_EQ(get("/v1/customers/bank")["config"], before);
}

TEST_F(SharedTargets, SoIsItForACustomerThatWasDeleted) {
  store({member("bank", {"florist"}), member("florist", {"bank"})});
  remove("florist");
  const Json before = store({member("bank")});
  remove("bank");
  run_for(5s);
  const Answer answer = call("POST", "/v1/rollback", {{"to", before}});
  ASSERT_EQ(answer.status, 200) << answer.body;
  run_for(5s);
  EXPECT_EQ(get("/v1/customers/bank")["state"], "serving");
}

TEST_F(SharedTargets, ATargetThatHasBeenAnothersSinceIsNotTakenBack) {
  const Json earlier = store({member("bank", {"florist"})});
  store({outsider("bank")});
  store({member("florist", {"bank"})});
  store({member("florist")});
  remove("florist");
  EXPECT_THAT(call("POST", "/v1/rollback", {{"to", earlier}}).message(),
              HasSubstr("was used by customer florist"));
}

TEST_F(SharedTargets, ARollbackUndoesASharingButDoesNotHandATargetOver) {
  const Json alone = store({member("bank")});
  store({member("bank", {"florist"}), member("florist", {"bank"})});
  EXPECT_EQ(call("POST", "/v1/rollback", {{"to", alone}}).status, 200);

  remove("bank");
  run_for(125s);
  store({member("stranger")});
  const Answer answer = call("POST", "/v1/rollback", {{"to", alone}});
  ASSERT_EQ(answer.status, 409);
  EXPECT_THAT(answer.message(), HasSubstr("is still used by customer stranger"));
}

TEST_F(SharedTargets, ADeletedCustomersLabelGoesToNoOtherTenantAtItsAddress) {
  store({outsider("bank")});
  const Json identity = get("/v1/customers/bank")["config"]["identity"];
  const auto heir = [&](const char* name, int label_step) {
    return Json{{"name", name},
                {"identity",
                 {{"address", identity["address"]}, {"label", identity["label"].get<int>() + label_step}}}};
  };
  remove("bank");
  store({heir("bank", 0)});
  remove("bank");
  expect_refusal({heir("florist", 1)}, "was customer bank's", 409);  // its public label
  store({heir("florist", 2)});
  remove("florist");

  run_for(240s);
  expect_refusal({heir("stranger", 0)}, "was customer bank's", 409);
  replace_leader();
  expect_refusal({heir("stranger", 0)}, "was customer bank's", 409);
  run_for(305s);
  replace_leader();
  expect_refusal({heir("stranger", 0)}, "was customer bank's", 409);
  const auto is_of_a_label = [](const Entry& entry) {
    return decode<VacatedRecord>(entry.value).value().label.value_or(config::Label{}) != config::Label{};
  };
  const Listing vacated = etcd.list("perch/state/vacated/");
  EXPECT_EQ(std::ranges::count_if(vacated.entries, is_of_a_label), 2) << "one for each label";
  EXPECT_EQ(vacated.entries.size(), 2 + 3 + 1)
      << "and each deleted customer's targets, and the first's counters";
  Json renamed = heir("renamed", 0);
  renamed["tenant"] = "bank";
  store({renamed});
}

TEST_F(SharedTargets, ADeletedCustomersLabelIsNotHandedOutAtItsAddress) {
  store({outsider("first")});
  const int third_label = get("/v1/customers/first")["config"]["identity"]["label"].get<int>() + 2;
  store({{{"name", "bank"}, {"identity", {{"address", "100.64.128.9"}, {"label", third_label}}}}});
  remove("bank");
  run_for(305s);
  store({{{"name", "florist"}, {"identity", {{"address", "100.64.128.9"}}}}});
  EXPECT_EQ(get("/v1/customers/florist")["config"]["identity"]["label"], third_label + 2);
}

// A backup of another history can hold such a customer, and so can one of format 4.
TEST_F(SharedTargets, AHandWrittenAddressAndLabelDoNotPassOnAtOnceByARestoreOrARollback) {
  const auto holder = [](const char* name) {
    return Json{{"name", name}, {"identity", {{"address", "100.64.128.9"}, {"label", 5000}}}};
  };
  TestSite other;
  ASSERT_EQ(other.apply({holder("florist")}).status, 200);
  const Json revision = store({holder("bank")});
  remove("bank");
  EXPECT_EQ(call("POST", "/v1/restore", other.get("/v1/backup")).status, 409);
  run_for(305s);
  ASSERT_EQ(call("POST", "/v1/restore", other.get("/v1/backup")).status, 200);
  ASSERT_TRUE(settles());
  const Answer answer = call("POST", "/v1/rollback", {{"to", revision}});
  EXPECT_EQ(answer.status, 409);
  EXPECT_THAT(answer.message(), HasSubstr("belongs to customer florist"));

  remove("florist");
  run_for(295s);
  EXPECT_EQ(call("POST", "/v1/rollback", {{"to", revision}}).status, 409);
  run_for(10s);
  EXPECT_EQ(call("POST", "/v1/rollback", {{"to", revision}}).status, 200);
}

class HoldsAfterARestore : public SharedTargets {
 protected:
  HoldsAfterARestore() { store({outsider("florist")}); }

  void add_bank() {
    store({member("bank")});
    const Json identity = get("/v1/customers/bank")["config"]["identity"];
    heir["identity"] = {{"address", identity["address"]}, {"label", identity["label"]}};
  }

  void add_and_delete_bank() {
    add_bank();
    remove("bank");
  }

  void restore(const Json& backup) {
    set_etcd_back_to({});
    ASSERT_TRUE(within(10s, [&] { return call("POST", "/v1/restore", backup).status == 200; }));
  }

  // The stranger may be refused, or else be kept apart.
  void expect_holds_after_restoring(const Json& backup) {
    restore(backup);
    replace_leader();
    apply({member("stranger")});
    run_for(100s);
    expect_refusal({heir}, "was customer bank's", 409);
    run_for(210s);
    expect_refusal({heir}, "was customer bank's", 409);
    store({member("stranger")});
    EXPECT_THAT(leaks(), IsEmpty());
  }

  void restart_io_nodes() {
    stage.gates_recall_terms = true;
    for (const std::string& name : names("io")) {
      power_off(name);
      start(name);
    }
  }

  bool has_started(const std::string& name) { return !customer(name)["owner"].is_null(); }

  // Nobody can say which label bank had, so whoever may be taking it is stored, and waits.
  void expect_blind_holds() {
    run_for(5s);
    ASSERT_EQ(apply({heir, member("stranger")}).status, 200);
    replace_leader();
    run_for(290s);
    EXPECT_TRUE(has_started("stranger"));
    EXPECT_THAT(leaks(), IsEmpty());
    EXPECT_THAT(customer("heir").dump(), HasSubstr("may have been another customer's"));
    EXPECT_FALSE(has_started("heir"));
    EXPECT_TRUE(settles(20s));
    EXPECT_EQ(call("POST", "/v1/restore?replace=true", get("/v1/backup")).status, 200);
  }

  Json heir = outsider("heir");
};

TEST_F(HoldsAfterARestore, CoverACustomerThatWasDeletedBeforeTheBackup) {
  add_and_delete_bank();
  expect_holds_after_restoring(get("/v1/backup"));
}

// Its routes on other vendors' PEs name no tenant.
TEST_F(HoldsAfterARestore, CoverATargetThatWasGivenUpBeforeTheBackup) {
  add_and_delete_bank();
  restore(get("/v1/backup"));
  replace_leader();
  run_for(100s);
  expect_refusal({member("stranger")}, "was used by customer bank", 409);
}

TEST_F(HoldsAfterARestore, CoverALabelThatWasRetiredBeforeTheBackup) {
  add_and_delete_bank();
  run_for(305s);
  restore(get("/v1/backup"));
  expect_refusal({heir}, "was customer bank's", 409);
}

TEST_F(HoldsAfterARestore, CoverACustomerThatOnlyTheLostWritesKnew) {
  const Json backup = get("/v1/backup");
  add_and_delete_bank();
  expect_holds_after_restoring(backup);
}

TEST_F(HoldsAfterARestore, CoverALostCustomerThatWasStillRunning) {
  const Json backup = get("/v1/backup");
  add_bank();
  expect_holds_after_restoring(backup);
}

TEST_F(HoldsAfterARestore, CoverALostCustomerWhoseIoNodesHaveRestartedSince) {
  const Json backup = get("/v1/backup");
  add_and_delete_bank();
  restart_io_nodes();
  restore(backup);
  expect_blind_holds();
}

TEST_F(HoldsAfterARestore, CoverALostCustomerWhoseIoNodesHaveRestartedSinceAnOldDisk) {
  const Listing before = etcd.list("");
  add_and_delete_bank();
  restart_io_nodes();
  set_etcd_back_to(before);
  expect_blind_holds();
}

TEST_F(HoldsAfterARestore, CoverALostCustomerWhoseIoNodesAreFenced) {
  const Listing before = etcd.list("");
  add_and_delete_bank();
  for (const std::string& name : names("io")) power_off(name);
  set_etcd_back_to(before);
  ASSERT_EQ(post("fence", names("io")).status, 200);
  for (const std::string& name : names("io")) start(name);
  expect_blind_holds();
}

TEST_F(HoldsAfterARestore, CoverALostCustomerWhoseIoNodesHaveRestartedAlsoInTheNextBackup) {
  const Json backup = get("/v1/backup");
  add_and_delete_bank();
  restart_io_nodes();
  restore(backup);
  run_for(8s);
  restore(get("/v1/backup"));
  expect_blind_holds();
}

TEST_F(HoldsAfterARestore, CoverALostCustomerWhoseIoNodesHaveRestartedAndAreNotInTheBackup) {
  Json backup = get("/v1/backup");
  backup["backup"]["io_nodes"] = Json::array();
  add_and_delete_bank();
  restart_io_nodes();
  restore(backup);
  expect_blind_holds();
}

TEST_F(HoldsAfterARestore, CoverACustomerThatIsCreatedBeforeTheRestartIsKnown) {
  const Listing before = etcd.list("");
  power_off("io-0");
  set_etcd_back_to(before);
  heir["identity"]["label"] = 5000;
  ASSERT_EQ(apply({heir}).status, 200);
  start("io-0");
  run_for(290s);
  EXPECT_FALSE(has_started("heir"));
  EXPECT_TRUE(settles(30s));
}

TEST_F(HoldsAfterARestore, DelayNothingThatNoLostCustomerCanHaveHad) {
  store({member("bank", {"branch"})});
  const Listing before = etcd.list("");
  restart_io_nodes();
  set_etcd_back_to(before);
  store({outsider("new"), member("branch", {"bank"})});
  store({customer_config("florist", 7)});
}

TEST_F(HoldsAfterARestore, DelayNothingIfTheRestartIsOlderThanAnyRoute) {
  const Listing before = etcd.list("");
  add_and_delete_bank();
  restart_io_nodes();
  run_for(300s);
  set_etcd_back_to(before);
  store({heir, member("stranger")});
}

// No disk and no process is left that could know of the heir, so the label must never have gone to it.
TEST_F(HoldsAfterARestore, CoverALabelOfTheBackupThatTheLostWritesHadPassedOn) {
  add_bank();
  const Json backup = get("/v1/backup");
  remove("bank");
  run_for(305s);
  const bool is_sent_the_heirs_packets = apply({heir}).status == 200 && settles();
  for (const std::string& name : names("host")) power_off(name);
  restart_io_nodes();
  for (const std::string& name : names("host")) start(name);
  restore(backup);
  run_for(20s);
  EXPECT_EQ(has_started("bank"), !is_sent_the_heirs_packets);
}

TEST_F(HoldsAfterARestore, AreNotNeededForTheTargetOfADeletedCustomerThatAnOldDiskStillHasRunning) {
  add_bank();
  const Listing before = etcd.list("");
  remove("bank");
  run_for(125s);
  store({member("stranger")});
  set_etcd_back_to(before);
  EXPECT_TRUE(settles());
  EXPECT_THAT(leaks(), IsEmpty());
}

// In the lost writes bank has gone from kTarget to another, and runs on.
class PassedOnTarget : public HoldsAfterARestore {
 protected:
  static constexpr auto kOther = "64500:998";

  PassedOnTarget() {
    stage.gates_recall_terms = true;
    store({member("bank"), outsider("stranger")});
    backup = get("/v1/backup");
    disk = etcd.list("");
    store({member("bank", {}, kOther)});
    run_for(125s);
  }

  void expect_the_stored_config_with_no_restart_or_leak() {
    EXPECT_TRUE(settles());
    replace_leader();
    run_for(140s);
    EXPECT_TRUE(settles());
    EXPECT_EQ(customer("bank")["state"], "serving");
    EXPECT_EQ(stage.cold_starts, 0);
    EXPECT_THAT(leaks(), IsEmpty());
  }

  Json backup;
  Listing disk;
};

TEST_F(PassedOnTarget, LeaksNoRouteWhenARestoreReturnsIt) {
  store({member("stranger")});
  restore(backup);
  expect_the_stored_config_with_no_restart_or_leak();
}

TEST_F(PassedOnTarget, LeaksNoRouteWhenAnOldDiskReturnsIt) {
  store({member("stranger")});
  set_etcd_back_to(disk);
  expect_the_stored_config_with_no_restart_or_leak();
}

TEST_F(PassedOnTarget, LeaksNoRouteWhileTheIoNodesAreCutOff) {
  store({member("stranger")});
  cut(names("controller"), names("io"));
  set_etcd_back_to(disk);
  run_for(5s);
  heal();
  expect_the_stored_config_with_no_restart_or_leak();
}

TEST_F(PassedOnTarget, LeaksNoRouteThoughTheStrangerSharedItWithAll) {
  store({member("stranger", {"*"})});
  restore(backup);
  expect_the_stored_config_with_no_restart_or_leak();
}

TEST_F(PassedOnTarget, LeaksNoRouteThoughTheStrangerNamedTheCustomer) {
  store({member("stranger", {"bank"})});
  restore(backup);
  expect_the_stored_config_with_no_restart_or_leak();
}

TEST_F(PassedOnTarget, LeaksNoRouteThoughTheIoNodesHaveRestarted) {
  store({member("stranger")});
  for (const std::string& name : names("host")) power_off(name);
  restart_io_nodes();
  for (const std::string& name : names("host")) start(name);
  restore(backup);
  EXPECT_TRUE(settles(20s));
  EXPECT_THAT(leaks(), IsEmpty());
}

TEST_F(PassedOnTarget, LeaksNoRouteThoughTheStrangerChangesAgain) {
  store({member("stranger")});
  restore(backup);
  run_for(5s);
  ASSERT_EQ(apply({member("stranger", {}, "64500:999")}).status, 200);
  expect_the_stored_config_with_no_restart_or_leak();
}

TEST_F(PassedOnTarget, LeaksNoRouteAfterAChangeOrADeletionAndItsRollback) {
  store({member("stranger")});
  set_etcd_back_to(disk);
  const Json restored = get("/v1/history")["revision"];
  store({member("bank", {}, kOther)});
  ASSERT_EQ(call("POST", "/v1/rollback", {{"to", restored}}).status, 200);
  expect_the_stored_config_with_no_restart_or_leak();
  remove("bank");
  ASSERT_EQ(call("POST", "/v1/rollback", {{"to", restored}}).status, 200);
  EXPECT_TRUE(settles());
  EXPECT_THAT(leaks(), IsEmpty());
}

TEST_F(PassedOnTarget, IsReturnedAtOnceIfNobodyElseHasHadIt) {
  restore(backup);
  EXPECT_TRUE(settles());
}

// In the lost writes, bank and stranger have each taken the other's.
class ExchangedTargets : public PassedOnTarget {
 protected:
  ExchangedTargets() {
    store({member("stranger")});
    disk = etcd.list("");
    store({member("bank", {}, "64500:1000"), member("stranger", {}, "64500:1001")});
    run_for(125s);
    store({member("bank"), member("stranger", {}, kOther)});
  }
};

TEST_F(ExchangedTargets, GoBackByThemselves) {
  const Json id = customer("bank")["id"];
  set_etcd_back_to(disk);
  expect_the_stored_config_with_no_restart_or_leak();
  EXPECT_EQ(customer("bank")["id"], id);
}

TEST_F(ExchangedTargets, GoBackThoughAFirewallRejectsTheHostsForAWhile) {
  set_etcd_back_to(disk);
  const auto between_them = [&](auto change) {
    for (const std::string& controller : names("controller")) {
      for (const std::string& host : names("host")) {
        const Ipv4Address one = machine(controller).address();
        const Ipv4Address other = machine(host).address();
        (underlay.*change)(one, other, sim::Underlay::Cut::rejects);
        (underlay.*change)(other, one, sim::Underlay::Cut::rejects);
      }
    }
  };
  between_them(&sim::Underlay::cut);
  run_for(140s);
  EXPECT_THAT(get("/v1/status").dump(), testing::Not(HasSubstr("perch fence host")));
  between_them(&sim::Underlay::mend);
  run_for(10s);
  expect_the_stored_config_with_no_restart_or_leak();
}

TEST_F(ExchangedTargets, NeedNoFenceForAShadowThatStaysOff) {
  const std::string off = customer("bank")["shadow"];
  for (const std::string& name : names("host")) power_off(name);
  set_etcd_back_to(disk);
  for (const std::string& name : names("host")) {
    if (name != off) start(name);
  }
  EXPECT_TRUE(settles(140s));
  EXPECT_THAT(leaks(), IsEmpty());
}

TEST_F(ExchangedTargets, KeepNoCustomerDown) {
  for (const std::string& name : names("host")) power_off(name);
  set_etcd_back_to(disk);
  for (const std::string& name : names("host")) start(name);
  EXPECT_TRUE(settles(20s));
  EXPECT_THAT(leaks(), IsEmpty());
}

// Two customers that have a target each, and at times share both.
class FormerPartners : public HoldsAfterARestore {
 protected:
  FormerPartners() {
    stage.gates_recall_terms = true;
    split();
  }

  void split() { store({member("bank"), member("branch", {}, "64500:8")}); }

  void join() {
    const auto on_both = [](const char* name, const char* other) {
      Json both = member(name, {other});
      both["vpn"]["export_targets"].push_back("64500:8");
      both["vpn"]["shared_targets"].push_back({{"target", "64500:8"}, {"with", {other}}});
      return both;
    };
    store({on_both("bank", "branch"), on_both("branch", "bank")});
  }
};

TEST_F(FormerPartners, AreRepairedAtOnceAfterASplitThatFollowsARestore) {
  join();
  restore(get("/v1/backup"));
  run_for(10s);
  split();
  for (const std::string& name : names("host")) power_off(name);
  replace_leader();
  for (const std::string& name : names("host")) start(name);
  run_for(2s);
  EXPECT_TRUE(settles(20s));
}

TEST_F(FormerPartners, AreNotMadeAnewIfTheirJoiningIsLostAndTheirHostsReportLate) {
  const Listing before = etcd.list("");
  const Json id = customer("bank")["id"];
  join();
  cut(names("controller"), names("host"));
  set_etcd_back_to(before);
  run_for(5s);
  heal();
  EXPECT_TRUE(settles());
  EXPECT_EQ(customer("bank")["id"], id);
}

TEST_F(FormerPartners, AreRepairedAtOnceIfTheirJoiningIsLostWhileTheyRun) {
  const Listing before = etcd.list("");
  join();
  set_etcd_back_to(before);
  ASSERT_TRUE(settles());
  power_off(customer("bank")["shadow"]);
  run_for(2s);
  EXPECT_TRUE(settles());
}

TEST_F(FormerPartners, WaitNoLongerThanTheirRoutesLiveIfTheirJoiningIsLostWithTheirHosts) {
  const Listing before = etcd.list("");
  join();
  for (const std::string& name : names("host")) power_off(name);
  set_etcd_back_to(before);
  for (const std::string& name : names("host")) start(name);
  EXPECT_TRUE(settles(140s));
}

TEST_F(HoldsAfterARestore, DelayNoCustomerThatHasHadItsTargetAllAlong) {
  stage.gates_recall_terms = true;
  store({member("bank", {"partner"}), member("partner", {"bank"})});
  remove("partner");
  store({member("bank")});
  restore(get("/v1/backup"));
  ASSERT_TRUE(settles());
  replace_leader();
  power_off(customer("bank")["shadow"]);
  run_for(2s);
  EXPECT_TRUE(settles());
}

TEST_F(HoldsAfterARestore, LetALostCustomerBeAppliedAgainAtOnce) {
  const Listing before = etcd.list("");
  add_bank();
  const Json bank = get("/v1/customers/bank")["config"];
  set_etcd_back_to(before);
  ASSERT_TRUE(settles());
  store({bank});
}

TEST_F(HoldsAfterARestore, AreNotNeededForATargetThatOnlyTheLostWritesGaveToACustomer) {
  const Listing before = etcd.list("");
  store({member("florist")});
  set_etcd_back_to(before);
  store({member("stranger")});
  EXPECT_THAT(leaks(), IsEmpty());
}

TEST_F(HoldsAfterARestore, AreNotNeededForATargetThatAnIoNodeWhichIsCutOffMayKnow) {
  const Listing before = etcd.list("");
  add_and_delete_bank();
  machine("io-0").pause();
  set_etcd_back_to(before);
  ASSERT_EQ(apply({member("florist")}).status, 200);
  run_for(5s);
  EXPECT_THAT(leaks(), IsEmpty());
}

TEST(HeldBackCustomer, IsNotToldWhomItWaitsFor) {
  TestSite site{{.admin_token = "admin"}};
  remove_reflectors(site);
  ASSERT_EQ(site.apply({member("florist")}).status, 200);
  const Json backup = site.get("/v1/backup");
  ASSERT_EQ(site.call("DELETE", "/v1/customers/florist").status, 200);
  site.run_for(125s);
  ASSERT_EQ(site.apply({member("bank")}).status, 200);
  ASSERT_TRUE(site.settles());
  ASSERT_EQ(site.call("POST", "/v1/restore?replace=true", backup).status, 200);
  site.run_for(2s);
  ASSERT_THAT(site.customer("florist").dump(), HasSubstr("customer bank"));

  const Json token{{"name", "own"},
                   {"role", "customer"},
                   {"customer", "florist"},
                   {"sha256", security::hash_token("own")}};
  ASSERT_EQ(site.call("POST", "/v1/tokens", token).status, 200);
  site.token = "own";
  EXPECT_TRUE(site.customer("florist").contains("problem"));
  EXPECT_THAT(site.customer("florist").dump(), testing::Not(HasSubstr("bank")));
}

TEST_F(SharedTargets, ARestoreIsCheckedLikeAnApply) {
  store({member("bank", {"florist"}), member("florist", {"bank"})});
  Json backup = get("/v1/backup");
  TestSite other;
  Json edited = backup;
  edited["customers"][0]["vpn"].erase("shared_targets");
  const Answer answer = other.call("POST", "/v1/restore", edited);
  ASSERT_EQ(answer.status, 400);
  EXPECT_THAT(answer.message(), HasSubstr("bank does not name florist"));
  EXPECT_EQ(other.call("POST", "/v1/restore", backup).status, 200);
}

// The first apply is not committed yet when the leader judges the second.
TEST_F(SharedTargets, OfTwoAppliesAtOnceOnlyOneGetsTheTarget) {
  ASSERT_TRUE(settles());
  std::multiset<int> statuses;
  const std::string leading = leader();
  const Json tickets{{"bank", get("/v1/ticket")["ticket"]}, {"florist", get("/v1/ticket")["ticket"]}};
  machine(leading).post([&] {
    for (const char* name : {"bank", "florist"}) {
      const Json document{{"customers", {member(name)}}};
      dynamic_cast<Controller&>(process(leading))
          .handle({.method = "POST",
                   .path = "/v1/apply",
                   .query = {{"ticket", tickets[name]}},
                   .body = document.dump()},
                  [&](const Response& response) { statuses.insert(response.status); });
    }
  });
  run_for(1s);
  EXPECT_EQ(statuses, (std::multiset{200, 400}));
}

TEST_F(SharedTargets, NameNoMorePartnersThanARouteCan) {
  const auto hub_with = [](size_t partners) {
    Names spokes(partners);
    for (size_t n = 0; n < partners; ++n) spokes[n] = fmt::format("spoke-{}", n);
    Json hub{{"name", "hub"}};
    hub["vpn"]["backbone_filter"]["max_attribute_bytes"] = 990;
    for (const char* target : {"64500:1", "64500:2", "64500:3", "64500:4"}) {
      hub["vpn"]["export_targets"].push_back(target);
      hub["vpn"]["shared_targets"].push_back({{"target", target}, {"with", spokes}});
    }
    return hub;
  };
  EXPECT_EQ(apply({hub_with(63)}).status, 200);
  const Answer answer = apply({hub_with(64)});
  EXPECT_EQ(answer.status, 400);
  EXPECT_THAT(answer.body.dump(), HasSubstr("64500:4 do not fit"));
}

}  // namespace
}  // namespace perch::controller::test
