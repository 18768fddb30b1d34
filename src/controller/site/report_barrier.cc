#include "controller/site/report_barrier.h"

#include "controller/site/dispatch.h"

namespace perch::controller {
namespace {

// All that any number of readers can add to the leader's work. Beyond it they wait for the routine reports.
constexpr Rate kRequests{.per_s = 1000, .burst = 500ms};

}  // namespace

bool ReportBarrier::poll_site(Time asked_at) {
  const Time now = cell_.now();
  bool has_passed = true;
  for (auto& [name, node] : cell_.fleet.nodes()) has_passed &= poll_node(node, asked_at, now);
  return has_passed;
}

bool ReportBarrier::poll_members(const Customer& customer, Time asked_at) {
  if (!customer.record.term) return true;
  const Time now = cell_.now();
  bool has_passed = true;
  for_each_member(*customer.record.term, [&](const Process& member) {
    if (Node* node = cell_.fleet.find(member.node)) has_passed &= poll_node(*node, asked_at, now);
  });
  return has_passed;
}

Time ReportBarrier::retry_at() const {
  return requests_.is_ready(cell_.now(), kRequests) ? kNever : requests_.ready_at(kRequests);
}

bool ReportBarrier::poll_node(Node& node, Time asked_at, Time now) {
  if (node.reported_after >= asked_at || !node.has_fresh_report(now)) return true;
  // One request is in flight to a node. Readers that arrive meanwhile share the next.
  if (node.report_requested_at <= node.reported_after && requests_.take(now, kRequests)) {
    node.report_requested_at = now;
    proto::FromController message;
    message.mutable_report_request()->set_sent_at_ns(now.time_since_epoch() / 1ns);
    send(cell_, node.stream, message);
  }
  return false;
}

}  // namespace perch::controller
