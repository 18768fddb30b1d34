#pragma once

// For gate.bpf.cc: how fib/fast_path.h reaches the tables in the kernel.
//
// The verifier walks every path through a program, but checks a global function once, by itself. So the
// steps that loop are global functions here. Inlined, all that follows a loop would be checked again for each
// of its ends. Run scripts/other-kernels after any change.

#include "ebpf/udp_headers.h"
#include "fib/fast_path.h"
#include "fib/rewrite.h"
#include "offload/uplink.h"

#define PERCH_GLOBAL_FUNCTION extern "C" __attribute__((noinline))

extern "C" {
PERCH_SHARED_ARRAY(tables);
PERCH_SHARED_ARRAY(uplink);
}

namespace perch::offload {

using namespace ebpf;
using fib::Packet;
using fib::Ref;
using fib::Verdict;

inline constexpr uint32_t kVxlanBytes = 8;
inline constexpr uint32_t kFrameAt = UdpHeaders::kBytes + kVxlanBytes;

class Tables {
 public:
  PERCH_INLINED Tables() : block_(element_of<uint8_t>(&tables)) {}
  PERCH_INLINED explicit operator bool() const { return block_ != nullptr; }

  // The verifier wants proof that an offset is within the block, and that an atomic operation is aligned. The
  // mask is in assembly, so that the loader can find it.
  template <class T>
  PERCH_INLINED T& at(Ref offset) const {
    static_assert(sizeof(T) <= kLongestRecordBytes);
    T* record;
    asm("%0 &= %2"
        : "=r"(record)
        : "0"(uint64_t{offset}), "i"(alignof(T) >= 8 ? kLargestMask & ~7 : kLargestMask));
    // It also refuses any pointer that may be past kLargestMask, and clang makes pointers into records.
    if constexpr (sizeof(T) > 8)
      asm("if %0 <= %1 goto +1\n%0 &= 0xff8" : "+r"(record) : "i"(kLargestMask + 1 - sizeof(T)));
    asm("%0 += %1" : "+r"(record) : "r"(block_));
    return *record;
  }

  // The verifier checks a loop again for each range of a number that it knows. It does not know this one.
  PERCH_INLINED uint32_t zero() const { return shared(at<fib::Root>(0).zero); }

 private:
  uint8_t* block_;
};

struct Decision {
  Packet packet;
  uint64_t next_hop_mac;
  uint64_t source_port;
  // The device has yet to fill in the outer UDP checksum, at a place that a program cannot move.
  uint64_t is_checksum_left_to_device;
};

// A Decision, as global functions take it. The kernel must understand a parameter's type, and knows no C++.
struct DecisionWords {
  uint64_t words[sizeof(Decision) / sizeof(uint64_t)];
};

// One for each CPU. On the stack it would leave too little of the 512 bytes that all calls share.
extern "C" {
struct decisions_array {
  int (*type)[BPF_MAP_TYPE_PERCPU_ARRAY];
  int (*max_entries)[1];
  int (*key_size)[sizeof(uint32_t)];
  int (*value_size)[sizeof(DecisionWords)];
} decisions PERCH_SECTION(".maps");
}

PERCH_INLINED DecisionWords* words_of(const Packet& p) {
  return reinterpret_cast<DecisionWords*>(const_cast<Packet*>(&p));
}
PERCH_INLINED Packet& packet_in(DecisionWords* words) { return *reinterpret_cast<Packet*>(words); }

// The value, and the length << 32.
PERCH_GLOBAL_FUNCTION uint64_t perch_longest_match(uint32_t root, uint64_t high, uint64_t low,
                                                   uint32_t max_length) {
  const Tables memory;
  if (!memory) return 0;
  fib::Walk walk = fib::Walk::from(root, {high, low}, max_length);
  for (uint32_t level = 0; level < fib::kKeyBits / 8 && walk.link != 0; ++level) {
    walk.depth += memory.zero();
    walk.step(memory);
  }
  const fib::Match match = walk.finish(memory);
  return uint64_t{match.length} << 32 | match.value;
}

PERCH_INLINED fib::Match longest_match(const Tables& /*memory*/, Ref root, fib::Key key,
                                       uint32_t max_length) {
  if (root == 0) return {};
  const uint64_t match = perch_longest_match(root, key.high, key.low, max_length);
  return {static_cast<uint32_t>(match), static_cast<uint32_t>(match >> 32)};
}

// As perch_longest_match().
PERCH_GLOBAL_FUNCTION uint64_t perch_fill_cache(DecisionWords* words, uint32_t trie, uint32_t key,
                                                uint32_t id) {
  if (words == nullptr) return 0;
  const Tables memory;
  if (!memory) return 0;
  const fib::Match match = fib::fill_cache(memory, packet_in(words), trie, key, id);
  return uint64_t{match.length} << 32 | match.value;
}

PERCH_INLINED fib::Match fill_cache(const Tables& /*memory*/, const Packet& p, Ref trie, uint32_t key,
                                    uint32_t id) {
  const uint64_t match = perch_fill_cache(words_of(p), trie, key, id);
  return {static_cast<uint32_t>(match), static_cast<uint32_t>(match >> 32)};
}

// It can take only five arguments, so the first is the MAC << 1, and whether the frame is labelled.
PERCH_GLOBAL_FUNCTION int perch_fetch_ahead(uint64_t own_mac, uint32_t destination, uint32_t pe, uint64_t vni,
                                            uint32_t lane) {
  if (const Tables memory; memory)
    fib::fetch_ahead(memory, {own_mac >> 1, destination, pe, (own_mac & 1) != 0}, vni, lane);
  return 0;
}

PERCH_GLOBAL_FUNCTION uint32_t perch_asbr_with(uint32_t asbrs, uint64_t mac) {
  const Tables memory;
  return memory ? fib::asbr_with(memory, asbrs, mac) : 0;
}

PERCH_INLINED uint32_t asbr_with(const Tables& /*memory*/, Ref asbrs, uint64_t mac) {
  return perch_asbr_with(asbrs, mac);
}

// Linux 6.1 refuses a function that may take over 8,192 branches.
inline constexpr uint32_t kRulesInACall = 32;

PERCH_GLOBAL_FUNCTION int perch_try_rules(uint32_t acl, uint32_t first, DecisionWords* words) {
  if (words == nullptr) return 0;
  const Tables memory;
  return memory ? static_cast<int>(fib::try_rules<kRulesInACall>(memory, acl, first, packet_in(words))) : 0;
}

PERCH_GLOBAL_FUNCTION int perch_permits(uint32_t acl, DecisionWords* words) {
  if (words == nullptr) return 0;
  const Tables memory;
  if (!memory) return 0;
#pragma nounroll
  for (uint32_t first = 0; first < fib::kMaxAclRules && first < memory.at<fib::List>(acl).size;
       first += kRulesInACall) {
    const auto verdict = static_cast<fib::AclVerdict>(perch_try_rules(acl, first, words));
    if (verdict != fib::AclVerdict::no_match) return verdict == fib::AclVerdict::permit;
  }
  return 0;
}

PERCH_INLINED bool permits(const Tables& /*memory*/, Ref acl, const Packet& p) {
  return perch_permits(acl, words_of(p)) != 0;
}

PERCH_GLOBAL_FUNCTION int perch_passes_urpf(uint32_t way_back, int is_strict, uint32_t circuit) {
  const Tables memory;
  return memory && fib::passes_urpf(memory, way_back, is_strict != 0, circuit);
}

PERCH_INLINED bool passes_urpf(const Tables& /*memory*/, Ref way_back, bool is_strict, Ref circuit) {
  return perch_passes_urpf(way_back, is_strict, circuit) != 0;
}

// The fast path refuses in seven places, and each would have the loop over a PE's buckets.
PERCH_GLOBAL_FUNCTION int perch_refuse(DecisionWords* words, int reason) {
  if (words == nullptr) return static_cast<int>(Verdict::punt);
  const Tables memory;
  if (!memory) return static_cast<int>(Verdict::punt);
  return static_cast<int>(fib::refuse(memory, packet_in(words), static_cast<fib::Drop>(reason)));
}

PERCH_INLINED Verdict refuse(const Tables& /*memory*/, Packet& p, fib::Drop reason) {
  return static_cast<Verdict>(perch_refuse(words_of(p), static_cast<int>(reason)));
}

// How much longer the headers before the IP packet are on the way out.
PERCH_INLINED int growth_of(const Packet& p) {
  return tag_bytes_of(CircuitKey{p.out_vni}) + fib::link_header_bytes(p) - p.packet_at;
}

PERCH_GLOBAL_FUNCTION uint32_t perch_other_gateway(uint32_t gateways, uint32_t first) {
  const Tables memory;
  return memory ? fib::other_gateway(memory, gateways, first) : 0;
}

PERCH_INLINED Ref other_gateway(const Tables& /*memory*/, Ref gateways, uint32_t first) {
  return perch_other_gateway(gateways, first);
}

PERCH_GLOBAL_FUNCTION uint64_t perch_other_path(uint64_t hops, uint32_t first) {
  const Tables memory;
  return memory ? fib::other_path(memory, {hops}, first).word : 0;
}

PERCH_INLINED fib::Hop other_path(const Tables& /*memory*/, fib::Hop hops, uint32_t first) {
  return {perch_other_path(hops.word, first)};
}

// User space makes bundles and outer fragments, and its sockets make the kernel resolve a next hop.
PERCH_GLOBAL_FUNCTION int perch_can_send(DecisionWords* words) {
  if (words == nullptr) return 0;
  const Packet& p = packet_in(words);
  const Uplink* own = element_of<Uplink>(&uplink);
  const bool is_gso = p.more_segments != 0;
  if (own == nullptr || p.is_bundled != 0) return 0;
  auto& decision = reinterpret_cast<Decision&>(*words);
  // The device would look for the headers where they were.
  const int growth = growth_of(p);
  if (growth != 0 && (is_gso || decision.is_checksum_left_to_device != 0)) return 0;
  // A VLAN tag is as long as a label.
  if (is_gso && (p.is_from_asbr | p.is_to_asbr) != 0) return 0;
  const NextHop* hop = &own->next_hops[Uplink::first_slot(p.switch_address)];
  for (uint32_t tried = 1; shared(hop->switch_address) != p.switch_address; ++hop) {
    if (tried++ == Uplink::kSlotsTried) return 0;
  }
  uint64_t port = p.is_fragment != 0 ? 0 : 1 + fib::outer_flow_hash(p) % Uplink::kFlowPorts;
  port ^= shared(hop->detours[port]);
  if (port >= NextHop::kPorts) return 0;
  decision.source_port = own->ports[port];
  const uint64_t mtu_and_mac = shared(hop->mtu_and_mac[port]);
  decision.next_hop_mac = mtu_and_mac;
  const uint32_t headers = kFrameAt - UdpHeaders::kEthernetBytes + p.packet_at + growth;
  return headers + (is_gso ? p.segment_bytes : p.packet_bytes) <= mtu_and_mac >> 48;
}

PERCH_INLINED bool can_send(const Tables& /*memory*/, Packet& p) { return perch_can_send(words_of(p)) != 0; }

// Steps 3 to 5.
PERCH_GLOBAL_FUNCTION int perch_forward(DecisionWords* words) {
  if (words == nullptr) return static_cast<int>(Verdict::punt);
  const Tables memory;
  if (!memory) return static_cast<int>(Verdict::punt);
  Packet& p = packet_in(words);
  fib::find_route(memory, p);
  fib::choose_hop(memory, p);
  return static_cast<int>(fib::forward(memory, p));
}

}  // namespace perch::offload
