// What one client does must not hide, forge or crowd out what another does.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "security/token.h"
#include "test_site.h"

namespace perch::controller::test {
namespace {

using testing::HasSubstr;

class TokensApart : public testing::Test {
 protected:
  TokensApart() {
    for (const char* name : {"noc", "former"}) {
      const Json token{{"name", name}, {"role", "operator"}, {"sha256", security::hash_token(name)}};
      EXPECT_EQ(site.call("POST", "/v1/tokens", token).status, 200);
    }
    EXPECT_EQ(site.call("DELETE", "/v1/tokens/former").status, 200);
    leader = site.leader();
  }

  void send(const std::string& token, const std::string& from, const std::string& path) {
    site.machine(leader).post(
        [this, request = Request{.method = "GET", .path = path, .token = token, .from = from}] {
          dynamic_cast<Controller&>(site.process(leader))
              .handle(request, [this, request](const Response& answer) {
                statuses[request.token].insert(answer.status);
              });
        });
  }

  // The audit log's entries whose requests have `text`.
  std::vector<Json> entries(const std::string& text) {
    std::vector<Json> found;
    uint64_t after = 0;
    for (bool has_more = true; has_more;) {
      const Json page = site.get(fmt::format("/v1/audit?after={}", after));
      for (const Json& entry : page.at("entries")) {
        if (entry.at("request").get<std::string>().find(text) != std::string::npos) found.push_back(entry);
        after = entry.at("sequence");
      }
      has_more = page.at("more");
    }
    return found;
  }

  std::map<std::string, std::set<int>> statuses;  // by token
  TestSite site{{.admin_token = "admin"}};
  std::string leader;
};

TEST_F(TokensApart, ARevokedTokenIsNamedAndTenMinutesOfAnothersDenialsHideNoneOfItsOwn) {
  for (int tenth = 0; tenth < 6000; ++tenth) {
    send("stale", "192.0.2.1", "/v1/events");
    if (tenth >= 200 && tenth < 300 && tenth % 10 == 0) send("former", "192.0.2.2", "/v1/backup");
    site.run_for(100ms);
  }
  const std::vector<Json> tries = entries("/v1/backup");
  ASSERT_EQ(tries.size(), 10u);
  EXPECT_EQ(tries[0].at("who"), "former");
  EXPECT_EQ(tries[0].at("status"), 401);
  EXPECT_EQ(entries("GET").size(), 1000u);
}

TEST_F(TokensApart, OneAddressHidesNoDenialOfAnotherWithTheSameToken) {
  for (int n = 0; n < 100; ++n) send("former", "192.0.2.1", "/v1/events");
  send("former", "192.0.2.2", "/v1/backup");
  site.run_for(1s);
  EXPECT_EQ(entries("/v1/backup").size(), 1u);
  EXPECT_LT(entries("/v1/events").size(), 100u);
}

TEST_F(TokensApart, ChangesThatChangeNothingPushOutNoneOfAnothers) {
  site.token = "noc";
  for (int n = 0; n < 4600; ++n) {
    if (n == 4200) site.replace_leader();
    ASSERT_EQ(site.post("undrain", {"host-0"}).status, 200);
    site.run_for(4ms);
  }
  site.token = "admin";
  EXPECT_EQ(entries("/v1/tokens").size(), 3u);
  EXPECT_EQ(entries("").size(), 4500u);
}

TEST_F(TokensApart, APathCannotPassForAResult) {
  ASSERT_EQ(site.call("DELETE", "/v1/tokens/noc deleted=true").status, 200);
  EXPECT_EQ(entries("").back().at("request"), "DELETE /v1/tokens/noc%20deleted=true");
}

TEST_F(TokensApart, ANodeIsNotHiddenBehindRepeatsOfAnother) {
  Names nodes(100, "host-0");
  nodes.emplace_back("host-1");
  ASSERT_EQ(site.post("undrain", nodes).status, 200);
  EXPECT_THAT(entries("").back().at("request").get<std::string>(), HasSubstr("host-1"));
}

TEST_F(TokensApart, TextInAnyScriptIsRecordedAsItWasSent) {
  site.provision("acme", 1);
  site.call("POST", "/v1/customers/acme-0/clear", {{"peer", "all"}, {"message", "\"é\" 日本"}});
  EXPECT_EQ(entries("message=\"é\" 日本").size(), 1u);
}

TEST_F(TokensApart, OneTokensScrapesLeaveRoomForAnothers) {
  site.provision("acme", 1);
  for (int n = 0; n < 40; ++n) send("noc", "192.0.2.1", "/v1/metrics/circuits");
  send("admin", "192.0.2.2", "/v1/metrics/circuits");
  site.run_for(5s);
  EXPECT_EQ(statuses["admin"], std::set{200});
  EXPECT_EQ(statuses["noc"], (std::set{200, 429}));
}

}  // namespace
}  // namespace perch::controller::test
