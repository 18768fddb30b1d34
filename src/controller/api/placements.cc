#include "controller/api/placements.h"

#include <absl/strings/numbers.h>

#include "controller/api/views.h"
#include "controller/site/well_customers.h"

namespace perch::controller {

void Placements::look(const Cell& cell) {
  ++looks_;
  const WellCustomers well(cell);
  for (const auto& [id, customer] : cell.customers) {
    Entry& entry = entries_[id];
    const Time rests_since = well.contains(customer) ? customer.swept_at : kNever;
    if (rests_since != kNever && rests_since == entry.rests_since) continue;
    entry.rests_since = rests_since;
    if (Whereabouts now = whereabouts_of(cell, customer); now != entry.whereabouts)
      entry = {std::move(now), looks_};
  }
  if (entries_.size() == cell.customers.size()) return;
  std::erase_if(entries_, [&](const auto& entry) { return !cell.customers.contains(entry.first); });
  deleted_in_ = looks_;
}

// Zero if it is of no use.
uint64_t Placements::look_named_by(const std::string& cursor) const {
  const std::string ours = fmt::format("{}-", generation_);
  uint64_t look = 0;
  if (!cursor.starts_with(ours) || !absl::SimpleAtoi(cursor.substr(ours.size()), &look)) return 0;
  return deleted_in_ <= look && look < looks_ ? look : 0;
}

Response Placements::since(const Cell& cell, const std::string& cursor) {
  look(cell);
  const uint64_t known = look_named_by(cursor);
  std::vector<Whereabouts> changed;
  for (const auto& [id, entry] : entries_) {
    if (entry.changed_in > known) changed.push_back(entry.whereabouts);
  }
  return deferred([changed = std::move(changed), known, next = fmt::format("{}-{}", generation_, looks_)] {
    Json answer{{"cursor", next}, {"whole", known == 0}, {"customers", Json::array()}};
    for (const Whereabouts& one : changed)
      answer[config::is_border_name(one.name) ? "borders" : "customers"].push_back(whereabouts_view(one));
    return answer;
  });
}

}  // namespace perch::controller
