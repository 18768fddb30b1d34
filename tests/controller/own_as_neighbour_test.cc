// Sessions with customers are eBGP, so a neighbour in the site's own AS is refused, unless it is there
// already.

#include "test_site.h"

namespace perch::controller::test {
namespace {

Json with_neighbour(Json neighbour) {
  neighbour["address"] = "10.0.0.2";
  return customer_config("acme", 1000, {{"neighbours", {neighbour}}});
}

void expect_refusal_at(const Answer& answer, const std::string& path) {
  EXPECT_NE(answer.status, 200);
  EXPECT_NE(answer.body.dump().find(path), std::string::npos) << answer.body;
  EXPECT_NE(answer.body.dump().find("is the site's own AS"), std::string::npos) << answer.body;
}

TEST(NeighbourInOurAs, IsRefusedUnlessLocalAsMakesTheSessionExternal) {
  TestSite site({.io_nodes = 0, .hosts = 0});
  expect_refusal_at(site.apply({with_neighbour({{"asn", 64500}})}), "customers[0].neighbours[0].asn");
  EXPECT_EQ(site.apply({with_neighbour({{"asn", 64500}, {"local_as", 64999}})}).status, 200);
  expect_refusal_at(site.apply({with_neighbour({{"asn", 64500}})}), "customers[0].neighbours[0].asn");
}

TEST(NeighbourInOurAs, CannotComeOfChangingTheSitesAs) {
  TestSite site({.io_nodes = 0, .hosts = 0});
  ASSERT_EQ(site.apply({with_neighbour({{"asn", 65001}})}).status, 200);
  Json renumbered = site_config();
  renumbered["asn"] = 65001;
  expect_refusal_at(site.call("POST", "/v1/apply", {{"site", renumbered}}), "site.asn");
}

TEST(NeighbourInOurAs, IsRestoredFromABackupAndBlocksNeitherOtherChangesNorARollback) {
  Json backup;
  {
    TestSite lost({.io_nodes = 0, .hosts = 0});
    ASSERT_EQ(lost.apply({with_neighbour({{"asn", 65001}})}).status, 200);
    backup = lost.get("/v1/backup");
    backup["customers"][0]["neighbours"][0]["asn"] = 64500;
  }
  TestSite site({.io_nodes = 0, .hosts = 0});
  const Answer restored = site.call("POST", "/v1/restore", backup);
  ASSERT_EQ(restored.status, 200) << restored.body;
  const Answer changed = site.apply({with_neighbour({{"asn", 64500}, {"hold_s", 30}})});
  ASSERT_EQ(changed.status, 200) << changed.body;
  ASSERT_EQ(site.apply({with_neighbour({{"asn", 65001}})}).status, 200);
  EXPECT_EQ(site.call("POST", "/v1/rollback", {{"to", changed.body["revision"]}}).status, 200);
}

}  // namespace
}  // namespace perch::controller::test
