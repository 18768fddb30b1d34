#include "border/due_withdrawals.h"

namespace perch::border {
namespace {

constexpr Duration kBetweenChecks = 500ms;

}  // namespace

void DueWithdrawals::add(Time now, TableKey key, Time by) {
  queued_.try_emplace(key, by);
  check_at_ = std::min(check_at_, now + kBetweenChecks);
}

void DueWithdrawals::on_acknowledged(size_t bytes) {
  written_bytes_ -= std::min<uint64_t>(written_bytes_, bytes);
  if (written_bytes_ == 0) written_by_ = kNever;
}

void DueWithdrawals::poll(Time now, const Rib& rib, Ipv4Address peer, const bgp::Channel& channel) {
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
}

Time DueWithdrawals::due_by() const {
  Time earliest = written_by_;
  for (const auto& [key, by] : queued_) earliest = std::min(earliest, by);
  return earliest;
}

}  // namespace perch::border
