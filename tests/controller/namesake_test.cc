// Two machines call under one name, from different addresses.

#include "test_site.h"

namespace perch::controller::test {
namespace {

TEST(Namesake, DoesNotTakeTheNameByCallingANewLeaderFirst) {
  TestSite site({.controllers = 1});
  site.provision("c", 8);
  const Json address = site.node("host-0")["address"];
  site.start_namesake("host-0");
  site.power_off("controller-0");
  site.cut({"controller-0"}, {"host-0"});
  site.start("controller-0");
  ASSERT_TRUE(site.within(20s, [&] { return site.node("host-1")["state"] == "up"; }));
  site.run_for(500ms);
  site.heal();

  EXPECT_TRUE(site.settles());
  EXPECT_EQ(site.node("host-0")["address"], address);
}

TEST(Namesake, DoesNotTakeTheNameOfAStalledNodeThatIsStillInATerm) {
  TestSite site({.hosts = 1});
  ASSERT_EQ(site.apply({customer_config("acme", 7)}).status, 200);
  ASSERT_TRUE(site.within(10s, [&] { return site.served() == 1; }));
  const Json address = site.node("host-0")["address"];
  site.start_namesake("host-0");
  site.run_for(3s);
  site.machine("host-0").pause();
  site.run_for(4s);
  site.machine("host-0").resume();
  site.run_for(5s);

  EXPECT_EQ(site.node("host-0")["address"], address);
}

TEST(Namesake, TakesTheNameOfAMachineThatIsOff) {
  TestSite site;
  site.provision("c", 8);
  const Json address = site.node("host-0")["address"];
  site.power_off("host-0");
  site.start_namesake("host-0");

  EXPECT_TRUE(site.within(10s, [&] { return site.node("host-0")["address"] != address; }));
}

}  // namespace
}  // namespace perch::controller::test
