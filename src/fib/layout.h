#pragma once

// The records of a gate's forwarding tables. They lie in one block of memory and name each other by offset,
// so the I/O node and its kernel programs can map the same block.
//
// This file and those that decide a packet (see README.md) are also compiled for BPF, so they include no
// library. They reach the block through a `Memory`, which has `template <class T> T& at(Ref) const`.
//
// There is one writer. It changes a word in place, or else builds a new record and then stores its Ref.
// Readers load such a word with once(). README.md says when memory is reused.

#include "base/circuit_key.h"

#define PERCH_FIB_INLINE inline __attribute__((always_inline))
#include "fib/source_buckets.h"

namespace perch::fib {

using u8 = __UINT8_TYPE__;
using u16 = __UINT16_TYPE__;
using u32 = __UINT32_TYPE__;
using u64 = __UINT64_TYPE__;
using Nanos = __INT64_TYPE__;  // a perch::Time or Duration

using Ref = u32;  // an offset in bytes; zero is none

template <class T>
PERCH_FIB_INLINE T once(const T& shared) {
#ifdef __bpf__
  return *static_cast<const volatile T*>(&shared);
#else
  return __atomic_load_n(&shared, __ATOMIC_ACQUIRE);
#endif
}

// Up to 128 bits, from the top of `high` down.
struct Key {
  u64 high;
  u64 low;
};

// --- What the whole gate shares

inline constexpr u32 kMaxGrantors = 4096;

// At offset zero. The lanes follow it.
struct alignas(64) Root {
  Ref circuits_by_vni;  // trie of CircuitRecord
  Ref cores_by_mac;     // the same, for each customer's end of the core circuit
  Ref circuit_cache;    // of Refs to some of both, which spares a walk of the tries; see cache_slot()
  u32 circuit_cache_mask;
  Ref route_cache;  // of CacheEntry, or zero; see route_cache.h
  u32 route_cache_mask;
  u32 zero;
};
inline constexpr Ref kLeasesAt = sizeof(Root);  // Nanos for each grantor: until when its grant lasts
inline constexpr Ref kLanesAt = kLeasesAt + kMaxGrantors * sizeof(Nanos);

// One for each thread or CPU that forwards. Lane zero is the writer's own thread.
struct alignas(64) Lane {
  u64 sequence;  // odd while a packet is being decided

  // See fair_share.h.
  u64 packets;
  u64 shed;
  Nanos packet_cost;  // zero while the lane keeps up
};
PERCH_FIB_INLINE u64 lane_bit(u32 lane) { return u64{1} << (lane & 63); }

// --- What follows from a customer's config

// Why the fast path drops a packet. The numbers are those of forwarding::Drop.
enum class Drop : u8 {
  martian = 5,
  labelled,
  wrong_label,
  unknown_pe,
  tunnel_port,
  policer,
  data_limit,
  congestion = 14,
  acl_in,
  acl_out,
  urpf,
  not_public,
  ttl_expired,
  no_route,
  blackhole,
  too_big,
  unresolved,
  policer_out,
};
inline constexpr u32 kFirstDrop = static_cast<u32>(Drop::martian);
inline constexpr u32 kDropSlots = static_cast<u32>(Drop::policer_out) + 1 - kFirstDrop;

// Where the text runs. What the kernel punts is decided again in user space, which punts to the sandbox.
enum class Stage : u8 { user_space, kernel };

// As perch::TokenBucket.
struct Bucket {
  Nanos paid_until;
};

// Each stage has its own, or a punted packet would pay twice.
struct PuntBucket {
  Bucket user_space;
  Bucket kernel;
};

struct PuntBuckets {
  PuntBucket errors;   // packets that are refused, and for which the sandbox may send an ICMP error
  PuntBucket too_big;  // apart, so that path MTU discovery works during a flood of the others
  PuntBucket unusual;  // packets whose neighbour is unresolved, or whose headers the fast path cannot read
};

// One direction of a circuit; see policer.h.
struct Policer {
  u64 bytes_per_s;  // zero is unlimited
  u64 priority_bytes_per_s;
  u64 priority_dscps;  // a bit for each; zero if the circuit has no priority class
  Bucket all;
  Bucket priority;
};

// Of Ethernet frames, without their tags. Each lane has its own, kLaneStride after the last one's.
struct Traffic {
  u64 received_packets;
  u64 received_bytes;
  u64 sent_packets;
  u64 sent_bytes;
};
inline constexpr u32 kLaneStride = 2048;

// What a customer has had of one lane; see fair_share.h. They lie as Traffic does. Frames for the sandbox
// count apart, so that a customer's flood of data costs it no session.
struct Shares {
  Bucket transit;
  Bucket punts;
  Bucket core_punts;
};
static_assert(sizeof(Shares) <= sizeof(Traffic));

enum class Urpf : u8 { off, loose, strict };

struct alignas(64) CircuitRecord {
  u64 vni;  // a CircuitKey, as every `vni` here
  Ref vrf;
  Ref switches;  // trie, if there are several
  Ref acl_in;    // List of AclRule
  Ref acl_out;
  Ref traffic;  // of lane zero
  u16 mtu;
  u8 urpf;
  u8 is_core;
  u8 is_bundled;
  u8 is_policed_in;
  u8 is_policed_out;
  u8 is_dark;  // the table may have what a config before this circuit allowed, so its packets are punted

  // Most frames come from one or two routers. These spare them a search of the switches and of the stations.
  u32 usual_switches[2];
  u64 usual_senders[2];  // see sender_word()

  // Written by all lanes. The two directions are mostly on different CPUs, so they share no cache line.
  alignas(64) Policer policer_in;
  PuntBucket moves;
  alignas(64) Policer policer_out;
  PuntBuckets punts;  // the circuit's guaranteed share
  u64 drops[kDropSlots];
};

static_assert(__builtin_offsetof(CircuitRecord, policer_in) == 64,
              "a packet reads one cache line of a circuit");

// A station behind a switch. If two have the same word, one's move is noticed only by its next ARP.
PERCH_FIB_INLINE u64 sender_word(u64 mac, u32 its_switch) { return mac + its_switch * 0x9e3779b97f4a7c15; }

// Its elements follow it.
struct alignas(16) List {
  u32 size;
};

inline constexpr u32 kMaxAclRules = 1024;
inline constexpr u32 kMaxGateways = 256;
inline constexpr u32 kMaxAsbrs = 8;
inline constexpr u32 kMaxPaths = 64;

struct AclRule {
  static constexpr u16 kAnyProtocol = 256;

  Key source;
  Key source_mask;
  Key destination;
  Key destination_mask;
  u16 first_source_port;
  u16 last_source_port;
  u16 first_destination_port;
  u16 last_destination_port;
  u16 protocol;
  u8 families;  // bit 0 for IPv4, bit 1 for IPv6
  u8 has_ports;
  u8 permits;
};

// --- What the sandbox publishes

// A next hop in one word: a Ref, a label or a count, a kind and a flag.
struct Hop {
  enum Kind : u8 { none, discard, connected, neighbour, backbone };
  static constexpr u64 kMultipath = u64{1} << 60;  // ref() is an array of number() hops, all of this kind
  static constexpr u64 kAllowsTransit = u64{1} << 61;
  static constexpr u64 kInternet = u64{1} << 62;   // see NextHop::is_internet
  static constexpr u64 kHasBackup = u64{1} << 63;  // the last of the array; see NextHop::is_backup

  u64 word;

  static constexpr Hop of(Kind kind, Ref ref, u32 number) {
    return {u64{kind} << 56 | u64{number} << 32 | ref};
  }
  [[nodiscard]] PERCH_FIB_INLINE Kind kind() const { return static_cast<Kind>(word >> 56 & 7); }
  [[nodiscard]] PERCH_FIB_INLINE Ref ref() const { return static_cast<Ref>(word); }  // an Adjacency
  [[nodiscard]] PERCH_FIB_INLINE u32 number() const { return word >> 32 & 0xfffff; }
};

struct GroupRecord {
  u64 best;  // a Hop

  // Where `best` led when it was set, as a hint; see fetch_ahead.h.
  Ref usual_exit;  // a CircuitRecord
  Ref usual_traffic;

  u64 own;  // see Group::own_next_hops

  // The writer's.
  u32 references;
  u32 generation : 30;
  u32 precedence : 2;  // a Precedence
};

// A neighbour, a circuit's subnets of one family, or a PE. Routes lead here, so none is rewritten when a
// neighbour or a circuit changes.
struct Adjacency {
  static constexpr u64 kResolved = u64{1} << 48;
  static constexpr u64 kSilent = u64{1} << 49;
  static constexpr u64 kLost = u64{1} << 50;  // see Neighbour::is_lost

  u64 mac;  // as a number, with those flags
  u64 way;  // its switch's address << 32, UDP port << 16, and the MTU toward it; zero if it must be flooded
  Ref circuit;  // zero if the customer has no such circuit
  Ref link;  // of subnets, the trie of their resolved neighbours; of a PE on the core circuit, that neighbour
  Key address;

  // The writer's, but for the last.
  u64 vni;
  u32 heard_via;
  u32 references;
  u32 generation;
  u8 is_ipv6;
  Hop::Kind kind;
  u8 is_dead;
  u8 is_asbr;  // this PE takes labelled Ethernet

  [[nodiscard]] PERCH_FIB_INLINE u32 pe() const { return address.high >> 32; }
};
static_assert(sizeof(Adjacency) == 64, "a packet reads one cache line of a neighbour");

struct PeRecord {
  Nanos known_until;
  u8 has_routes;
  u8 is_asbr;      // and so has no tunnel to us
  u16 is_leaving;  // a bit for IPv4, and the next for IPv6
  u32 generation;
};

// An ASBR that may send to the customer. A labelled frame shows no more of its sender than the MAC.
struct AsbrRecord {
  u64 mac;
  u32 address;
  u32 unused;

  bool operator==(const AsbrRecord&) const = default;
};

struct TableRecord {
  Ref routes[2];  // tries of GroupRecord: IPv4 and IPv6
  Ref pes;        // trie of PeRecord
  Ref gateways;   // List of the Refs of their Adjacency
  Ref asbrs;      // List of AsbrRecord
  Ref stations;   // trie; see station_key()
  u32 allows_transit;
};

// A station is in its trie twice: by its first kStationBits, and whole, with the switch that it is behind.
// The circuit's VlanProtocol is left out: no two circuits differ only in that.
inline constexpr u32 kStationBits = 48 + 48;
PERCH_FIB_INLINE Key station_key(u64 vni, u64 mac, u32 its_switch) {
  return {vni << 16 | mac >> 32, mac << 32 | its_switch};
}
PERCH_FIB_INLINE Key ipv4_key(u32 address) { return {u64{address} << 32, 0}; }
// A circuit's neighbours of both families share a trie. IPv4 goes in ::/64, to which nothing is forwarded.
PERCH_FIB_INLINE Key neighbour_key(bool is_ipv6, Key address) {
  return is_ipv6 ? address : Key{0, address.high >> 32};
}
inline constexpr u32 kVniKeyBits = 56;
PERCH_FIB_INLINE Key vni_key(u64 vni) { return {vni << (64 - kVniKeyBits), 0}; }
PERCH_FIB_INLINE Key mac_key(u64 mac) { return {mac << 16, 0}; }

// An untagged circuit's is its VNI. The factors scatter a run of VLANs among the runs of VNIs.
PERCH_FIB_INLINE u32 cache_number(u64 vni) {
  const CircuitKey key{vni};
  return (vni_of(key) + vlan_of(key) * 40503U + inner_vlan_of(key) * 27145U) & 0xffffff;
}

// The number is a customer circuit's cache_number(), or the MAC address of a core circuit's customer. Both
// tend to be given out in order, and then never collide.
PERCH_FIB_INLINE Ref cache_slot(const Root& root, u64 number) {
  return root.circuit_cache + ((number ^ number >> 24) & root.circuit_cache_mask) * sizeof(Ref);
}

// A Bloom filter with three bits of one word for each of a customer's own addresses.
inline constexpr u32 kLocalFilterWords = 8;
struct LocalMark {
  u32 word;
  u64 bits;
};
PERCH_FIB_INLINE LocalMark local_mark(Key address) {
  const u64 hash = (address.high >> 32 ^ address.high ^ address.low) * 0x9e3779b97f4a7c15;
  return {static_cast<u32>(hash >> 61),
          u64{1} << (hash >> 55 & 63) | u64{1} << (hash >> 49 & 63) | u64{1} << (hash >> 43 & 63)};
}

inline constexpr u32 kMaxGrants = 4;
inline constexpr u32 kResolutionBuckets = 16;

struct alignas(64) VrfRecord {
  u64 mac;
  Nanos deadline;
  u32 grants[kMaxGrants];  // two grantors each
  u32 stages;              // a bit for each Stage that may forward
  u32 core_address;
  u32 label;
  u32 data_pps;
  Ref local_addresses[2];  // tries, as are the next two
  TableRecord table;
  Ref configured_pes;
  Ref pe_subnets;
  Ref public_prefixes[2];
  u32 circuits;  // how many
  u64 local_filter[kLocalFilterWords];

  // What has been counted since the writer last read the counters, so that it need not read them all.
  u64 counting_lanes;  // see lane_bit()
  u32 has_dropped;

  Ref shares;        // of lane zero
  u32 cache_id;      // that its entries in the route cache have; zero while it may have none
  Ref bfd_sessions;  // trie of BfdRecord; see bfd_path.h

  // Written by all lanes.
  alignas(64) Bucket data;
  PuntBuckets punts;                           // what the circuits borrow from
  PuntBucket resolutions[kResolutionBuckets];  // by destination, so that one dead host starves few others

  // The writer's.
  u32 customer;
  u32 has_one_vpn;  // see way_back.h
};

// The kernel takes a customer over from user space flow by flow, so that it overtakes no packet: it goes on
// passing a flow's packets up until the last that it has passed has been sent.
struct Takeover {
  static constexpr u32 kInStages = 1 << 2;  // the bit that says that one is under way
  static constexpr u32 kFlows = 32;

  Nanos sent_until;         // user space has sent all that was passed up to then
  Nanos passed_at[kFlows];  // by a flow's hash
};

// What is allocated for a VrfRecord. It is too long for the kernel to take as one record.
struct VrfBlock {
  VrfRecord vrf;
  PuntBucket by_source[kSourceBuckets];  // of packets from the backbone
  Takeover takeover;
};

}  // namespace perch::fib
