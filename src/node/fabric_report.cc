// The part of the Fabric that gives its verdict on each link, for the leader and for the metrics.

#include "node/fabric.h"

namespace perch::node {
namespace {

using ownership::Liveness;

// A link that loses a fifth of its heartbeats is still called clean after this time once in 200.
constexpr Duration kMeasuredAfter = 350ms;

bool is_measured(Time now, const PathLoss& loss) {
  return now - loss.arrived_at < ownership::kDownAfter &&
         loss.arrived_at - loss.arriving_since >= kMeasuredAfter;
}

uint32_t whole_millis(Duration span) { return static_cast<uint32_t>(std::min(to_millis(span), 1e9)); }

}  // namespace

// A shorter lapse than kDownAfter is for the members of a term to deal with.
LinkVerdict Fabric::verdict(Incarnation peer) const {
  const Link* link = find(peer);
  if (link == nullptr) return LinkVerdict::slow;
  const bool is_answering =
      link->liveness_ < Liveness::down && has_answered(peer, network_.now() - ownership::kDownAfter);
  return verdict_of(is_answering ? Liveness::up : link->liveness_, link->loss_.grade);
}

void Fabric::report_links(proto::Report& report) const {
  for (const auto& [peer, link] : links_) {
    const bool is_watched = link.use_count() > 1;
    const LinkVerdict found = verdict(peer);
    if (found < LinkVerdict::down && (is_watched || link->loss_.grade != Grade::clean)) {
      proto::PeerLink& entry = *report.add_links();
      entry.set_incarnation(raw(peer));
      entry.set_verdict(static_cast<proto::Verdict>(found));
      entry.set_has_lost_lately(link->loss_.grade == Grade::doubtful);
      entry.set_is_unmeasured(!is_measured(network_.now(), link->loss_));
    } else if (is_watched) {
      proto::Silence& entry = *report.add_silences();
      entry.set_incarnation(raw(peer));
      entry.set_for_ms(whole_millis(observed_silence(peer)));
      entry.set_last_heard_ms_ago(whole_millis(silence(peer)));
      entry.set_gone(found == LinkVerdict::gone);
      entry.set_refused(link->liveness_ == Liveness::refused);
      entry.set_has_never_answered(!has_answered(peer, Time{}));
    }
  }
}

}  // namespace perch::node
