#include "host/tally.h"

#include "node/metrics.h"

namespace perch::host {

void Tally::add(const sandbox::Counts& before, const sandbox::Counts& after) {
  counts.forwarded += after.forwarded - before.forwarded;
  counts.sessions_lost += after.sessions_lost - before.sessions_lost;
  for (size_t i = 0; i < counts.drops.size(); ++i) counts.drops[i] += after.drops[i] - before.drops[i];
}

void Tally::measure(Metrics& metrics) const {
  metrics.add(node::kPacketsForwarded, counts.forwarded);
  metrics.add({"bgp_session_resets_total", "Established sessions that ended, for any cause."},
              counts.sessions_lost);
  for (size_t i = 0; i < counts.drops.size(); ++i)
    metrics.add(node::kPacketsDropped, counts.drops[i], "reason",
                to_string(static_cast<forwarding::Drop>(i)));
  metrics.add_each(
      {"takeovers_total", "Times that this host became an owner. Only `restarted` ends BGP sessions."},
      takeovers, "how", std::array{"started", "handed_over", "resumed", "restarted"});
}

}  // namespace perch::host
