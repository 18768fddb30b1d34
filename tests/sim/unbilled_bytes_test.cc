// A billing system reads the counters now and then, and adds up what has grown.

#include "../known_bug.h"
#include "seats_fixture.h"

namespace perch::sim {
namespace {

class BilledBytes : public SeatsTest {
 protected:
  Json first_circuit() { return get(customer + "/show/circuits").at("circuits").at(0); }
};

TEST_F(BilledBytes, IncludeThoseOfTheHalfMinuteBeforeAGatesCrash) {
  const KnownBug bug("KN5", "never billed");
  start_customers();
  timeline.run_for(30s);
  const uint64_t carried = first_circuit().at("received_bytes");
  ASSERT_GT(carried, 0u);
  outside.shard().stop_load(timeline.now());
  timeline.run_for(10s);
  holder_of("gate").power_off();
  timeline.run_for(5s);
  EXPECT_GE(first_circuit().at("received_bytes").get<uint64_t>(), carried) << "the rest is never billed";
}

}  // namespace
}  // namespace perch::sim
