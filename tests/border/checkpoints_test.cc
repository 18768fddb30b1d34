// A border whose shadow is of another build.

#include <gtest/gtest.h>

#include "sandbox/checkpoint.h"
#include "sites.h"

namespace perch::test {
namespace {

class BordersCheckpoints : public Sites {
 protected:
  Router& border() { return *borders[0]; }

  void follow() {
    give_shadow(&border());
    run_round();
    border().divert_journal = [](const Buffer& /*batch*/) {};
    writer = std::make_unique<sandbox::CheckpointWriter>(now, border().owner());
  }

  size_t send_checkpoint() {
    const Buffer checkpoint = writer->next(now).value().bytes;
    const Result<> applied = reader.apply(now, checkpoint, border().shadow());
    EXPECT_TRUE(applied) << applied.error().message;
    return checkpoint.size();
  }

  void run_with_checkpoints(Duration duration) {
    for (const Time end = now + duration; now < end && !HasFailure(); send_checkpoint()) run_round();
  }

  // Tables, subscriptions and peers come and go.
  void churn() {
    set_routes(west, 6000);
    set_routes(east, 0);
    Router& passer_by = add_office(0, 1);
    run_with_checkpoints(2s);
    passer_by.crash();
    for (const Time end = now + 130s; now < end; send_checkpoint()) run_for(1s);
    set_routes(east, kRoutes);
    set_routes(west, kRoutes);
    run_with_checkpoints(3ms);
  }

  // Replay compares every frame that the two send, and throws if one differs.
  void expect_shadow_to_be_exact() {
    writer.reset();
    border().divert_journal = nullptr;
    run_for(10s);
    border().hand_over(now);
    run_for(20s);
    EXPECT_TRUE(is_whole());
    EXPECT_EQ(seen_outside()["resets"], 0);
    EXPECT_EQ(west->owner().resets(), 0);
  }

  std::unique_ptr<sandbox::CheckpointWriter> writer;
  sandbox::CheckpointReader reader;
};

TEST_F(BordersCheckpoints, KeepACopyExact) {
  follow();
  churn();
  expect_shadow_to_be_exact();
}

TEST_F(BordersCheckpoints, GrowNeitherWithThePeersNorWithTheTableThatChanged) {
  for (uint32_t vpn = 10; vpn < 160; ++vpn) add_office(0, vpn);
  set_routes(stranger, 9000);
  run_for(5s);
  follow();
  send_checkpoint();
  const uint64_t routes = border().owner().summary().routes;
  set_routes(stranger, 9001);
  while (border().shadow().summary().routes == routes && !HasFailure()) {
    run_round();
    EXPECT_LT(send_checkpoint(), 30'000);
  }
}

}  // namespace
}  // namespace perch::test
