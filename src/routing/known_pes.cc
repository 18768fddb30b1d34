#include "routing/known_pes.h"

#include "base/check.h"

namespace perch::routing {
namespace {

constexpr Cost kCostToRehashASlot = 10;

size_t bytes_of(const Admission& admission) {
  constexpr size_t kNodeBytes = 128;  // roughly
  return kNodeBytes + admission.attributes.size();
}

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
  if (const auto former = admissions_.extract(address)) admission_bytes_ -= bytes_of(former.mapped());
  slots_[slot_of(address)] = {address, is_leaving(address), kNever};
  return grows ? slots_.size() * kCostToRehashASlot : 0;
}

void KnownPes::withdraw(Ipv4Address address, std::optional<Admission> admission) {
  Slot& slot = slots_[slot_of(address)];
  PERCH_CHECK(slot.is_used());
  slot.expiry = now_ + kGraceAfterWithdrawal;
  slot.is_leaving = true;
  if (!admission) return;
  const auto [kept, is_new] = admissions_.emplace(address, *std::move(admission));
  if (is_new) admission_bytes_ += bytes_of(kept->second);
}

std::vector<Ipv4Address> KnownPes::revoke_unless(
    const std::function<bool(Ipv4Address, const Admission&)>& stands) {
  std::vector<Ipv4Address> revoked;
  for (Slot& slot : slots_) {
    if (slot.expiry == kNever || slot.expiry <= now_) continue;
    const auto admission = admissions_.find(slot.address);
    if (admission != admissions_.end() && stands(slot.address, admission->second)) continue;
    slot.expiry = Time{} + 1ns;  // long past, and yet in use
    revoked.push_back(slot.address);
  }
  return revoked;
}

std::optional<Family> KnownPes::leaving_family(Ipv4Address address) const {
  const auto found = std::ranges::find(leaving_families_, address, &LeavingFamily::address);
  return found != leaving_families_.end() ? std::optional(found->family) : std::nullopt;
}

bool KnownPes::set_leaving(Ipv4Address address, bool in_ipv4, bool in_ipv6) {
  Slot& slot = slots_[slot_of(address)];
  const std::pair before(slot.is_leaving, leaving_family(address));
  std::erase_if(leaving_families_, [&](const LeavingFamily& each) { return each.address == address; });
  if (in_ipv4 != in_ipv6) leaving_families_.push_back({address, in_ipv4 ? Family::ipv4 : Family::ipv6});
  if (slot.expiry == kNever) slot.is_leaving = in_ipv4 && in_ipv6;
  return before != std::pair(slot.is_leaving, leaving_family(address));
}

void KnownPes::count_admissions() {
  admission_bytes_ = 0;
  for (const auto& [address, admission] : admissions_) admission_bytes_ += bytes_of(admission);
}

void KnownPes::rehash(uint32_t more) {
  std::erase_if(admissions_, [this](const auto& each) { return !contains(now_, each.first); });
  count_admissions();
  std::erase_if(slots_, [this](const Slot& slot) { return slot.expiry <= now_; });
  size_ = static_cast<uint32_t>(slots_.size());
  const std::vector<Slot> kept = std::exchange(slots_, std::vector<Slot>(slots_for(size_ + more)));
  for (const Slot& slot : kept) slots_[slot_of(slot.address)] = slot;
}

}  // namespace perch::routing
