// The part of the Fabric that finds out whether a silent process has ended.
//
// A fence and a successor at its address are authenticated, and are proof. A refused connection is only a
// hint, as a firewall or a forger can refuse for a process that still serves. The hint hastens a promotion or
// a failover, which are safe anyway. Heartbeats go on, and the hint is withdrawn if the process answers one.

#include "node/fabric.h"
#include "ownership/timing.h"

namespace perch::node {

using ownership::Liveness;

namespace {

constexpr Duration kProbeInterval = 100ms;

// A peer that is often in doubt is overloaded, and probes from all its peers would keep it so.
constexpr Rate kProbesInDoubt{1, 3s};

}  // namespace

void Fabric::probe(Time now, Link& link) {
  if (link.liveness_ == Liveness::up || !link.watched_) return end_probe(link);
  if (link.is_busy_ && link.liveness_ == Liveness::doubted) return;
  if (now < link.probe_at_ || (link.liveness_ < Liveness::down && !link.probes_.take(now, kProbesInDoubt)))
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
    if (reason == runtime::CloseReason::refused) {
      link->refused_at_ = network_.now();
      return judge(*link, Liveness::refused);
    }
    // A process that is dying accepts the connection and then resets it.
    link->probe_at_ = std::min(link->probe_at_, network_.now() + ownership::kHeartbeat);
  }
}

void Fabric::send_last_words(CustomerId customer) {
  const Time now = network_.now();
  for (const auto& [incarnation, link] : links_) {
    if (!link->watched_) continue;
    std::array<uint8_t, wire::FabricHeader::kBytes + wire::RecordHeader::kBytes> bytes{};
    Writer out(bytes);
    wire::write(out, {wire::BundleKind::answering, self_, incarnation, now, link->stamp_});
    (void)wire::write(out, {wire::RecordKind::last_words, customer}, 0);
    const Datagram datagram{link->peer_.endpoint, bytes};
    if (!seals_ || seals_->seal(now, datagram.peer, bytes))
      network_.send(runtime::Socket::fabric, {&datagram, 1});
  }
}

void Fabric::declare_gone(Incarnation peer) {
  const auto found = links_.find(peer);
  if (found == links_.end()) return;
  end_probe(*found->second);
  judge(*found->second, Liveness::gone);
}

}  // namespace perch::node
