#pragma once

#include <cstring>

#include "base/bytes.h"
#include "base/check.h"

namespace perch {

// Wire fields in network byte order, over anything that can hand out its next `n` bytes.
template <class Derived>
class FieldWriter {
 public:
  void u8(uint8_t value) { number(value); }
  void u16(uint16_t value) { number(value); }
  void u32(uint32_t value) { number(value); }
  void u64(uint64_t value) { number(value); }

  void varint(uint64_t value) {
    auto& writer = *static_cast<Derived*>(this);
    for (; value >= 0x80; value >>= 7) writer.u8(static_cast<uint8_t>(value | 0x80));
    writer.u8(static_cast<uint8_t>(value));
  }

  void bytes(Bytes value) {
    if (!value.empty()) std::memcpy(next(value.size()), value.data(), value.size());
  }

 private:
  uint8_t* next(size_t n) { return static_cast<Derived*>(this)->extend(n).data(); }

  template <class T>
  void number(T value) {
    store_be(next(sizeof(T)), value);
  }
};

// Fills room that was sized beforehand; running out of it is our own bug.
class Writer : public FieldWriter<Writer> {
 public:
  explicit Writer(MutableBytes room) : room_(room) {}

  MutableBytes extend(size_t n) {
    PERCH_CHECK(n <= remaining());
    size_ += n;
    return room_.subspan(size_ - n, n);
  }

  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] size_t remaining() const { return room_.size() - size_; }
  [[nodiscard]] MutableBytes written() const { return room_.first(size_); }

 private:
  MutableBytes room_;
  size_t size_ = 0;
};

// Grows a Buffer.
class Appender : public FieldWriter<Appender> {
 public:
  explicit Appender(Buffer& buffer) : buffer_(buffer) {}

  // An archive is mostly single bytes, for which resize() is several times slower.
  void u8(uint8_t value) {
    make_room(buffer_, 1);
    buffer_.push_back(value);
  }

  MutableBytes extend(size_t n) {
    make_room(buffer_, n);
    buffer_.resize(buffer_.size() + n);
    return MutableBytes(buffer_).last(n);
  }

  [[nodiscard]] size_t size() const { return buffer_.size(); }

 private:
  Buffer& buffer_;
};

}  // namespace perch
