#include "border/due_withdrawals.h"

#include "border/timing.h"

namespace perch::border {
namespace {

constexpr Duration kBetweenChecks = 500ms;

// A /24 takes 4 bytes in a queue, and 15 on the wire.
constexpr uint64_t kSentBytesOfAPrefix = 16;
constexpr uint64_t kQueuedBytesOfAPrefix = 4;

}  // namespace

void DueWithdrawals::add(Time now, TableKey key, Time paced_until, Time by) {
  if (queued_.try_emplace(key, by).second && now < paced_until) paced_[key] = paced_until;
  if (const auto paced = paced_.find(key); paced != paced_.end())
    paced->second = std::min(paced->second, paced_until);
  check_at_ = std::min(check_at_, now + kBetweenChecks);
}

void DueWithdrawals::on_acknowledged(size_t bytes) {
  written_bytes_ -= std::min<uint64_t>(written_bytes_, bytes);
  if (written_bytes_ == 0) written_by_ = kNever;
  if (measured_from_ != kNever) measured_bytes_ += bytes;
}

DueWithdrawals::Verdict DueWithdrawals::poll(Time now, Rib& rib, Ipv4Address peer,
                                             const bgp::Channel& channel, Time end_of_rib_by) {
  std::erase_if(paced_, [&](const auto& each) {
    if (now < each.second) return !rib.has_yet_to_withdraw(peer, each.first);
    rib.hasten_withdrawals(peer, each.first);
    return true;
  });
  // Later ones wait their turn, or the end of what must be acknowledged could move on for ever.
  if (written_bytes_ == 0) {
    std::erase_if(queued_, [&](const auto& each) {
      if (rib.has_yet_to_withdraw(peer, each.first)) return false;
      written_bytes_ = channel.tcp().unacknowledged();
      if (written_bytes_ != 0) written_by_ = std::min(written_by_, each.second);
      return true;
    });
  }
  check_at_ = due_by() == kNever ? kNever : now + kBetweenChecks;
  const bool resets =
      now >= due_by() || (channel.graceful() && is_table_sooner(now, rib, peer, end_of_rib_by));
  return resets ? Verdict::reset : Verdict::go_on;
}

// Whether, at the rate at which the peer has lately read, the withdrawals would be late and the live routes
// would not.
bool DueWithdrawals::is_table_sooner(Time now, const Rib& rib, Ipv4Address peer, Time end_of_rib_by) {
  if (queued_.size() == paced_.size()) {
    measured_from_ = kNever;
    measured_bytes_ = 0;
    return false;
  }
  measured_from_ = std::min(measured_from_, now);
  if (now < measured_from_ + kDeliveryTime) return false;
  const double bytes_per_s = static_cast<double>(std::exchange(measured_bytes_, 0)) /
                             to_seconds(now - std::exchange(measured_from_, now));
  const auto fits = [&](uint64_t prefixes, Time by) {
    return static_cast<double>(prefixes * kSentBytesOfAPrefix) < bytes_per_s * to_seconds(by - now);
  };
  uint64_t withdrawals = written_bytes_ / kSentBytesOfAPrefix;
  for (const auto& [key, by] : queued_) {
    if (!paced_.contains(key)) withdrawals += rib.queued_withdrawal_bytes(peer, key) / kQueuedBytesOfAPrefix;
  }
  return !fits(withdrawals, due_by()) && fits(rib.counts(peer).advertised, std::min(end_of_rib_by, due_by()));
}

Time DueWithdrawals::due_by() const {
  Time earliest = written_by_;
  for (const auto& [key, by] : queued_) earliest = std::min(earliest, by);
  return earliest;
}

}  // namespace perch::border
