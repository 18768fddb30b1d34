// A host that has no part in a customer reports on it.

#include "test_site.h"

namespace perch::controller::test {
namespace {

// Repeats one report, far more often than the members can contradict it.
class Bystander final : public runtime::Node {
 public:
  Bystander(sim::Machine& machine, const std::vector<Endpoint>& controllers, proto::Report report)
      : machine_(machine), link_(hello_of(machine), controllers, machine), report_(std::move(report)) {}

  void on_message(runtime::StreamId stream, Bytes message) override { link_.on_message(stream, message); }

  void on_closed(runtime::StreamId stream, runtime::CloseReason /*reason*/) override {
    link_.on_closed(machine_.now(), stream);
  }

  Time poll() override {
    if (link_.can_send()) {
      report_.set_complete(link_.take_new_leader());
      link_.send_report(report_);
    }
    return std::min(link_.poll(machine_.now()), machine_.now() + 1ms);
  }

 private:
  static proto::Hello hello_of(const sim::Machine& machine) {
    proto::Hello hello;
    to_proto(Process{machine.name(), Incarnation{7}, {machine.address(), sim::kFabricPort}},
             *hello.mutable_process());
    hello.set_role(proto::ROLE_HOST);
    return hello;
  }

  sim::Machine& machine_;
  node::ControllerLink link_;
  proto::Report report_;
};

class BystandersReport : public testing::Test {
 protected:
  BystandersReport() {
    site.provision("victim", 1);
    before = site.customer("victim-0");
  }

  proto::ReplicaReport& add_replica() {
    proto::ReplicaReport& replica = *report.add_replicas();
    replica.set_customer(before["id"]);
    return replica;
  }

  void expect_that_it_changes_nothing() {
    std::vector<Endpoint> controllers;
    for (const std::string& name : site.names("controller"))
      controllers.push_back({site.machine(name).address(), sim::kFabricPort});
    sim::Machine stolen(
        "stolen", {0x0a0000fe}, site.timeline, site.underlay, 0s, 0,
        [&](sim::Machine& machine) { return std::make_unique<Bystander>(machine, controllers, report); });
    stolen.start();
    site.run_for(5s);
    const Json after = site.customer("victim-0");
    for (const char* key : {"epoch", "owner", "shadow", "gate", "standby", "protected"})
      EXPECT_EQ(after[key], before[key]) << key;
    stolen.power_off();
  }

  TestSite site;
  Json before;
  proto::Report report;
};

TEST_F(BystandersReport, ThatItServesIsNotBelieved) {
  proto::ReplicaReport& replica = add_replica();
  replica.set_state(proto::ReplicaReport::STATE_SERVING);
  replica.set_epoch(before["epoch"].get<uint32_t>() + 1);
  expect_that_it_changes_nothing();
}

TEST_F(BystandersReport, OfAHugeCopyCostsNoShadow) {
  add_replica().set_memory_bytes(uint64_t{1} << 40);
  expect_that_it_changes_nothing();
}

TEST_F(BystandersReport, ThatRunningMembersAreGoneIsNotBelieved) {
  for (const char* seat : {"owner", "shadow", "gate"}) {
    proto::Silence& silence = *report.add_silences();
    silence.set_incarnation(raw(site.scripted(before[seat])->self().incarnation));
    silence.set_gone(true);
  }
  expect_that_it_changes_nothing();
}

}  // namespace
}  // namespace perch::controller::test
