#include "io/underlay/echo.h"

#include "base/random.h"
#include "wire/ip_frame.h"
#include "wire/udp.h"
#include "wire/vxlan.h"

namespace perch::io {
namespace {

constexpr size_t kPayloadBytes = 19;

}  // namespace

std::optional<Echo> parse_echo(Bytes frame) {
  const auto ethernet = wire::parse_ethernet(frame);
  const auto packet = ethernet ? wire::parse_ip(*ethernet) : std::nullopt;
  if (!packet || packet->protocol != wire::Protocol::udp || packet->source != packet->destination)
    return std::nullopt;
  const auto udp = wire::parse_udp(packet->payload);
  if (!udp || udp->destination_port != kEchoPort || udp->payload.size() != kPayloadBytes) return std::nullopt;
  Reader in(udp->payload);
  if (in.u16() != kProbeMacPrefix) return std::nullopt;
  return Echo{{in.u32()}, {in.u32()}, in.u8(), in.u64()};
}

void EchoSender::set_address(CustomerId customer, std::optional<Ipv4Address> address) {
  if (address) {
    addresses_[customer] = *address;
  } else {
    addresses_.erase(customer);
  }
  if (!addresses_.contains(in_use_)) use_next_address();
}

void EchoSender::use_next_address() {
  if (addresses_.empty()) return;
  const auto next = addresses_.upper_bound(in_use_);
  in_use_ = (next == addresses_.end() ? addresses_.begin() : next)->first;
}

void EchoSender::send(const ProbeTarget& gateway, MacAddress from, MacAddress to, uint8_t number,
                      uint8_t flow_port, size_t mtu) {
  constexpr size_t kUdpBytes = wire::kUdpHeaderBytes + kPayloadBytes;
  const IpAddress own = IpAddress::from(addresses_.at(in_use_));
  const size_t packet_bytes = std::max(mtu, wire::ip_header_bytes(Family::ipv4) + kUdpBytes);
  Buffer datagram(wire::kVxlanHeaderBytes + wire::kEthernetHeaderBytes + packet_bytes);
  Writer out(datagram);
  wire::write_vxlan(out, gateway.vni);
  wire::write_ethernet(out, {to, from, wire::EtherType::ipv4});
  wire::write_ip(out, {own, own, wire::Protocol::udp, UINT8_MAX, wire::kNetworkControl}, kUdpBytes);
  wire::write_udp(out, kEchoPort, kEchoPort, kPayloadBytes);
  out.u16(kProbeMacPrefix);
  out.u32(gateway.its_switch.address.value);
  out.u32(gateway.router.v4().value);
  out.u8(number);
  out.u64(secret_);
  ++sent_;
  if (mtu == 0) {
    unsent_.push_back({gateway.its_switch, std::move(datagram), flow_port});
  } else {
    network_.send_unfragmented(runtime::Socket::outside, {.peer = gateway.its_switch,
                                                          .bytes = datagram,
                                                          .traffic_class = wire::kNetworkControl,
                                                          .flow_port = flow_port});
  }
}

}  // namespace perch::io
