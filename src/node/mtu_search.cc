#include "node/mtu_search.h"

#include <algorithm>

namespace perch::node {

std::optional<size_t> MtuSearch::next_probe(Time now, bool is_lossy) {
  if (unacknowledged_) on_lost(*unacknowledged_, is_lossy ? kLossesOnLossyPath : kLossesUntilTooBig);
  unacknowledged_ = choose_size(now);
  if (unacknowledged_) recheck_at_ = now + kRecheckInterval;
  return unacknowledged_;
}

std::optional<size_t> MtuSearch::choose_size(Time now) {
  if (passes_ + 1 < fails_) return fails_ > wanted_ ? wanted_ : (passes_ + fails_) / 2;
  if (recheck_ == Recheck::none && now >= recheck_at_)
    recheck_ = falls_short() ? Recheck::above : Recheck::below;
  if (recheck_ == Recheck::none) return std::nullopt;
  return recheck_ == Recheck::above ? fails_ : passes_;
}

void MtuSearch::on_acknowledged(size_t size) {
  if (size < smallest_ || size > wanted_) return;
  if (size >= fails_) fails_ = wanted_ + 1;
  passes_ = std::max(passes_, size);
  if (!unacknowledged_ || size < *unacknowledged_) return;
  unacknowledged_.reset();
  losses_ = 0;
  recheck_ = Recheck::none;
}

void MtuSearch::on_lost(size_t size, int patience) {
  if (recheck_ == Recheck::above) {  // as expected
    recheck_ = passes() ? Recheck::below : Recheck::none;
    return;
  }
  if (++losses_ < patience) return;
  losses_ = 0;
  recheck_ = Recheck::none;
  fails_ = size;
  if (passes_ >= size) passes_ = smallest_ - 1;
}

}  // namespace perch::node
