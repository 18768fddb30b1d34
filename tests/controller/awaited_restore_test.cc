// The controllers start on empty disks, while the other nodes run on.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "test_site.h"

namespace perch::controller::test {
namespace {

using testing::HasSubstr;

void empty_disks(TestSite& site) {
  site.replace_leader();
  site.run_for(5s);
  site.set_etcd_back_to({});
  site.run_for(10s);
}

Json other_config() { return {{"site", site_config()}, {"customers", {customer_config("bakery", 2)}}}; }

TEST(AwaitedRestore, RefusesAPlainApplyAndWhateverWouldDenyItsCustomers) {
  TestSite site;
  site.provision("c", 2);
  empty_disks(site);
  for (const Answer& answer :
       {site.call("GET", "/v1/site"), site.call("GET", "/v1/placements"),
        site.call("GET", "/v1/customers/c-0/show/circuits"), site.move("c-0", "host-3"),
        site.post("drain", {"host-3"}), site.call("POST", "/v1/apply", other_config())})
    EXPECT_THAT(answer.body.dump(), HasSubstr("perch restore"));
  site.run_for(10s);
  EXPECT_EQ(site.served(), 2);
}

TEST(AwaitedRestore, CanBeGivenUp) {
  for (const std::string flag : {"prune", "force"}) {
    TestSite site;
    site.provision("c", 2);
    empty_disks(site);
    EXPECT_EQ(site.call("POST", "/v1/apply?" + flag + "=true", other_config()).status, 200);
  }
}

TEST(AwaitedRestore, IsInTheStatusOfALeaderThatHearsNoIoNode) {
  TestSite site;
  site.provision("c", 2);
  empty_disks(site);
  for (const std::string& name : site.names("io")) site.power_off(name);
  site.replace_leader();
  site.run_for(5s);
  EXPECT_THAT(site.get("/v1/status").dump(), HasSubstr("config_lost"));
}

TEST(AwaitedRestore, IsNotAskedOfASiteThatHadNoCustomer) {
  TestSite site;
  empty_disks(site);
  EXPECT_EQ(site.call("GET", "/v1/customers").status, 200);
  EXPECT_EQ(site.call("POST", "/v1/apply", other_config()).status, 200);
}

}  // namespace
}  // namespace perch::controller::test
