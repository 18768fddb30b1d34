#include "host/session_log.h"

#include <spdlog/spdlog.h>

#include "bgp/history.h"

namespace perch::host {
namespace {

// A thousand sessions may come up at once, each with BFD.
constexpr Rate kLinesOfACustomer{5, 400s};
// Peers choose how often their sessions change. These two bound what that costs the leader.
constexpr Duration kReportInterval = 1s;
constexpr int kCustomersInReport = 32;

}  // namespace

void SessionLog::follow(Time now, CustomerId customer, const Replica& replica) {
  if (replica.sandbox() == nullptr) return;
  const uint64_t last = replica.sandbox()->session_history().last_sequence();
  Cursor& cursor = cursors_[customer];
  const bool was_owner = std::exchange(cursor.is_owner, replica.is_owner());
  if (cursor.is_owner && !was_owner) cursor.reported = 0;
  if (cursor.is_owner && cursor.reported != last) enqueue(customer, cursor);
  if ((cursor.is_owner || was_owner) && cursor.logged != last) log_changes(now, *replica.sandbox(), cursor);
  cursor.logged = last;
}

void SessionLog::forget(CustomerId customer) {
  cursors_.erase(customer);
  std::erase(unreported_, customer);
}

void SessionLog::enqueue(CustomerId customer, Cursor& cursor) {
  if (!cursor.is_queued) unreported_.push_back(customer);
  cursor.is_queued = true;
}

void SessionLog::log_changes(Time now, const sandbox::Sandbox& sandbox, Cursor& cursor) {
  const std::string& customer = sandbox.config().outline().customer.name;
  for (const bgp::SessionChange* change : sandbox.session_history().since(cursor.logged)) {
    if (!cursor.lines.take(now, kLinesOfACustomer)) {
      ++cursor.unlogged_count;
      continue;
    }
    std::string rest;
    if (change->initiator != bgp::Initiator::none)
      rest = fmt::format(" by={} cause={:?}", name_of(change->initiator), *change->reason);
    if (cursor.unlogged_count != 0) rest += fmt::format(" left_out_before={}", cursor.unlogged_count);
    cursor.unlogged_count = 0;
    spdlog::info("event={} customer={} peer={}{}", name_of(change->kind), customer, change->peer, rest);
  }
}

void SessionLog::report(Time now, proto::Report& report) {
  if (report.complete()) {
    for (const CustomerId customer : replicas_.ids()) {
      Cursor& cursor = cursors_[customer];
      cursor.leader_lacks_all = true;
      enqueue(customer, cursor);
    }
  }
  std::erase_if(unreported_, [&](CustomerId customer) {
    Cursor& cursor = cursors_.at(customer);
    if (report.session_events_size() == kCustomersInReport || now < cursor.may_report_at) return false;
    cursor.is_queued = false;
    const sandbox::Sandbox* sandbox = replicas_.find(customer)->sandbox();
    if (!cursor.is_owner || sandbox == nullptr) return true;
    proto::SessionEvents& events = *report.add_session_events();
    events.set_customer(raw(customer));
    write_digest(now, *sandbox, cursor, events);
    return true;
  });
}

void SessionLog::write_digest(Time now, const sandbox::Sandbox& sandbox, Cursor& cursor,
                              proto::SessionEvents& out) {
  for (const bgp::ChangeGroup& group : sandbox.session_history().digest()) {
    const bool is_repeated = group.last_sequence <= cursor.reported;
    if (is_repeated && !cursor.leader_lacks_all) continue;
    proto::SessionEvents::Event& event = *out.add_events();
    event.set_id(group.id);
    event.set_age_ms(std::max(sandbox.clock(now) - group.first.at, Duration{}) / 1ms);
    event.set_kind(raw(group.first.kind));
    event.set_initiator(raw(group.first.initiator));
    event.set_peer(to_string(group.first.peer));
    event.set_peers(group.peers);
    event.set_reason(*group.first.reason);
    event.set_is_repeated(is_repeated);
  }
  cursor.reported = sandbox.session_history().last_sequence();
  cursor.leader_lacks_all = false;
  cursor.may_report_at = now + kReportInterval;
}

}  // namespace perch::host
