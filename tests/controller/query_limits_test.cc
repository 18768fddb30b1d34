#include <gmock/gmock.h>

#include "security/token.h"
#include "test_site.h"

namespace perch::controller::test {
namespace {

using testing::HasSubstr;

// A site with two customers, each of which has a token that is its name.
class QueryLimits : public testing::Test {
 protected:
  QueryLimits() {
    site.provision("acme", 2);
    for (const std::string name : {"acme-0", "acme-1"}) {
      const Json token{
          {"name", name}, {"role", "customer"}, {"customer", name}, {"sha256", security::hash_token(name)}};
      EXPECT_EQ(site.call("POST", "/v1/tokens", token).status, 200);
    }
    leader = site.leader();
  }

  // The answer is filled in when it comes.
  const Response& show(const std::string& token, const std::string& customer,
                       const std::string& what = "routes") {
    Response& response = responses.emplace_back(Response{.status = 0});
    const Request request{.method = "GET",
                          .path = fmt::format("/v1/customers/{}/show/{}", customer, what),
                          .token = token,
                          .abandoned = hung_up};
    site.machine(leader).post([this, request, &response] {
      dynamic_cast<Controller&>(site.process(leader)).handle(request, [&response](Response given) {
        response = std::move(given);
      });
    });
    site.run_for(2ms);
    return response;
  }

  int answered_of_a_flood(Duration lasting) {
    responses.clear();
    for (const Time end = site.timeline.now() + lasting; site.timeline.now() < end;) show("acme-0", "acme-0");
    site.run_for(10ms);
    return static_cast<int>(std::ranges::count(responses, 200, &Response::status));
  }

  std::deque<Response> responses;
  TestSite site{{.admin_token = "admin"}};
  std::string leader;
  std::shared_ptr<std::atomic<bool>> hung_up = std::make_shared<std::atomic<bool>>();
};

TEST_F(QueryLimits, ATokenThatFloodsIsToldSoAndOthersAreServed) {
  EXPECT_NEAR(answered_of_a_flood(4s), 50 * (4 + 2), 5);
  const auto refusal = std::ranges::find(responses, 429, &Response::status);
  ASSERT_NE(refusal, responses.end());
  EXPECT_THAT(refusal->body, HasSubstr("token acme-0 may make 50 requests a second"));
  const Response& neighbours = show("acme-1", "acme-1");
  EXPECT_EQ(site.call("GET", "/v1/customers/acme-0/show/peers").status, 200);
  site.run_for(1s);
  EXPECT_EQ(neighbours.status, 200);
  EXPECT_GT(answered_of_a_flood(20ms), 5);
}

TEST_F(QueryLimits, LargeAnswersCountAsSeveralRequests) {
  site.stage.answer_padding = 256 << 10;
  EXPECT_NEAR(answered_of_a_flood(4s), 50 * (4 + 2) / 5, 8);
}

TEST_F(QueryLimits, OneTokensOpenQueriesLeaveRoomForOthers) {
  site.stage.holds_answers = true;
  answered_of_a_flood(600ms);
  EXPECT_EQ(std::ranges::count(responses, 0, &Response::status), 8);
  const Response& neighbours = show("acme-1", "acme-1");
  const Response& admins = show("admin", "acme-0");
  site.stage.holds_answers = false;
  site.run_for(500ms);
  EXPECT_EQ(neighbours.status, 200);
  EXPECT_EQ(admins.status, 200);
}

TEST_F(QueryLimits, AQueryIsCancelledWhenItTimesOutOrItsClientHangsUp) {
  site.stage.holds_answers = true;
  const Response& response = show("acme-0", "acme-0");
  site.run_for(2s);
  EXPECT_EQ(site.stage.cancelled_queries.size(), 0u);
  site.run_for(2s);
  EXPECT_EQ(site.stage.cancelled_queries.size(), 1u);
  EXPECT_EQ(response.status, 503);

  show("acme-0", "acme-0");
  *hung_up = true;
  site.run_for(200ms);
  EXPECT_EQ(site.stage.cancelled_queries.size(), 2u);
}

TEST_F(QueryLimits, AQueryThatAMoveCutsShortMayBeRepeated) {
  site.stage.holds_answers = true;
  const Response& response = show("acme-0", "acme-0");
  const std::string owner = site.customer("acme-0")["owner"];
  site.post("drain", {owner});
  ASSERT_TRUE(site.drain_becomes("done", {owner}, 2s));
  site.stage.holds_answers = false;
  site.run_for(200ms);
  EXPECT_EQ(response.status, 503);
  EXPECT_THAT(response.body, HasSubstr("has just moved"));
}

TEST_F(QueryLimits, AnAnswerForAnEarlierLeaderReachesNobodyElse) {
  site.stage.holds_answers = true;
  show("admin", "acme-0", "secrets");
  site.replace_leader();
  ASSERT_TRUE(site.settles());
  leader = site.leader();
  const Response& response = show("acme-0", "acme-0", "routes");
  site.stage.holds_answers = false;
  site.run_for(500ms);
  EXPECT_EQ(Json::parse(response.body)["what"], "routes");
}

}  // namespace
}  // namespace perch::controller::test
