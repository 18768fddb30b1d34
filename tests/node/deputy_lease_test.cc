// A gate's deputy asks for renewals, and copies those that are genuine.

#include "node/deputy_lease.h"

#include <gtest/gtest.h>

#include "fabric_fixture.h"

namespace perch::node {
namespace {

class DeputysRenewal : public FabricTest {
 protected:
  DeputysRenewal() {
    lease->ask_until(kNever);
    gate.fabric.let_deputy_renew(lease);
    run_for(50ms);
  }

  // The gate's own thread does not run. Returns the host's answer, if any.
  Buffer ask() {
    host.network.time = gate.network.time += runtime::BusyNotices::kInterval;
    host.network.sent.clear();
    gate.network.notices->write(gate.network.time, [&](const Datagram& notice) {
      host.fabric.receive(host.network.time, {gate.self.endpoint, notice.bytes});
    });
    return host.network.sent.empty() ? Buffer{} : host.network.sent.back().bytes;
  }

  void read(Bytes answer) { gate.network.notices->read(gate.network.time, {host.self.endpoint, answer}); }

  std::vector<wire::LeaseRenewal> copied;
  std::shared_ptr<DeputyLease> lease = std::make_shared<DeputyLease>(
      [this](Incarnation /*grantor*/, const wire::LeaseRenewal& renewal) { copied.push_back(renewal); });
};

TEST_F(DeputysRenewal, RunsFromTheNoticeAndIsWaitedOutByItsGrantor) {
  const Buffer answer = ask();
  const Time ends_at = gate.network.time + ownership::kLease;
  const uint32_t generation = host.fabric.lease_generation(gate.self.incarnation);
  gate.network.time += 30ms;
  read(answer);
  ASSERT_EQ(copied.size(), 1u);
  EXPECT_EQ(copied.back(), (wire::LeaseRenewal{generation, ends_at}));
  EXPECT_GT(host.fabric.revoke_leases(gate.self.incarnation, generation), ends_at);
  read(ask());
  EXPECT_GT(copied.back().generation, generation);
}

TEST_F(DeputysRenewal, IsNotCopiedIfAnyByteIsChanged) {
  const Buffer answer = ask();
  ASSERT_FALSE(answer.empty());
  for (size_t i = 0; i < answer.size(); ++i) {
    Buffer forged = answer;
    forged[i] ^= 1;
    read(forged);
    read(Bytes(answer).first(i));
  }
  EXPECT_TRUE(copied.empty());
}

TEST_F(DeputysRenewal, IsGivenOnlyForAsLongAsNoticesExcuse) {
  for (const Time end = gate.network.time + 2900ms; gate.network.time < end;) ASSERT_FALSE(ask().empty());
  gate.network.time += 100ms;
  EXPECT_TRUE(ask().empty());
}

TEST_F(DeputysRenewal, IsNotSentUnasked) {
  lease->ask_until(gate.network.time);
  EXPECT_TRUE(ask().empty());
}

TEST_F(DeputysRenewal, DoesTheLinkNoHarmIfTheGatesOwnThreadReadsIt) {
  gate.fabric.receive(gate.network.time, {host.self.endpoint, ask()});
  run_for(500ms);
  EXPECT_EQ(host_liveness(), ownership::Liveness::up);
}

}  // namespace
}  // namespace perch::node
