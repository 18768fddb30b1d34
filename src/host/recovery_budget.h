#pragma once

#include <map>
#include <optional>

#include "base/ids.h"
#include "base/token_bucket.h"

namespace perch::host {

// This host's share of what restarted sandboxes may send the reflectors. The smallest goes first, so most
// customers are whole again long before the few large ones. Meanwhile all take turns at a trickle, which
// carries their changes, as those go before the rest of a table.
class RecoveryBudget {
 public:
  static constexpr uint32_t kSlicePrefixes = 1000;
  static constexpr uint32_t kTricklePrefixes = 64;

  void set_rate(uint32_t per_s) { rate_.per_s = std::max(per_s, 1U); }
  void set_waiting(CustomerId customer, std::optional<uint64_t> routes);

  [[nodiscard]] Time due_at() const { return waiting_.empty() ? kNever : bucket_.ready_at(rate_); }
  [[nodiscard]] CustomerId first() const;
  std::optional<CustomerId> next_for_trickle();  // never first()

  // No more than the rate's burst.
  [[nodiscard]] uint32_t allow(uint32_t prefixes) const {
    return std::min(prefixes, static_cast<uint32_t>(rate_.per_s / 10 + 1));
  }
  void charge(Time now, uint32_t prefixes) {
    bucket_.charge(now, rate_, prefixes);
    if (!bucket_.is_ready(now, rate_)) short_until_ = bucket_.ready_at(rate_) + kShortFor;
  }

  // The rate has lately kept routes waiting.
  [[nodiscard]] bool is_short(Time now) const { return now < short_until_; }

 private:
  static constexpr Duration kShortFor = 1s;  // longer than the leader takes to shift a share

  Rate rate_{1, 100ms};  // what a short stall has cost is made up
  Time short_until_{};
  TokenBucket bucket_;
  std::map<CustomerId, uint64_t> waiting_;
  CustomerId trickled_{};
};

}  // namespace perch::host
