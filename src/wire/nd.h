#pragma once

// IPv6 neighbour solicitations and advertisements (RFC 4861).

#include "wire/ip_frame.h"

namespace perch::wire {

inline constexpr IpAddress kAllNodes{Family::ipv6, {0xff, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1}};

inline constexpr uint8_t kNdHopLimit = 255;  // proves that the message crossed no router

enum class NdType : uint8_t { solicitation = 135, advertisement = 136 };

enum NdFlag : uint32_t { kNdRouter = 1u << 31, kNdSolicited = 1u << 30, kNdOverride = 1u << 29 };

struct NdMessage {
  NdType type = NdType::solicitation;
  uint32_t flags = 0;
  IpAddress target;
  std::optional<MacAddress> mac;  // a solicitation's source's, or an advertisement's target's
};

// Whether the packet claims to be one of the two, valid or not.
bool is_nd(const IpPacket& packet);

// Takes the MAC that a message of its type carries. False if the options are malformed.
bool read_nd_options(Reader& in, NdMessage& message);

// Makes every check of sections 7.1.1 and 7.1.2.
std::optional<NdMessage> parse_nd(const IpPacket& packet);

void add_nd_frame(FrameSink& sink, const Hop& hop, const IpAddress& source, const IpAddress& destination,
                  const NdMessage& message);

IpAddress solicited_node(const IpAddress& target);  // RFC 4291, 2.7.1
IpAddress link_local_of(const MacAddress& mac);     // RFC 4291, appendix A
MacAddress multicast_mac(const IpAddress& group);   // RFC 2464, 7

}  // namespace perch::wire
