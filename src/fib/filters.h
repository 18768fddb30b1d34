#pragma once

// The fast path's filters and policers. They agree with forwarding/flow.h and base/token_bucket.h.

#include "fib/packet.h"

namespace perch::fib {

inline constexpr Nanos kNanosPerSecond = 1'000'000'000;

// Multicast or link-local.
PERCH_FIB_INLINE bool has_link_scope(bool is_ipv6, Key address) {
  if (is_ipv6) return address.high >> 56 == 0xff || address.high >> 54 == 0xfe80 >> 6;
  return address.high >> 60 == 0xe || address.high >> 48 == 0xa9fe;
}

// An address that no router forwards from or to.
PERCH_FIB_INLINE bool is_martian(bool is_ipv6, Key address) {
  if (has_link_scope(is_ipv6, address)) return true;
  if (is_ipv6) return address.high == 0;
  return address.high >> 56 == 0 || address.high >> 56 == 127 || address.high >> 32 == 0xffffffff;
}

PERCH_FIB_INLINE bool matches(const AclRule& rule, const Packet& p) {
  if (!agree(p.source, rule.source, rule.source_mask) ||
      !agree(p.destination, rule.destination, rule.destination_mask) ||
      (rule.families >> (p.is_ipv6 & 1) & 1) == 0)
    return false;
  // A later fragment that names an extension header may be of any protocol, as it may have any ports.
  if (p.is_later_fragment != 0 && p.is_ipv6 != 0 && rule.permits != 0 && is_extension_header(p.protocol))
    return true;
  if (rule.protocol != AclRule::kAnyProtocol && rule.protocol != p.protocol &&
      (rule.protocol >= 64 || (p.extension_headers >> (rule.protocol & 63) & 1) == 0))
    return false;
  if (rule.has_ports == 0) return true;
  if (!has_ports(p.protocol)) return false;
  // A later fragment shows no ports. It may pass if its first could, and is useless without it.
  if (p.is_later_fragment != 0) return rule.permits != 0;
  const u32 source = p.ports >> 16;
  const u32 destination = p.ports & 0xffff;
  return rule.first_source_port <= source && source <= rule.last_source_port &&
         rule.first_destination_port <= destination && destination <= rule.last_destination_port;
}

enum class AclVerdict : u8 { no_match, deny, permit };

template <u32 kRules, class Memory>
PERCH_FIB_INLINE AclVerdict try_rules(const Memory& memory, Ref acl, u32 first, const Packet& p) {
  const u32 size = memory.template at<List>(acl).size;
  for (u32 i = 0; i < kRules && first + i < size; ++i) {
    const AclRule& rule = memory.template at<AclRule>(acl + sizeof(List) + (first + i) * sizeof(AclRule));
    if (matches(rule, p)) return rule.permits != 0 ? AclVerdict::permit : AclVerdict::deny;
  }
  return AclVerdict::no_match;
}

// A kernel program overloads this, as it does longest_match().
template <class Memory>
PERCH_FIB_INLINE bool permits(const Memory& memory, Ref acl, const Packet& p) {
  return try_rules<kMaxAclRules>(memory, acl, 0, p) == AclVerdict::permit;
}

template <class Memory>
PERCH_FIB_INLINE Hop path_of(const Memory& memory, Hop hops, u32 index) {
  return (hops.word & Hop::kMultipath) == 0 ? hops
                                            : memory.template at<Hop>(hops.ref() + index * sizeof(Hop));
}

PERCH_FIB_INLINE u32 paths_in(Hop hops) { return (hops.word & Hop::kMultipath) == 0 ? 1 : hops.number(); }

// RFC 3704, 2.2 and 2.4. A source that is routed to nowhere fails both checks (RFC 5635).
template <class Memory>
PERCH_FIB_INLINE bool passes_urpf(const Memory& memory, Ref way_back, bool is_strict, Ref circuit) {
  if (way_back == 0) return false;
  const Hop hops{once(memory.template at<GroupRecord>(way_back).best)};
  if (hops.kind() == Hop::discard) return false;
  if (!is_strict || hops.kind() == Hop::backbone) return !is_strict;
  for (u32 i = 0; i < kMaxPaths && i < paths_in(hops); ++i) {
    if (once(memory.template at<Adjacency>(path_of(memory, hops, i).ref()).circuit) == circuit) return true;
  }
  return false;
}

// `paid_until` has just been read from the bucket.
PERCH_FIB_INLINE void pay(Bucket& bucket, Nanos paid_until, Nanos now, Nanos cost) {
  if (cost == 0) return;
  if (paid_until >= now ||
      __sync_val_compare_and_swap(&bucket.paid_until, paid_until, now + cost) != paid_until)
    __sync_fetch_and_add(&bucket.paid_until, cost);
}

PERCH_FIB_INLINE void refund(Bucket& bucket, Nanos cost) {
  if (cost != 0) __sync_fetch_and_add(&bucket.paid_until, -cost);
}

// May run into debt by one packet, so that none is too large to pass.
PERCH_FIB_INLINE bool take(Bucket& bucket, Nanos now, Nanos cost, Nanos burst) {
  const Nanos paid_until = once(bucket.paid_until);
  if (now < paid_until - burst) return false;
  pay(bucket, paid_until, now, cost);
  return true;
}

// What a packet pays to a bucket that gains `per_s` tokens a second.
//
// CPUs that all write one bucket for every packet are together slower than one. So in the kernel a packet
// that costs less than kLeastCost pays that with a matching chance, and otherwise nothing. A bucket is then
// written 61,000 times a second at most, and errs by about 4 ms in a second, which its burst absorbs.
PERCH_FIB_INLINE Nanos cost_of(const Packet& p, u64 tokens, u64 per_s) {
  constexpr u32 kLeastCostBits = 14;
  constexpr u32 kFractionBits = 8;
  constexpr Nanos kLeastCost = Nanos{1} << kLeastCostBits;
  if (per_s == 0) return 0;
  const u64 token_ns = tokens * kNanosPerSecond;
  if (p.stage != Stage::kernel || token_ns >= per_s * kLeastCost) return static_cast<Nanos>(token_ns / per_s);
  const u64 draw = scramble(p.now + p.hash) >> (64 - kLeastCostBits - kFractionBits);
  return draw * per_s < token_ns << kFractionBits ? kLeastCost : 0;
}

// How many of a customer's packets may be punted for one kind of reason.
struct PuntRate {
  Nanos interval;
  Nanos burst;
};

// Twice what a sandbox answers, so that its own limit decides.
inline constexpr PuntRate kErrorPunts{kNanosPerSecond / 1000, kNanosPerSecond / 5};
// The burst is several times what a sandbox keeps while it asks for neighbours.
inline constexpr PuntRate kUnusualPunts{kNanosPerSecond / 2000, kNanosPerSecond};
inline constexpr PuntRate kMovePunts{kNanosPerSecond / 100, kNanosPerSecond / 10};

PERCH_FIB_INLINE bool take(PuntBucket& bucket, const Packet& p, PuntRate rate, u32 shares = 1) {
  return take(p.stage == Stage::kernel ? bucket.kernel : bucket.user_space, p.now, rate.interval * shares,
              rate.burst);
}

}  // namespace perch::fib
