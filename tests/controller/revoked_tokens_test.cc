#include <gmock/gmock.h>

#include "security/token.h"
#include "test_site.h"

namespace perch::controller::test {
namespace {

using testing::HasSubstr;

// Each token is its own name. The controllers' files name "admin".
class RevokedTokens : public testing::Test {
 protected:
  int create(const std::string& name, const std::string& role) {
    const Json token{{"name", name}, {"role", role}, {"sha256", security::hash_token(name)}};
    return site.call("POST", "/v1/tokens", token).status;
  }

  Answer as(const std::string& token, const std::string& method, const std::string& path) {
    const std::string usual = std::exchange(site.token, token);
    Answer answer = site.call(method, path);
    site.token = usual;
    return answer;
  }

  Answer who_is(const std::string& token) { return as(token, "GET", "/v1/whoami"); }

  TestSite site{{.admin_token = "admin"}};
};

TEST_F(RevokedTokens, CannotBeMadeAgainUnderAnyLeader) {
  for (const char* role : {"admin", "operator"}) {
    const std::string name = fmt::format("second-{}", role);
    ASSERT_EQ(create(name, role), 200);
    ASSERT_EQ(site.call("DELETE", "/v1/tokens/" + name).body, (Json{{"deleted", true}}));
    site.replace_leader();
    EXPECT_EQ(create(name, role), 409);
    EXPECT_EQ(site.call("POST", "/v1/tokens/" + name + "/reinstate").status, 404);
    EXPECT_EQ(who_is(name).status, 401);
  }
}

TEST_F(RevokedTokens, OfABackupAreRevokedByItsRestoreAndNotByADryRun) {
  Json backup = site.get("/v1/backup");
  backup["backup"]["revoked_tokens"] = {"no hash"};
  EXPECT_EQ(site.call("POST", "/v1/restore", backup).status, 400);

  backup["backup"]["revoked_tokens"] = {security::hash_token("admin")};
  ASSERT_EQ(site.call("POST", "/v1/restore?dry_run=true", backup).status, 200);
  EXPECT_EQ(who_is("admin").status, 200);
  ASSERT_EQ(site.call("POST", "/v1/restore", backup).status, 200);
  EXPECT_THAT(who_is("admin").message(), HasSubstr("admin_token_sha256"));
}

TEST_F(RevokedTokens, WhoeverRevokesTheOneOfTheNodeFileIsToldSo) {
  ASSERT_EQ(create("second", "admin"), 200);
  EXPECT_EQ(as("second", "DELETE", "/v1/tokens/admin").body["in_node_file"], true);
}

// The files still name the token, and the disks have lost its revocation.
class RevokedTokenOfTheNodeFile : public RevokedTokens {
 protected:
  RevokedTokenOfTheNodeFile() {
    site.provision("old", 1);
    EXPECT_EQ(create("second", "admin"), 200);
    old_disk = site.etcd.list("");
    EXPECT_EQ(as("second", "DELETE", "/v1/tokens/admin").status, 200);
    site.run_for(5ms);
  }

  void restart_nodes() {
    for (const char* role : {"host", "io"}) {
      for (const std::string& name : site.names(role)) {
        site.power_off(name);
        site.start(name);
      }
    }
  }

  Listing old_disk;
};

TEST_F(RevokedTokenOfTheNodeFile, StaysRevokedOnAnOldDisk) {
  site.set_etcd_back_to(old_disk);
  EXPECT_THAT(who_is("admin").message(), HasSubstr("admin_token_sha256"));
}

TEST_F(RevokedTokenOfTheNodeFile, StaysRevokedOnEmptyDisks) {
  site.set_etcd_back_to({});
  EXPECT_EQ(who_is("admin").status, 401);
}

TEST_F(RevokedTokenOfTheNodeFile, IsToldByLaterLeadersToNodesThatHaveRestarted) {
  site.token = "second";
  site.replace_leader();
  restart_nodes();
  site.run_for(2s);
  site.set_etcd_back_to(old_disk);
  EXPECT_EQ(who_is("admin").status, 401);
}

TEST_F(RevokedTokenOfTheNodeFile, MayBeAnyOfManyThatTheFilesNameOnlyFromTheNextRestartOn) {
  site.token = "second";
  for (int n = 0; n < 300; ++n) {
    ASSERT_EQ(create(fmt::format("other-{}", n), "admin"), 200);
    ASSERT_EQ(site.call("DELETE", fmt::format("/v1/tokens/other-{}", n)).status, 200);
    site.run_for(100ms);
  }
  restart_nodes();
  site.run_for(3s);
  for (int n = 0; n < 300; n += 33) {
    site.name_admin_token(fmt::format("other-{}", n));
    site.set_etcd_back_to(old_disk);
    EXPECT_EQ(who_is(fmt::format("other-{}", n)).status, 401) << n;
  }
}

// Requests that waited would fill the token's places, and then have it throttled.
TEST_F(RevokedTokens, WhileTheNodesAreAwaitedARequestIsRefusedAtOnce) {
  site.provision("old", 1);
  site.power_off("io-0");
  site.set_etcd_back_to(site.etcd.list(""));
  for (const std::string& name : site.names("controller")) site.power_off(name);
  for (const std::string& name : site.names("controller")) site.start(name);
  site.run_for(2s);
  EXPECT_THAT(site.call_at("controller-0", "GET", "/v1/ticket").body.dump(), HasSubstr("yet to hear"));
  EXPECT_EQ(site.call("GET", "/v1/ticket").status, 200);
}

TEST_F(RevokedTokenOfTheNodeFile, MakesNoOtherTokenBeforeTheNodesHaveCalled) {
  site.isolate(site.names("controller"));
  site.set_etcd_back_to(old_disk);
  for (const std::string& name : site.names("controller")) site.power_off(name);
  for (const std::string& name : site.names("controller")) site.start(name);
  site.timeline.after(1s, [this] { site.heal(); });
  EXPECT_EQ(create("thief", "admin"), 401);
}

TEST_F(RevokedTokens, TheOneOfTheNodeFileOutlivesLostWritesIfItWasNotRevoked) {
  site.provision("old", 1);
  const Listing old_disk = site.etcd.list("");
  ASSERT_EQ(create("second", "admin"), 200);
  ASSERT_EQ(site.call("DELETE", "/v1/tokens/second").status, 200);
  site.set_etcd_back_to(old_disk);
  EXPECT_EQ(create("third", "admin"), 200);
}

}  // namespace
}  // namespace perch::controller::test
