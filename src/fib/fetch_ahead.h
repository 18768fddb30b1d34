#pragma once

// A packet reads a dozen records, each named by the last, and with many customers few are in the processor's
// cache. A kernel program has one packet at a time, so it cannot overlap their misses with others' as batch.h
// does. It loads them in three rounds instead:
//
//   the circuit's slot  -->  CircuitRecord  -->  VrfRecord, the counters of the way in
//   the route's entry   -->  GroupRecord    -->  Adjacency, the way out and its counters
//   the PE's entry                          -->  PeRecord
//
// Nothing here is checked, and nothing is decided by it. A wrong guess costs only time.

#include "fib/route_cache.h"

namespace perch::fib {

struct Guess {
  u64 own_mac;
  u32 destination;  // zero unless it is IPv4
  u32 pe;           // zero unless it is from a tunnel
  bool is_labelled;
};

template <class Frame>
PERCH_FIB_INLINE Guess guess_at(const Frame& frame, const Packet& p) {
  const u8* ethernet = frame.template peek<kEthernetBytes>(0);
  const u8* ip = frame.template peek<kIpv4Bytes + 4>(kEthernetBytes + p.tag_bytes);
  if (ethernet == nullptr || ip == nullptr) return {};
  Guess guess{get_mac(ethernet), 0, 0, get<u16>(ethernet + wire::kTagsAt) == kEtherMpls};
  if (guess.is_labelled) {
    ip += kLabelBytes;
  } else if (ip[0] >> 4 == 4 && get<u16>(ip + kIpv4Bytes + 2) == kTunnelPort) {
    guess.pe = get<u32>(ip + 12);
    ip = frame.template peek<kIpv4Bytes>(kEthernetBytes + kTunnelBytes);
  }
  if (ip != nullptr && ip[0] >> 4 == 4) guess.destination = get<u32>(ip + 16);
  return guess;
}

template <class Memory>
PERCH_FIB_INLINE void fetch_exit(const Memory& memory, Ref group, u32 lane) {
  const GroupRecord& record = memory.template at<GroupRecord>(group);
  fetch_early<1>(memory, Hop{once(record.best)}.ref());
  fetch_early<1>(memory, once(record.usual_exit));
  fetch_early<1>(memory, once(record.usual_traffic) + lane * kLaneStride);
}

// It has no branch, for which the loads behind it might have to wait.
template <class Memory>
PERCH_FIB_INLINE Ref guess_cached(const Memory& memory, u64 own_mac, u32 key) {
  const CachePlace place = cache_place(memory.template at<Root>(0), own_mac, key);
  const CacheEntry entry{once(memory.template at<u64>(key != 0 ? place.slot : 0))};
  return entry.match().value & ((u64{entry.mark() ^ place.mark} - 1) >> 32);
}

template <class Memory>
PERCH_FIB_INLINE Ref guess_circuit(const Memory& memory, Guess guess, u64 vni) {
  const u64 number = guess.pe != 0 || guess.is_labelled ? guess.own_mac : cache_number(vni);
  return once(memory.template at<Ref>(cache_slot(memory.template at<Root>(0), number))) & ~kHasNoEntries;
}

// If not, the rounds would only add to the walk of the trie.
template <class Memory>
PERCH_FIB_INLINE bool may_be_cached(const Memory& memory, Guess guess) {
  const Ref core = once(memory.template at<Ref>(cache_slot(memory.template at<Root>(0), guess.own_mac)));
  return (core & kHasNoEntries) == 0;
}

template <class Memory>
PERCH_FIB_INLINE void fetch_ahead(const Memory& memory, Guess guess, u64 vni, u32 lane) {
  const Ref circuit = guess_circuit(memory, guess, vni);
  const Ref group = guess_cached(memory, guess.own_mac, route_key(guess.destination));
  const Ref pe = guess_cached(memory, guess.own_mac, guess.pe);
  const CircuitRecord& in = memory.template at<CircuitRecord>(circuit);
  fetch_early<192>(memory, once(in.vrf));
  fetch_early<1>(memory, once(in.traffic) + lane * kLaneStride);
  fetch_exit(memory, group, lane);
  fetch_early<1>(memory, pe);
}

}  // namespace perch::fib
