#include "io/claim_log.h"

#include "base/archive.h"
#include "config/document.h"
#include "config/route_targets.h"

namespace perch::io {
namespace {

// Many times what the largest site's customers take with a few targets each.
constexpr size_t kMaxReportedBytes = 4 << 20;

}  // namespace

void ClaimLog::note(Time now, const config::Router& config) {
  let_go(now, config.id);
  Entry& entry = entries_[config.id];
  entry.name = config.customer.name;
  entry.identity = config.customer.identity;
  entry.until = kNever;
  for (auto& [target, with] : config::targets_used_by(config.customer))
    entry.targets[target] = {std::move(with), kNever};
}

void ClaimLog::let_go(Time now, CustomerId id) {
  const auto found = entries_.find(id);
  if (found == entries_.end()) return;
  Entry& entry = found->second;
  entry.until = std::min(entry.until, now + config::kLongestHold);
  for (auto& [value, target] : entry.targets) target.until = std::min(target.until, entry.until);
}

void ClaimLog::forget_expired(Time now) {
  const auto has_expired = [now](const auto& each) { return each.second.until <= now; };
  std::erase_if(entries_, has_expired);
  for (auto& [id, entry] : entries_) std::erase_if(entry.targets, has_expired);
}

// The newest customers first, as those are the likeliest to have been lost.
void ClaimLog::report(proto::Report& report) const {
  size_t bytes = 0;
  for (auto it = entries_.rbegin(); it != entries_.rend() && bytes < kMaxReportedBytes; ++it) {
    const auto& [id, entry] = *it;
    config::Hold hold{raw(id), entry.name, entry.identity.address, entry.identity.label};
    for (const auto& [value, target] : entry.targets) hold.targets.push_back({value, target.with});
    const Buffer archived = save(hold);
    report.add_claims(archived.data(), archived.size());
    bytes += archived.size();
  }
}

}  // namespace perch::io
