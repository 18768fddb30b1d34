// A site with one undrained I/O node can give no customer a standby.

#include "../known_bug.h"
#include "test_site.h"

namespace perch::controller::test {
namespace {

TEST(LoneGate, IsNotCalledProtection) {
  const KnownBug bug("P3");
  TestSite site;
  site.provision("acme", 1);
  site.post("drain", {"io-1"});
  ASSERT_TRUE(site.drain_becomes("done", {"io-1"}));
  site.power_off("io-1");
  site.run_for(3s);
  EXPECT_EQ(site.customer("acme-0")["protected"], false) << "the loss of io-0 would end every session";
}

}  // namespace
}  // namespace perch::controller::test
