#include "io/label_log.h"

#include "base/tagged_archive.h"

namespace perch::io {
namespace {

// Many times what the largest site's customers take.
constexpr size_t kMaxReportedBytes = 4 << 20;

}  // namespace

void LabelLog::note(const config::Router& config) {
  const config::Customer& customer = config.customer;
  entries_[config.id] = {{.id = raw(config.id),
                          .name = customer.name,
                          .address = customer.identity.address,
                          .label = customer.identity.label,
                          .tenant = customer.tenant},
                         kNever};
}

void LabelLog::let_go(Time now, CustomerId id) {
  const auto found = entries_.find(id);
  if (found != entries_.end())
    found->second.until = std::min(found->second.until, now + config::kLongestHold);
}

void LabelLog::forget_expired(Time now) {
  std::erase_if(entries_, [now](const auto& each) { return each.second.until <= now; });
}

// The newest customers first, as those are the likeliest to have been lost.
void LabelLog::report(proto::Report& report) const {
  size_t bytes = 0;
  for (auto it = entries_.rbegin(); it != entries_.rend() && bytes < kMaxReportedBytes; ++it) {
    const Buffer archived = save_tagged(it->second.hold);
    report.add_claims(archived.data(), archived.size());
    bytes += archived.size();
  }
}

}  // namespace perch::io
