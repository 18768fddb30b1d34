// What a leader tells clients, nodes and its log, above all of a change that etcd never takes.

#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include "security/token.h"
#include "test_site.h"

namespace perch::controller::test {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

class LoggedSite : public testing::Test {
 protected:
  LoggedSite() {
    spdlog::set_default_logger(
        std::make_shared<spdlog::logger>("", std::make_shared<spdlog::sinks::ostream_sink_st>(log)));
    const Json token{{"name", "noc"}, {"role", "operator"}, {"sha256", security::hash_token("noc")}};
    EXPECT_EQ(site.call("POST", "/v1/tokens", token).status, 200);
    site.provision("acme", 1);
  }
  ~LoggedSite() override { spdlog::set_default_logger(usual_logger); }

  // The leader has the change, and will not learn for a while that it cannot store it.
  void send_to_cut_off_leader(const std::string& method, const std::string& path,
                              const Json& body = Json::object()) {
    leader = site.leader();
    const Request request{.method = method,
                          .path = path,
                          .query = {{"ticket", site.ticket()}},
                          .body = body.dump(),
                          .token = site.token};
    cut_off_leader();
    site.machine(leader).post([this, request] {
      dynamic_cast<Controller&>(site.process(leader)).handle(request, [](const Response& response) {
        EXPECT_GE(response.status, 503);
      });
    });
    site.run_for(10ms);
  }

  void cut_off_leader() {
    Names others = site.names("controller");
    std::erase(others, leader);
    site.cut({leader}, others);
  }

  std::ostringstream log;
  TestSite site{{.admin_token = "admin"}};
  std::shared_ptr<spdlog::logger> usual_logger = spdlog::default_logger();
  std::string leader;
};

using UncommittedChange = LoggedSite;
using AuditLog = LoggedSite;

class UncommittedDeletion : public LoggedSite, public testing::WithParamInterface<const char*> {};

INSTANTIATE_TEST_SUITE_P(Each, UncommittedDeletion,
                         testing::Values("/v1/events", "/v1/status", "/v1/incidents", "/v1/moves",
                                         "/v1/customers/acme-0/show/peers"));

TEST_P(UncommittedDeletion, ShowsInNoAnswer) {
  send_to_cut_off_leader("DELETE", "/v1/customers/acme-0");
  const Answer answer = site.call_at(leader, "GET", GetParam());
  EXPECT_EQ(answer.status, 503) << answer.body;
}

TEST_F(UncommittedChange, IsInNoMetricAndNoEventOfTheLog) {
  send_to_cut_off_leader("DELETE", "/v1/customers/acme-0");
  EXPECT_EQ(site.metric(leader, "config_revision"), 2);
  site.run_for(5s);
  EXPECT_THAT(log.str(), HasSubstr("revision 2: apply"));
  EXPECT_THAT(log.str(), Not(HasSubstr("revision 3")));
}

TEST_F(UncommittedChange, ReachesNoHost) {
  Json config = site_config();
  config["rpki_caches"] = Json::array({{{"address", "192.0.2.99"}}});
  ASSERT_EQ(site.call("POST", "/v1/apply", {{"site", config}}).status, 200);
  site.run_for(1s);
  std::set<int> caches;
  uint32_t least_budget = UINT32_MAX;
  site.stage.on_hosts_lead = [&](const proto::Lead& lead) {
    caches.insert(lead.rpki_caches_size());
    least_budget = std::min(least_budget, lead.recovery_updates_per_s());
  };
  config.erase("rpki_caches");
  config["recovery_updates_per_s"] = 100;
  send_to_cut_off_leader("POST", "/v1/apply", {{"site", config}});
  site.run_for(500ms);
  EXPECT_GT(least_budget, 100);
  site.run_for(5s);
  site.stage.on_hosts_lead = nullptr;
  EXPECT_EQ(caches, std::set{1});
}

TEST_F(UncommittedChange, OfATermIsNotLoggedAsARepair) {
  leader = site.leader();
  const Json acme = site.customer("acme-0");
  for (const std::string& controller : site.names("controller")) {
    if (controller != leader) site.power_off(controller);
  }
  for (const char* seat : {"owner", "shadow"}) site.machine(acme[seat]).kill();
  site.run_for(5s);
  EXPECT_THAT(log.str(), Not(HasSubstr("event=repaired")));

  for (const std::string& controller : site.names("controller")) {
    if (controller != leader) site.start(controller);
  }
  site.run_for(10s);
  EXPECT_THAT(log.str(), HasSubstr("event=repaired"));
}

TEST_F(AuditLog, HasNoSuccessForARevocationThatWasNeverStored) {
  send_to_cut_off_leader("DELETE", "/v1/tokens/noc");
  site.token = "noc";
  EXPECT_EQ(site.call_at(leader, "GET", "/v1/whoami").status, 503);
  site.run_for(5s);
  EXPECT_EQ(site.call("GET", "/v1/whoami").status, 200);
  EXPECT_THAT(
      log.str(),
      HasSubstr("event=audit who=admin role=admin from= status=504 request=\"DELETE /v1/tokens/noc\""));
  EXPECT_THAT(log.str(), Not(HasSubstr("deleted=true")));

  site.token = "admin";
  ASSERT_EQ(site.call("DELETE", "/v1/tokens/noc").status, 200);
  EXPECT_THAT(log.str(), HasSubstr("status=200 request=\"DELETE /v1/tokens/noc deleted=true\""));
}

TEST_F(AuditLog, CannotBeForgedByANote) {
  ASSERT_EQ(site.call("POST", "/v1/patch/night", {{"note", R"(x\" event=audit rest=")"}}).status, 200);
  EXPECT_THAT(log.str(), HasSubstr(R"-(detail="admin begins (x\\\" event=audit rest=\")")-"));
}

TEST_F(AuditLog, LosesNoChangeAndNoDenialToRequestsThatChangeNothing) {
  site.token = "noc";
  site.takes_tickets = false;
  ASSERT_EQ(site.call("GET", "/v1/backup").status, 403);
  for (int n = 0; n < 4000; ++n) {
    ASSERT_EQ(site.call("POST", "/v1/undrain", {{"nodes", {"host-0"}}}).status, 428);
    ASSERT_EQ(site.call("POST", "/v1/customers/acme-0/capture").status, 200);
    site.run_for(2ms);
  }
  site.token = "admin";
  EXPECT_THAT(site.get("/v1/audit").dump(), ContainsRegex("POST /v1/tokens.*GET /v1/backup"));
}

TEST_F(AuditLog, HasARefusedClear) {
  ASSERT_EQ(site.call("POST", "/v1/customers/acme-0/clear", {{"peer", "10.9.9.9"}}).status, 404);
  EXPECT_EQ(site.get("/v1/audit")["entries"].back()["request"], "POST /v1/customers/acme-0/clear");
}

}  // namespace
}  // namespace perch::controller::test
