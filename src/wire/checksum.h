#pragma once

// The Internet checksum (RFC 1071).

#include <cstring>

#include "base/address.h"

namespace perch::wire {

// A one's complement sum does not depend on byte order, so it is taken in the machine's and turned at the
// end.
class Checksum {
 public:
  // Every part but the last must have an even length.
  Checksum& add(Bytes bytes) {
    const uint8_t* at = bytes.data();
    size_t left = bytes.size();
    for (; left >= 16; at += 16, left -= 16) {
      sum_ += word<uint32_t>(at) + word<uint32_t>(at + 4) + word<uint32_t>(at + 8) + word<uint32_t>(at + 12);
    }
    for (; left >= 4; at += 4, left -= 4) sum_ += word<uint32_t>(at);
    if (left >= 2) sum_ += word<uint16_t>(at);
    if (left % 2 != 0) add_number(uint32_t{at[left - 1]} << 8);
    return *this;
  }

  Checksum& add_number(uint32_t value) {
    sum_ += boost::endian::native_to_big(value);
    return *this;
  }

  // What goes into the field; zero if the sum included a field that was right.
  [[nodiscard]] uint16_t finish() const {
    uint64_t folded = (sum_ & 0xffffffff) + (sum_ >> 32);
    folded = (folded & 0xffff) + (folded >> 16);
    folded = (folded & 0xffff) + (folded >> 16);
    folded += folded >> 16;
    return boost::endian::big_to_native(static_cast<uint16_t>(~folded));
  }

 private:
  template <class T>
  static uint64_t word(const uint8_t* at) {
    T value;
    std::memcpy(&value, at, sizeof value);
    return value;
  }

  uint64_t sum_ = 0;
};

inline uint16_t checksum(Bytes bytes) { return Checksum().add(bytes).finish(); }

// The checksum after one 16-bit word changed (RFC 1624, equation 3).
constexpr uint16_t update_checksum(uint16_t checksum, uint16_t before, uint16_t after) {
  uint32_t sum = (checksum ^ 0xffffu) + (before ^ 0xffffu) + after;
  sum = (sum & 0xffff) + (sum >> 16);
  return static_cast<uint16_t>(~(sum + (sum >> 16)));
}

}  // namespace perch::wire
