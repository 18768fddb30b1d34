#pragma once

#include <array>
#include <initializer_list>
#include <optional>
#include <string_view>

#include "base/address.h"

namespace perch::bgp {

// The kinds of route that Perch exchanges (RFC 4760). Only I/O nodes offer `evpn`; see src/evpn.
enum class AfiSafi : uint8_t { ipv4, ipv6, vpnv4, vpnv6, rt_constraint, evpn };

inline constexpr std::array kAfiSafis{AfiSafi::ipv4,  AfiSafi::ipv6,          AfiSafi::vpnv4,
                                      AfiSafi::vpnv6, AfiSafi::rt_constraint, AfiSafi::evpn};

constexpr bool is_vpn(AfiSafi kind) { return kind == AfiSafi::vpnv4 || kind == AfiSafi::vpnv6; }

constexpr Family family_of(AfiSafi kind) {
  return kind == AfiSafi::ipv6 || kind == AfiSafi::vpnv6 ? Family::ipv6 : Family::ipv4;
}

constexpr AfiSafi unicast(Family family) { return family == Family::ipv4 ? AfiSafi::ipv4 : AfiSafi::ipv6; }
constexpr AfiSafi vpn(Family family) { return family == Family::ipv4 ? AfiSafi::vpnv4 : AfiSafi::vpnv6; }

constexpr uint16_t afi_number(AfiSafi kind) {
  if (kind == AfiSafi::evpn) return 25;
  return family_of(kind) == Family::ipv4 ? 1 : 2;
}
constexpr uint8_t safi_number(AfiSafi kind) {
  if (kind == AfiSafi::rt_constraint) return 132;
  if (kind == AfiSafi::evpn) return 70;
  return is_vpn(kind) ? 128 : 1;
}

constexpr std::optional<AfiSafi> afi_safi(uint16_t afi, uint8_t safi) {
  for (const AfiSafi kind : kAfiSafis) {
    if (afi_number(kind) == afi && safi_number(kind) == safi) return kind;
  }
  return std::nullopt;
}

constexpr std::string_view name_of(AfiSafi kind) {
  constexpr std::array kNames{"ipv4", "ipv6", "vpnv4", "vpnv6", "rt-constraint", "evpn"};
  return kNames[static_cast<size_t>(kind)];
}

class AfiSafiSet {
 public:
  constexpr AfiSafiSet() = default;
  constexpr AfiSafiSet(std::initializer_list<AfiSafi> kinds) {
    for (const AfiSafi kind : kinds) add(kind);
  }

  constexpr void add(AfiSafi kind) { bits_ |= bit(kind); }
  constexpr void remove(AfiSafi kind) { bits_ &= ~bit(kind); }
  [[nodiscard]] constexpr bool has(AfiSafi kind) const { return (bits_ & bit(kind)) != 0; }
  [[nodiscard]] constexpr bool empty() const { return bits_ == 0; }

  friend constexpr AfiSafiSet operator&(AfiSafiSet a, AfiSafiSet b) { return of(a.bits_ & b.bits_); }
  friend constexpr AfiSafiSet operator|(AfiSafiSet a, AfiSafiSet b) { return of(a.bits_ | b.bits_); }
  friend constexpr AfiSafiSet operator-(AfiSafiSet a, AfiSafiSet b) { return of(a.bits_ & ~b.bits_); }
  bool operator==(const AfiSafiSet&) const = default;

  template <class Archive>
  void fields(Archive& archive) {
    archive(bits_);
  }

 private:
  static constexpr uint8_t bit(AfiSafi kind) { return 1 << static_cast<int>(kind); }
  static constexpr AfiSafiSet of(int bits) {
    AfiSafiSet set;
    set.bits_ = static_cast<uint8_t>(bits);
    return set;
  }

  uint8_t bits_ = 0;
};

}  // namespace perch::bgp
