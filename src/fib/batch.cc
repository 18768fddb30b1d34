#include "fib/batch.h"

#include "base/prefetch.h"
#include "fib/fast_path.h"
#include "fib/rewrite.h"
#include "wire/checksum.h"

namespace perch::fib {
namespace {

constexpr size_t kGroup = 32;

void prefetch(Memory memory, Ref ref) { prefetch_line(memory.base + ref); }

void prefetch_node(Memory memory, Ref link) {
  prefetch(memory, link);
  prefetch(memory, link + ((link & kIsPath) != 0 ? 16 : 64));
  if ((link & kIsPath) == 0) prefetch(memory, link + 128);
}

// One frame on its way. Each of these stages reads what the one before it has asked for.
struct Passage {
  Packet packet;
  UserFrame frame;
  Guess guess;
  Walk walk;
  bool is_transit;
  bool is_walking;  // as its route is not in the cache

  void begin(Memory memory) {
    const Root& root = memory.at<Root>(0);
    guess = guess_at(frame, packet);
    if (!may_be_cached(memory, guess)) guess.destination = guess.pe = 0;
    prefetch(memory, cache_slot(root, cache_number(packet.vni)));
    for (const u32 key : {route_key(guess.destination), guess.pe})
      prefetch(memory, key != 0 ? cache_place(root, guess.own_mac, key).slot : 0);
    for (Ref at = 0; at < offsetof(VrfRecord, data); at += 64) prefetch(memory, packet.vrf + at);
  }

  void fetch_entrance(Memory memory) {
    prefetch(memory, packet.in != 0 ? packet.in : guess_circuit(memory, guess, packet.vni));
    prefetch(memory, guess_cached(memory, guess.own_mac, guess.pe));
    if (guess.is_labelled) prefetch(memory, memory.at<VrfRecord>(packet.vrf).table.asbrs);
    const Ref group = guess_cached(memory, guess.own_mac, route_key(guess.destination));
    prefetch(memory, group);
    is_walking = group == 0;
  }

  void enter(Memory memory) {
    if (packet.in == 0) classify(memory, frame, packet);
    const CircuitRecord& in = memory.at<CircuitRecord>(packet.in);
    const bool is_anothers = packet.vrf != 0 && packet.vrf != in.vrf;
    packet.verdict = is_anothers ? Verdict::punt : admit(memory, frame, packet);
    is_transit = packet.verdict != Verdict::punt;
    is_walking &= packet.verdict == Verdict::undecided;
    if (packet.verdict != Verdict::undecided) return;
    prefetch(memory, in.traffic);
    if (once(in.is_policed_in) != 0) prefetch_line(&in.policer_in);
    walk = Walk::from(routes_of(memory, packet), packet.destination, kKeyBits);
    is_walking &= walk.link != 0;
    if (is_walking) prefetch_node(memory, walk.link);
  }

  void step(Memory memory) {
    walk.step(memory);
    prefetch_node(memory, walk.link);
    is_walking = walk.link != 0;
  }

  void find_group(Memory memory) {
    if (packet.verdict != Verdict::undecided) return;
    find_cached_route(memory, packet);
    if (packet.route.value == 0) packet.route = walk.run(memory);
    prefetch(memory, packet.route.value);
  }

  void find_hop(Memory memory) {
    if (packet.verdict != Verdict::undecided) return;
    choose_hop(memory, packet);
    prefetch(memory, packet.hop.ref());
    prefetch(memory, gateways(memory));
  }

  [[nodiscard]] Ref gateways(Memory memory) const {
    return packet.hop.kind() == Hop::backbone ? memory.at<VrfRecord>(packet.vrf).table.gateways : 0;
  }

  // With no hop these read the Root, and ask for nothing of use.
  void fetch_exit(Memory memory) const {
    const Adjacency& adjacency = memory.at<Adjacency>(packet.hop.ref());
    prefetch(memory, adjacency.circuit);
    const Ref list = gateways(memory);
    const bool is_by_gateway = list != 0 && adjacency.link == 0;
    prefetch(memory, is_by_gateway ? gateway_at(memory, list, pick(packet.hash, memory.at<List>(list).size))
                                   : adjacency.link);
  }

  void fetch_counters(Memory memory) const {
    if (packet.hop.ref() == 0) return;
    const CircuitRecord& out = memory.at<CircuitRecord>(memory.at<Adjacency>(packet.hop.ref()).circuit);
    prefetch(memory, out.traffic);
    if (once(out.is_policed_out) != 0) prefetch_line(&out.policer_out);
  }
};

void walk_tries(Memory memory, std::span<Passage> group) {
  std::array<Passage*, kGroup> walking;
  size_t size = 0;
  const auto keep_if_walking = [&](Passage& each) {
    walking[size] = &each;
    size += each.is_walking ? 1 : 0;
  };
  for (Passage& each : group) keep_if_walking(each);
  while (size != 0) {
    for (Passage* each : std::span(walking).first(std::exchange(size, 0))) {
      each->step(memory);
      keep_if_walking(*each);
    }
  }
}

}  // namespace

bool UserFrame::has_sound_udp_checksum(u32 ip_at, u32 udp_bytes) const {
  constexpr size_t kAddressesAt = 12;
  wire::Checksum sum;
  sum.add_number(kUdp).add_number(udp_bytes);
  return sum.add(bytes.subspan(ip_at + kAddressesAt, kIpv4Bytes - kAddressesAt + udp_bytes)).finish() == 0;
}

[[gnu::flatten]] void decide_batch(Memory memory, size_t size, Batch& batch) {
  std::array<Passage, kGroup> passages;
  for (size_t first = 0; first < size; first += kGroup) {
    const auto group = std::span(passages).first(std::min(kGroup, size - first));
    for (size_t index = first; Passage & each : group) {
      each.frame = batch.begin(index++, each.packet = {});
      each.begin(memory);
    }
    for (Passage& each : group) each.fetch_entrance(memory);
    for (Passage& each : group) each.enter(memory);
    walk_tries(memory, group);
    for (Passage& each : group) each.find_group(memory);
    for (Passage& each : group) each.find_hop(memory);
    for (const Passage& each : group) each.fetch_exit(memory);
    for (const Passage& each : group) each.fetch_counters(memory);
    for (size_t index = first; Passage & each : group) {
      if (each.packet.verdict == Verdict::undecided) each.packet.verdict = forward(memory, each.packet);
      batch.end(index++, each.frame, each.packet, each.is_transit);
    }
  }
}

void write_sent_frame(UserFrame received, const Packet& packet, MutableBytes room) {
  write_addresses(room.data(), packet);
  write_ether_type(&room[wire::kTagsAt], packet);
  if (packet.is_to_asbr != 0) {
    write_label(&room[kEthernetBytes], packet);
  } else if (packet.is_to_backbone != 0) {
    write_tunnel(&room[kEthernetBytes], packet);
  }
  uint8_t* ip = &room[link_header_bytes(packet)];
  std::memcpy(ip, &received.bytes[packet.packet_at], packet.packet_bytes);
  rewrite_ip(ip, packet);
}

}  // namespace perch::fib
