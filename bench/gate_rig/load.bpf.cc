// The switch's end of the wire. It checks each packet that the router sends, and makes the next out of it.

#include "load.h"

#include "ebpf/udp_headers.h"

extern "C" {
PERCH_SHARED_ARRAY(load);
}

namespace perch::bench {
namespace {

using namespace ebpf;

constexpr uint16_t kVxlanPort = swap16(4789);
constexpr uint16_t kDiscardPort = swap16(9);
constexpr UdpEnd kSwitch{0x0100'0000'0002, swap32(kSwitchAddress), kVxlanPort};
constexpr UdpEnd kGate{0x0200'0000'0002, swap32(0xc6120002), kVxlanPort};
constexpr uint64_t kRouterMac = 0x0101'0000'0002;

constexpr uint32_t kTrunkVni = 900;

// Tags move all but the frame's addresses, which UdpHeaders then reads and writes as if they had moved too.
constexpr uint32_t kFrameAt = UdpHeaders::kBytes + 8;
constexpr uint32_t kTagsAt = kFrameAt + 12;
template <bool is_tagged>
constexpr uint32_t kInnerAt = kFrameAt + (is_tagged ? sizeof(uint64_t) : 0);
template <bool is_tagged>
constexpr uint32_t kTtlAt = kInnerAt<is_tagged> + UdpHeaders::kEthernetBytes + 8;
template <bool is_tagged>
constexpr uint32_t kStampAt = kInnerAt<is_tagged> + UdpHeaders::kBytes + 4;

struct Stamp {
  uint64_t number;
  Draw draw;
};

constexpr uint32_t vni_word(uint32_t customer, uint32_t side, bool is_tagged) {
  return swap32((is_tagged ? kTrunkVni : 1000 + 2 * customer + side) << 8);
}

constexpr uint64_t tags_word(uint32_t customer, uint32_t side) {
  constexpr uint32_t kFirstVlan = 0x8100'0001;
  return uint64_t{swap32(kFirstVlan + customer)} << 32 | swap32(kFirstVlan + side);
}

// Seven small, four middling and one full packet in twelve.
constexpr uint32_t imix_bytes(uint64_t number) {
  const uint64_t twelfth = number * 5 % 12;
  return twelfth < 7 ? 64 : twelfth < 11 ? 576 : 1500;
}

template <bool is_tagged>
PERCH_INLINED bool is_routed(uint8_t* frame, uint32_t bytes) {
  const UdpHeaders outer(frame);
  const UdpHeaders inner(frame + kInnerAt<is_tagged>);
  const Draw draw = outer.at<Stamp>(kStampAt<is_tagged>).draw;
  return outer.are_plain(bytes) && outer.destination() == kSwitch.address &&
         inner.are_plain(bytes - kInnerAt<is_tagged>) &&
         outer.at<uint32_t>(UdpHeaders::kBytes + 4) == vni_word(draw.customer, 1, is_tagged) &&
         (!is_tagged || outer.at<uint64_t>(kTagsAt) == tags_word(draw.customer, 1)) &&
         UdpHeaders(frame + kFrameAt).destination_mac() == kRouterMac &&
         swap32(inner.destination()) == draw.destination && frame[kTtlAt<is_tagged>] == 63;
}

template <bool is_tagged>
PERCH_INLINED void write_frame(uint8_t* frame, uint32_t bytes, const Stamp& stamp) {
  const auto [destination, customer] = stamp.draw;
  const UdpHeaders outer(frame);
  const uint16_t flow_port = 0xc000 | (destination + customer) * 0x9e3779b1 >> 18;
  outer.write({kSwitch.mac, kSwitch.address, swap16(flow_port)}, kGate, bytes, 0);
  outer.at<uint64_t>(UdpHeaders::kBytes) = uint64_t{vni_word(customer, 0, is_tagged)} << 32 | 8;
  UdpHeaders(frame + kInnerAt<is_tagged>)
      .write({kRouterMac, swap32(0xac100002 + (customer << 8)), kDiscardPort},
             {0x7706 | uint64_t{swap16(customer)} << 32, swap32(destination), kDiscardPort},
             bytes - kInnerAt<is_tagged>, 0);
  outer.at<Stamp>(kStampAt<is_tagged>) = stamp;
  if (!is_tagged) return;
  outer.at<uint64_t>(kFrameAt) = outer.at<uint64_t>(kInnerAt<true>);
  outer.at<uint32_t>(kFrameAt + 8) = outer.at<uint32_t>(kInnerAt<true> + 8);
  outer.at<uint64_t>(kTagsAt) = tags_word(customer, 0);
}

template <bool is_tagged>
PERCH_INLINED int circulate(xdp_md* context, Load* state) {
  uint32_t bytes = helper<BPF_FUNC_xdp_get_buff_len>(context);
  const uint64_t number = helper<BPF_FUNC_get_smp_processor_id>() & (kQueues - 1);
  Queue& queue = state->queues[number];
  const bool is_blank = bytes == UdpHeaders::kBytes + kBlankBytes;
  if (is_blank) {
    if (queue.blanks_taken >= shared(queue.blanks_wanted)) return XDP_DROP;
    bytes = kInnerAt<is_tagged> + UdpHeaders::kEthernetBytes + imix_bytes(queue.blanks_taken++);
    helper<BPF_FUNC_xdp_adjust_tail>(context, static_cast<int>(bytes - UdpHeaders::kBytes - kBlankBytes));
  }
  uint8_t* frame = bytes_at<kStampAt<is_tagged> + sizeof(Stamp)>(context, 0);
  if (frame == nullptr) return XDP_PASS;
  if (!is_blank) {
    if (UdpHeaders(frame).destination_port() != kVxlanPort ||
        UdpHeaders(frame + kInnerAt<is_tagged>).destination_port() != kDiscardPort)
      return XDP_PASS;
    const bool is_right = state->is_mirrored != 0 || is_routed<is_tagged>(frame, bytes);
    queue.right += is_right;
    queue.wrong += !is_right;
    queue.in_flight = queue.sent - UdpHeaders(frame).at<Stamp>(kStampAt<is_tagged>).number;
  }
  const uint64_t sent = queue.sent++;
  write_frame<is_tagged>(frame, bytes,
                         {sent, state->draws[opaque(sent + number * (kDraws / kQueues)) & (kDraws - 1)]});
  return XDP_TX;
}

}  // namespace

extern "C" PERCH_SECTION("xdp") int bench_switch(xdp_md* context) {
  Load* state = element_of<Load>(&load);
  if (state == nullptr) return XDP_PASS;
  return state->is_tagged != 0 ? circulate<true>(context, state) : circulate<false>(context, state);
}

// The roofline: the device's own cost, with no router.
extern "C" PERCH_SECTION("xdp") int bench_mirror(xdp_md* context) {
  uint8_t* frame = bytes_at<UdpHeaders::kBytes>(context, 0);
  return frame != nullptr && UdpHeaders(frame).destination_port() == kVxlanPort ? XDP_TX : XDP_PASS;
}

}  // namespace perch::bench
