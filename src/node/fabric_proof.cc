// The part of the Fabric that turns silence into proof that a process is gone.
//
// A fence and a successor at its address are authenticated, and final. A refused connection is neither, as
// anyone on the underlay can send a reset. It is believed at once where a mistake costs only a failover. But
// heartbeats go on, and it is withdrawn if the process answers one, or if the leader still hears it.

#include <spdlog/spdlog.h>

#include "node/fabric.h"
#include "ownership/timing.h"

namespace perch::node {

using ownership::Liveness;

namespace {

constexpr Duration kProbeInterval = 100ms;

// A peer that is often in doubt is overloaded, and probes from all its peers would keep it so.
constexpr Rate kProbesInDoubt{1, 3s};
constexpr Duration kAttestedFor = 500ms;  // the leader repeats itself five times meanwhile

}  // namespace

void Fabric::probe(Time now, Link& link) {
  if (link.liveness_ == Liveness::up || !link.watched_) return end_probe(link);
  if (now < link.probe_at_ ||
      (link.liveness_ == Liveness::doubted && !link.probes_.take(now, kProbesInDoubt)))
    return;
  end_probe(link);
  link.probe_ = network_.connect(link.peer_.endpoint);
  link.probe_at_ = now + kProbeInterval;
}

void Fabric::end_probe(Link& link) {
  if (link.probe_ != runtime::StreamId{}) network_.close(std::exchange(link.probe_, {}));
}

void Fabric::on_closed(runtime::StreamId stream, runtime::CloseReason reason) {
  for (const auto& [incarnation, link] : links_) {
    if (link->probe_ != stream) continue;
    link->probe_ = {};
    if (reason == runtime::CloseReason::refused) return on_refused(*link);
    // A process that is dying accepts the connection and then resets it.
    link->probe_at_ = std::min(link->probe_at_, network_.now() + ownership::kHeartbeat);
  }
}

void Fabric::on_refused(Link& link) {
  if (network_.now() < link.attested_until_) return;
  link.refused_at_ = network_.now();
  link.refusal_stands_at_ = link.refused_at_ + ownership::kRefusalStands;
  judge(link, Liveness::gone);
}

void Fabric::disbelieve_refusal(Link& link) {
  spdlog::warn("event=false_refusal peer={}", link.peer_.node);
  link.refused_at_ = kNever;
  link.refusal_stands_at_ = {};
  link.liveness_ = Liveness::doubted;
  changed_ = true;
  tend_at_ = {};
}

void Fabric::declare_gone(Incarnation peer) {
  const auto found = links_.find(peer);
  if (found == links_.end()) return;
  Link& link = *found->second;
  end_probe(link);
  link.refused_at_ = kNever;
  link.refusal_stands_at_ = {};
  judge(link, Liveness::gone);
}

void Fabric::declare_alive(Time now, Incarnation peer) {
  const auto found = links_.find(peer);
  if (found == links_.end()) return;
  Link& link = *found->second;
  link.attested_until_ = now + kAttestedFor;
  if (link.refused_at_ != kNever) disbelieve_refusal(link);
}

bool Fabric::is_hearsay(Incarnation peer) const {
  const Link* link = find(peer);
  return link != nullptr && tended_at_ < link->refusal_stands_at_;
}

}  // namespace perch::node
