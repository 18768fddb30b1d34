#pragma once

#include <utility>

#include "base/bytes.h"

namespace perch {

// The one way to read wire bytes. Reading past the end yields zeros and sticks as a failure, so a decoder
// reads a whole header and asks ok() once. A nested length gets a Reader of its own over take().
class Reader {
 public:
  explicit Reader(Bytes bytes) : rest_(bytes) {}

  uint8_t u8() { return number<uint8_t>(); }
  uint16_t u16() { return number<uint16_t>(); }
  uint32_t u32() { return number<uint32_t>(); }
  uint64_t u64() { return number<uint64_t>(); }

  // Seven bits a byte, least significant first.
  uint64_t varint() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const uint8_t byte = u8();
      value |= uint64_t{byte & 0x7fu} << shift;
      if (byte < 0x80) return value;
    }
    fail();
    return 0;
  }

  // The next `n` bytes, or nothing if there are fewer.
  Bytes take(size_t n) {
    if (n > rest_.size()) [[unlikely]] {
      fail();
      return {};
    }
    return std::exchange(rest_, rest_.subspan(n)).first(n);
  }

  void skip(size_t n) { take(n); }

  void fail() {
    ok_ = false;
    rest_ = {};
  }

  [[nodiscard]] bool ok() const { return ok_; }
  [[nodiscard]] bool empty() const { return rest_.empty(); }
  [[nodiscard]] size_t remaining() const { return rest_.size(); }
  [[nodiscard]] Bytes rest() const { return rest_; }

 private:
  template <class T>
  T number() {
    const Bytes bytes = take(sizeof(T));
    return bytes.empty() ? T{0} : load_be<T>(bytes.data());
  }

  Bytes rest_;
  bool ok_ = true;
};

}  // namespace perch
