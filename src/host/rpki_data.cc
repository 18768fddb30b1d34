#include "host/rpki_data.h"

#include "config/unknown_caches.h"

namespace perch::host {

void RpkiData::follow_lead(const proto::Lead& lead, bool has_sandboxes) {
  if (!source_) return;
  std::vector<Endpoint> caches;
  for (const std::string& text : lead.rpki_caches()) {
    if (text == config::kUnknownRpkiCaches) return;
    if (const auto cache = Endpoint::parse(text)) caches.push_back(*cache);
  }
  if (has_followed_ && !has_caches_) has_run_without_caches_ = has_sandboxes;
  has_followed_ = true;
  has_caches_ = !caches.empty();
  source_->set_caches(caches);
}

bool RpkiData::refresh() {
  if (!source_ || source_->version() == version_) return false;
  version_ = source_->version();
  snapshot_ = source_->snapshot();
  is_loading_ = snapshot_.is_loading;
  snapshot_.is_loading &= !has_run_without_caches_;
  return true;
}

void RpkiData::report(proto::Report& report) const {
  if (!has_caches_ || is_loading_) return;
  report.mutable_rpki()->set_has_data(snapshot_.vrps != nullptr);
  report.mutable_rpki()->set_problem(snapshot_.problem);
}

void RpkiData::measure(Metrics& metrics) const {
  metrics.add({"rpki_vrps", "The entries of the host's RPKI data."},
              snapshot_.vrps ? snapshot_.vrps->size() : 0);
  constexpr Metrics::Family kProblem{"rpki_problem",
                                     "Whether none of the site's RPKI caches serves the host."};
  const bool has_tried_all = has_caches_ && !is_loading_;
  const bool is_lost = has_tried_all && !snapshot_.problem.empty();
  metrics.add(kProblem, is_lost && snapshot_.vrps, "problem", "rpki_caches_lost");
  metrics.add(kProblem, has_tried_all && !snapshot_.vrps, "problem", "no_rpki_data");
}

}  // namespace perch::host
