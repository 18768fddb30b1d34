#include "lab/check/stream_audit.h"

#include <algorithm>

namespace perch::lab {
namespace {

constexpr size_t kBusyBytes = 64 << 10;
constexpr size_t kIdleBytes = 256;

}  // namespace

bool StreamAudit::add(tcp::Sequence sequence, Bytes payload) {
  if (sequence > end_) return true;  // beyond a hole
  const size_t behind = end_ - sequence;
  const size_t forgotten = std::min(payload.size(), behind - std::min(behind, history_.size()));
  const size_t repeated = std::min(payload.size(), behind);
  const Bytes again = payload.subspan(forgotten, repeated - forgotten);
  if (!again.empty() &&
      !std::ranges::equal(again, Bytes(history_).last(behind - forgotten).first(again.size()))) {
    return false;
  }
  append(history_, payload.subspan(repeated));
  end_ = end_ + static_cast<uint32_t>(payload.size() - repeated);
  if (history_.size() > 2 * kBusyBytes) keep_last(kBusyBytes);
  return true;
}

void StreamAudit::skip_to(tcp::Sequence sequence) {
  if (sequence <= end_) return;
  history_.clear();
  end_ = sequence;
}

void StreamAudit::relax() {
  if (history_.size() <= 2 * kIdleBytes) return;
  keep_last(kIdleBytes);
  history_.shrink_to_fit();
}

void StreamAudit::keep_last(size_t bytes) {
  history_.erase(history_.begin(), history_.end() - static_cast<ptrdiff_t>(bytes));
}

}  // namespace perch::lab
