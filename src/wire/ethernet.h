#pragma once

#include "base/address.h"
#include "base/reader.h"
#include "base/writer.h"

namespace perch::wire {

inline constexpr size_t kEthernetHeaderBytes = 14;

enum class EtherType : uint16_t {
  ipv4 = 0x0800,
  arp = 0x0806,
  ipv6 = 0x86dd,
  mpls = 0x8847,
  mpls_multicast = 0x8848,
  loopback = 0x9000,  // with no payload, a gate's word that the sender is behind that switch
};

constexpr EtherType ether_type(Family family) {
  return family == Family::ipv4 ? EtherType::ipv4 : EtherType::ipv6;
}

struct EthernetHeader {
  MacAddress destination;
  MacAddress source;
  EtherType type{};
};

struct EthernetFrame : EthernetHeader {
  Bytes payload;  // may end in padding
};

inline MacAddress read_mac(Reader& in) {
  MacAddress mac;
  const Bytes bytes = in.take(mac.octets.size());
  if (!bytes.empty()) std::memcpy(mac.octets.data(), bytes.data(), mac.octets.size());
  return mac;
}

inline std::optional<EthernetFrame> parse_ethernet(Bytes frame) {
  std::optional<EthernetFrame> parsed;  // filled in place: copying fields that were just written is slow
  if (frame.size() < kEthernetHeaderBytes) return parsed;
  Reader in(frame);
  parsed.emplace();
  std::ranges::copy(in.take(sizeof(MacAddress)), parsed->destination.octets.begin());
  std::ranges::copy(in.take(sizeof(MacAddress)), parsed->source.octets.begin());
  parsed->type = EtherType{in.u16()};
  parsed->payload = in.rest();
  return parsed;
}

inline void write_ethernet(Writer& out, const EthernetHeader& header) {
  Writer fields(out.extend(kEthernetHeaderBytes));
  fields.bytes(header.destination.octets);
  fields.bytes(header.source.octets);
  fields.u16(static_cast<uint16_t>(header.type));
}

}  // namespace perch::wire
