#pragma once

// BGP messages (RFC 4271, 4760), written apart from Perch's own so that the two share no mistake. Only what
// the lab's peers offer is understood: four-byte AS numbers, and messages of at most 4,096 bytes.

#include "base/result.h"
#include "base/time.h"
#include "lab/check/update.h"

namespace perch::lab {

inline constexpr uint16_t kBgpPort = 179;
inline constexpr size_t kBgpHeaderBytes = 19;
inline constexpr size_t kMaxBgpMessageBytes = 4096;

enum class MessageType : uint8_t { open = 1, update, notification, keepalive, route_refresh };

// A session carries IPv4 and IPv6 either plain or, with a reflector, as VPN routes (RFC 4364, 4659).
enum class Safi : uint8_t { unicast = 1, vpn = 128, rt_constraint = 132 };

struct Message {
  MessageType type{};
  Bytes body;

  [[nodiscard]] size_t size() const { return kBgpHeaderBytes + body.size(); }
};

// The first message of a stream; nothing if it is not whole yet.
Result<std::optional<Message>> next_message(Bytes stream);

struct OpenFamily {
  bool offered = false;
  bool restartable = false;      // RFC 4724
  bool forwarding_kept = false;  // its F bit
  Duration long_lived{};         // RFC 9494
};

struct Open {
  uint32_t asn = 0;
  Duration hold_time{};
  Ipv4Address router_id;
  std::array<OpenFamily, 2> families;
  bool graceful_restart = false;
  bool graceful_notification = false;  // RFC 8538's N bit
  bool long_lived_restart = false;
  Duration restart_time{};
  bool rt_constraint = false;  // RFC 4684
};

Result<Open> decode_open(Bytes body, Safi safi);
void encode_open(Buffer& out, const Open& open, Safi safi);

struct Notification {
  uint8_t code = 0;
  uint8_t subcode = 0;

  bool operator==(const Notification&) const = default;
};

inline constexpr Notification kHeaderError{1, 0};
inline constexpr Notification kOpenError{2, 0};
inline constexpr Notification kUpdateError{3, 0};
inline constexpr Notification kHoldTimerExpired{4, 0};
inline constexpr Notification kStateMachineError{5, 0};
inline constexpr Notification kHardReset{6, 9};  // RFC 8538
inline constexpr Notification kBfdDown{6, 10};   // RFC 9384

void encode_notification(Buffer& out, Notification notification);
void encode_keepalive(Buffer& out);

// The route targets that a peer asks for, or no longer does (RFC 4684).
struct Membership {
  uint64_t first_target = 0;
  uint64_t last_target = 0;
  bool is_wanted = false;
};

struct Update {
  Path path;
  std::vector<Destination> withdrawn;
  std::vector<Destination> announced;           // in the message's own field, with the path's next hop
  std::vector<Destination> announced_extended;  // in MP_REACH_NLRI
  IpAddress extended_next_hop;
  std::optional<Family> end_of_rib;
  std::vector<Membership> memberships;
  bool end_of_memberships = false;
};

// Into an Update that is reused, to spare its memory.
Result<> decode_update(Bytes body, Safi safi, Update& update);

// The destinations are of one family, and at most kDestinationsPerUpdate. Withdrawing none is End-of-RIB.
inline constexpr size_t kDestinationsPerUpdate = 150;
void encode_announcement(Buffer& out, Safi safi, const Path& path, std::optional<Reflection> reflection,
                         std::span<const Destination> destinations);
void encode_withdrawal(Buffer& out, Safi safi, Family family, std::span<const Destination> destinations);

void encode_membership(Buffer& out, Ipv4Address next_hop, uint64_t target);
void encode_end_of_memberships(Buffer& out);

}  // namespace perch::lab
