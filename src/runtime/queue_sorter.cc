#include "runtime/queue_sorter.h"

#include <netinet/in.h>

#include "base/ids.h"
#include "base/reader.h"
#include "wire/fabric.h"
#include "wire/tagged_frame.h"

namespace perch::runtime {
namespace {

using Label = BpfProgram::Label;

// Offsets in the UDP payload, which is all that the program sees. VLAN tags move all from the EtherType on,
// so those are loaded relative to X, which holds the size of the tags.
constexpr uint32_t kVniAt = 4;
constexpr uint32_t kFrameAt = 8;
constexpr uint32_t kMacEndAt = 10;  // the last four bytes of the destination
constexpr uint32_t kEtherTypeAt = 20;
constexpr uint32_t kIpAt = 22;
constexpr uint32_t kIpv4Bytes = 20;
constexpr uint32_t kIpv6Bytes = 40;

constexpr uint32_t kValidVni = 0x08;
constexpr uint32_t kIpv4 = 0x0800;
constexpr uint32_t kArp = 0x0806;
constexpr uint32_t kIpv6 = 0x86dd;
constexpr uint32_t kFragmentOffset = 0x1fff;
constexpr uint32_t kBgpPort = 179;
constexpr uint32_t kBfdPort = 3784;
constexpr uint32_t kBfdEchoPort = 3785;
constexpr uint32_t kMultihopBfdPort = 4784;
constexpr uint32_t kExtendedEcho = 42;      // and its reply is the next (RFC 8335)
constexpr uint32_t kFirstLocalByte = 0xfe;  // of IPv6 addresses: link-local, then multicast
constexpr uint32_t kSolicitation = 135;
constexpr uint32_t kAdvertisement = 136;

constexpr uint32_t kLeastDatagramBytes = 8 + 42;
constexpr int kMostInRun = 64;

constexpr uint16_t kLoadByte = BPF_LD | BPF_B | BPF_ABS;
constexpr uint16_t kLoadHalf = BPF_LD | BPF_H | BPF_ABS;
constexpr uint16_t kLoadWord = BPF_LD | BPF_W | BPF_ABS;
constexpr uint16_t kLoadByteAfterTags = BPF_LD | BPF_B | BPF_IND;
constexpr uint16_t kLoadHalfAfterTags = BPF_LD | BPF_H | BPF_IND;
constexpr uint16_t kLoadWordAfterTags = BPF_LD | BPF_W | BPF_IND;
constexpr uint16_t kLoadLength = BPF_LD | BPF_W | BPF_LEN;
constexpr uint16_t kAToX = BPF_MISC | BPF_TAX;

// Words of scratch memory.
enum Slot : uint32_t { kSize, kOffset, kFirstMac, kDestination, kTagBytes, kVni, kOuterVlan, kInnerVlan };

// A circuit is one word to the program, and is compared with the slot for as many tags as it has.
constexpr uint32_t kTagFactor = 0x9e3779b1;
constexpr std::array kCircuitSlots{kVni, kOuterVlan, kInnerVlan};

Slot slot_of(CircuitKey circuit) { return kCircuitSlots[tag_bytes_of(circuit) / kVlanTagBytes]; }

uint32_t word_of(CircuitKey circuit, Slot slot) {
  const auto add = [](uint32_t word, uint16_t vlan) {
    return word * kTagFactor + (vlan == 0 ? kMissingVlan : vlan);
  };
  if (slot == kVni) return vni_of(circuit);
  const uint32_t outer = add(vni_of(circuit), vlan_of(circuit));
  return slot == kOuterVlan ? outer : add(outer, inner_vlan_of(circuit));
}

// As wire::parse_tags() and word_of(). Fills kTagBytes and kCircuitSlots, and leaves the first in X.
void read_tags(BpfProgram& program) {
  const Label tagged = program.new_label();
  const Label end = program.new_label();
  const auto store = [&](Slot slot, uint32_t value) {
    program.add(BPF_LD | BPF_IMM, value);
    program.add(BPF_ST, slot);
  };
  const auto read_tag = [&](Slot slot, uint32_t ends_at) {
    store(kTagBytes, ends_at);
    program.add(kLoadHalf, kEtherTypeAt + ends_at - 2);
    program.add(BPF_ALU | BPF_AND, kVlanMask);
    program.jump_if(BPF_JEQ, 0, end);
    program.add(BPF_ST, slot);
  };
  store(kTagBytes, 0);
  store(kOuterVlan, kMissingVlan);
  store(kInnerVlan, kMissingVlan);
  program.add(kLoadHalf, kEtherTypeAt);
  program.jump_if(BPF_JEQ, wire::kDot1adType, tagged);
  program.jump_if(BPF_JEQ, wire::kDot1qType, tagged, end);
  program.place(tagged);
  read_tag(kOuterVlan, kVlanTagBytes);
  program.add(kLoadHalf, kEtherTypeAt + kVlanTagBytes);
  program.jump_if(BPF_JEQ, wire::kDot1qType, Label::next, end);
  read_tag(kInnerVlan, 2 * kVlanTagBytes);

  program.place(end);
  program.add(kLoadWord, kVniAt);
  program.add(BPF_ALU | BPF_RSH, 8);
  program.add(BPF_ST, kVni);
  for (const Slot slot : {kOuterVlan, kInnerVlan}) {
    program.add(BPF_ALU | BPF_MUL, kTagFactor);
    program.add(BPF_LDX | BPF_MEM, slot);
    program.add(BPF_ALU | BPF_ADD | BPF_X);
    program.add(BPF_ST, slot);
  }
  program.add(BPF_LDX | BPF_MEM, kTagBytes);
}

// Calls `compare(diversion, word)` for those that name a circuit, each time with the datagram's word in A.
void for_each_circuit(BpfProgram& program, std::span<const Diversion> diversions, auto compare) {
  for (const Slot slot : kCircuitSlots) {
    program.add(BPF_LD | BPF_MEM, slot);
    for (const Diversion& each : diversions) {
      const CircuitKey circuit{each.mark.value};
      if (each.mark.is_vni && slot_of(circuit) == slot) compare(each, word_of(circuit, slot));
    }
  }
}

void sort_by_transport(BpfProgram& program, uint32_t protocol_at, uint32_t ports_at, Label control,
                       Label data) {
  const Label tcp = program.new_label();
  const Label udp = program.new_label();
  const Label icmp = program.new_label();
  program.add(kLoadByteAfterTags, protocol_at);
  program.jump_if(BPF_JEQ, IPPROTO_TCP, tcp);
  program.jump_if(BPF_JEQ, IPPROTO_UDP, udp);
  program.jump_if(BPF_JEQ, IPPROTO_ICMP, icmp);
  program.jump_if(BPF_JEQ, IPPROTO_ICMPV6, Label::next, data);
  program.add(kLoadByteAfterTags, ports_at);
  program.jump_if(BPF_JEQ, kSolicitation, control);
  program.jump_if(BPF_JEQ, kAdvertisement, control, data);

  program.place(icmp);
  program.add(kLoadByteAfterTags, ports_at);
  program.jump_if(BPF_JEQ, kExtendedEcho, control);
  program.jump_if(BPF_JEQ, kExtendedEcho + 1, control, data);

  program.place(udp);
  program.add(kLoadHalfAfterTags, ports_at + 2);
  program.jump_if(BPF_JEQ, kBfdEchoPort, control);
  program.jump_if(BPF_JEQ, kMultihopBfdPort, control);
  program.jump_if(BPF_JEQ, kBfdPort, control, data);

  program.place(tcp);
  program.add(kLoadHalfAfterTags, ports_at);
  program.jump_if(BPF_JEQ, kBgpPort, control);
  program.add(kLoadHalfAfterTags, ports_at + 2);
  program.jump_if(BPF_JEQ, kBgpPort, control, data);
}

void sort_by_plane(BpfProgram& program, Label control, Label data) {
  const Label ipv6 = program.new_label();
  program.add(kLoadHalfAfterTags, kEtherTypeAt);
  program.jump_if(BPF_JEQ, kArp, control);
  program.jump_if(BPF_JEQ, kIpv6, ipv6);
  program.jump_if(BPF_JEQ, kIpv4, Label::next, data);
  program.add(kLoadHalfAfterTags, kIpAt + 6);
  program.jump_if(BPF_JSET, kFragmentOffset, data);
  sort_by_transport(program, kIpAt + 9, kIpAt + kIpv4Bytes, control, data);
  program.place(ipv6);
  sort_by_transport(program, kIpAt + 6, kIpAt + kIpv6Bytes, control, data);
}

bool is_of_transit(const Diversion& diversion) {
  return diversion.from == Queue::control && diversion.mark.own_addresses.front() != 0;
}

// Falls through unless the datagram only looks like control, and is on a circuit that floods with such.
void divert_transit(BpfProgram& program, std::span<const Diversion> diversions, Label diverted) {
  const Label ipv4 = program.new_label();
  const Label routed = program.new_label();
  const Label local = program.new_label();
  const Label end = program.new_label();
  program.add(kLoadHalfAfterTags, kEtherTypeAt);
  program.jump_if(BPF_JEQ, kIpv4, ipv4);
  program.jump_if(BPF_JEQ, kIpv6, Label::next, local);
  program.add(kLoadByteAfterTags, kIpAt + 24);
  program.jump_if(BPF_JGE, kFirstLocalByte, local);
  program.add(kLoadWordAfterTags, kIpAt + kIpv6Bytes - 4);
  program.jump(routed);
  program.place(local);
  program.jump(end);
  program.place(ipv4);
  program.add(kLoadWordAfterTags, kIpAt + kIpv4Bytes - 4);
  program.place(routed);
  program.add(BPF_ST, kDestination);
  for_each_circuit(program, diversions, [&](const Diversion& diversion, uint32_t word) {
    if (!is_of_transit(diversion)) return;
    const Label own = program.new_label();
    const Label other = program.new_label();
    program.jump_if(BPF_JEQ, word, Label::next, other);
    program.add(BPF_LD | BPF_MEM, kDestination);
    for (const uint32_t address : diversion.mark.own_addresses) {
      if (address != 0) program.jump_if(BPF_JEQ, address, own);
    }
    program.jump(diverted);
    program.place(own);
    program.jump(end);
    program.place(other);
  });
  program.place(end);
}

// Chooses the queue, unless the datagram is diverted from it.
void choose_unless_diverted(BpfProgram& program, Queue queue, std::span<const Diversion> diversions,
                            Label diverted) {
  const Label found = program.new_label();
  for_each_circuit(program, diversions, [&](const Diversion& each, uint32_t word) {
    if (each.from == queue && !is_of_transit(each)) program.jump_if(BPF_JEQ, word, found);
  });
  program.add(kLoadWord, kMacEndAt);
  for (const Diversion& each : diversions) {
    if (each.from == queue && !each.mark.is_vni)
      program.jump_if(BPF_JEQ, static_cast<uint32_t>(each.mark.value), found);
  }
  program.add(BPF_RET, raw(queue));
  program.place(found);
  program.jump(diverted);
}

// Datagrams of one size from one switch may come as one (UDP_GRO), and the kernel then asks only once. Such a
// run is diverted only if all of it is for one destination, or others would lose their frames with it.
void divert_unless_mixed(BpfProgram& program) {
  const Label ipv6 = program.new_label();
  const Label sized = program.new_label();
  const Label single = program.new_label();
  const Label several = program.new_label();
  program.add(kLoadHalfAfterTags, kEtherTypeAt);
  program.jump_if(BPF_JEQ, kIpv6, ipv6);
  program.jump_if(BPF_JEQ, kIpv4, Label::next, single);
  program.add(kLoadHalfAfterTags, kIpAt + 2);
  program.jump(sized);
  program.place(ipv6);
  program.add(kLoadHalfAfterTags, kIpAt + 4);
  program.add(BPF_ALU | BPF_ADD, kIpv6Bytes);
  program.place(sized);
  program.add(BPF_ALU | BPF_ADD, kIpAt);
  program.add(BPF_ST, kSize);
  // A length that does not fit is the sender's own, and must not get it out of the excess queue.
  program.jump_if(BPF_JGE, kLeastDatagramBytes, Label::next, single);
  program.add(BPF_ALU | BPF_ADD, kLeastDatagramBytes);
  program.add(kAToX);
  program.add(kLoadLength);
  program.jump_if(BPF_JGE | BPF_X, 0, Label::next, single);
  program.add(BPF_LDX | BPF_MEM, kSize);
  program.add(BPF_LD | BPF_W | BPF_IND, 0);
  program.jump_if(BPF_JEQ, kValidVni << 24, several);
  program.place(single);
  program.add(BPF_RET, raw(Queue::excess));

  // The last of a run may be shorter, and is then most likely control.
  const Label whole = program.new_label();
  program.place(several);
  program.add(kLoadWord, kMacEndAt);
  program.add(BPF_ST, kFirstMac);
  program.add(kLoadLength);
  program.add(BPF_ALU | BPF_MOD | BPF_X);
  program.jump_if(BPF_JEQ, 0, whole);
  program.add(BPF_RET, raw(Queue::data));
  program.place(whole);
  for (int i = 1; i < kMostInRun; ++i) {  // X is the offset of the next datagram
    const Label more = program.new_label();
    const Label same = program.new_label();
    program.add(kLoadLength);
    program.jump_if(BPF_JGT | BPF_X, 0, more);
    program.add(BPF_RET, raw(Queue::excess));
    program.place(more);
    program.add(BPF_STX, kOffset);
    program.add(BPF_LD | BPF_W | BPF_IND, kMacEndAt);
    program.add(BPF_LDX | BPF_MEM, kFirstMac);
    program.jump_if(BPF_JEQ | BPF_X, 0, same);
    program.add(BPF_RET, raw(Queue::data));
    program.place(same);
    program.add(BPF_LDX | BPF_MEM, kOffset);
    program.add(BPF_LD | BPF_MEM, kSize);
    program.add(BPF_ALU | BPF_ADD | BPF_X);
    program.add(kAToX);
  }
  program.add(BPF_RET, raw(Queue::excess));
}

}  // namespace

bool has_diverted_mark(Bytes datagram, std::span<const Diversion> diversions) {
  if (datagram.size() < kIpAt || (datagram[0] & kValidVni) == 0) return false;
  const CircuitKey vni{load_be<uint32_t>(&datagram[kVniAt]) >> 8};
  const CircuitKey circuit = wire::tags_in({{vni}, datagram.subspan(kFrameAt)}).circuit;
  const auto mac = load_be<uint32_t>(&datagram[kMacEndAt]);
  return std::ranges::any_of(diversions, [&](const Diversion& each) {
    if (each.from != Queue::data) return false;
    const CircuitKey marked{each.mark.value};
    const Slot slot = slot_of(marked);
    return each.mark.is_vni ? word_of(marked, slot) == word_of(circuit, slot) : each.mark.value == mac;
  });
}

BpfProgram no_sorter() {
  BpfProgram program;
  program.add(BPF_RET, raw(Queue::data));
  return program;
}

BpfProgram fabric_sorter() {
  BpfProgram program;
  const Label answer = program.new_label();
  const Label unhurried = program.new_label();
  program.add(kLoadByte, static_cast<uint32_t>(SKF_NET_OFF + 1));  // the IP header's DSCP and ECN
  program.add(BPF_ALU | BPF_AND, 3);
  program.jump_if(BPF_JEQ, kUnhurried, unhurried);
  program.add(kLoadByte, wire::FabricHeader::kKindAt);
  program.jump_if(BPF_JEQ, raw(wire::BundleKind::renewal), answer);
  program.add(BPF_RET, 0);
  program.place(unhurried);
  program.add(BPF_RET, 1);
  program.place(answer);
  program.add(BPF_RET, 2);
  return program;
}

BpfProgram queue_sorter(std::span<const Diversion> diversions) {
  BpfProgram program;
  const Label plain = program.new_label();
  const Label control = program.new_label();
  const Label data = program.new_label();
  const Label to_data = program.new_label();
  const Label diverted = program.new_label();
  // The kernel refuses a program unless it can see that scratch memory is written before it is read.
  program.add(kLoadByte, 0);
  for (const Slot slot : {kSize, kOffset, kFirstMac, kDestination, kTagBytes, kVni, kOuterVlan, kInnerVlan})
    program.add(BPF_ST, slot);
  program.jump_if(BPF_JSET, kValidVni, plain);
  program.add(BPF_RET, raw(Queue::data));
  program.place(plain);
  read_tags(program);
  sort_by_plane(program, control, to_data);
  program.place(to_data);
  program.jump(data);
  program.place(control);
  divert_transit(program, diversions, diverted);
  choose_unless_diverted(program, Queue::control, diversions, diverted);
  program.place(data);
  choose_unless_diverted(program, Queue::data, diversions, diverted);
  program.place(diverted);
  if (diversions.empty()) {
    program.add(BPF_RET, raw(Queue::data));
  } else {
    divert_unless_mixed(program);
  }
  return program;
}

}  // namespace perch::runtime
