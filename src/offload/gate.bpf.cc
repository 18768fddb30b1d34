// fib/fast_path.h at the kernel's two hooks. That text decides a frame; this file takes the frame out of its
// VXLAN datagram, and sends it on in another. What it does not forward goes up, untouched, to the node's
// socket.

#include <linux/pkt_cls.h>

#include "fib/fair_share.h"
#include "fib/rewrite.h"
#include "offload/kernel_tables.h"

namespace perch::offload {

// A fib Frame.
template <class Context>
struct InnerFrame {
  Context* context;

  template <uint32_t kBytes>
  PERCH_INLINED uint8_t* peek(uint32_t offset) const {
    return bytes_at<kBytes>(context, kFrameAt + offset);
  }

  // User space can sum a whole packet. PEs seldom ask for that (RFC 7510, 3).
  PERCH_INLINED bool has_sound_udp_checksum(uint32_t /*ip_at*/, uint32_t /*udp_bytes*/) const {
    return false;
  }
};

// Steps 1 and 2.
template <class Context>
PERCH_INLINED int admit(Context* context, DecisionWords* words) {
  if (words == nullptr) return static_cast<int>(Verdict::punt);
  const Tables memory;
  if (!memory) return static_cast<int>(Verdict::punt);
  const InnerFrame<Context> frame{context};
  const fib::Guess guess = fib::guess_at(frame, packet_in(words));
  if (fib::may_be_cached(memory, guess)) {
    perch_fetch_ahead(guess.own_mac << 1 | guess.is_labelled, guess.destination, guess.pe,
                      packet_in(words).vni, packet_in(words).lane);
  }
  fib::classify(memory, frame, packet_in(words));
  return static_cast<int>(fib::admit(memory, frame, packet_in(words)));
}

PERCH_GLOBAL_FUNCTION int perch_admit_xdp(xdp_md* context, DecisionWords* words) {
  return admit(context, words);
}
PERCH_GLOBAL_FUNCTION int perch_admit_tc(__sk_buff* context, DecisionWords* words) {
  return admit(context, words);
}

PERCH_GLOBAL_FUNCTION int perch_exceeds_share(DecisionWords* words, int verdict) {
  if (words == nullptr) return 0;
  const Tables memory;
  return memory && fib::exceeds_share(memory, packet_in(words), static_cast<Verdict>(verdict));
}

namespace {

struct XdpHook {
  xdp_md* context;

  PERCH_INLINED uint32_t bytes() const { return helper<BPF_FUNC_xdp_get_buff_len>(context); }
  PERCH_INLINED Verdict admit(Packet& p) {
    fib::read_tags(InnerFrame<xdp_md>{context}, p);
    return static_cast<Verdict>(perch_admit_xdp(context, words_of(p)));
  }
  PERCH_INLINED bool grow_head(int more) const {
    return helper<BPF_FUNC_xdp_adjust_head>(context, -more) == 0;
  }
  PERCH_INLINED bool trim_tail(int less) const {
    return helper<BPF_FUNC_xdp_adjust_tail>(context, -less) == 0;
  }
};

// A socket buffer that comes from this machine, or from its hypervisor, may have offloads still to be done.
struct TcHook {
  __sk_buff* context;

  PERCH_INLINED uint32_t bytes() const { return context->len; }

  PERCH_INLINED Verdict admit(Packet& p) {
    constexpr uint32_t kLongestUsualHeaders = 256;
    const uint32_t wanted = bytes() < kLongestUsualHeaders ? bytes() : kLongestUsualHeaders;
    if (helper<BPF_FUNC_skb_pull_data>(context, wanted) != 0) return Verdict::punt;
    fib::read_tags(InnerFrame<__sk_buff>{context}, p);
    if (context->gso_size != 0 && !is_tcp(p)) return Verdict::punt;  // a run of datagrams
    reinterpret_cast<Decision&>(p).is_checksum_left_to_device = is_checksum_left_to_device();
    const auto verdict = static_cast<Verdict>(perch_admit_tc(context, words_of(p)));
    if (verdict != Verdict::undecided || context->gso_size == 0) return verdict;
    return note_segments(p) ? verdict : Verdict::punt;
  }

  PERCH_INLINED bool grow_head(int more) const {
    return helper<BPF_FUNC_skb_adjust_room>(context, more, BPF_ADJ_ROOM_MAC, 0L) == 0;
  }
  PERCH_INLINED bool trim_tail(int less) const {
    return helper<BPF_FUNC_skb_change_tail>(context, bytes() - less, 0L) == 0;
  }

 private:
  static constexpr uint8_t kTcp = 6;

  PERCH_INLINED bool is_tcp(const Packet& p) const {
    const uint8_t* ip = bytes_at<fib::kIpv4Bytes>(context, kFrameAt + fib::kEthernetBytes + p.tag_bytes);
    return ip != nullptr && (ip[0] >> 4 == 4 ? shared(ip[9]) : ip[6]) == kTcp;
  }

  // The kernel tells only indirectly: it leaves such a field alone when asked to update it.
  PERCH_INLINED bool is_checksum_left_to_device() const {
    uint8_t* frame = bytes_at<UdpHeaders::kBytes>(context, 0);
    if (frame == nullptr) return false;
    const uint16_t checksum = UdpHeaders(frame).udp_checksum();
    if (checksum != UdpHeaders(frame).pseudo_header_sum()) return false;
    helper<BPF_FUNC_l4_csum_replace>(context, UdpHeaders::kUdpChecksumAt, 0L, 1L, sizeof checksum);
    if ((frame = bytes_at<UdpHeaders::kBytes>(context, 0)) == nullptr) return false;
    const bool is_unchanged = UdpHeaders(frame).udp_checksum() == checksum;
    UdpHeaders(frame).udp_checksum() = checksum;
    return is_unchanged;
  }

  // For one long TCP packet, which the device will split.
  PERCH_INLINED bool note_segments(Packet& p) const {
    constexpr uint32_t kDataOffsetAt = 12;
    const uint8_t* data_offset = bytes_at<1>(context, kFrameAt + p.transport_at + kDataOffsetAt);
    if (data_offset == nullptr || p.packet_at + p.packet_bytes != p.frame_bytes) return false;
    p.header_bytes = p.transport_at - p.packet_at + (*data_offset >> 4) * 4;
    p.segment_bytes = p.header_bytes + context->gso_size;
    if (p.packet_bytes > p.segment_bytes)
      p.more_segments = (p.packet_bytes - p.header_bytes - 1) / context->gso_size;
    return true;
  }
};

constexpr uint8_t kHasVni = 8;

// False unless it is standard VXLAN for this node.
template <class Hook>
PERCH_INLINED bool read_outer_headers(const Hook& hook, Uplink& own, Packet& p) {
  uint8_t* frame = bytes_at<kFrameAt>(hook.context, 0);
  if (frame == nullptr) return false;
  const UdpHeaders headers(frame);
  if (swap16(headers.destination_port()) != own.ports[0] || swap32(headers.destination()) != own.address)
    return false;
  // A store would take the cache line from every other core.
  if (shared(own.has_run) == 0) own.has_run = 1;
  if (headers.destination_mac() != own.mac || frame[UdpHeaders::kBytes] != kHasVni) return false;
  const uint32_t bytes = hook.bytes();
  p.vni = fib::get<uint32_t>(frame + UdpHeaders::kBytes + 4) >> 8;
  p.via = swap32(headers.source());
  p.outer_class = headers.traffic_class();
  p.frame_bytes = bytes - kFrameAt;
  return headers.are_plain(bytes);
}

// Returns the frame's EtherType, which is at that offset.
template <uint32_t kWords, class Hook>
PERCH_INLINED uint8_t* write_bfd_reply(const Hook& hook, uint32_t offset, const Packet& p) {
  const Tables memory;
  if (!memory) return nullptr;
  uint8_t* type = bytes_at<sizeof(uint16_t) + kWords * sizeof(uint32_t)>(hook.context, offset);
  if (type != nullptr)
    fib::write_reply<kWords>(type + sizeof(uint16_t), memory.at<fib::BfdRecord>(p.bfd).reply);
  return type;
}

// From the frame's EtherType on, which is at that offset.
template <class Hook>
PERCH_INLINED bool rewrite_payload(const Hook& hook, uint32_t offset, const Packet& p) {
  constexpr uint32_t kPacketAt = sizeof(uint16_t);
  uint8_t* type = nullptr;
  if (p.is_to_asbr != 0) {
    type = bytes_at<kPacketAt + fib::kLabelBytes + fib::kRewrittenBytes>(hook.context, offset);
    if (type == nullptr) return false;
    fib::write_label(type + kPacketAt, p);
    fib::rewrite_ip(type + kPacketAt + fib::kLabelBytes, p);
  } else if (p.is_to_backbone != 0) {
    type = bytes_at<kPacketAt + fib::kTunnelBytes + fib::kRewrittenBytes>(hook.context, offset);
    if (type == nullptr) return false;
    fib::write_tunnel(type + kPacketAt, p);
    fib::rewrite_ip(type + kPacketAt + fib::kTunnelBytes, p);
  } else if (p.bfd != 0) {
    type = p.is_ipv6 != 0 ? write_bfd_reply<fib::BfdReply::kWords>(hook, offset, p)
                          : write_bfd_reply<fib::BfdReply::kIpv4Words>(hook, offset, p);
    if (type == nullptr) return false;
  } else {
    if ((type = bytes_at<kPacketAt + fib::kRewrittenBytes>(hook.context, offset)) == nullptr) return false;
    fib::rewrite_ip(type + kPacketAt, p);
  }
  fib::write_ether_type(type, p);
  return true;
}

template <class Hook>
PERCH_INLINED bool rewrite(const Hook& hook, const Uplink& own, const Decision& decision) {
  const Packet& p = decision.packet;
  const int padding = p.frame_bytes - p.packet_at - p.packet_bytes;
  const int growth = growth_of(p);
  if ((padding != 0 && !hook.trim_tail(padding)) || (growth != 0 && !hook.grow_head(growth))) return false;

  const CircuitKey circuit{p.out_vni};
  const uint32_t tag_bytes = tag_bytes_of(circuit);
  if (!rewrite_payload(hook, kFrameAt + wire::kTagsAt + tag_bytes, p)) return false;
  uint8_t* frame = bytes_at<kFrameAt + wire::kLeastTaggedBytes>(hook.context, 0);
  if (frame == nullptr) return false;
  const uint32_t bytes = kFrameAt + tag_bytes + fib::link_header_bytes(p) + p.packet_bytes;
  fib::write_addresses(frame + kFrameAt, p);
  if (tag_bytes != 0) {
    const uint64_t tags = wire::tags_for(circuit, fib::outer_traffic_class(p));
    fib::put<uint32_t>(frame + kFrameAt + wire::kTagsAt, tags >> 32);
    if (tag_bytes > kVlanTagBytes) fib::put<uint32_t>(frame + kFrameAt + wire::kTagsAt + kVlanTagBytes, tags);
  }
  fib::put<uint64_t>(frame + UdpHeaders::kBytes, uint64_t{kHasVni} << 56 | vni_of(circuit) << 8);
  // Without DF, as from the socket: the program would never hear that a router has refused a datagram.
  const uint32_t identification = helper<BPF_FUNC_get_prandom_u32>();
  const UdpHeaders headers(frame);
  headers.write({own.mac, swap32(own.address), swap16(decision.source_port)},
                {decision.next_hop_mac, swap32(p.switch_address), swap16(p.switch_port)}, bytes,
                fib::outer_traffic_class(p), identification << 16);
  // The device will add to what the field holds, so a zero would not stay "no checksum".
  if (decision.is_checksum_left_to_device != 0) headers.udp_checksum() = headers.pseudo_header_sum();
  return true;
}

template <class Hook>
PERCH_INLINED Verdict forward(Hook hook) {
  auto* own = element_of<Uplink>(&uplink);
  if (own == nullptr) return Verdict::punt;
  auto* words = element_of<DecisionWords>(&decisions);
  if (words == nullptr) return Verdict::punt;
  *words = {};
  auto& decision = reinterpret_cast<Decision&>(*words);
  Packet& p = decision.packet;
  if (!read_outer_headers(hook, *own, p)) return Verdict::punt;
  const Tables memory;
  if (!memory) return Verdict::punt;
  p.stage = fib::Stage::kernel;
  p.lane = 1 + helper<BPF_FUNC_get_smp_processor_id>();
  p.now = helper<BPF_FUNC_ktime_get_boot_ns>() + own->clock_offset_ns;

  const uint64_t entered = fib::enter_lane(memory, p.lane);
  Verdict verdict = hook.admit(p);
  if (perch_exceeds_share(words_of(p), static_cast<int>(verdict)) != 0) verdict = Verdict::drop;
  if (verdict == Verdict::undecided) verdict = static_cast<Verdict>(perch_forward(words_of(p)));
  if (verdict == Verdict::send && !rewrite(hook, *own, decision)) verdict = Verdict::drop;
  fib::leave_lane(memory, p.lane, entered);
  return verdict;
}

// For the HookKeeper.
PERCH_INLINED void note_passed_up(__sk_buff* context) {
  auto* own = element_of<Uplink>(&uplink);
  uint8_t* frame = bytes_at<kFrameAt>(context, 0);
  if (own == nullptr || frame == nullptr) return;
  const UdpHeaders headers(frame);
  if (swap16(headers.destination_port()) != own->ports[0]) return;
  const uint32_t vni = fib::get<uint32_t>(frame + UdpHeaders::kBytes + 4) >> 8;
  const uint16_t port = swap16(headers.at<uint16_t>(UdpHeaders::kUdpAt));
  own->passed_up_at_ns[Uplink::slot_of_sender(swap32(headers.source()), port, vni)] =
      helper<BPF_FUNC_ktime_get_boot_ns>() + own->clock_offset_ns;
}

}  // namespace

// "frags" lets it onto a device with a jumbo MTU.
extern "C" PERCH_SECTION("xdp.frags") int perch_gate_xdp(xdp_md* context) {
  const Verdict verdict = forward(XdpHook{context});
  return verdict == Verdict::send ? XDP_TX : verdict == Verdict::drop ? XDP_DROP : XDP_PASS;
}

// What is not ours goes on to the device's other filters, which may be other nodes'.
extern "C" PERCH_SECTION("tc") int perch_gate_tc(__sk_buff* context) {
  if (context->vlan_present != 0) return TC_ACT_UNSPEC;
  // Some drivers leave even the headers in a page of their own.
  if (bytes_at<kFrameAt>(context, 0) == nullptr) helper<BPF_FUNC_skb_pull_data>(context, kFrameAt);
  const Verdict verdict = forward(TcHook{context});
  if (verdict == Verdict::drop) return TC_ACT_SHOT;
  if (verdict != Verdict::send) {
    note_passed_up(context);
    return TC_ACT_UNSPEC;
  }
  constexpr uint32_t kLoopback = 1;  // there, the switch is on this machine and the frame has all but arrived
  return context->ifindex == kLoopback ? TC_ACT_OK : helper<BPF_FUNC_redirect>(context->ifindex, 0L);
}

}  // namespace perch::offload
