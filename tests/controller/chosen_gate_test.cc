// A gate that the operator has chosen stays for the racks that the operator chose it with, and no others.

#include <gtest/gtest.h>

#include "test_site.h"

namespace perch::controller::test {
namespace {

class ChosenGate : public testing::Test, protected TestSite {
 protected:
  ChosenGate() : TestSite({.io_nodes = 3, .hosts = 3, .racks = 3}) { provision("c", 1); }

  std::string seat(const char* name) { return customer("c-0")[name]; }
  char rack_of(const char* name) { return seat(name).back(); }

  void move_to(const std::string& node) {
    ASSERT_EQ(move("c-0", node).status, 200);
    run_for(20s);
  }
};

TEST_F(ChosenGate, MakesWayForAnOwnerThatADrainHasPutInItsRack) {
  move_to(seat("gate"));
  const std::string owner = seat("owner");
  const std::string shadow = seat("shadow");
  for (const std::string& host : {owner, shadow}) {
    post("drain", {host});
    ASSERT_TRUE(drain_becomes("done", {host}));
    post("undrain", {host});
    run_for(20s);
    EXPECT_EQ((std::set{rack_of("gate"), rack_of("owner"), rack_of("shadow")}.size()), 3);
  }
}

TEST_F(ChosenGate, StaysInTheRackOfAnOwnerThatTheOperatorHasPutThere) {
  const std::string gate = seat("gate");
  move_to(gate);
  move_to(std::string("host-") + gate.back());
  EXPECT_EQ(seat("gate"), gate);
  EXPECT_EQ(rack_of("owner"), gate.back());
}

}  // namespace
}  // namespace perch::controller::test
