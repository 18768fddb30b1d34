#include "wire/station_hint.h"

#include "wire/arp.h"
#include "wire/nd.h"

namespace perch::wire {
namespace {

// No station's, so that nothing is learned from the frame itself.
constexpr MacAddress kUncertainSource{{0x0e, 0x50, 0, 0, 0, 0x0f}};

struct OneFrame final : FrameSink {
  MutableBytes add_frame(Port /*port*/, size_t size) override {
    bytes.resize(size);
    return bytes;
  }

  Buffer bytes;
};

}  // namespace

Buffer make_hint(const StationHint& hint) {
  OneFrame frame;
  const auto& [mac, address, is_certain] = hint;
  if (!is_certain) {
    const Bytes ip = address ? address->bytes() : Bytes();
    Writer out(frame.add_frame({}, kEthernetHeaderBytes + sizeof mac + ip.size()));
    write_ethernet(out, {kHintDestination, kUncertainSource, EtherType::loopback});
    out.bytes(mac.octets);
    if (address) out.bytes(ip);
  } else if (!address) {
    Writer out(frame.add_frame({}, kEthernetHeaderBytes));
    write_ethernet(out, {kHintDestination, mac, EtherType::loopback});
  } else if (address->family == Family::ipv4) {
    Writer out(frame.add_frame({}, kArpFrameBytes));
    write_arp_frame(out, kHintDestination,
                    {.sender_mac = mac, .sender = address->v4(), .target = address->v4()});
  } else {
    add_nd_frame(frame, {{}, mac, kHintDestination}, *address, kAllNodes,
                 {NdType::advertisement, kNdOverride, *address, mac});
  }
  return std::move(frame.bytes);
}

std::optional<StationHint> parse_hint(const EthernetFrame& frame) {
  if (frame.type == EtherType::arp) {
    const auto arp = parse_arp(frame.payload);
    if (!arp) return std::nullopt;
    return StationHint{frame.source, IpAddress::from(arp->sender), true};
  }
  if (frame.type != EtherType::loopback) {
    const auto packet = parse_ip(frame);
    const auto message = packet ? parse_nd(*packet) : std::nullopt;
    if (!message || message->type != NdType::advertisement) return std::nullopt;
    return StationHint{frame.source, message->target, true};
  }
  if (frame.payload.empty()) return StationHint{frame.source, std::nullopt, true};
  Reader in(frame.payload);
  StationHint hint{read_mac(in)};
  for (const Family family : {Family::ipv4, Family::ipv6}) {
    if (in.remaining() == address_bytes(family))
      hint.address = IpAddress::from(family, in.take(address_bytes(family)));
  }
  return in.ok() && in.empty() ? std::optional(hint) : std::nullopt;
}

}  // namespace perch::wire
