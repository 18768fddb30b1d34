#include "io/diagnostics/interruptions.h"

namespace perch::io {

void Interruptions::note(Time now, CustomerId customer, const ownership::Steering& steering, bool has_table,
                         const node::Fabric& fabric, Seen& seen) {
  using Kind = ownership::Steering::Kind;
  if (steering.kind == Kind::hold) {
    seen.held_since = seen.held_since.value_or(now);
    return;
  }
  if (seen.held_since) pauses_.observe(now - *seen.held_since);
  const Seen before = std::exchange(seen, {});
  // A node that has left holds stray frames for as long as its successor is down, which keeps nobody waiting.
  if (before.held_since && before.owner != Incarnation{})
    longest_pauses_.add({customer, now - *before.held_since, now});
  if (steering.kind != Kind::open) return;
  seen.owner = steering.owner->incarnation;
  seen.is_in_doubt = steering.is_owner_in_doubt;
  if (seen.is_in_doubt && !before.is_in_doubt) ++doubts_;
  if (before.owner == Incarnation{} || fabric.liveness(before.owner) == ownership::Liveness::up) return;

  const bool is_replaced = seen.owner != before.owner;
  if (!before.has_table_stepped_in && (has_table || is_replaced))
    until_forwarding_.observe(fabric.silence(before.owner));
  if (is_replaced) until_routing_.observe(fabric.silence(before.owner));
  seen.has_table_stepped_in = !is_replaced && (has_table || before.has_table_stepped_in);
}

void Interruptions::report(Time now, proto::Report& report) {
  for (const auto& [customer, length, ended_at] : longest_pauses_.all()) {
    if (now - ended_at > 24h || (ended_at < reported_at_ && !report.complete())) continue;
    proto::GatePause& entry = *report.add_pauses();
    entry.set_customer(raw(customer));
    entry.set_for_us(static_cast<uint32_t>(std::min<Duration>(length, 1h) / 1us));
    entry.set_ended_ms_ago(static_cast<uint32_t>((now - ended_at) / 1ms));
  }
  reported_at_ = now;
}

void Interruptions::measure(Metrics& metrics) const {
  constexpr Metrics::Family kFailover{"failover_seconds",
                                      "From a lost host's last word until the table or another host "
                                      "forwarded for a customer, or a host routed."};
  metrics.add(
      {"handover_pause_seconds", "For how long a handover held a customer's frames, finished or called off."},
      pauses_);
  metrics.add(kFailover, until_forwarding_, "until", "forwarding");
  metrics.add(kFailover, until_routing_, "until", "routing");
}

}  // namespace perch::io
