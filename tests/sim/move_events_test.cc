// What the leader's events say of a move.

#include "seats_fixture.h"

namespace perch::sim {
namespace {

using MoveEvents = SeatsTest;

// The gate may report that it has left the old term, and then be overtaken by the new owner's report.
TEST_F(MoveEvents, GiveThePauseOfEveryHandover) {
  constexpr int kMoves = 10;
  start_customers();
  for (int move = 0; move < kMoves; ++move) {
    const std::string target = spare(site.hosts()).name();
    call("POST", customer + "/move", {{"to", target}});
    ASSERT_TRUE(becomes(customer, "/owner", target));
    timeline.run_for(1s);
  }
  int with_pause = 0;
  const Json events = get("events")["events"];
  for (const Json& event : events)
    with_pause += event["kind"] == "moved" && event["what"] == "owner" && event.value("pause_s", 0.0) > 0;
  EXPECT_EQ(with_pause, kMoves);
}

}  // namespace
}  // namespace perch::sim
