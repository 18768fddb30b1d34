#include "lab/operator/acknowledgements.h"

namespace perch::lab {
namespace {

bool changed_anything(const Json& answer) {
  const auto site = field<std::string>(answer, "site");
  return site == "created" || site == "changed" || !list(answer, "created").empty() ||
         !list(answer, "changed").empty();
}

}  // namespace

uint64_t Acknowledgements::highest_revision() const {
  const std::lock_guard lock(mutex_);
  return revisions_.empty() ? 0 : *revisions_.rbegin();
}

void Acknowledgements::check_revision(Duration now, CustomerIndex customer, const Json& answer,
                                      uint64_t highest_before) {
  if (!changed_anything(answer)) return;
  const auto revision = field<uint64_t>(answer, "revision");
  const std::lock_guard lock(mutex_);
  const bool repeated = !revisions_.insert(revision).second;
  if (repeated || revision < highest_before) bad_revisions_.push_back({now, customer, revision, repeated});
}

void Acknowledgements::check_replaced(Duration now, CustomerIndex customer, const Json& answer,
                                      ConfigVersion previous) {
  // The answer to a repeated request has no diff.
  if (!answer.contains("diff") || answer["diff"].dump().find(marker_prefix(previous)) != std::string::npos)
    return;
  const std::lock_guard lock(mutex_);
  never_stored_.push_back({customer, previous, now, now});
}

void Acknowledgements::write_to(History& history) const {
  const std::lock_guard lock(mutex_);
  history.bad_revisions.insert(history.bad_revisions.end(), bad_revisions_.begin(), bad_revisions_.end());
  history.never_stored.insert(history.never_stored.end(), never_stored_.begin(), never_stored_.end());
}

}  // namespace perch::lab
