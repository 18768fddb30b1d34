#include "host/publishing/fib_history.h"

#include <algorithm>

namespace perch::host {
namespace {

// A copy keeps the changes that a gate may lack if the owner fails now: those unsent, and a window of chunks.
constexpr uint64_t kTailChanges = 4 * FibHistory::kMaxUnsentChanges;
constexpr Duration kTailAge = 1s;

}  // namespace

void FibHistory::add(Time now, Position position, routing::FibLog& log, uint64_t prefixes) {
  head_ = position;
  if (marks_.empty() || marks_.back().log_end != log.end() || marks_.back().position.epoch != position.epoch)
    marks_.push_back({position, log.end(), now});

  // A stream that is further behind than the table is long is better off with a whole table.
  const uint64_t wanted_from =
      std::max(first_unsent_, log.end() - std::min(log.end(), prefixes + kTailChanges));
  auto first = marks_.begin();
  for (auto next = first + 1; next != marks_.end() && next->log_end <= wanted_from; first = next++) {
    if (now < next->at + kTailAge && log.end() - first->log_end <= kTailChanges) break;
  }
  marks_.erase(marks_.begin(), first);
  if (marks_.capacity() > 4 * marks_.size()) marks_.shrink_to_fit();
  log.trim_below(marks_.front().log_end);
}

// Each epoch has one writer, so a position is in this copy's history if its batch here has the same epoch.
const FibHistory::Mark* FibHistory::find(Position position) const {
  const auto after = std::ranges::upper_bound(marks_, position.index, {},
                                              [](const Mark& mark) { return mark.position.index; });
  if (position == Position{} || position.index > head_.index || after == marks_.begin()) return nullptr;
  const Mark& mark = *std::prev(after);
  return mark.position.epoch == position.epoch ? &mark : nullptr;
}

std::optional<uint64_t> FibHistory::cursor_for(const fib::Version& table) const {
  const Mark* complete = find(table.complete);
  const Mark* newest = find(table.newest);
  // Nothing changed between the two if the table is complete up to the later one, so either will do.
  const Mark* either = complete != nullptr ? complete : newest;
  const Mark* both = newest != nullptr ? complete : nullptr;
  const Mark* mark = table.complete >= table.newest ? either : both;
  return mark != nullptr ? std::optional(mark->log_end) : std::nullopt;
}

fib::Version FibHistory::version_at(uint64_t cursor) const {
  const auto after = std::ranges::upper_bound(marks_, cursor, {}, &Mark::log_end);
  return {after != marks_.begin() ? std::prev(after)->position : Position{}, marks_.back().position};
}

}  // namespace perch::host
