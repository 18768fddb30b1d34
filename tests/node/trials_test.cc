// The leader asks a node to test its link to a process that no term of that node has named.

#include "fabric_fixture.h"
#include "node/member.h"

namespace perch::node {
namespace {

class IdleMember final : public Member {
 public:
  IdleMember(const Settings& settings, runtime::Network& network)
      : Member(settings, proto::ROLE_IO, network) {}
  using Member::fabric;

 private:
  void on_bundle(Time /*now*/, const Bundle& /*bundle*/) override {}
  void on_order(Time /*now*/, const proto::FromController& /*order*/) override {}
  void on_peer_message(Time /*now*/, runtime::StreamId /*stream*/, Bytes /*message*/) override {}
  Time work(Time /*now*/, bool /*liveness_changed*/) override { return kNever; }
  void report(Time /*now*/, proto::Report& /*report*/, bool /*all*/) override {}
};

// A gate's word that a process is gone has the leader start that process afresh.
TEST(Trials, NothingSticksThatAnImpostorHasSaidAsTheProcessOnTrial) {
  const ownership::Process on_fabric{"victim", Incarnation{6}, {{6}, 7400}};
  const ownership::Process by_stream{"other", Incarnation{7}, {{7}, 7400}};
  const Endpoint impostor{{5}, 7400};
  Wiretap network;
  IdleMember member({.self = {"gate", Incarnation{1}, {{1}, 7400}}, .controllers = {{{9}, 7400}}}, network);
  member.poll();
  member.fabric().send({"", on_fabric.incarnation, impostor}, CustomerId{1}, ownership::Stopped{});
  member.fabric().declare_gone(on_fabric.incarnation);  // as it can, of a process at its own address

  proto::FromController order;
  order.mutable_lead()->set_generation(1);
  member.on_message(runtime::StreamId{1}, bytes_of(order.SerializeAsString()));
  to_proto(on_fabric, *order.mutable_trials()->add_on_fabric());
  to_proto(by_stream, *order.mutable_trials()->add_hosts());
  member.on_message(runtime::StreamId{1}, bytes_of(order.SerializeAsString()));

  EXPECT_NE(member.fabric().liveness(on_fabric.incarnation), ownership::Liveness::gone);
  EXPECT_FALSE(member.fabric().may_be(on_fabric.incarnation, impostor.address));
  EXPECT_FALSE(member.fabric().may_be(by_stream.incarnation, impostor.address));
}

}  // namespace
}  // namespace perch::node
