#pragma once

// The PEs that a customer's routes allow to send into its VPN (RFC 4364, 13.1; RFC 7510, 6): the next hop of
// every imported route, best or not. It is one array, a hash table with linear probing, and each entry holds
// its own expiry, so a copy that gets no more inputs still closes on time. See journal/known-pes.md.

#include <functional>
#include <map>

#include "base/address.h"
#include "base/cost.h"
#include "base/prefetch.h"
#include "base/random.h"
#include "base/retention.h"
#include "routing/shared.h"
#include "routing/tenancy.h"

namespace perch::routing {

// A PE's last route, so that a later config can judge the PE by it.
struct Admission {
  Prefix prefix;
  Buffer attributes;  // packed, as they were received
  Shared<TenantMark> tenant_mark;
};

class KnownPes {
 public:
  // A PE that restarts, or has lost its reflectors, goes on forwarding by its last routes for this long.
  static constexpr Duration kGraceAfterWithdrawal = retention::kPromise;

  [[nodiscard]] bool contains(Time now, Ipv4Address address) const { return now < expiry_of(address); }
  [[nodiscard]] Time expiry_of(Ipv4Address address) const { return slots_[slot_of(address)].expiry; }
  // As an Internet gateway: it sends no default route. See bgp/internet_gateways.h.
  [[nodiscard]] bool is_leaving(Ipv4Address address) const { return slots_[slot_of(address)].is_leaving; }
  // The family in which it sends none, if it does in the other.
  [[nodiscard]] std::optional<Family> leaving_family(Ipv4Address address) const;
  void for_each(auto visit) const {
    for (const Slot& slot : slots_) {
      if (slot.is_used()) visit(slot.address);
    }
  }
  void prefetch(Ipv4Address address) const { prefetch_line(&slots_[first_slot_of(address)]); }

  // Dates the withdrawals that follow, and frees the entries that have expired.
  void set_time(Time now);
  // The PE has an imported route. Returns what the insertion cost.
  Cost add(Ipv4Address address);
  // The PE's last imported route has gone. Without an admission, the next config ends its grace.
  void withdraw(Ipv4Address address, std::optional<Admission> admission = {});
  // Ends the grace of each PE whose admission does not stand. Returns those.
  std::vector<Ipv4Address> revoke_unless(const std::function<bool(Ipv4Address, const Admission&)>& stands);
  // A PE that has no imported route always is. Returns whether that is a change.
  bool set_leaving(Ipv4Address address, bool in_ipv4, bool in_ipv6);

  [[nodiscard]] size_t allocated_bytes() const {
    return allocated_size_of(slots_) + allocated_size_of(leaving_families_) + admission_bytes_;
  }

  template <class Archive>
  void fields(Archive& a) {
    a(slots_, size_, now_, sweep_at_);
    a.advisory(leaving_families_, admissions_);
    if constexpr (Archive::kLoading) count_admissions();
    a.require(slots_.size() == slots_for(size_) && std::ranges::count_if(slots_, &Slot::is_used) == size_);
    a.require(Time{} <= now_ && now_ < kNever - kGraceAfterWithdrawal);
  }

 private:
  struct Slot {
    Ipv4Address address;
    bool is_leaving = true;
    Time expiry{};  // kNever while the PE has an imported route

    [[nodiscard]] bool is_used() const { return expiry != Time{}; }
  };

  struct LeavingFamily {
    Ipv4Address address;
    Family family{};

    bool operator==(const LeavingFamily&) const = default;
  };

  // A power of two, of which half at most are used.
  static size_t slots_for(size_t pes) { return std::bit_ceil(2 * pes); }

  [[nodiscard]] size_t first_slot_of(Ipv4Address address) const {
    return mix(address.value) & (slots_.size() - 1);
  }

  // The address's own, or the unused one that it would take.
  [[nodiscard]] size_t slot_of(Ipv4Address address) const {
    size_t slot = first_slot_of(address);
    while (slots_[slot].address != address && slots_[slot].is_used()) slot = (slot + 1) & (slots_.size() - 1);
    return slot;
  }

  // Without the expired entries, and with room for so many more.
  void rehash(uint32_t more);
  void count_admissions();

  std::vector<Slot> slots_ = std::vector<Slot>(slots_for(0));
  uint32_t size_ = 0;
  Time now_{};
  Time sweep_at_{};
  std::vector<LeavingFamily> leaving_families_;
  std::map<Ipv4Address, Admission> admissions_;  // of PEs in their grace
  size_t admission_bytes_ = 0;
};

}  // namespace perch::routing
