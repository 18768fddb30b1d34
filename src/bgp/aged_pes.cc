#include "bgp/aged_pes.h"

#include <algorithm>
#include <utility>

namespace perch::bgp {

void AgedPes::name(Ipv4Address pe, Time until, bool is_doubted) {
  named_[pe] = std::max(named_[pe], until);
  if (is_doubted && !std::ranges::binary_search(doubted_, pe))
    doubted_.insert(std::ranges::lower_bound(doubted_, pe), pe);
}

void AgedPes::forget_named() {
  named_.clear();
  doubted_.clear();
}

void AgedPes::on_loss(bool has_older_routes) {
  if (!has_older_routes) expiring_.clear();
  expiring_.merge(named_);
  next_expiry_ = Time{};
}

bool AgedPes::poll(Time now, bool has_stale_routes) {
  if (has_stale_routes && now < next_expiry_) return false;
  if (!has_stale_routes) expiring_.clear();
  const std::vector<Ipv4Address> before = std::exchange(expired_, {});
  next_expiry_ = kNever;
  for (const auto& [pe, until] : expiring_) {
    if (until <= now) {
      expired_.push_back(pe);
    } else {
      next_expiry_ = std::min(next_expiry_, until);
    }
  }
  return expired_ != before;
}

}  // namespace perch::bgp
