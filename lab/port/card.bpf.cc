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

// Makes the queue's next packet out of a frame that has served its purpose.
PERCH_INLINED int reuse(xdp_md* context, Settings& card, uint64_t queue, uint32_t frame_bytes,
                        bool was_labelled) {
  Batch& batch = card.batches[opaque(queue) & (kMostQueues - 1)];
  const uint32_t place = shared(batch.sent);
  if (place == shared(batch.added)) return XDP_DROP;
  const Slot* slot = element_of<Slot>(&slots, shared(batch.slots[place & (kMostInBatch - 1)]));
  if (slot == nullptr) return XDP_DROP;

  // The customer's packet keeps its place in the buffer, or the headroom would drift away. A tail grows by
  // zeros.
  const int shift = (was_labelled - Slot::flag_in(slot->word)) * static_cast<int>(kLabelledBytes);
  const uint32_t bytes = UdpHeaders::kBytes + slot->bytes();
  const uint32_t written_bytes = bytes < kFrameHeadBytes ? kFrameHeadBytes : bytes;
  if ((shift != 0 && helper<BPF_FUNC_xdp_adjust_head>(context, shift) != 0) ||
      helper<BPF_FUNC_xdp_adjust_tail>(context, static_cast<int>(written_bytes - frame_bytes + shift)) != 0 ||
      __sync_val_compare_and_swap(&batch.sent, place, place + 1) != place)
    return XDP_DROP;
  uint8_t* frame = bytes_at<kFrameHeadBytes>(context, 0);
  if (frame == nullptr) return XDP_DROP;
  const UdpHeaders headers(frame);
  headers.write({card.switch_mac, swap32(card.first_switch + slot->switch_number()), swap16(slot->stamp())},
                {card.node_mac, swap32(card.node_address), swap16(card.vxlan_port)}, bytes, 0);
#pragma unroll
  for (uint32_t at = 0; at < kHeadBytes; at += 8)
    headers.at<uint64_t>(UdpHeaders::kBytes + at) = *reinterpret_cast<const uint64_t*>(slot->head + at);
  helper<BPF_FUNC_xdp_adjust_tail>(context, static_cast<int>(bytes - written_bytes));
  return XDP_TX;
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

PERCH_INLINED bool ends_in_zeros(xdp_md* context) {
  uint32_t at = kFrameHeadBytes;
  return or_together<64, kMostDatagramBytes / 64, uint64_t>(context, at) == 0 &&
         or_together<8, 7, uint64_t>(context, at) == 0 && or_together<1, 7, uint8_t>(context, at) == 0;
}

// The lane that the packet's stamp names, if that is one of the shard's. Otherwise the shard itself.
PERCH_INLINED uint32_t end_for(xdp_md* context, const Settings& card, uint32_t shard, bool is_labelled) {
  constexpr uint32_t kLaneInUdpAt = 16;  // see lab/traffic/packet.cc
  if (card.ends == card.shards) return shard;
  const uint32_t ip_at = UdpHeaders::kBytes + kInnerIpAt + (is_labelled ? kLabelledBytes : 0);
  const uint8_t* version = bytes_at<1>(context, ip_at);
  if (version == nullptr) return shard;
  const uint8_t* stamp = bytes_at<2>(context, ip_at + (*version >> 4 == 4 ? 20 : 40) + kLaneInUdpAt);
  const uint64_t end = stamp != nullptr ? stamp[0] << 8 | stamp[1] : 0;
  const bool is_its_lane =
      end >= card.shards && end < card.ends && card.shard_of_end[opaque(end) & (kMostEnds - 1)] == shard;
  return is_its_lane ? end : shard;
}

// A short datagram's last word may overlap the one before it.
PERCH_INLINED void copy_head(xdp_md* context, uint32_t bytes, Slot& slot) {
  const auto copy_word = [&](const uint8_t* from, uint64_t at) __attribute__((always_inline)) {
    *reinterpret_cast<uint64_t*>(slot.head + at) = *reinterpret_cast<const uint64_t*>(from);
  };
#pragma unroll
  for (uint32_t at = 0; at < kHeadBytes; at += 8) {
    const uint8_t* from = bytes_at<8>(context, UdpHeaders::kBytes + at);
    if (from == nullptr) break;
    copy_word(from, at);
  }
  const uint64_t last = opaque<uint64_t>(bytes - 8);
  if (last > kHeadBytes - 8) return;
  if (const uint8_t* from = bytes_at<8>(context, UdpHeaders::kBytes + last)) copy_word(from, last);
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
    return reuse(context, card, queue, frame_bytes, false);
  const bool is_labelled = inner_udp_port(frame + UdpHeaders::kBytes) == kMplsInUdpPort;
  if (bytes > kMostDatagramBytes || !headers.are_plain(frame_bytes) ||
      headers.destination_mac() != card.switch_mac || swap32(headers.source()) != card.node_address ||
      swap16(headers.destination_port()) != card.vxlan_port ||
      switch_address - card.first_switch >= kSwitchAddresses || shard >= card.shards ||
      !holds_data_packet(frame + UdpHeaders::kBytes) || !ends_in_zeros(context))
    return XDP_PASS;

  // Any CPU may get here, so places are taken atomically, and the last eighth of a ring is left for a race.
  const uint32_t number = card.arrivals(queue, end_for(context, card, shard, is_labelled));
  Ring* ring = element_of<Ring>(&rings, number);
  if (ring == nullptr || shared(ring->produced) - shared(ring->consumed) >= card.ring_slots / 8 * 7)
    return XDP_PASS;
  const uint32_t place = __sync_fetch_and_add(&ring->produced, 1);
  Slot* slot = element_of<Slot>(&slots, number * card.ring_slots + (place & (card.ring_slots - 1)));
  if (slot == nullptr) return XDP_DROP;
  copy_head(context, bytes, *slot);
  // The helper's call keeps the compiler from moving the head's stores past this one, and x86 does not.
  shared(slot->word) = Slot::word_of(bytes, switch_address - card.first_switch, card.lap_of(place),
                                     helper<BPF_FUNC_ktime_get_boot_ns>());
  return reuse(context, card, queue, frame_bytes, is_labelled);
}

}  // namespace

extern "C" PERCH_SECTION("xdp.frags") int perch_lab_card(xdp_md* context) {
  Settings* card = element_of<Settings>(&settings);
  if (card == nullptr) return XDP_DROP;
  const uint32_t queue = card->last_queue[helper<BPF_FUNC_get_smp_processor_id>() & (kMostCpus - 1)];
  return arrive(context, *card, queue, helper<BPF_FUNC_xdp_get_buff_len>(context));
}

}  // namespace perch::lab::card
