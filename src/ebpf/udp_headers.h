#pragma once

// The Ethernet, IPv4 and UDP headers of a datagram, for programs that run in the kernel. Fields are read and
// written in place, in network byte order.

#include "ebpf/in_kernel.h"

namespace perch::ebpf {

static_assert(__BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__);
constexpr uint16_t swap16(uint16_t value) { return __builtin_bswap16(value); }
constexpr uint32_t swap32(uint32_t value) { return __builtin_bswap32(value); }

// RFC 1071, for a sum below 2^48.
PERCH_INLINED uint16_t fold(uint64_t sum) {
  sum = (sum & 0xffff) + (sum >> 16);
  sum = (sum & 0xffff) + (sum >> 16);
  return sum + (sum >> 16);
}

struct UdpEnd {
  uint64_t mac;  // its six bytes as they lie in memory
  uint32_t address;
  uint16_t port;
};

class UdpHeaders {
 public:
  static constexpr uint32_t kEthernetBytes = 14;
  static constexpr uint32_t kUdpAt = kEthernetBytes + 20;
  static constexpr uint32_t kUdpChecksumAt = kUdpAt + 6;
  static constexpr uint32_t kBytes = kUdpAt + 8;
  static constexpr uint64_t kMacMask = 0xffff'ffff'ffff;

  PERCH_INLINED explicit UdpHeaders(uint8_t* frame) : frame_(frame) {}

  template <class T>
  PERCH_INLINED T& at(uint32_t offset) const {
    return *reinterpret_cast<T*>(frame_ + offset);
  }

  PERCH_INLINED uint64_t destination_mac() const { return at<uint64_t>(0) & kMacMask; }
  PERCH_INLINED uint8_t traffic_class() const { return frame_[kEthernetBytes + 1]; }
  PERCH_INLINED uint32_t source() const { return ip_word(3); }
  PERCH_INLINED uint32_t destination() const { return ip_word(4); }
  PERCH_INLINED uint16_t destination_port() const { return at<uint16_t>(kUdpAt + 2); }
  PERCH_INLINED uint16_t& udp_checksum() const { return at<uint16_t>(kUdpChecksumAt); }

  // One unfragmented datagram without IP options, which fills the frame.
  PERCH_INLINED bool are_plain(uint32_t frame_bytes) const {
    return at<uint16_t>(kEtherTypeAt) == swap16(kIpv4) && frame_[kEthernetBytes] == kVersionAndLength &&
           swap16(at<uint16_t>(kEthernetBytes + 2)) == frame_bytes - kEthernetBytes &&
           (ip_word(1) & swap32(kFragmentBits)) == 0 && frame_[kEthernetBytes + 9] == kUdp &&
           swap16(udp_length()) == frame_bytes - kUdpAt &&
           fold(uint64_t{ip_word(0)} + ip_word(1) + ip_word(2) + ip_word(3) + ip_word(4)) == 0xffff;
  }

  PERCH_INLINED uint16_t pseudo_header_sum() const {
    return fold(uint64_t{source()} + destination() + swap16(kUdp) + udp_length());
  }

  // With no UDP checksum. `fragmentation` is the identification << 16, and the flags.
  PERCH_INLINED void write(const UdpEnd& from, const UdpEnd& to, uint32_t frame_bytes, uint8_t traffic_class,
                           uint32_t fragmentation = kDontFragment) const {
    at<uint64_t>(0) = (to.mac & kMacMask) | from.mac << 48;
    at<uint32_t>(8) = from.mac >> 16;
    at<uint16_t>(kEtherTypeAt) = swap16(kIpv4);
    const uint32_t first =
        swap32(kVersionAndLength << 24 | traffic_class << 16 | (frame_bytes - kEthernetBytes));
    const uint32_t second = swap32(fragmentation);
    constexpr uint32_t kThird = swap32(kTtl << 24 | kUdp << 16);
    ip_word(0) = first;
    ip_word(1) = second;
    ip_word(2) = kThird | ~uint32_t{fold(uint64_t{first} + second + kThird + from.address + to.address)}
                              << 16;
    ip_word(3) = from.address;
    ip_word(4) = to.address;
    at<uint64_t>(kUdpAt) = from.port | uint64_t{to.port} << 16 | uint64_t{swap16(frame_bytes - kUdpAt)} << 32;
  }

 private:
  static constexpr uint32_t kEtherTypeAt = 12;
  static constexpr uint16_t kIpv4 = 0x0800;
  static constexpr uint32_t kVersionAndLength = 0x45;
  static constexpr uint32_t kFragmentBits = 0x3fff;
  static constexpr uint32_t kDontFragment = 0x4000;
  static constexpr uint32_t kTtl = 64;
  static constexpr uint32_t kUdp = 17;

  PERCH_INLINED uint32_t& ip_word(uint32_t number) const { return at<uint32_t>(kEthernetBytes + 4 * number); }
  PERCH_INLINED uint16_t udp_length() const { return at<uint16_t>(kUdpAt + 4); }

  uint8_t* frame_;
};

}  // namespace perch::ebpf
