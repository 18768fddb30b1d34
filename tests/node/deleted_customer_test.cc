#include <gmock/gmock.h>

#include "base/metrics.h"
#include "gate_and_host.h"

namespace perch::node {
namespace {

// A sandbox that has begun to serve announces itself.
bool sends_to_switch(GateAndHost& site) {
  bool has_sent = false;
  for (int round = 0; round < 100; ++round) {
    site.run_round();
    site.gate.node->poll();
    has_sent |=
        std::ranges::count(site.gate.network.sent, runtime::Socket::outside, &Wiretap::Sent::socket) != 0;
  }
  return has_sent;
}

void tell_gate(GateAndHost& site, const proto::FromController& order) {
  site.gate.node->on_message(runtime::StreamId{1}, bytes_of(order.SerializeAsString()));
}

// As after a restore, with an owner that never heard of the deletion.
TEST(Gate, DoesNotRunTheLastTermOfAForgottenCustomerAgain) {
  GateAndHost control(/*host_owns=*/true);
  ASSERT_TRUE(sends_to_switch(control));

  GateAndHost site(/*host_owns=*/true);
  proto::FromController order;
  order.mutable_release()->set_customer(raw(GateAndHost::kCustomer));
  order.mutable_release()->set_deleted(true);
  tell_gate(site, order);
  order.mutable_forget()->add_customers(raw(GateAndHost::kCustomer));
  tell_gate(site, order);
  Metrics metrics;
  site.gate.node->measure(metrics);
  ASSERT_THAT(metrics.print("io"), testing::HasSubstr("former_customers{node=\"io\"} 0\n"));

  site.assign(/*host_owns=*/true);
  EXPECT_FALSE(sends_to_switch(site));
}

}  // namespace
}  // namespace perch::node
