#pragma once

// A series of prefixes in few bytes, for copies. Each starts with a code:
//
//   0 to 32      an IPv4 length, then the octets that it needs
//   33 to 161    the same for IPv6
//   162 to 169   like the one before but for its last octet, which follows and has this many bits, 1 to 8

#include "base/address.h"
#include "base/reader.h"
#include "base/writer.h"

namespace perch::routing {

class PrefixCodec {
 public:
  static constexpr size_t kMostBytes = 17;

  void write(Writer& out, const Prefix& prefix) {
    const size_t octets = octets_of(prefix);
    if (differs_only_in_last_octet(prefix)) {
      out.u8(kLikeLast + (prefix.length - 1) % 8);
      out.u8(prefix.address.octets[octets - 1]);
    } else {
      out.u8(prefix.length + (prefix.family() == Family::ipv6 ? kIpv6 : 0));
      for (size_t i = 0; i < octets; ++i) out.u8(prefix.address.octets[i]);
    }
    last_ = prefix;
  }

  // Yields a well-formed prefix whatever the bytes are, and fails `in` if they were not one.
  const Prefix& read(Reader& in) {
    const uint8_t code = in.u8();
    if (code < kLikeLast) {
      last_.address = {code < kIpv6 ? Family::ipv4 : Family::ipv6};
      last_.length = code < kIpv6 ? code : code - kIpv6;
      for (size_t i = 0; i + 1 < octets_of(last_); ++i) last_.address.octets[i] = in.u8();
    } else if (code < kLikeLast + 8 && last_.length > 0) {
      last_.length = 8 * (octets_of(last_) - 1) + (code - kLikeLast + 1);
    } else {
      in.fail();
    }
    if (last_.length > 0) {
      const uint8_t network_bits = 0xff << (8 * octets_of(last_) - last_.length);
      last_.address.octets[octets_of(last_) - 1] = in.u8() & network_bits;
    }
    return last_;
  }

 private:
  static constexpr uint8_t kIpv6 = 33;
  static constexpr uint8_t kLikeLast = 162;

  static size_t octets_of(const Prefix& prefix) { return (prefix.length + 7) / 8; }

  [[nodiscard]] bool differs_only_in_last_octet(const Prefix& prefix) const {
    const size_t octets = octets_of(prefix);
    if (octets == 0 || octets != octets_of(last_) || prefix.family() != last_.family()) return false;
    for (size_t i = 0; i + 1 < octets; ++i) {
      if (prefix.address.octets[i] != last_.address.octets[i]) return false;
    }
    return true;
  }

  Prefix last_;
};

}  // namespace perch::routing
