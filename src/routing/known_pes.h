#pragma once

// The PEs that a customer's routes allow to send into its VPN (RFC 4364, 13.1; RFC 7510, 6): the next hop of
// every imported route, best or not. It is one sorted array, and each entry holds its own expiry, so a copy
// that gets no more inputs still closes on time. See journal/known-pes.md.

#include "base/address.h"
#include "base/cost.h"
#include "base/prefetch.h"
#include "base/search.h"
#include "base/time.h"

namespace perch::routing {

class KnownPes {
 public:
  // A PE that restarts, or has lost its reflectors, goes on forwarding by its last routes for this long.
  static constexpr Duration kGraceAfterWithdrawal = 120s;

  [[nodiscard]] bool contains(Time now, Ipv4Address address) const {
    const Pe* pe = find_sorted(pes_, address, &Pe::address);
    return pe != nullptr && now < pe->expiry;
  }
  void prefetch() const { prefetch_line(pes_.data() + pes_.size() / 2); }

  // Dates the withdrawals that follow, and frees the entries that have expired.
  void set_time(Time now);
  // The PE has an imported route. Returns what the insertion cost.
  Cost add(Ipv4Address address);
  // The PE's last imported route has gone.
  void withdraw(Ipv4Address address);

  [[nodiscard]] size_t allocated_bytes() const { return allocated_size_of(pes_); }

  template <class Archive>
  void fields(Archive& a) {
    a(pes_, now_, sweep_at_);
    a.require(std::ranges::adjacent_find(pes_, std::greater_equal(), &Pe::address) == pes_.end());
    a.require(now_ < kNever - kGraceAfterWithdrawal);
  }

 private:
  struct Pe {
    Ipv4Address address;
    Time expiry = kNever;
  };

  std::vector<Pe> pes_;  // by address
  Time now_{};
  Time sweep_at_{};
};

}  // namespace perch::routing
