#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <string_view>

#include <fmt/format.h>

#include "base/bytes.h"

namespace perch {

enum class Family : uint8_t { ipv4, ipv6 };
inline constexpr std::array kFamilies{Family::ipv4, Family::ipv6};

constexpr size_t address_bytes(Family family) { return family == Family::ipv4 ? 4 : 16; }
constexpr uint8_t address_bits(Family family) { return family == Family::ipv4 ? 32 : 128; }

struct MacAddress {
  std::array<uint8_t, 6> octets{};

  static constexpr MacAddress broadcast() { return {{0xff, 0xff, 0xff, 0xff, 0xff, 0xff}}; }
  static std::optional<MacAddress> parse(std::string_view text);

  [[nodiscard]] constexpr bool is_multicast() const { return (octets[0] & 1) != 0; }  // broadcast too

  // The default would call memcmp; this is inlined.
  constexpr bool operator==(const MacAddress& other) const {
    return __builtin_memcmp(octets.data(), other.octets.data(), 6) == 0;
  }
  auto operator<=>(const MacAddress&) const = default;
  template <class H>
  friend H AbslHashValue(H h, const MacAddress& a) {
    return H::combine(std::move(h), a.octets);
  }
};

// For what is only ever IPv4: the underlay, the backbone and router IDs.
struct Ipv4Address {
  uint32_t value = 0;  // host byte order

  static std::optional<Ipv4Address> parse(std::string_view text);

  auto operator<=>(const Ipv4Address&) const = default;
  template <class H>
  friend H AbslHashValue(H h, Ipv4Address a) {
    return H::combine(std::move(h), a.value);
  }
};

struct IpAddress {
  Family family = Family::ipv4;
  std::array<uint8_t, 16> octets{};  // IPv4 fills the first four; the rest stay zero

  static IpAddress from(Ipv4Address v4) {
    IpAddress address;
    address.set(v4);
    return address;
  }
  // From the leading bytes of an address, as prefixes carry them.
  static IpAddress from(Family family, Bytes leading) {
    IpAddress address{family};
    std::copy_n(leading.begin(), std::min(leading.size(), address_bytes(family)), address.octets.begin());
    return address;
  }
  static std::optional<IpAddress> parse(std::string_view text);

  // In whole words: a wide read that follows a narrow write stalls the processor.
  void set(Ipv4Address v4) {
    family = Family::ipv4;
    store_be(&octets[0], uint64_t{v4.value} << 32);
    store_be(&octets[8], uint64_t{0});
  }

  [[nodiscard]] Ipv4Address v4() const { return {load_be<uint32_t>(octets.data())}; }
  [[nodiscard]] Bytes bytes() const { return {octets.data(), address_bytes(family)}; }
  [[nodiscard]] bool is_unspecified() const { return octets == decltype(octets){}; }
  [[nodiscard]] bool is_multicast() const {
    return family == Family::ipv4 ? octets[0] >> 4 == 0xe : octets[0] == 0xff;
  }
  [[nodiscard]] bool is_link_local() const {
    return family == Family::ipv4 ? octets[0] == 169 && octets[1] == 254
                                  : octets[0] == 0xfe && (octets[1] & 0xc0) == 0x80;
  }

  constexpr bool operator==(const IpAddress& other) const {
    return family == other.family && __builtin_memcmp(octets.data(), other.octets.data(), 16) == 0;
  }
  auto operator<=>(const IpAddress&) const = default;
  template <class H>
  friend H AbslHashValue(H h, const IpAddress& a) {
    return H::combine(std::move(h), a.family, a.octets);
  }
};

// A route's prefix has no host bits. An interface's (192.0.2.1/30) keeps them; network() clears them.
struct Prefix {
  IpAddress address;
  uint8_t length = 0;

  static std::optional<Prefix> parse(std::string_view text);

  [[nodiscard]] Family family() const { return address.family; }
  [[nodiscard]] Prefix network() const;
  [[nodiscard]] bool contains(const IpAddress& other) const;
  [[nodiscard]] bool contains(const Prefix& other) const {
    return other.length >= length && contains(other.address);
  }

  auto operator<=>(const Prefix&) const = default;
  template <class H>
  friend H AbslHashValue(H h, const Prefix& p) {
    return H::combine(std::move(h), p.address, p.length);
  }
};

// A UDP or TCP port on the underlay.
struct Endpoint {
  Ipv4Address address;
  uint16_t port = 0;

  // "192.0.2.1:4789"; the port may be left out if there is a default.
  static std::optional<Endpoint> parse(std::string_view text, uint16_t default_port = 0);

  auto operator<=>(const Endpoint&) const = default;
  template <class H>
  friend H AbslHashValue(H h, Endpoint e) {
    return H::combine(std::move(h), e.address, e.port);
  }
};

std::string to_string(Family family);
std::string to_string(const MacAddress& address);
std::string to_string(Ipv4Address address);
std::string to_string(const IpAddress& address);
std::string to_string(const Prefix& prefix);
std::string to_string(Endpoint endpoint);

template <class T>
concept AddressLike =
    std::same_as<T, Family> || std::same_as<T, MacAddress> || std::same_as<T, Ipv4Address> ||
    std::same_as<T, IpAddress> || std::same_as<T, Prefix> || std::same_as<T, Endpoint>;

}  // namespace perch

template <perch::AddressLike T>
struct fmt::formatter<T> : fmt::formatter<std::string_view> {
  auto format(const T& value, fmt::format_context& context) const {
    return fmt::formatter<std::string_view>::format(perch::to_string(value), context);
  }
};
