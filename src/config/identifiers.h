#pragma once

// The numbers that name things in BGP, held as they appear on the wire.

#include <compare>
#include <cstdint>

namespace perch::config {

using Asn = uint32_t;

// Stands for an AS number that does not fit in two bytes (RFC 6793).
inline constexpr Asn kAsTrans = 23456;

constexpr uint16_t in_two_bytes(Asn asn) { return static_cast<uint16_t>(asn <= UINT16_MAX ? asn : kAsTrans); }

// RFC 1997. Written "64500:100" or by a well-known name such as "no-export".
enum class Community : uint32_t {};

// RFC 4360. Written "target:64500:7", "target:192.0.2.1:7" or "origin:64500:7". Keys that can only hold a
// route target or a site of origin take the short form "64500:7".
enum class ExtendedCommunity : uint64_t {};

// The type and subtype of an extended community, which are its first two bytes. Written "0x030b".
enum class ExtendedType : uint16_t {};

constexpr ExtendedType type_of(ExtendedCommunity community) {
  return static_cast<ExtendedType>(static_cast<uint64_t>(community) >> 48);
}

// In any of its three forms, transitive or not (RFC 4360, 4; RFC 5668).
constexpr bool is_route_target(ExtendedType type) {
  const int transitive = static_cast<uint16_t>(type) & 0xbfff;
  return transitive == 0x0002 || transitive == 0x0102 || transitive == 0x0202;
}

// Route targets of one administrator. Written "64500:7", "64500:100-199" or "64500:*".
struct TargetRange {
  ExtendedCommunity first{};
  ExtendedCommunity last{};

  [[nodiscard]] constexpr bool covers(ExtendedCommunity target) const {
    return first <= target && target <= last;
  }
  bool operator==(const TargetRange&) const = default;
};

// RFC 8092. Written "64500:1:2".
struct LargeCommunity {
  uint32_t global = 0;
  uint32_t first = 0;
  uint32_t second = 0;

  auto operator<=>(const LargeCommunity&) const = default;
};

// RFC 4364, 4.2. Written "64500:7" or "192.0.2.1:7".
enum class RouteDistinguisher : uint64_t {};

enum class Label : uint32_t {};
inline constexpr uint32_t kMinLabel = 16;  // those below are reserved (RFC 3032, 2.1)
inline constexpr uint32_t kMaxLabel = (1 << 20) - 1;

}  // namespace perch::config
