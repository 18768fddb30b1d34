#pragma once

// A series of prefixes in few bytes, for copies and for the gates' tables. Each starts with a code:
//
//   0 to 32      an IPv4 length, then the octets that it needs
//   33 to 161    the same for IPv6
//   162 to 169   like the one before but for its last octet, which follows and has this many bits, 1 to 8

#include "base/address.h"
#include "base/reader.h"
#include "base/writer.h"

namespace perch {

// It works on whole words, since a wide read that follows narrow writes stalls the processor.
class PrefixCodec {
 public:
  static constexpr size_t kMostBytes = 17;

  void write(Writer& out, const Prefix& prefix) {
    const uint8_t* bytes = prefix.address.octets.data();
    const Bits bits = Bits{load_be<uint64_t>(bytes)} << 64 | load_be<uint64_t>(bytes + 8);
    const size_t octets = octets_of(prefix.length);
    const bool like_last = octets > 0 && octets == octets_of(length_) && prefix.family() == family_ &&
                           ((bits ^ bits_) & mask(8 * (octets - 1))) == 0;
    out.u8(like_last ? kLikeLast + (prefix.length - 1) % 8
                     : prefix.length + (prefix.family() == Family::ipv6 ? kIpv6 : 0));
    for (size_t i = like_last ? octets - 1 : 0; i < octets; ++i) out.u8(bytes[i]);
    bits_ = bits;
    family_ = prefix.family();
    length_ = prefix.length;
  }

  // Yields a well-formed prefix whatever the bytes are, and fails `in` if they were not one.
  void read(Reader& in, Prefix& prefix) {
    const uint8_t code = in.u8();
    size_t kept = 0;
    if (code < kLikeLast) {
      family_ = code < kIpv6 ? Family::ipv4 : Family::ipv6;
      length_ = code < kIpv6 ? code : code - kIpv6;
    } else if (code < kLikeLast + 8 && length_ > 0) {
      kept = octets_of(length_) - 1;
      length_ = 8 * kept + (code - kLikeLast + 1);
    } else {
      in.fail();
    }
    Bits bits = bits_ & mask(8 * kept);
    for (size_t i = kept; i < octets_of(length_); ++i) bits |= Bits{in.u8()} << (120 - 8 * i);
    bits_ = bits &= mask(length_);
    prefix.address.family = family_;
    store_be(&prefix.address.octets[0], static_cast<uint64_t>(bits >> 64));
    store_be(&prefix.address.octets[8], static_cast<uint64_t>(bits));
    prefix.length = length_;
  }

 private:
  using Bits = __uint128_t;
  static constexpr uint8_t kIpv6 = 33;
  static constexpr uint8_t kLikeLast = 162;

  static size_t octets_of(uint8_t length) { return (length + 7) / 8; }
  static Bits mask(size_t length) { return length == 0 ? 0 : ~Bits{0} << (128 - length); }

  // Of the last prefix.
  Bits bits_ = 0;
  Family family_ = Family::ipv4;
  uint8_t length_ = 0;
};

}  // namespace perch
