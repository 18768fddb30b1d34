#include "wire/ip.h"

namespace perch::wire {
namespace {

bool is_extension_header(Protocol protocol) {
  return protocol == Protocol::hop_by_hop || protocol == Protocol::routing ||
         protocol == Protocol::fragment || protocol == Protocol::authentication ||
         protocol == Protocol::destination_options;
}

}  // namespace

std::optional<Transport> skip_extension_headers(const IpPacket& packet) {
  Transport transport{packet.protocol};
  Reader in(packet.payload);
  while (transport.has_header && is_extension_header(transport.protocol)) {
    const Protocol header = std::exchange(transport.protocol, Protocol{in.u8()});
    const size_t length = in.u8();
    transport.extension_headers |= uint64_t{1} << raw(header);
    if (header == Protocol::fragment) {
      transport.fragment = true;
      transport.has_header = in.u16() >> 3 == 0;
      in.skip(4);
    } else {
      in.skip(6 + length * (header == Protocol::authentication ? 4 : 8));  // RFC 4302, 2.2
    }
    if (!in.ok()) return std::nullopt;
  }
  transport.bytes = in.rest();
  return transport;
}

}  // namespace perch::wire
