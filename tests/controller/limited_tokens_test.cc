// Tokens that only read, and tokens that expire.

#include <gmock/gmock.h>

#include "controller/store/records.h"
#include "security/token.h"
#include "test_site.h"

namespace perch::controller::test {
namespace {

using testing::HasSubstr;
using testing::Not;

class LimitedTokens : public testing::Test {
 protected:
  LimitedTokens() { site.token = "admin"; }

  Answer create(const std::string& name, const char* role, int life_s = 0, const std::string& secret = "") {
    Json body{
        {"name", name}, {"role", role}, {"sha256", security::hash_token(secret.empty() ? name : secret)}};
    if (life_s != 0) body["expires_in_s"] = life_s;
    return site.call("POST", "/v1/tokens", body);
  }

  int status_for(const std::string& token) {
    site.token = token;
    const int status = site.call("GET", "/v1/nodes").status;
    site.token = "admin";
    return status;
  }

  TestSite site{{.admin_token = "admin"}};
};

TEST_F(LimitedTokens, AreWarnedOfAndThenEndUnderAnyLeader) {
  ASSERT_EQ(create("brief", "operator", 100).status, 200);
  EXPECT_EQ(create("never", "operator", -1).status, 400);
  site.replace_leader();
  EXPECT_THAT(site.get("/v1/status").dump(), Not(HasSubstr("token_expiring")));
  ASSERT_TRUE(site.within(100s, [&] { return site.metric(site.leader(), "tokens_expiring") == 1; }));
  EXPECT_THAT(site.get("/v1/status").dump(), HasSubstr("token_expiring"));
  EXPECT_EQ(status_for("brief"), 200);
  site.run_for(11s);
  EXPECT_EQ(status_for("brief"), 401);
  EXPECT_EQ(site.call("POST", "/v1/tokens/brief/reinstate").status, 409);
  EXPECT_EQ(create("brief", "operator").status, 409);
  EXPECT_EQ(create("brief", "operator", 100, "another").status, 200);
  EXPECT_EQ(status_for("another"), 200);
}

TEST_F(LimitedTokens, KeepTheirLimitsThroughARestore) {
  site.provision("acme", 1);
  create("billing", "reader", 1000);
  const Json backup = site.get("/v1/backup");
  site.set_etcd_back_to({});
  site.run_for(10s);
  ASSERT_EQ(site.call("POST", "/v1/restore", backup).status, 200);
  site.run_for(10s);
  const Json restored = site.call("POST", "/v1/tokens/billing/reinstate").body;
  EXPECT_EQ(restored["role"], "reader");
  EXPECT_TRUE(restored.contains("expires_unix_s"));
}

TEST_F(LimitedTokens, DoNotTakeThePlaceOfTheLastAdmin) {
  create("deputy", "admin", 100);
  EXPECT_THAT(site.call("DELETE", "/v1/tokens/admin").message(), HasSubstr("does not expire"));
  EXPECT_EQ(site.call("DELETE", "/v1/tokens/deputy").status, 200);
}

TEST(StoredTokens, AreNobodysToTheLastReleaseIfTheyAreLimited) {
  struct OfLastRelease {
    Principal holder;
    uint64_t era = 0;
    bool revoked = false;
  };
  const auto seen = [](const TokenRecord& token) {
    return decode<OfLastRelease>(encode(token)).value().holder;
  };
  const Principal nobody{"x", Access::customer, CustomerId{}};
  const Principal admin{"x", Access::admin};
  EXPECT_EQ(seen({admin}), admin);
  EXPECT_EQ(seen({.holder = admin, .lifetime = Lifetime{1, 2}}), nobody);
  EXPECT_EQ(seen({.holder = {"x", Access::customer, CustomerId{7}}, .lifetime = Lifetime{1, 2}}), nobody);
  EXPECT_EQ(seen({{"x", Access::reading}}), nobody);
}

}  // namespace
}  // namespace perch::controller::test
