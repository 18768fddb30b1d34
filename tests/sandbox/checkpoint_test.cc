#include "sandbox/checkpoint.h"

#include <gmock/gmock.h>

#include "net/vpn.h"
#include "sandbox/snapshot.h"

namespace perch::test {
namespace {

// The west's shadow gets checkpoints, and none of the journal.
class Checkpoints : public testing::Test {
 protected:
  Checkpoints() {
    vpn.west.start_shadow(1 << 20);
    vpn.run_round();
    follow();
  }

  void follow() {
    vpn.west.divert_journal = [](const Buffer& /*batch*/) {};
    writer.emplace(vpn.now, vpn.west.owner());
  }

  Buffer next() { return writer.value().next(vpn.now).value().bytes; }

  size_t send_checkpoint() {
    const Buffer checkpoint = next();
    const Result<> applied = reader.apply(vpn.now, checkpoint, vpn.west.shadow());
    EXPECT_TRUE(applied) << applied.error().message;
    return checkpoint.size();
  }

  // Replay compares every frame that the two send, and throws if one differs.
  void expect_shadow_to_be_exact() {
    writer.reset();
    vpn.west.divert_journal = nullptr;
    ASSERT_TRUE(vpn.run_until([&] { return vpn.converged(); }));
    vpn.west.hand_over(vpn.now);
    vpn.run_for(20s);
    EXPECT_TRUE(vpn.converged());
    for (Router& router : vpn.routers) EXPECT_EQ(router.owner().resets(), 0U);
  }

  Vpn vpn{{.routes = 3000}};
  std::optional<sandbox::CheckpointWriter> writer;
  sandbox::CheckpointReader reader;
};

TEST_F(Checkpoints, KeepACopyExactIntoTheMiddleOfItsTables) {
  while (vpn.west.owner().summary().routes < 4000 && !HasFailure()) {
    vpn.run_round();
    send_checkpoint();
    ASSERT_EQ(vpn.west.shadow().summary().routes, vpn.west.owner().summary().routes);
  }
  ASSERT_FALSE(vpn.converged());
  expect_shadow_to_be_exact();
}

TEST_F(Checkpoints, ANewWriterLeadsOnFromWhereTheLastOneStopped) {
  while (!vpn.converged() && !HasFailure()) {
    vpn.run_for(3ms);
    send_checkpoint();
    follow();
  }
  expect_shadow_to_be_exact();
}

TEST_F(Checkpoints, CarryOnlyWhatHasChangedOfTableAndConfig) {
  ASSERT_TRUE(vpn.run_until([&] { return vpn.converged(); }));
  vpn.run_for(1s);
  EXPECT_GT(send_checkpoint(), 15'000U);
  vpn.run_for(5s);
  EXPECT_LT(send_checkpoint(), 8000U);

  vpn.west.configure(vpn.now, [](config::Customer& customer) { customer.max_paths = 4; });
  vpn.run_round();
  send_checkpoint();
  EXPECT_EQ(vpn.west.shadow().config().outline().customer.max_paths, 4);
  expect_shadow_to_be_exact();
}

TEST_F(Checkpoints, OneThatIsDamagedChangesNothing) {
  vpn.run_for(20ms);
  const Buffer sound = next();
  Buffer damaged = sound;
  ++damaged[damaged.size() / 2];
  EXPECT_FALSE(reader.apply(vpn.now, damaged, vpn.west.shadow()));
  ASSERT_TRUE(reader.apply(vpn.now, sound, vpn.west.shadow()));
  expect_shadow_to_be_exact();
}

TEST(Snapshot, StateOfALaterReleaseIsRefusedUnlessItIsBlank) {
  const auto config = std::make_shared<const config::Packed>(Vpn::provider_edge(0, {}));
  const auto restore_with = [&](uint8_t key, uint8_t value) {
    sandbox::Sandbox::State source(config, {}, 1);
    sandbox::Snapshot snapshot = sandbox::Snapshot::of(sandbox::kBirth, source);
    append(snapshot.state, std::array{key, value});
    sandbox::Sandbox::State target(config, std::move(source.control.table()), 0);
    return sandbox::Snapshot::restore({}, snapshot.state, snapshot.attachments, target);
  };
  constexpr uint8_t kField15 = 15 << 3;
  EXPECT_TRUE(restore_with(kField15, 0));
  EXPECT_THAT(restore_with(kField15 | archive_detail::kCriticalBit, 1).error().message,
              testing::HasSubstr("this build lacks field 15"));
}

}  // namespace
}  // namespace perch::test
