#include "wire/dhcp.h"

#include "wire/ethernet.h"

namespace perch::wire {
namespace {

// RFC 2131, 2.
namespace v4 {

constexpr uint8_t kRequest = 1;
constexpr uint8_t kReply = 2;
constexpr uint16_t kEthernet = 0x0106;  // htype and hlen
constexpr uint8_t kMostHops = 16;       // RFC 1542, 4.1.1
constexpr uint8_t kBroadcastFlag = 0x80;
constexpr uint32_t kCookie = 0x63825363;

enum Offset : size_t {
  kHardwareAt = 1,
  kHopsAt = 3,
  kFlagsAt = 10,
  kCiaddrAt = 12,
  kYiaddrAt = 16,
  kGiaddrAt = 24,
  kChaddrAt = 28,
  kCookieAt = 236,
  kOptionsAt = 240,
};

enum Option : uint8_t { kPad = 0, kCircuitId = 1, kRelayAgent = 82, kEnd = 255 };

IpAddress address_at(Bytes message, size_t offset) {
  return IpAddress::from(Family::ipv4, message.subspan(offset));
}

// Where the relay agent option is, or else where it belongs. Nothing for plain BOOTP, or broken options.
std::optional<size_t> place_of_agent_option(Bytes message) {
  Reader in(message.subspan(kCookieAt));
  if (in.u32() != kCookie) return std::nullopt;
  while (!in.empty()) {
    const uint8_t code = in.u8();
    if (code == kEnd || code == kRelayAgent) return message.size() - in.remaining() - 1;
    if (code != kPad) in.skip(in.u8());
  }
  return std::nullopt;
}

Buffer agent_option(std::string_view circuit) {
  Buffer option{kRelayAgent, static_cast<uint8_t>(2 + circuit.size()), kCircuitId,
                static_cast<uint8_t>(circuit.size())};
  Appender(option).bytes(bytes_of(circuit));
  return option;
}

// A relay or a switch nearer to the client may have filled in `giaddr` or the option. Those stay.
std::optional<Buffer> relay_request(Bytes request, const DhcpRequestOrigin& origin) {
  if (request.size() < kOptionsAt || request[0] != kRequest || request[kHopsAt] > kMostHops)
    return std::nullopt;
  const IpAddress giaddr = address_at(request, kGiaddrAt);
  if (giaddr == origin.relay) return std::nullopt;  // RFC 3046, 2.1.1
  Buffer message = copy_of(request);
  ++message[kHopsAt];
  if (!giaddr.is_unspecified()) return message;
  std::ranges::copy(origin.relay.bytes(), &message[kGiaddrAt]);
  if (const auto place = place_of_agent_option(request); place && request[*place] == kEnd) {
    const Buffer option = agent_option(origin.circuit);
    message.insert(message.begin() + static_cast<ptrdiff_t>(*place), option.begin(), option.end());
  }
  return message;
}

// RFC 1542, 4.1.2.
std::optional<RelayedDhcpReply> relay_reply(Bytes reply, std::string_view circuit) {
  RelayedDhcpReply relayed{copy_of(reply), kLimitedBroadcast, dhcp_client_port(Family::ipv4),
                           MacAddress::broadcast()};
  // Padding takes the place of our option, as some clients refuse a message of under 300 bytes.
  if (const auto place = place_of_agent_option(reply)) {
    const Buffer ours = agent_option(circuit);
    if (std::ranges::equal(Reader(reply.subspan(*place)).take(ours.size()), ours))
      std::fill_n(&relayed.message[*place], ours.size(), kPad);
  }
  IpAddress client = address_at(reply, kYiaddrAt);
  if (client.is_unspecified()) client = address_at(reply, kCiaddrAt);
  if ((reply[kFlagsAt] & kBroadcastFlag) != 0 || client.is_unspecified() ||
      load_be<uint16_t>(&reply[kHardwareAt]) != kEthernet)
    return relayed;
  Reader chaddr(reply.subspan(kChaddrAt));
  relayed.to = client;
  relayed.mac = read_mac(chaddr);
  return relayed;
}

}  // namespace v4

namespace v6 {

enum Type : uint8_t { kAdvertise = 2, kReply = 7, kReconfigure = 10, kRelayForward = 12, kRelayReply = 13 };
enum Option : uint16_t { kRelayMessage = 9, kInterfaceId = 18 };

constexpr uint8_t kHopCountLimit = 8;
constexpr size_t kClientHeaderBytes = 4;
constexpr size_t kLinkAddressAt = 2;
constexpr size_t kPeerAddressAt = 18;
constexpr size_t kRelayHeaderBytes = 34;

void add_option(Appender& out, Option code, Bytes value) {
  out.u16(code);
  out.u16(static_cast<uint16_t>(value.size()));
  out.bytes(value);
}

// RFC 8415, 19.1.
std::optional<Buffer> relay_request(Bytes request, const DhcpRequestOrigin& origin) {
  if (request.size() < kClientHeaderBytes) return std::nullopt;
  const uint8_t type = request[0];
  if (type == kAdvertise || type == kReply || type == kReconfigure || type == kRelayReply)
    return std::nullopt;
  if (type == kRelayForward && request[1] >= kHopCountLimit) return std::nullopt;
  Buffer message;
  Appender out(message);
  out.u8(kRelayForward);
  out.u8(type == kRelayForward ? request[1] + 1 : 0);
  out.bytes(origin.relay.octets);
  out.bytes(origin.client.octets);
  add_option(out, kInterfaceId, bytes_of(origin.circuit));
  add_option(out, kRelayMessage, request);
  return message;
}

// RFC 8415, 19.2.
std::optional<RelayedDhcpReply> relay_reply(Bytes reply) {
  for (Reader in(reply.subspan(kRelayHeaderBytes)); !in.empty();) {
    const uint16_t code = in.u16();
    const Bytes value = in.take(in.u16());
    if (code != kRelayMessage || value.size() < kClientHeaderBytes) continue;
    return RelayedDhcpReply{
        copy_of(value), IpAddress::from(Family::ipv6, reply.subspan(kPeerAddressAt)),
        value[0] == kRelayReply ? dhcp_server_port(Family::ipv6) : dhcp_client_port(Family::ipv6)};
  }
  return std::nullopt;
}

}  // namespace v6
}  // namespace

bool is_dhcp_reply(Family family, Bytes message) {
  return !message.empty() && message[0] == (family == Family::ipv4 ? v4::kReply : uint8_t{v6::kRelayReply});
}

std::optional<Buffer> relay_dhcp_request(Bytes request, const DhcpRequestOrigin& origin) {
  return origin.relay.family == Family::ipv4 ? v4::relay_request(request, origin)
                                             : v6::relay_request(request, origin);
}

std::optional<IpAddress> relay_address_in(Family family, Bytes reply) {
  const bool is_ipv4 = family == Family::ipv4;
  if (reply.size() < (is_ipv4 ? size_t{v4::kOptionsAt} : v6::kRelayHeaderBytes)) return std::nullopt;
  return IpAddress::from(family, reply.subspan(is_ipv4 ? size_t{v4::kGiaddrAt} : v6::kLinkAddressAt));
}

std::optional<RelayedDhcpReply> relay_dhcp_reply(Family family, Bytes reply, std::string_view circuit) {
  if (!relay_address_in(family, reply)) return std::nullopt;
  return family == Family::ipv4 ? v4::relay_reply(reply, circuit) : v6::relay_reply(reply);
}

}  // namespace perch::wire
