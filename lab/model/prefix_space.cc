#include "lab/model/prefix_space.h"

#include <bit>
#include <numeric>

#include <boost/integer/mod_inverse.hpp>

#include "base/check.h"
#include "base/random.h"

namespace perch::lab {
namespace {

struct Share {
  uint8_t length;
  uint32_t prefixes;
};

// As in IPFire's location database of October 2022. The last takes what a huge table has no room for.
constexpr Share kIpv4Lengths[] = {{8, 16},      {9, 13},      {10, 38},    {11, 103},   {12, 301},
                                  {13, 602},    {14, 1251},   {15, 2196},  {16, 14061}, {17, 8642},
                                  {18, 14268},  {19, 25568},  {20, 44098}, {21, 53136}, {22, 113728},
                                  {23, 103358}, {24, 587046}, {28, 0}};
constexpr Share kIpv6Lengths[] = {{28, 307},  {29, 4423},  {30, 1109}, {32, 23046}, {34, 8727}, {36, 6670},
                                  {38, 4031}, {40, 13572}, {42, 4636}, {44, 16836}, {46, 8780}, {48, 85709}};

constexpr uint64_t kIpv6Region = 0x2400ull << 48;  // a /6
constexpr uint64_t kOctet = 1ull << 56;
constexpr uint64_t kIpv4Region = 11 * kOctet;  // 128 /8s from here, which step over 127/8
constexpr uint64_t kLoopback = 127 * kOctet;

// The Internet has about sixteen /24s of space for each IPv4 route, and one /32 for each IPv6 route.
uint8_t region_length_for(Family family, uint32_t count) {
  const int bits = static_cast<int>(std::bit_width(count));
  return static_cast<uint8_t>(family == Family::ipv4 ? std::max(1, 20 - bits) : std::clamp(32 - bits, 6, 27));
}

constexpr uint64_t inverse_of(uint64_t odd) {
  uint64_t inverse = odd;
  for (int i = 0; i < 5; ++i) inverse *= 2 - odd * inverse;  // Newton's step doubles the bits that are right
  return inverse;
}

constexpr uint64_t kFirstFactor = 0xbf58476d1ce4e5b9;
constexpr uint64_t kSecondFactor = 0x94d049bb133111eb;

// A permutation of the numbers of `width` bits, and its inverse.
uint64_t scramble(uint64_t x, int width, uint64_t key) {
  const uint64_t mask = (1ull << width) - 1;
  x = (x + key) * kFirstFactor & mask;
  x ^= x >> (width + 1) / 2;
  return (x ^ key >> 24) * kSecondFactor & mask;
}

uint64_t unscramble(uint64_t x, int width, uint64_t key) {
  constexpr uint64_t kFirstInverse = inverse_of(kFirstFactor);
  constexpr uint64_t kSecondInverse = inverse_of(kSecondFactor);
  const uint64_t mask = (1ull << width) - 1;
  x = (x * kSecondInverse ^ key >> 24) & mask;
  x ^= x >> (width + 1) / 2;
  return (x * kFirstInverse - key) & mask;
}

}  // namespace

Prefix ShortPrefix::widen() const {
  std::array<uint8_t, 8> leading{};
  store_be(leading.data(), bits);
  return {IpAddress::from(family, leading), length};
}

PrefixSpace::PrefixSpace(Family family, uint32_t count, uint64_t seed)
    : family_(family), region_length_(region_length_for(family, count)), count_(count) {
  const auto shares = family == Family::ipv4 ? std::span<const Share>(kIpv4Lengths) : kIpv6Lengths;
  uint64_t total = 0;
  for (const Share& share : shares) total += share.prefixes;

  Random random{seed};
  const uint64_t rounding = random.below(total);
  uint64_t so_far = 0;
  uint32_t placed = 0;
  for (const Share& share : shares) {
    so_far += share.prefixes;
    if (share.length <= region_length_) continue;
    const uint64_t room = 1ull << (share.length - region_length_ - 1);
    const auto taken = static_cast<uint32_t>(std::min(room, (so_far * count + rounding) / total - placed));
    if (taken != 0) lengths_.insert(lengths_.begin(), {placed, taken, random.next(), share.length});
    placed += taken;
  }
  PERCH_CHECK(placed == count);

  if (count <= 2) return;
  stride_ = static_cast<uint32_t>(count * 0.618);
  while (std::gcd(stride_, count) != 1) ++stride_;
  inverse_stride_ = static_cast<uint32_t>(boost::integer::mod_inverse<int64_t>(stride_, count));
}

ShortPrefix PrefixSpace::at(uint32_t number) const {
  const auto slot = static_cast<uint32_t>(uint64_t{number} * stride_ % count_);
  const Length& length =
      *std::ranges::find_if(lengths_, [&](const Length& l) { return l.first_slot <= slot; });
  const uint64_t value = scramble(slot - length.first_slot, length.length - region_length_, length.key);
  return {address_of(value << (64 - length.length)), length.length, family_};
}

std::optional<uint32_t> PrefixSpace::find(const ShortPrefix& prefix) const {
  const auto length = std::ranges::find(lengths_, prefix.length, &Length::length);
  const auto offset = offset_of(prefix.bits);
  if (length == lengths_.end() || !offset) return std::nullopt;
  return find(*length, *offset);
}

std::optional<uint32_t> PrefixSpace::find(const Length& length, uint64_t offset) const {
  const uint64_t place =
      unscramble(offset >> (64 - length.length), length.length - region_length_, length.key);
  if (place >= length.count) return std::nullopt;
  return static_cast<uint32_t>((length.first_slot + place) * inverse_stride_ % count_);
}

std::optional<uint64_t> PrefixSpace::offset_of(uint64_t address) const {
  uint64_t offset = address - kIpv6Region;
  if (family_ == Family::ipv4) {
    if (address >> 56 == kLoopback >> 56) return std::nullopt;
    offset = address - kIpv4Region - (address > kLoopback ? kOctet : 0);
  }
  return offset >> (64 - region_length_) == 0 ? std::optional(offset) : std::nullopt;
}

uint64_t PrefixSpace::address_of(uint64_t offset) const {
  if (family_ == Family::ipv6) return kIpv6Region + offset;
  const uint64_t address = kIpv4Region + offset;
  return address >= kLoopback ? address + kOctet : address;
}

}  // namespace perch::lab
