// A circuit is removed, with the neighbour on it. That router must be told, or it keeps the customer's routes
// until its timers run out.

#include "seats_fixture.h"

namespace perch::sim {
namespace {

class RemovedCircuit : public SeatsTest {
 protected:
  // Returns the circuit.
  Json remove_last_circuit(const std::function<void()>& just_before = [] {}) {
    Json config = get(customer)["config"];
    const Json circuit = config["circuits"].back();
    config["circuits"].erase(config["circuits"].size() - 1);
    config["neighbours"].erase(config["neighbours"].size() - 1);
    just_before();
    const Json answer = call("POST", "apply", {{"customers", {config}}});
    EXPECT_FALSE(answer.contains("error")) << answer;
    return circuit;
  }
};

TEST_F(RemovedCircuit, ItsRouterIsSentACease) {
  start_customers();
  const uint64_t before = outside.shard().progress().established;
  remove_last_circuit();
  timeline.run_for(500ms);
  EXPECT_EQ(outside.shard().progress().established, before - 1);
}

TEST_F(RemovedCircuit, ASecondOneHasItsOwnTime) {
  start_customers();
  const uint64_t before = outside.shard().progress().established;
  Machine& owner = holder_of("owner");
  remove_last_circuit();
  timeline.run_for(800ms);
  remove_last_circuit([&] { owner.pause(); });
  timeline.run_for(300ms);
  owner.resume();
  timeline.run_for(500ms);
  EXPECT_EQ(outside.shard().progress().established, before - 2);
}

using RemovedSwitch = SeatsTest;

TEST_F(RemovedSwitch, TheReflectorBehindItIsSentACease) {
  start_customers();
  const uint64_t before = outside.shard().progress().established;
  Json config = get("config")["site"];
  for (Json* list : {&config["reflectors"], &config["core"]["gateways"], &config["core"]["switches"]}) {
    ASSERT_EQ(list->size(), 2u);
    list->erase(1);
  }
  const Json answer = call("POST", "apply", {{"site", config}});
  EXPECT_FALSE(answer.contains("error")) << answer;
  timeline.run_for(500ms);
  EXPECT_EQ(outside.shard().progress().established, before - 1);
}

TEST_F(RemovedCircuit, ItsVniIsAnothersOnlyWhenTheGateHasClosedIt) {
  start_customers();
  const Time removed_at = timeline.now();
  const Json circuit = remove_last_circuit();
  const Json answer = call("POST", "apply", {{"customers", {{{"name", "heir"}, {"circuits", {circuit}}}}}});
  EXPECT_EQ(answer["created"], Json({"heir"})) << answer;
  EXPECT_GE(timeline.now() - removed_at, 1s);
}

}  // namespace
}  // namespace perch::sim
