#include "controller/store/records.h"
#include "test_site.h"

namespace perch::controller::test {
namespace {

TEST(StaleLoad, ANewLeaderDoesNotGoOnFromAStateThatIsOlderThanItsElection) {
  TestSite site;
  site.provision("early", 1);
  const Listing stale = site.etcd.list(keys::kState);
  Json changed = site_config();
  changed["hold_s"] = 77;
  ASSERT_EQ(site.call("POST", "/v1/apply", {{"site", changed}}).status, 200);

  site.etcd.stale_reads[keys::kState] = stale;
  site.replace_leader();
  ASSERT_TRUE(site.etcd.stale_reads.empty());
  ASSERT_TRUE(site.settles());
  EXPECT_EQ(site.get("/v1/site")["config"]["hold_s"], 77);
}

}  // namespace
}  // namespace perch::controller::test
