#include "io/interruptions.h"

namespace perch::io {

void Interruptions::note(Time now, const ownership::Steering& steering, const node::Fabric& fabric,
                         Seen& seen) {
  using Kind = ownership::Steering::Kind;
  if (steering.kind == Kind::hold) {
    seen.held_since = seen.held_since.value_or(now);
    return;
  }
  if (seen.held_since) pauses_.observe(now - *seen.held_since);
  Seen next;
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
