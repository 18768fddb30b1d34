#include <set>

#include "base/random.h"
#include "fabric_fixture.h"

namespace perch::node {
namespace {

using ownership::Liveness;

class SealsTest : public FabricTest {
 protected:
  static Buffer bundle(End& from, const ownership::Process& to) {
    from.fabric.send(to, CustomerId{1}, ownership::Stopped{});
    from.fabric.flush();
    return std::exchange(from.network.sent, {}).back().bytes;
  }

  static bool accepts(End& end, const End& from, Bytes bytes) {
    return end.fabric.receive(end.network.time, {from.self.endpoint, bytes}).has_value();
  }

  static void introduce(End& newcomer, End& other) {
    newcomer.network.time = other.network.time;
    accepts(other, newcomer, bundle(newcomer, other.self));
    newcomer.hear(other);
  }

  uint64_t rejected(Rejection why) const { return gate.fabric.rejections()[raw(why)]; }
};

TEST_F(SealsTest, NoBitOfABundleCanBeChanged) {
  const Buffer genuine = bundle(host, gate.self);
  for (size_t bit = 0; bit < 8 * genuine.size(); ++bit) {
    Buffer forged = genuine;
    forged[bit / 8] ^= 1 << bit % 8;
    EXPECT_FALSE(accepts(gate, host, forged)) << bit;
  }
  EXPECT_TRUE(accepts(gate, host, genuine));
}

TEST_F(SealsTest, BundlesMayBeReorderedButNotRepeated) {
  const Buffer first = bundle(host, gate.self);
  const Buffer second = bundle(host, gate.self);
  EXPECT_TRUE(accepts(gate, host, second));
  EXPECT_TRUE(accepts(gate, host, first));
  EXPECT_FALSE(accepts(gate, host, first));
  EXPECT_FALSE(accepts(gate, host, second));
  EXPECT_EQ(rejected(Rejection::replayed), 2);
}

TEST_F(SealsTest, ABundleCannotBeReplayedAfterItsLinkIsForgotten) {
  const Buffer old = bundle(host, gate.self);
  EXPECT_TRUE(accepts(gate, host, old));
  watch.reset();
  run_for(15s);
  EXPECT_FALSE(accepts(gate, host, old));
  EXPECT_TRUE(accepts(gate, host, bundle(host, gate.self)));
}

TEST_F(SealsTest, ABundleCannotBeReplayedToALaterProcessOrTurnedRound) {
  const Buffer old = bundle(host, gate.self);
  End restarted(7, 1, gate.credentials);
  introduce(restarted, host);
  EXPECT_FALSE(accepts(restarted, host, old));
  EXPECT_FALSE(accepts(host, gate, old));
}

TEST_F(SealsTest, AForgedQuestionGetsNoWordThatAProcessIsGone) {
  Buffer forged(wire::FabricHeader::kBytes);
  Writer out(forged);
  wire::write(out, {wire::BundleKind::watching, gate.self.incarnation, Incarnation{99}});
  accepts(host, gate, forged);
  host.fabric.flush();
  for (const auto& sent : host.network.sent) {
    Reader in(sent.bytes);
    EXPECT_NE(wire::read_fabric_header(in)->kind, wire::BundleKind::gone);
  }
}

TEST_F(SealsTest, OnlyTheNodeAtItsAddressCanSayThatAProcessIsGone) {
  End other(5, 5, NodeRole::host);
  introduce(other, gate);
  Seals seals(other.self.incarnation, other.self.endpoint, other.credentials);
  ASSERT_TRUE(seals.meet(other.network.time, {1}, gate.credentials->certificate()));
  Buffer gone(wire::FabricHeader::kBytes + 10);
  Writer out(gone);
  wire::write(out, {wire::BundleKind::gone, other.self.incarnation, gate.self.incarnation});
  out.u64(raw(host.self.incarnation));
  out.u16(host.self.endpoint.port);
  ASSERT_TRUE(seals.seal(other.network.time, gate.self.endpoint, gone));

  accepts(gate, other, gone);
  EXPECT_EQ(rejected(Rejection::bad_seal), 0);
  accepts(gate, host, gone);
  EXPECT_EQ(rejected(Rejection::bad_seal), 1);
  EXPECT_EQ(host_liveness(), Liveness::up);
}

TEST_F(SealsTest, AQuestionDivertedToAnotherProcessOfTheSameNodeProvesNothing) {
  End solo(8, 2, host.credentials, 7401);
  gate.network.time += 10ms;
  introduce(solo, gate);
  gate.network.time = solo.network.time += 10ms;
  accepts(solo, gate, bundle(gate, host.self));
  EXPECT_EQ(solo.fabric.rejections()[raw(Rejection::bad_seal)], 1);

  // Nor does a true answer of that process, to a question that was sent to its port.
  solo.network.sent.clear();
  End asker(9, 3, NodeRole::io);
  asker.network.time = gate.network.time;
  introduce(solo, asker);
  accepts(solo, asker, bundle(asker, {"node", host.self.incarnation, solo.self.endpoint}));
  solo.fabric.flush();
  ASSERT_EQ(solo.network.sent.size(), 1);
  const Watch watched = asker.fabric.watch(host.self);
  accepts(asker, solo, solo.network.sent[0].bytes);
  accepts(asker, host, solo.network.sent[0].bytes);
  EXPECT_EQ(asker.fabric.rejections()[raw(Rejection::bad_seal)], 1);
  EXPECT_NE(asker.fabric.liveness(host.self.incarnation), Liveness::gone);
  EXPECT_EQ(host_liveness(), Liveness::up);
}

TEST_F(SealsTest, AHostCannotSpeakAsAnother) {
  End impostor(raw(host.self.incarnation), 5, NodeRole::host);
  introduce(impostor, gate);
  EXPECT_FALSE(accepts(gate, impostor, bundle(impostor, gate.self)));
  EXPECT_FALSE(accepts(gate, host, bundle(impostor, gate.self)));
}

TEST_F(SealsTest, WhatAnImpostorSaidBeforeTheLeaderNamedAProcessDoesNotStick) {
  const ownership::Process victim{"victim", Incarnation{6}, {{6}, 7400}};
  End impostor(6, 5, NodeRole::host);
  introduce(impostor, gate);
  EXPECT_TRUE(accepts(gate, impostor, bundle(impostor, gate.self)));
  gate.fabric.declare_gone(victim.incarnation);  // as it can, of a process at its own address

  gate.fabric.vouch(victim.incarnation, victim.endpoint);
  EXPECT_EQ(gate.fabric.liveness(victim.incarnation), Liveness::doubted);
  EXPECT_FALSE(accepts(gate, impostor, bundle(impostor, gate.self)));
}

TEST_F(SealsTest, ACertificateForAnotherSiteAddressOrRoleOpensNothing) {
  const auto elsewhere = security::Authority::create("test");
  for (const auto& credentials : {test::credentials_for({"a", NodeRole::host, {5}}, elsewhere),
                                  test::credentials_for({"a", NodeRole::host, {6}}),
                                  test::credentials_for({"a", NodeRole::controller, {5}})}) {
    End stranger(5, 5, credentials);
    EXPECT_FALSE(accepts(gate, stranger, bundle(stranger, gate.self)));
    EXPECT_TRUE(gate.network.sent.empty());
  }
  EXPECT_EQ(rejected(Rejection::bad_certificate), 2);
  EXPECT_EQ(rejected(Rejection::wrong_role), 1);
}

TEST_F(SealsTest, AStrangersCertificatesKeepNoNodeFromBeingMet) {
  End stranger(5, 5, test::credentials_for({"a", NodeRole::host, {5}}, security::Authority::create("test")));
  const Buffer hello = bundle(stranger, gate.self);
  for (int sent = 0; sent < 4000; ++sent) {
    gate.network.time += 500us;
    accepts(gate, stranger, hello);
  }
  EXPECT_LT(rejected(Rejection::bad_certificate), 400);

  End newcomer(6, 6, NodeRole::host);
  introduce(newcomer, gate);
  EXPECT_TRUE(accepts(gate, newcomer, bundle(newcomer, gate.self)));
}

TEST_F(SealsTest, ReplayingAnOldCertificateDisturbsNothing) {
  End former(4, 2, NodeRole::host);
  accepts(gate, former, bundle(former, gate.self));
  run_for(1s);
  EXPECT_EQ(host_liveness(), Liveness::up);
  EXPECT_EQ(rejected(Rejection::bad_seal), 0);
}

TEST(ReplayWindow, AgreesWithRememberingEverything) {
  Random random{1};
  ReplayWindow window;
  std::set<uint64_t> seen{20'000};
  ASSERT_TRUE(window.admit(20'000));
  for (int i = 0; i < 200'000; ++i) {
    const uint64_t highest = *seen.rbegin();
    const uint64_t sequence =
        random.chance(0.001) ? highest + random.below(10'000) : highest + 50 - random.below(5000);
    ASSERT_EQ(window.admit(sequence),
              sequence + ReplayWindow::kSize > highest && seen.insert(sequence).second);
  }
}

}  // namespace
}  // namespace perch::node
