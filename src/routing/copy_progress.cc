#include "routing/copy_progress.h"

namespace perch::routing {
namespace {

// What the receiver holds of a changed prefix.
constexpr uint64_t kWasAbsent = 1;
constexpr uint64_t kWasPresent = 2;

// A change takes about 10 bytes, or 70 with attributes of its own. The bound keeps the table's work from
// waiting long.
constexpr size_t kDebtOfAChange = 128;
constexpr size_t kToleratedDebt = 16 << 10;
constexpr size_t kMostDebt = 512 << 10;

}  // namespace

bool CopyProgress::is_in_debt() const { return debt_bytes_ > kToleratedDebt; }

// A change can send attributes three times: as new, and as what they replace in the log and in a backlog.
// They count four times, less what the debt of the change covers.
void CopyProgress::note_attributes(size_t bytes) {
  debt_bytes_ = std::min(debt_bytes_ + std::max(4 * bytes, kDebtOfAChange) - kDebtOfAChange, kMostDebt);
}

void CopyProgress::note(MapName name, const Prefix& prefix, bool existed, bool exists) {
  debt_bytes_ = std::min(debt_bytes_ + kDebtOfAChange, kMostDebt);
  const auto found = maps_.find(name);
  if (found == maps_.end()) return;
  Map& map = found->second;
  if (map.next && *map.next <= prefix) return;
  changed_bytes_ -= map.changed.allocated_bytes();
  uint64_t& state = map.changed.insert(prefix);
  if (state == 0) state = existed ? kWasPresent : kWasAbsent;
  if (state == kWasAbsent && !exists) map.changed.erase(prefix);
  changed_bytes_ += map.changed.allocated_bytes();
}

void CopyProgress::on_resent(Map& map, const Prefix& prefix) {
  changed_bytes_ -= map.changed.allocated_bytes();
  map.changed.erase(prefix);
  changed_bytes_ += map.changed.allocated_bytes();
}

}  // namespace perch::routing
