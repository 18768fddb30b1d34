#include "base/address.h"

#include <charconv>

#include <arpa/inet.h>

namespace perch {
namespace {

template <class T>
std::optional<T> parse_number(std::string_view text, int base = 10) {
  T value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  if (error != std::errc{} || end != text.end()) return std::nullopt;
  return value;
}

uint8_t leading_bits(int count) { return static_cast<uint8_t>(0xff00 >> count); }

}  // namespace

std::optional<MacAddress> MacAddress::parse(std::string_view text) {
  if (text.size() != 17) return std::nullopt;
  MacAddress address;
  for (size_t i = 0; i < 6; ++i) {
    const auto octet = parse_number<uint8_t>(text.substr(i * 3, 2), 16);
    if (!octet || (i < 5 && text[i * 3 + 2] != ':')) return std::nullopt;
    address.octets[i] = *octet;
  }
  return address;
}

std::optional<Ipv4Address> Ipv4Address::parse(std::string_view text) {
  const auto address = IpAddress::parse(text);
  if (!address || address->family != Family::ipv4) return std::nullopt;
  return address->v4();
}

std::optional<IpAddress> IpAddress::parse(std::string_view text) {
  if (text.find('\0') != std::string_view::npos) return std::nullopt;
  const bool v6 = text.find(':') != std::string_view::npos;
  IpAddress address{v6 ? Family::ipv6 : Family::ipv4};
  if (inet_pton(v6 ? AF_INET6 : AF_INET, std::string(text).c_str(), address.octets.data()) != 1) {
    return std::nullopt;
  }
  return address;
}

std::optional<Prefix> Prefix::parse(std::string_view text) {
  const size_t slash = text.find('/');
  if (slash == std::string_view::npos) return std::nullopt;
  const auto address = IpAddress::parse(text.substr(0, slash));
  const auto length = parse_number<uint8_t>(text.substr(slash + 1));
  if (!address || !length || *length > address_bits(address->family)) return std::nullopt;
  return Prefix{*address, *length};
}

Prefix Prefix::network() const {
  Prefix network = *this;
  auto& octets = network.address.octets;
  const size_t whole = length / 8;
  if (whole < octets.size()) {
    octets[whole] &= leading_bits(length % 8);
    std::fill(octets.begin() + whole + 1, octets.end(), 0);
  }
  return network;
}

bool Prefix::contains(const IpAddress& other) const {
  if (other.family != address.family) return false;
  const size_t whole = length / 8;
  if (!std::equal(address.octets.begin(), address.octets.begin() + whole, other.octets.begin())) return false;
  return length % 8 == 0 || ((address.octets[whole] ^ other.octets[whole]) & leading_bits(length % 8)) == 0;
}

std::optional<Endpoint> Endpoint::parse(std::string_view text, uint16_t default_port) {
  const size_t colon = text.find(':');
  const auto address = Ipv4Address::parse(text.substr(0, colon));
  const auto port =
      colon == std::string_view::npos ? default_port : parse_number<uint16_t>(text.substr(colon + 1));
  if (!address || !port || *port == 0) return std::nullopt;
  return Endpoint{*address, *port};
}

std::string to_string(Family family) { return family == Family::ipv4 ? "ipv4" : "ipv6"; }

std::string to_string(const MacAddress& address) {
  return fmt::format("{:02x}", fmt::join(address.octets, ":"));
}

std::string to_string(Ipv4Address address) { return to_string(IpAddress::from(address)); }

std::string to_string(const IpAddress& address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(address.family == Family::ipv4 ? AF_INET : AF_INET6, address.octets.data(), text.data(),
            text.size());
  return text.data();
}

std::string to_string(const Prefix& prefix) { return fmt::format("{}/{}", prefix.address, prefix.length); }

std::string to_string(Endpoint endpoint) { return fmt::format("{}:{}", endpoint.address, endpoint.port); }

}  // namespace perch
