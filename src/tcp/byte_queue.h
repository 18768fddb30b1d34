#pragma once

#include "base/bytes.h"

namespace perch::tcp {

inline constexpr uint32_t kMaxBufferBytes = 16 << 20;

// Bytes in one piece, added at the back and dropped from the front. Holds no memory while it is empty.
class ByteQueue {
 public:
  [[nodiscard]] size_t size() const { return buffer_.size() - head_; }
  [[nodiscard]] Bytes bytes() const { return Bytes(buffer_).subspan(head_); }

  // Overwrites or extends the queue. A gap before `offset` is filled with zeros.
  void put(size_t offset, Bytes bytes);
  void drop(size_t n);

  template <class Archive>
  void fields(Archive& a) {
    Bytes content = bytes();
    a(content);
    if constexpr (Archive::kLoading) {
      buffer_ = copy_of(content);
      head_ = 0;
    }
  }

 private:
  Buffer buffer_;
  size_t head_ = 0;
};

}  // namespace perch::tcp
