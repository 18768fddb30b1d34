#pragma once

// Frames for tests to send, and a sink for those that come back.

#include "wire/arp.h"
#include "wire/icmp.h"
#include "wire/ip_frame.h"
#include "wire/mpls.h"

namespace perch::test {

inline IpAddress ip(std::string_view text) { return IpAddress::parse(text).value(); }
inline Prefix prefix(std::string_view text) { return Prefix::parse(text).value(); }
constexpr MacAddress mac(uint8_t n) { return {{2, 0, 0, 0, 0, n}}; }

struct Sent {
  wire::Port port;
  Buffer bytes;

  [[nodiscard]] wire::Frame frame() const { return {port, bytes}; }
  [[nodiscard]] wire::EthernetFrame ethernet() const { return wire::parse_ethernet(bytes).value(); }
  [[nodiscard]] wire::IpPacket packet() const { return wire::parse_ip(ethernet()).value(); }
  bool operator==(const Sent&) const = default;
};

class Capture final : public wire::FrameSink {
 public:
  MutableBytes add_frame(wire::Port port, size_t size) override {
    // Not zeros, so that a byte which the sender forgets to fill shows.
    return frames_.emplace_back(Sent{port, Buffer(size, 0xa5)}).bytes;
  }

  std::vector<Sent> take() { return std::exchange(frames_, {}); }

 private:
  std::vector<Sent> frames_;
};

inline Buffer packet_of(const wire::IpHeader& header, Bytes payload) {
  Buffer bytes(wire::ip_header_bytes(header.family()) + payload.size());
  Writer out(bytes);
  wire::write_ip(out, header, payload.size());
  out.bytes(payload);
  return bytes;
}

struct Udp {
  std::string_view from;
  std::string_view to;
  uint16_t port = 9;
  uint16_t source_port = 1000;
  uint8_t ttl = 64;
  size_t size = 100;  // of the IP packet
  uint16_t fragmentation = wire::kDontFragment;
};

inline Buffer udp(const Udp& spec) {
  const wire::IpHeader header{ip(spec.from),     ip(spec.to), wire::Protocol::udp, spec.ttl, 0, 7,
                              spec.fragmentation};
  Buffer datagram(spec.size - wire::ip_header_bytes(header.family()));
  for (size_t i = 0; i < datagram.size(); ++i) datagram[i] = static_cast<uint8_t>(i % 251);
  Writer out(datagram);
  wire::write_udp(out, spec.source_port, spec.port, datagram.size() - wire::kUdpHeaderBytes);
  wire::seal_udp(header, datagram);
  return packet_of(header, datagram);
}

inline Buffer icmp(std::string_view from, std::string_view to, const wire::IcmpMeaning& meaning,
                   uint8_t ttl = 64) {
  const Family family = ip(from).family;
  const wire::IpHeader header{ip(from), ip(to), wire::icmp_protocol(family), ttl};
  const wire::IcmpMessage message{meaning.in(family), 0x00010002, bytes_of("hello")};
  Buffer payload(message.size());
  wire::write_icmp(payload, header, message);
  return packet_of(header, payload);
}

inline Buffer labelled(std::string_view from, std::string_view to, uint32_t label, const Buffer& inner) {
  Buffer bytes(wire::kMplsInUdpBytes + inner.size());
  Writer out(bytes);
  wire::write_mpls_in_udp(out, {ip(from).v4(), ip(to).v4(), 1, {label}}, inner.size());
  out.bytes(inner);
  return bytes;
}

inline Sent frame_of(const wire::Hop& hop, wire::EtherType type, Bytes payload) {
  Capture capture;
  std::ranges::copy(payload, wire::add_ethernet_frame(capture, hop, type, payload.size()).begin());
  return capture.take().front();
}

inline Sent frame_of(const wire::Hop& hop, const Buffer& packet) {
  return frame_of(hop, packet[0] >> 4 == 6 ? wire::EtherType::ipv6 : wire::EtherType::ipv4, packet);
}

inline Sent labelled_frame(const wire::Hop& hop, const wire::MplsEntry& entry, const Buffer& inner) {
  Buffer bytes(wire::kMplsEntryBytes + inner.size());
  Writer out(bytes);
  wire::write_mpls(out, entry);
  out.bytes(inner);
  return frame_of(hop, wire::EtherType::mpls, bytes);
}

inline Sent arp(const wire::Hop& hop, wire::ArpOperation operation, const IpAddress& sender,
                const IpAddress& target) {
  Sent sent{hop.port, Buffer(wire::kArpFrameBytes)};
  Writer out(sent.bytes);
  wire::write_arp_frame(out, hop.to, {operation, hop.from, sender.v4(), {}, target.v4()});
  return sent;
}

}  // namespace perch::test
