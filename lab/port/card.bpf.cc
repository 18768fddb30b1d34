// The kernel's half of a Card (card.h). It files each data packet that the node sends, and makes the next
// one for the node out of the same frame.

#include "ebpf/udp_headers.h"
#include "lab/port/card_memory.h"

extern "C" {
PERCH_SHARED_ARRAY(settings);
PERCH_SHARED_ARRAY(rings);
PERCH_SHARED_ARRAY(slots);
}

namespace perch::lab::card {
namespace {

using namespace ebpf;

constexpr uint32_t kFrameHeadBytes = UdpHeaders::kBytes + kHeadBytes;

// Calls `copy(in_frame, in_head)` for each word of a datagram's head. Its last words may overlap the first,
// as a loop over its length would be mispredicted.
PERCH_INLINED bool copy_head(xdp_md* context, uint32_t bytes, uint8_t* head, auto copy) {
  constexpr uint32_t kRestBytes = kHeadBytes - kLeastDatagramBytes;
  const uint64_t rest_at = opaque<uint64_t>((bytes < kHeadBytes ? bytes : kHeadBytes) - kRestBytes);
  if (rest_at > kLeastDatagramBytes) return false;
  uint8_t* first = bytes_at<kLeastDatagramBytes>(context, UdpHeaders::kBytes);
  uint8_t* rest = bytes_at<kRestBytes>(context, UdpHeaders::kBytes + rest_at);
  if (first == nullptr || rest == nullptr) return false;
  const auto word = [](uint8_t* at) -> uint64_t& { return *reinterpret_cast<uint64_t*>(at); };
#pragma unroll
  for (uint32_t at = 0; at < kLeastDatagramBytes; at += 8) copy(word(first + at), word(head + at));
#pragma unroll
  for (uint32_t at = 0; at < kRestBytes; at += 8) copy(word(rest + at), word(head + rest_at + at));
  return true;
}

// Makes the queue's next packet out of a frame that has served its purpose.
PERCH_INLINED int reuse(xdp_md* context, Settings& card, uint64_t queue, uint32_t frame_bytes,
                        uint32_t had_backbone_bytes) {
  Batch& batch = card.batches[opaque(queue) & (kMostQueues - 1)];
  const uint32_t place = shared(batch.sent);
  if (place == shared(batch.added)) return XDP_DROP;
  Slot* slot = element_of<Slot>(&slots, shared(batch.slots[place & (kMostInBatch - 1)]));
  if (slot == nullptr) return XDP_DROP;

  // The customer's packet keeps its place in the buffer, or the headroom would drift away. A tail grows by
  // zeros.
  const int shift = static_cast<int>(had_backbone_bytes - backbone_bytes(slot->head));
  const uint32_t bytes = UdpHeaders::kBytes + slot->bytes();
  const int growth = static_cast<int>(bytes - frame_bytes + shift);
  if ((shift != 0 && helper<BPF_FUNC_xdp_adjust_head>(context, shift) != 0) ||
      (growth != 0 && helper<BPF_FUNC_xdp_adjust_tail>(context, growth) != 0) ||
      __sync_val_compare_and_swap(&batch.sent, place, place + 1) != place)
    return XDP_DROP;
  uint8_t* frame = bytes_at<UdpHeaders::kBytes>(context, 0);
  if (frame == nullptr) return XDP_DROP;
  const UdpHeaders headers(frame);
  headers.write({card.switch_mac, swap32(card.first_switch + slot->switch_number()), swap16(slot->stamp())},
                {card.node_mac, swap32(card.node_address), swap16(card.vxlan_port)}, bytes, 0);
  const auto write = [](uint64_t& in_frame, uint64_t in_head) { in_frame = in_head; };
  return copy_head(context, slot->bytes(), slot->head, write) ? XDP_TX : XDP_DROP;
}

// The next kStep bytes at a time, for as long as the frame has so many.
template <uint32_t kStep, uint32_t kMostSteps, class Word>
PERCH_INLINED uint64_t or_together(xdp_md* context, uint32_t& at) {
  uint64_t all = 0;
#pragma nounroll
  for (uint32_t step = 0; step < kMostSteps; ++step, at += kStep) {
    const uint8_t* frame = bytes_at<kStep>(context, at);
    if (frame == nullptr) break;
#pragma unroll
    for (uint32_t i = 0; i < kStep; i += sizeof(Word)) all |= *reinterpret_cast<const Word*>(frame + i);
  }
  return all;
}

PERCH_INLINED bool ends_in_zeros(xdp_md* context, uint32_t frame_bytes) {
  constexpr uint32_t kBlock = 128;
  if (frame_bytes <= kFrameHeadBytes) return true;
  uint32_t at = kFrameHeadBytes;
  if (frame_bytes < at + kBlock)
    return or_together<8, kBlock / 8, uint64_t>(context, at) == 0 &&
           or_together<1, 7, uint8_t>(context, at) == 0;
  uint32_t last = frame_bytes - kBlock;
  return or_together<kBlock, kMostDatagramBytes / kBlock, uint64_t>(context, at) == 0 &&
         or_together<kBlock, 1, uint64_t>(context, last) == 0;
}

// The lane that the packet's stamp names, if that is one of the shard's. Otherwise the shard itself.
PERCH_INLINED uint32_t end_for(xdp_md* context, const Settings& card, uint32_t shard, uint32_t skipped) {
  constexpr uint32_t kLaneInUdpAt = 16;  // see lab/traffic/packet.cc
  if (card.ends == card.shards) return shard;
  const uint32_t ip_at = UdpHeaders::kBytes + kInnerIpAt + skipped;
  const uint8_t* version = bytes_at<1>(context, ip_at);
  if (version == nullptr) return shard;
  const uint8_t* stamp = bytes_at<2>(context, ip_at + (*version >> 4 == 4 ? 20 : 40) + kLaneInUdpAt);
  const uint64_t end = stamp != nullptr ? stamp[0] << 8 | stamp[1] : 0;
  const bool is_its_lane =
      end >= card.shards && end < card.ends && card.shard_of_end[opaque(end) & (kMostEnds - 1)] == shard;
  return is_its_lane ? end : shard;
}

// Whatever is not a sound data packet goes on to the kernel's stack, and is judged as under `port: udp`.
PERCH_INLINED int arrive(xdp_md* context, Settings& card, uint32_t queue, uint32_t frame_bytes) {
  uint8_t* frame = bytes_at<UdpHeaders::kBytes + kLeastDatagramBytes>(context, 0);
  if (frame == nullptr) return XDP_PASS;
  const UdpHeaders headers(frame);
  const uint32_t bytes = frame_bytes - UdpHeaders::kBytes;
  const uint32_t switch_address = swap32(headers.destination());
  const uint32_t shard = (switch_address - card.first_switch) % 256;
  if (switch_address == card.first_switch + kBlankFramesGoTo)
    return reuse(context, card, queue, frame_bytes, 0);
  const uint32_t skipped = backbone_bytes(frame + UdpHeaders::kBytes);
  if (bytes > kMostDatagramBytes || !headers.are_plain(frame_bytes) ||
      headers.destination_mac() != card.switch_mac || swap32(headers.source()) != card.node_address ||
      swap16(headers.destination_port()) != card.vxlan_port ||
      switch_address - card.first_switch >= kSwitchAddresses || shard >= card.shards ||
      !holds_data_packet(frame + UdpHeaders::kBytes) || !ends_in_zeros(context, frame_bytes))
    return XDP_PASS;

  // Any CPU may get here, so places are taken atomically, and the last eighth of a ring is left for a race.
  const uint32_t number = card.arrivals(queue, end_for(context, card, shard, skipped));
  Ring* ring = element_of<Ring>(&rings, number);
  if (ring == nullptr || shared(ring->produced) - shared(ring->consumed) >= card.ring_slots / 8 * 7)
    return XDP_PASS;
  const uint32_t place = __sync_fetch_and_add(&ring->produced, 1);
  Slot* slot = element_of<Slot>(&slots, number * card.ring_slots + (place & (card.ring_slots - 1)));
  if (slot == nullptr) return XDP_DROP;
  copy_head(context, bytes, slot->head, [](uint64_t in_frame, uint64_t& in_head) { in_head = in_frame; });
  // The helper's call keeps the compiler from moving the head's stores past this one, and x86 does not.
  shared(slot->word) = Slot::word_of(bytes, switch_address - card.first_switch, card.lap_of(place),
                                     helper<BPF_FUNC_ktime_get_boot_ns>());
  return reuse(context, card, queue, frame_bytes, skipped);
}

}  // namespace

extern "C" PERCH_SECTION("xdp.frags") int perch_lab_card(xdp_md* context) {
  Settings* card = element_of<Settings>(&settings);
  if (card == nullptr) return XDP_DROP;
  const uint32_t queue = card->last_queue[helper<BPF_FUNC_get_smp_processor_id>() & (kMostCpus - 1)];
  // A frame in several buffers is longer than this, so its headers do not pass for a data packet's.
  return arrive(context, *card, queue, shared(context->data_end) - shared(context->data));
}

}  // namespace perch::lab::card
