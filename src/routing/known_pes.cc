#include "routing/known_pes.h"

#include "base/check.h"

namespace perch::routing {
namespace {

constexpr Cost kCostToRehashASlot = 10;

}  // namespace

void KnownPes::set_time(Time now) {
  now_ = now;
  if (now < sweep_at_) return;
  sweep_at_ = now + kGraceAfterWithdrawal;
  rehash(0);
}

Cost KnownPes::add(Ipv4Address address) {
  const bool is_new = !slots_[slot_of(address)].is_used();
  const bool grows = is_new && slots_for(size_ + 1) > slots_.size();
  if (grows) rehash(1);
  if (is_new) ++size_;
  slots_[slot_of(address)] = {address, is_leaving(address), kNever};
  return grows ? slots_.size() * kCostToRehashASlot : 0;
}

void KnownPes::withdraw(Ipv4Address address) {
  Slot& slot = slots_[slot_of(address)];
  PERCH_CHECK(slot.is_used());
  slot.expiry = now_ + kGraceAfterWithdrawal;
  slot.is_leaving = true;
}

bool KnownPes::set_leaving(Ipv4Address address, bool is_leaving) {
  Slot& slot = slots_[slot_of(address)];
  if (slot.expiry != kNever || slot.is_leaving == is_leaving) return false;
  slot.is_leaving = is_leaving;
  return true;
}

void KnownPes::rehash(uint32_t more) {
  std::erase_if(slots_, [this](const Slot& slot) { return slot.expiry <= now_; });
  size_ = static_cast<uint32_t>(slots_.size());
  const std::vector<Slot> kept = std::exchange(slots_, std::vector<Slot>(slots_for(size_ + more)));
  for (const Slot& slot : kept) slots_[slot_of(slot.address)] = slot;
}

}  // namespace perch::routing
