#pragma once

// The one text that decides a packet at the gate: in XDP, in tc, in user space and in the simulator.
//
// The outcome is that of the sandbox's full path (forwarding/passage.h), check for check and in its order;
// tests/fib compares the two. A frame is punted if it is not a transit packet, or needs more than a table:
// an ICMP error, fragmentation, or a neighbour that must be asked for.
//
// decide() takes the steps in turn. User space takes each for a whole group of frames; see batch.h.

#include "fib/bfd_path.h"
#include "fib/fetch_ahead.h"
#include "fib/policer.h"

namespace perch::fib {

// Every lane but the writer's own must call these around a packet, so that the writer can wait for it. The
// first is a full barrier.
template <class Memory>
PERCH_FIB_INLINE u64 enter_lane(const Memory& memory, u32 lane) {
  return __sync_fetch_and_add(&memory.template at<Lane>(kLanesAt + lane * sizeof(Lane)).sequence, 1);
}

template <class Memory>
PERCH_FIB_INLINE void leave_lane(const Memory& memory, u32 lane, u64 entered) {
  u64& sequence = memory.template at<Lane>(kLanesAt + lane * sizeof(Lane)).sequence;
#ifdef __bpf__
  asm volatile("" ::: "memory");  // enough on x86, where a store never passes an earlier load or store
  *static_cast<volatile u64*>(&sequence) = entered + 2;
#else
  __atomic_store_n(&sequence, entered + 2, __ATOMIC_RELEASE);
#endif
}

// In the largest block, the verifier allows no variable index on top of a record's offset.
PERCH_FIB_INLINE Ref of_family(const Ref (&tries)[2], const Packet& p) {
  const Ref ipv4 = once(tries[0]);
  const Ref ipv6 = once(tries[1]);
  return p.is_ipv6 != 0 ? ipv6 : ipv4;
}

// --- Outcomes

PERCH_FIB_INLINE u32 received_bytes(const Packet& p) {
  return p.frame_bytes - p.tag_bytes + p.more_segments * (p.packet_at - p.tag_bytes + p.header_bytes);
}

PERCH_FIB_INLINE u32 sent_bytes(const Packet& p) {
  return link_header_bytes(p) + p.packet_bytes + p.more_segments * (link_header_bytes(p) + p.header_bytes);
}

template <class Memory>
PERCH_FIB_INLINE Traffic& traffic_of(const Memory& memory, const CircuitRecord& circuit, const Packet& p) {
  return memory.template at<Traffic>(circuit.traffic + p.lane * kLaneStride);
}

// Only this lane writes the counter, but the writer reads it.
PERCH_FIB_INLINE void count(u64& counter, u64 more) {
#ifdef __bpf__
  counter += more;
#else
  __atomic_store_n(&counter, counter + more, __ATOMIC_RELAXED);
#endif
}

template <class Memory>
PERCH_FIB_INLINE void count_received(const Memory& memory, const Packet& p) {
  u64& lanes = memory.template at<VrfRecord>(p.vrf).counting_lanes;
  if ((once(lanes) & lane_bit(p.lane)) == 0) __sync_fetch_and_or(&lanes, lane_bit(p.lane));
  Traffic& traffic = traffic_of(memory, memory.template at<CircuitRecord>(p.in), p);
  count(traffic.received_packets, 1 + p.more_segments);
  count(traffic.received_bytes, received_bytes(p));
}

template <class Memory>
PERCH_FIB_INLINE Verdict drop_at(const Memory& memory, Packet& p, Ref circuit, Drop reason) {
  count_received(memory, p);
  u32& has_dropped = memory.template at<VrfRecord>(p.vrf).has_dropped;
  if (once(has_dropped) == 0) __sync_fetch_and_or(&has_dropped, 1);
  const Ref drops = circuit + __builtin_offsetof(CircuitRecord, drops);
  __sync_fetch_and_add(
      &memory.template at<u64>(drops + (static_cast<u32>(reason) - kFirstDrop) * sizeof(u64)),
      1 + p.more_segments);
  p.drop = reason;
  return Verdict::drop;
}

template <class Memory>
PERCH_FIB_INLINE Verdict drop(const Memory& memory, Packet& p, Drop reason) {
  return drop_at(memory, p, p.in, reason);
}

template <class Memory>
PERCH_FIB_INLINE bool take_from_share_of_pe(const Memory& memory, const Packet& p, PuntRate rate) {
  if (p.is_from_backbone == 0) return false;
  for (u32 digit = 0; digit < kSourceDigits; ++digit) {
    const Ref bucket = p.vrf + __builtin_offsetof(VrfBlock, by_source) +
                       source_bucket(p.tunnel_source, digit) * sizeof(PuntBucket);
    if (take(memory.template at<PuntBucket>(bucket), p, rate, kSourceShares)) return true;
  }
  return false;
}

// The sandbox gets as many of these as it might answer with an ICMP error, and counts those itself. Each
// circuit is guaranteed an equal share of that rate, and may borrow the customer's. Each PE has a share too.
template <class Memory>
PERCH_FIB_INLINE Verdict refuse(const Memory& memory, Packet& p, Drop reason) {
  VrfRecord& vrf = memory.template at<VrfRecord>(p.vrf);
  PuntBuckets& own = memory.template at<CircuitRecord>(p.in).punts;
  const bool is_too_big = reason == Drop::too_big;
  if (take(is_too_big ? vrf.punts.too_big : vrf.punts.errors, p, kErrorPunts) ||
      take(is_too_big ? own.too_big : own.errors, p, kErrorPunts, once(vrf.circuits)) ||
      take_from_share_of_pe(memory, p, kErrorPunts))
    return Verdict::punt;
  return drop(memory, p, reason);
}

// A scan uses up the share of the circuit that it comes from and of the one that it goes to. Either will do.
template <class Memory>
PERCH_FIB_INLINE Verdict ask_for_neighbour(const Memory& memory, Packet& p, CircuitRecord& out) {
  VrfRecord& vrf = memory.template at<VrfRecord>(p.vrf);
  p.drop = Drop::unresolved;  // also says why it is punted
  const u32 bucket = scramble(p.destination.high + p.destination.low) % kResolutionBuckets;
  const Ref by_destination = p.vrf + __builtin_offsetof(VrfRecord, resolutions) + bucket * sizeof(PuntBucket);
  if (take(memory.template at<PuntBucket>(by_destination), p, kUnusualPunts) ||
      take(memory.template at<CircuitRecord>(p.in).punts.unusual, p, kUnusualPunts, once(vrf.circuits)) ||
      take(out.punts.unusual, p, kUnusualPunts, once(vrf.circuits)))
    return Verdict::punt;
  return drop(memory, p, Drop::unresolved);
}

// A kernel program overloads this: it cannot make bundles, and may not know the underlay's way to the switch.
template <class Memory>
PERCH_FIB_INLINE bool can_send(const Memory& /*memory*/, Packet& /*p*/) {
  return true;
}

// `mac` and `way` are as in Adjacency.
PERCH_FIB_INLINE void set_way(Packet& p, const CircuitRecord& out, u64 mac, u64 way) {
  p.is_bundled = once(out.is_bundled);
  p.neighbour_mac = mac & (Adjacency::kResolved - 1);
  p.switch_address = way >> 32;
  p.switch_port = static_cast<u16>(way >> 16);
  p.out_vni = out.vni;
}

// For a packet to the sandbox. While the gate's thread is late, each usual BFD packet is turned into the
// gate's.
template <class Memory, class Frame>
PERCH_FIB_INLINE Verdict take_bfd(const Memory& memory, const Frame& frame, Packet& p) {
  const Ref found = p.stage == Stage::kernel ? find_bfd(memory, frame, p) : 0;
  if (found == 0) return Verdict::punt;
  BfdRecord& record = memory.template at<BfdRecord>(found);
  const CircuitRecord& in = memory.template at<CircuitRecord>(p.in);
  const u64 way = record.reply.way;
  // User space takes it that the kernel can answer what it takes.
  set_way(p, in, p.source_mac, way);
  p.hash = p.ports = scramble(p.now);  // as in io/datapath/egress.cc
  if (way != 0 && !can_send(memory, p)) return Verdict::punt;
  __sync_lock_test_and_set(&record.heard_at, p.now);
  __sync_fetch_and_add(&record.packets, 1);
  count_received(memory, p);
  if (way == 0 || p.now < once(record.reply_from)) return Verdict::drop;
  __sync_lock_test_and_set(&record.reply_from, p.now + record.reply.least_gap);
  p.bfd = found;
  Traffic& traffic = traffic_of(memory, in, p);
  count(traffic.sent_packets, 1);
  count(traffic.sent_bytes, sent_bytes(p));
  return Verdict::send;
}

// --- Step 1: whose frame it is. Sets `in`, which is zero if it is nobody's.

template <class Memory, class Frame>
PERCH_FIB_INLINE void classify(const Memory& memory, const Frame& frame, Packet& p) {
  const Root& root = memory.template at<Root>(0);
  const auto is_cached = [&](u64 number, bool is_core) __attribute__((always_inline)) {
    p.in = once(memory.template at<Ref>(cache_slot(root, number))) & ~kHasNoEntries;
    const CircuitRecord& in = memory.template at<CircuitRecord>(p.in);
    return p.in != 0 && in.vni == p.vni && in.is_core == is_core &&
           (!is_core || once(memory.template at<VrfRecord>(in.vrf).mac) == number);
  };
  if (is_cached(cache_number(p.vni), false)) return;
  const u8* ethernet = frame.template peek<kEthernetBytes>(0);
  const u64 mac = ethernet != nullptr ? get_mac(ethernet) : 0;
  if (is_cached(mac, true)) return;
  p.in = find(memory, root.circuits_by_vni, vni_key(p.vni));
  if (p.in == 0) p.in = find(memory, root.cores_by_mac, mac_key(mac));
}

// --- Step 2: whether it is a transit packet that this gate may forward. Sets `vrf` and all from the frame.

template <class Memory>
PERCH_FIB_INLINE bool has_lease(const Memory& memory, const VrfRecord& vrf, Nanos now) {
  if (now >= once(vrf.deadline)) return false;
  for (const u32& each : vrf.grants) {
    const u32 grant = once(each);
    if (now < once(memory.template at<Nanos>(kLeasesAt + (grant >> 16) * sizeof(Nanos))) &&
        now < once(memory.template at<Nanos>(kLeasesAt + (grant & 0xffff) * sizeof(Nanos))))
      return true;
  }
  return false;
}

template <class Memory>
PERCH_FIB_INLINE bool may_forward(const Memory& memory, const VrfRecord& vrf, Stage stage, Nanos now) {
  return (once(vrf.stages) >> (static_cast<u32>(stage) & 1) & 1) != 0 && has_lease(memory, vrf, now);
}

template <class Memory>
PERCH_FIB_INLINE bool would_overtake(const Memory& memory, const VrfRecord& vrf, const Packet& p) {
  if (p.stage != Stage::kernel || (once(vrf.stages) & Takeover::kInStages) == 0) return false;
  const Ref takeover = p.vrf + __builtin_offsetof(VrfBlock, takeover);
  Nanos& passed_at = memory.template at<Nanos>(takeover + __builtin_offsetof(Takeover, passed_at) +
                                               p.hash % Takeover::kFlows * sizeof(Nanos));
  if (once(passed_at) <= once(memory.template at<Nanos>(takeover))) return false;
  __sync_lock_test_and_set(&passed_at, p.now);
  return true;
}

template <class Memory>
PERCH_FIB_INLINE bool is_for_sandbox(const Memory& memory, const VrfRecord& vrf, const Packet& p) {
  const LocalMark mark = local_mark(p.destination);
  const Ref word = p.vrf + __builtin_offsetof(VrfRecord, local_filter) + mark.word * sizeof(u64);
  return (once(memory.template at<u64>(word)) & mark.bits) == mark.bits &&
         find(memory, of_family(vrf.local_addresses, p), p.destination) != 0;
}

PERCH_FIB_INLINE bool is_from_usual_switch(const CircuitRecord& in, const Packet& p) {
  return p.via == once(in.usual_switches[0]) || p.via == once(in.usual_switches[1]);
}

template <class Memory>
PERCH_FIB_INLINE bool is_known_pe(const Memory& memory, const VrfRecord& vrf, const Packet& p) {
  const Ref pes = p.vrf + __builtin_offsetof(VrfRecord, table.pes);
  Ref pe = is_pe_key(p.tunnel_source) ? find_cached(memory, p, pes, p.tunnel_source).value : 0;
  if (pe == 0) pe = find(memory, vrf.table.pes, ipv4_key(p.tunnel_source));
  const PeRecord& record = memory.template at<PeRecord>(pe);
  return (pe != 0 && p.now < once(record.known_until) && once(record.is_asbr) == 0) ||
         find(memory, vrf.configured_pes, ipv4_key(p.tunnel_source)) != 0;
}

// Its address, or zero. A kernel program overloads this.
template <class Memory>
PERCH_FIB_INLINE u32 asbr_with(const Memory& memory, Ref asbrs, u64 mac) {
  const u32 size = asbrs != 0 ? memory.template at<List>(asbrs).size : 0;
  for (u32 i = 0; i < kMaxAsbrs && i < size; ++i) {
    const AsbrRecord& asbr = memory.template at<AsbrRecord>(asbrs + sizeof(List) + i * sizeof(AsbrRecord));
    if (asbr.mac == mac) return asbr.address;
  }
  return 0;
}

template <class Memory>
PERCH_FIB_INLINE bool is_public(const Memory& memory, const VrfRecord& vrf, const Packet& p, Key address) {
  return find(memory, of_family(vrf.public_prefixes, p), address) != 0;
}

template <class Memory, class Frame>
PERCH_FIB_INLINE Verdict admit(const Memory& memory, const Frame& frame, Packet& p) {
  const CircuitRecord& in = memory.template at<CircuitRecord>(p.in);
  const u8* ethernet = frame.template peek<kEthernetBytes>(0);
  const u8* ether_type = frame.template peek<sizeof(u16)>(wire::kTagsAt + p.tag_bytes);
  if (p.in == 0 || in.vni != p.vni || ethernet == nullptr || ether_type == nullptr) return Verdict::punt;
  p.vrf = in.vrf;
  const VrfRecord& vrf = memory.template at<VrfRecord>(p.vrf);
  p.own_mac = once(vrf.mac);
  p.source_mac = get_mac(ethernet + 6);
  p.core_address = once(vrf.core_address);
  const u16 type = get<u16>(ether_type);
  if (get_mac(ethernet) != p.own_mac || p.source_mac == p.own_mac || (p.source_mac >> 40 & 1) != 0 ||
      (type != kEtherIpv4 && type != kEtherIpv6 && type != kEtherMpls) ||
      !may_forward(memory, vrf, p.stage, p.now))
    return Verdict::punt;
  if (once(in.is_dark) != 0) return Verdict::punt;
  if (!is_from_usual_switch(in, p) && find(memory, in.switches, ipv4_key(p.via)) == 0) return Verdict::punt;

  p.is_ipv6 = type == kEtherIpv6;
  p.packet_at = kEthernetBytes + p.tag_bytes;
  Tunnel tunnel{p.frame_bytes - p.packet_at, 0, p.outer_class};
  bool is_from_internet = false;
  if (in.is_core == 0) {
    if (type == kEtherMpls) return drop(memory, p, Drop::labelled);
  } else {
    if (p.is_ipv6 != 0 || p.tag_bytes != 0) return Verdict::punt;
    if (type == kEtherMpls) {
      p.tunnel_source = asbr_with(memory, once(vrf.table.asbrs), p.source_mac);
      if (p.tunnel_source == 0) return drop(memory, p, Drop::labelled);
      if (!parse_label(frame, p, tunnel)) return Verdict::punt;
      p.is_from_asbr = 1;
      p.packet_at += kLabelBytes;
    } else {
      if (!parse_tunnel(frame, p.core_address, p, tunnel) ||
          !take_congestion_mark(p.outer_class, tunnel.traffic_class))
        return Verdict::punt;
      p.packet_at += kTunnelBytes;
    }
    p.is_from_backbone = 1;
    const u8* version = frame.template peek<1>(p.packet_at);
    if (version == nullptr) return Verdict::punt;
    p.is_ipv6 = *version >> 4 == 6;
    if (p.is_from_asbr == 0 && !is_known_pe(memory, vrf, p)) return drop(memory, p, Drop::unknown_pe);
    constexpr u32 kBottomOfStack = 0x100;
    const u32 other_bits = tunnel.label_entry >> 12 ^ once(vrf.label);  // see config::public_label()
    is_from_internet = other_bits == 1 && p.is_from_asbr == 0 &&
                       (once(vrf.public_prefixes[0]) | once(vrf.public_prefixes[1])) != 0;
    if ((other_bits != 0 && !is_from_internet) || (tunnel.label_entry & kBottomOfStack) == 0)
      return drop(memory, p, Drop::wrong_label);
  }
  if (!(p.is_ipv6 != 0 ? parse_ipv6(frame, tunnel.room, p) : parse_ipv4(frame, tunnel.room, p)))
    return Verdict::punt;
  if (!take_congestion_mark(tunnel.traffic_class, p.traffic_class))
    return p.is_from_backbone != p.is_from_asbr ? drop(memory, p, Drop::congestion) : Verdict::punt;
  if (is_from_internet && !is_public(memory, vrf, p, p.destination)) return drop(memory, p, Drop::not_public);

  if ((p.is_from_backbone == 0 && has_link_scope(p.is_ipv6 != 0, p.destination)) ||
      is_for_sandbox(memory, vrf, p))
    return take_bfd(memory, frame, p);
  if (p.is_unusual == 0) p.is_unusual = !read_flow(frame, p.core_address, p);
  return would_overtake(memory, vrf, p) ? Verdict::punt : Verdict::undecided;
}

// --- Step 3: the longest match of the destination in this trie, which is `route`.

template <class Memory>
PERCH_FIB_INLINE Ref routes_of(const Memory& memory, const Packet& p) {
  return of_family(memory.template at<VrfRecord>(p.vrf).table.routes, p);
}

template <class Memory>
PERCH_FIB_INLINE void find_cached_route(const Memory& memory, Packet& p) {
  const Ref ipv4_routes = p.vrf + __builtin_offsetof(VrfRecord, table.routes);
  if (p.is_ipv6 == 0) p.route = find_cached(memory, p, ipv4_routes, route_key(p.destination.high >> 32));
}

template <class Memory>
PERCH_FIB_INLINE void find_route(const Memory& memory, Packet& p) {
  find_cached_route(memory, p);
  if (p.route.value == 0) p.route = longest_match(memory, routes_of(memory, p), p.destination, kKeyBits);
  fetch_exit(memory, p.route.value, p.lane);
}

// --- Step 4: the flow's next hop. Sets `hop`.

// See Group::own_next_hops. What an ASBR sends never goes on.
template <class Memory>
PERCH_FIB_INLINE Hop route_from_backbone(const Memory& memory, Packet& p, Hop best) {
  constexpr u32 kMaxNesting = 12;
  const TableRecord& table = memory.template at<VrfRecord>(p.vrf).table;
  if ((best.word & Hop::kAllowsTransit) != 0 && once(table.allows_transit) != 0) {
    const Ref pe = find(memory, table.pes, ipv4_key(p.tunnel_source));
    if (pe != 0 && once(memory.template at<PeRecord>(pe).has_routes) != 0 &&
        once(memory.template at<PeRecord>(pe).is_asbr) == 0)
      return best;
  }
  Match match = p.route;
  for (u32 nesting = 0; nesting < kMaxNesting; ++nesting) {
    const Hop own{once(memory.template at<GroupRecord>(match.value).own)};
    if (own.kind() != Hop::none || match.length == 0) return own;
    match = longest_match(memory, routes_of(memory, p), p.destination, match.length - 1);
    if (match.value == 0) return {};
  }
  p.is_unusual = 1;
  return {};
}

// Maps 32 bits of a hash onto [0, n).
PERCH_FIB_INLINE u32 pick(u64 hash, u32 n) { return (hash & 0xffffffff) * n >> 32; }

PERCH_FIB_INLINE u32 index_of_flow(Hop hops, u64 hash) {
  return pick(hash >> 32, hops.number() - static_cast<u32>(hops.word / Hop::kHasBackup));
}

// See Pe::is_leaving.
template <class Memory>
PERCH_FIB_INLINE void avoid_leaving_gateway(const Memory& memory, Packet& p) {
  const TableRecord& table = memory.template at<VrfRecord>(p.vrf).table;
  const Ref pe = find(memory, table.pes, ipv4_key(memory.template at<Adjacency>(p.hop.ref()).pe()));
  if (pe == 0 || (once(memory.template at<PeRecord>(pe).is_leaving) & (p.is_ipv6 != 0 ? 2 : 1)) == 0) return;
  const Ref default_route = longest_match(memory, routes_of(memory, p), p.destination, 0).value;
  if (default_route == 0) return;
  const Hop others{once(memory.template at<GroupRecord>(default_route).best)};
  const Hop other = path_of(memory, others, index_of_flow(others, p.hash));
  if ((other.word & Hop::kInternet) == 0) return;
  p.hops = others;
  p.hop = other;
}

template <class Memory>
PERCH_FIB_INLINE void choose_hop(const Memory& memory, Packet& p) {
  if (p.route.value == 0) return;
  Hop hops{once(memory.template at<GroupRecord>(p.route.value).best)};
  if (p.is_from_backbone != 0 && hops.kind() == Hop::backbone) hops = route_from_backbone(memory, p, hops);
  p.hops = hops;
  p.hop = path_of(memory, hops, index_of_flow(hops, p.hash));
  if ((p.hop.word & Hop::kInternet) != 0) avoid_leaving_gateway(memory, p);
}

// --- Step 5: filters, policers and the way out.

template <class Memory>
PERCH_FIB_INLINE Ref gateway_at(const Memory& memory, Ref gateways, u32 index) {
  return memory.template at<Ref>(gateways + sizeof(List) + index * sizeof(Ref));
}

template <class Memory>
PERCH_FIB_INLINE bool answers(const Memory& memory, Ref gateway) {
  const u64 mac = once(memory.template at<Adjacency>(gateway).mac);
  return (mac & (Adjacency::kResolved | Adjacency::kSilent)) == Adjacency::kResolved;
}

template <class Memory>
PERCH_FIB_INLINE bool is_failed_asbr(const Memory& memory, Hop hop) {
  const Adjacency& pe = memory.template at<Adjacency>(hop.ref());
  return once(pe.is_asbr) != 0 &&
         once(memory.template at<Adjacency>(once(pe.link)).mac) >> 48 != Adjacency::kResolved >> 48;
}

// The next of the hops after `first` that is no failed ASBR, or else that one. A kernel program overloads
// this.
template <class Memory>
PERCH_FIB_INLINE Hop other_path(const Memory& memory, Hop hops, u32 first) {
  for (u32 step = 1; step < kMaxPaths && step < hops.number(); ++step) {
    const Hop other = path_of(memory, hops, (first + step) % hops.number());
    if (!is_failed_asbr(memory, other)) return other;
  }
  return path_of(memory, hops, first);
}

// The next gateway after `first` that answers, or else that one. A kernel program overloads this.
template <class Memory>
PERCH_FIB_INLINE Ref other_gateway(const Memory& memory, Ref gateways, u32 first) {
  const u32 size = memory.template at<List>(gateways).size;
  for (u32 step = 1; step < kMaxGateways && step < size; ++step) {
    const Ref gateway = gateway_at(memory, gateways, (first + step) % size);
    if (answers(memory, gateway)) return gateway;
  }
  return gateway_at(memory, gateways, first);
}

// The gateway of this flow, unless that is silent and another is not. Returns its Adjacency.
template <class Memory>
PERCH_FIB_INLINE Ref choose_gateway(const Memory& memory, Ref gateways, u64 hash) {
  const u32 first = pick(hash, memory.template at<List>(gateways).size);
  const Ref gateway = gateway_at(memory, gateways, first);
  return answers(memory, gateway) ? gateway : other_gateway(memory, gateways, first);
}

PERCH_FIB_INLINE bool exceeds_rate_out(CircuitRecord& out, Packet& p) {
  Charge charge{};
  return once(out.is_policed_out) != 0 && !police(out.policer_out, p, sent_bytes(p), charge);
}

// For a packet that the sandbox will send on that circuit. It pays here too, so the two paths share one rate.
template <class Memory>
PERCH_FIB_INLINE Verdict punt_toward(const Memory& memory, Packet& p, Ref circuit) {
  if (p.stage == Stage::kernel || circuit == 0 ||
      !exceeds_rate_out(memory.template at<CircuitRecord>(circuit), p))
    return Verdict::punt;
  return drop_at(memory, p, circuit, Drop::policer_out);
}

// The rest of the way, from the outbound ACL on. `neighbour` is an Adjacency, or zero.
template <class Memory>
PERCH_FIB_INLINE Verdict leave_by(const Memory& memory, Packet& p, Ref circuit, Ref neighbour) {
  CircuitRecord& out = memory.template at<CircuitRecord>(circuit);
  if (const Ref acl = once(out.acl_out); acl != 0 && !permits(memory, acl, p))
    return refuse(memory, p, Drop::acl_out);
  const Adjacency& next = memory.template at<Adjacency>(neighbour);
  const u64 mac = neighbour != 0 ? once(next.mac) : 0;
  const u64 way = mac != 0 ? once(next.way) : once(out.mtu);
  if (way == 0) return punt_toward(memory, p, circuit);
  const u32 overhead = link_header_bytes(p) - kEthernetBytes;
  if ((p.more_segments != 0 ? p.segment_bytes : p.packet_bytes) + overhead > (way & 0xffff)) {
    p.drop = Drop::too_big;  // also says why it is punted
    if (p.may_fragment == 0) return refuse(memory, p, Drop::too_big);
    return mac != 0 ? punt_toward(memory, p, circuit) : Verdict::punt;
  }
  if (mac == 0) return ask_for_neighbour(memory, p, out);
  set_way(p, out, mac, way);
  if (!can_send(memory, p)) return Verdict::punt;
  if (exceeds_rate_out(out, p)) return drop_at(memory, p, circuit, Drop::policer_out);
  count_received(memory, p);
  Traffic& traffic = traffic_of(memory, out, p);
  count(traffic.sent_packets, 1 + p.more_segments);
  count(traffic.sent_bytes, sent_bytes(p));
  return Verdict::send;
}

// For a packet that the filters and policers have let in.
template <class Memory>
PERCH_FIB_INLINE Verdict route(const Memory& memory, Packet& p) {
  const VrfRecord& vrf = memory.template at<VrfRecord>(p.vrf);
  if (p.ttl <= 1) return refuse(memory, p, Drop::ttl_expired);
  const Hop::Kind kind = p.hop.kind();
  if (kind == Hop::discard) return drop(memory, p, Drop::blackhole);
  if (kind == Hop::none) return refuse(memory, p, Drop::no_route);
  if ((p.hops.word & Hop::kMultipath) != 0 && is_failed_asbr(memory, p.hop))
    p.hop = other_path(memory, p.hops, index_of_flow(p.hops, p.hash));
  const Adjacency& adjacency = memory.template at<Adjacency>(p.hop.ref());
  const Ref circuit = once(adjacency.circuit);
  CircuitRecord& out = memory.template at<CircuitRecord>(circuit);
  p.is_to_backbone = kind == Hop::backbone;
  p.is_to_asbr = 0;
  // Whatever is wrong with a table, it leads neither to another customer's circuit, nor bare to the core.
  if (circuit == 0 || out.vrf != p.vrf || out.is_core != p.is_to_backbone)
    return refuse(memory, p, Drop::no_route);
  if (once(out.is_dark) != 0) return punt_toward(memory, p, circuit);

  Ref neighbour = p.hop.ref();
  if (kind == Hop::connected)
    neighbour = find(memory, adjacency.link, neighbour_key(p.is_ipv6 != 0, p.destination));
  if (kind == Hop::backbone) {
    p.pe = adjacency.pe();
    neighbour = once(adjacency.link);
    p.is_to_asbr = neighbour != 0 && once(adjacency.is_asbr) != 0;
    const Ref gateways = once(vrf.table.gateways);
    if (neighbour == 0 && gateways == 0) return refuse(memory, p, Drop::no_route);
    if (neighbour == 0) neighbour = choose_gateway(memory, gateways, p.hash);
  }
  // See forwarding/tunnel_filter.h.
  if ((p.hop.word & Hop::kInternet) != 0 && !is_public(memory, vrf, p, p.source))
    return drop(memory, p, Drop::not_public);
  if (p.protocol == kUdp && (p.ports & 0xffff) == kTunnelPort && p.is_ipv6 == 0 &&
      find(memory, vrf.pe_subnets, p.destination) != 0)
    return drop(memory, p, Drop::tunnel_port);
  return leave_by(memory, p, circuit, neighbour);
}

// The flow is unknown, so of several next hops the sandbox may choose another than the one that pays.
template <class Memory>
PERCH_FIB_INLINE Verdict punt_unusual(const Memory& memory, Packet& p) {
  if (p.hop.kind() != Hop::connected && p.hop.kind() != Hop::neighbour) return Verdict::punt;
  return punt_toward(memory, p, once(memory.template at<Adjacency>(p.hop.ref()).circuit));
}

// Whether the sandbox has the frame's sender behind another switch.
template <class Memory>
PERCH_FIB_INLINE bool has_sender_moved(const Memory& memory, const VrfRecord& vrf, const Packet& p) {
  const CircuitRecord& in = memory.template at<CircuitRecord>(p.in);
  const u64 sender = sender_word(p.source_mac, p.via);
  if (sender == once(in.usual_senders[0]) || sender == once(in.usual_senders[1])) return false;
  const Key station = station_key(p.vni, p.source_mac, p.via);
  return longest_match(memory, once(vrf.table.stations), station, kKeyBits).length == kStationBits;
}

// Filters come before policers, so that what is refused anyway does not use up the customer's rate.
template <class Memory>
PERCH_FIB_INLINE Verdict forward(const Memory& memory, Packet& p) {
  constexpr Nanos kBurst = kNanosPerSecond / 10;
  CircuitRecord& in = memory.template at<CircuitRecord>(p.in);
  VrfRecord& vrf = memory.template at<VrfRecord>(p.vrf);
  if (p.more_segments == 0 && p.frame_bytes > kMaxFrameBytes) return Verdict::punt;
  if (once(in.switches) != 0 && has_sender_moved(memory, vrf, p) && take(in.moves, p, kMovePunts)) {
    if (p.stage == Stage::kernel) return Verdict::punt;
    p.has_sender_moved = 1;
  }
  if (is_martian(p.is_ipv6 != 0, p.source) || is_martian(p.is_ipv6 != 0, p.destination))
    return drop(memory, p, Drop::martian);
  if (const Urpf urpf{once(in.urpf)}; urpf != Urpf::off) {
    const Ref way_back = longest_match(memory, routes_of(memory, p), p.source, kKeyBits).value;
    if (!passes_urpf(memory, way_back, urpf == Urpf::strict, p.in)) {
      // The sandbox may know more next hops than a group holds.
      if (way_back == 0 || paths_in(Hop{once(memory.template at<GroupRecord>(way_back).best)}) < kMaxPaths)
        return drop(memory, p, Drop::urpf);
      p.is_unusual = 1;
    }
  }
  if (p.is_unusual != 0) {
    if (!take(vrf.punts.unusual, p, kUnusualPunts) &&
        !take(in.punts.unusual, p, kUnusualPunts, once(vrf.circuits)))
      return drop(memory, p, Drop::policer);
  } else if (const Ref acl = once(in.acl_in); acl != 0 && !permits(memory, acl, p)) {
    return refuse(memory, p, Drop::acl_in);
  }

  Charge charge{};
  if (once(in.is_policed_in) != 0 && !police(in.policer_in, p, received_bytes(p), charge))
    return drop(memory, p, Drop::policer);
  const u32 data_pps = once(vrf.data_pps);
  const Nanos packet_cost = cost_of(p, 1 + p.more_segments, data_pps);
  if (data_pps != 0 && !take(vrf.data, p.now, packet_cost, kBurst)) return drop(memory, p, Drop::data_limit);
  const Verdict verdict = p.is_unusual != 0 ? punt_unusual(memory, p) : route(memory, p);
  // What the sandbox forwards has paid here too, so the two paths share one rate. But it pays only once.
  if (verdict == Verdict::punt && p.stage == Stage::kernel) {
    refund(in.policer_in, charge);
    refund(vrf.data, packet_cost);
  }
  return verdict;
}

// All steps. After Verdict::send, rewrite.h makes the frame that leaves.
template <class Memory, class Frame>
PERCH_FIB_INLINE Verdict decide(const Memory& memory, const Frame& frame, Packet& p) {
  read_tags(frame, p);
  classify(memory, frame, p);
  p.verdict = admit(memory, frame, p);
  if (p.verdict != Verdict::undecided) return p.verdict;
  find_route(memory, p);
  choose_hop(memory, p);
  return p.verdict = forward(memory, p);
}

}  // namespace perch::fib
