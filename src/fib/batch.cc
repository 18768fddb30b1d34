#include "fib/batch.h"

#include "base/check.h"
#include "base/prefetch.h"
#include "fib/fast_path.h"
#include "fib/rewrite.h"
#include "wire/checksum.h"

namespace perch::fib {
namespace {

void prefetch(Memory memory, Ref ref) { prefetch_line(memory.base + ref); }

void prefetch_node(Memory memory, Ref link) {
  prefetch(memory, link);
  prefetch(memory, link + ((link & kIsPath) != 0 ? 16 : 64));
  if ((link & kIsPath) == 0) prefetch(memory, link + 128);
}

// Or the record, if the trie has only one.
void prefetch_second_node(Memory memory, Ref root) {
  if ((root & kIsPath) != 0) prefetch_node(memory, memory.at<Path>(node_of(root)).next);
}

void prefetch_entrances(Memory memory, std::span<const Packet> packets) {
  for (const Packet& packet : packets) {
    const CircuitRecord& in = memory.at<CircuitRecord>(packet.in);
    prefetch(memory, in.vrf);
    prefetch(memory, in.vrf + 64);
    prefetch(memory, in.vrf + 128);
    prefetch(memory, in.traffic);
    if (once(in.is_policed_in) != 0) prefetch_line(&in.policer_in);
  }
  const auto pes_of = [memory](const Packet& packet) {
    const CircuitRecord& in = memory.at<CircuitRecord>(packet.in);
    return packet.in != 0 && in.is_core != 0 ? memory.at<VrfRecord>(in.vrf).table.pes : 0;
  };
  for (const Packet& packet : packets) prefetch_node(memory, pes_of(packet));
  for (const Packet& packet : packets) prefetch_second_node(memory, pes_of(packet));
}

void find_routes(Memory memory, std::span<Packet* const> packets) {
  std::array<Walk, kMaxBatch> walks;
  std::array<Walk*, kMaxBatch> walking;
  size_t size = 0;
  for (size_t i = 0; i < packets.size(); ++i) {
    walks[i] = Walk::from(routes_of(memory, *packets[i]), packets[i]->destination, kKeyBits);
    walking[size] = &walks[i];
    size += walks[i].link != 0;
  }
  while (size != 0) {
    for (Walk* walk : std::span(walking).first(std::exchange(size, 0))) {
      walk->step(memory);
      prefetch_node(memory, walk->link);
      walking[size] = walk;
      size += walk->link != 0;
    }
  }
  for (size_t i = 0; i < packets.size(); ++i) {
    packets[i]->route = walks[i].finish(memory);
    prefetch(memory, packets[i]->route.value);
  }
}

void prefetch_exits(Memory memory, std::span<Packet* const> packets) {
  const auto circuit_of = [memory](const Packet* packet) {
    return packet->hop.ref() != 0 ? memory.at<Adjacency>(packet->hop.ref()).circuit : 0;
  };
  for (const Packet* packet : packets) {
    prefetch(memory, circuit_of(packet));
    if (packet->hop.kind() != Hop::backbone) continue;
    Ref neighbour = memory.at<Adjacency>(packet->hop.ref()).link;
    if (const Ref gateways = memory.at<VrfRecord>(packet->vrf).table.gateways;
        neighbour == 0 && gateways != 0)
      neighbour = memory.at<Ref>(gateways + sizeof(List) +
                                 pick(packet->hash, memory.at<List>(gateways).size) * sizeof(Ref));
    prefetch(memory, neighbour);
  }
  for (const Packet* packet : packets) {
    const Ref circuit = circuit_of(packet);
    if (circuit == 0) continue;
    const CircuitRecord& out = memory.at<CircuitRecord>(circuit);
    prefetch(memory, out.traffic);
    if (once(out.is_policed_out) != 0) prefetch_line(&out.policer_out);
  }
}

}  // namespace

bool UserFrame::has_sound_udp_checksum(u32 ip_at, u32 udp_bytes) const {
  constexpr size_t kAddressesAt = 12;
  wire::Checksum sum;
  sum.add_number(kUdp).add_number(udp_bytes);
  return sum.add(bytes.subspan(ip_at + kAddressesAt, kIpv4Bytes - kAddressesAt + udp_bytes)).finish() == 0;
}

void decide_batch(Memory memory, std::span<const UserFrame> frames, std::span<Packet> packets) {
  PERCH_CHECK(packets.size() <= kMaxBatch && frames.size() == packets.size());
  for (size_t i = 0; i < packets.size(); ++i) {
    if (packets[i].in == 0) classify(memory, frames[i], packets[i]);
    prefetch(memory, packets[i].in);
  }
  prefetch_entrances(memory, packets);
  std::array<Packet*, kMaxBatch> undecided;
  size_t size = 0;
  for (size_t i = 0; i < packets.size(); ++i) {
    Packet& packet = packets[i];
    packet.verdict = admit(memory, frames[i], packet);
    if (packet.verdict != Verdict::undecided) continue;
    prefetch_node(memory, routes_of(memory, packet));
    undecided[size++] = &packet;
  }
  const auto transit = std::span(undecided).first(size);
  find_routes(memory, transit);
  for (Packet* packet : transit) {
    choose_hop(memory, *packet);
    prefetch(memory, packet->hop.ref());
    prefetch(memory, memory.at<VrfRecord>(packet->vrf).table.gateways);
  }
  prefetch_exits(memory, transit);
  for (Packet* packet : transit) packet->verdict = forward(memory, *packet);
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
