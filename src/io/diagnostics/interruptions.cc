#include "io/diagnostics/interruptions.h"

#include <spdlog/spdlog.h>

namespace perch::io {
namespace {

// One stall of a host starts a stand-in for each of its customers, and a busy host stalls often.
constexpr Duration kLogGap = 1s;

}  // namespace

void Interruptions::note(Time now, CustomerId customer, const ownership::Steering& steering,
                         const node::Fabric& fabric, Seen& seen) {
  using Kind = ownership::Steering::Kind;
  const bool had_stand_in = std::exchange(seen.has_stand_in, steering.stand_in != nullptr);
  if (seen.has_stand_in && !had_stand_in) note_stand_in(now, customer, steering);
  if (steering.kind == Kind::hold) {
    seen.held_since = seen.held_since.value_or(now);
    return;
  }
  if (seen.held_since) pauses_.observe(now - *seen.held_since);
  Seen next{.has_stand_in = seen.has_stand_in};
  if (steering.kind == Kind::open) {
    next.owner = steering.owner->incarnation;
    next.forwarder = steering.stand_in != nullptr ? steering.stand_in->incarnation : next.owner;
    const auto failed_over = [&](Incarnation from, Incarnation to) {
      return from != Incarnation{} && from != to && fabric.liveness(from) != ownership::Liveness::up;
    };
    if (failed_over(seen.forwarder, next.forwarder))
      until_forwarding_.observe(fabric.silence(seen.forwarder));
    if (failed_over(seen.owner, next.owner)) until_routing_.observe(fabric.silence(seen.owner));
  }
  seen = next;
}

void Interruptions::note_stand_in(Time now, CustomerId customer, const ownership::Steering& steering) {
  ++stand_ins_;
  if (now < next_log_at_) return;
  next_log_at_ = now + kLogGap;
  spdlog::info("event=standing_in customer={} epoch={} owner={} shadow={} total={}", raw(customer),
               raw(steering.epoch), steering.owner->node, steering.stand_in->node, stand_ins_);
}

void Interruptions::measure(Metrics& metrics) const {
  constexpr Metrics::Family kFailover{
      "failover_seconds", "From a lost host's last word until another forwarded, or routed, for a customer."};
  metrics.add(
      {"handover_pause_seconds", "For how long a handover held a customer's frames, finished or called off."},
      pauses_);
  metrics.add(kFailover, until_forwarding_, "until", "forwarding");
  metrics.add(kFailover, until_routing_, "until", "routing");
}

}  // namespace perch::io
