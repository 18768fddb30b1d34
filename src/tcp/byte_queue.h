#pragma once

#include <memory>

#include "base/bytes.h"
#include "base/cost.h"

namespace perch::tcp {

inline constexpr uint32_t kMaxBufferBytes = 16 << 20;

// Bytes in one piece, added at the back and dropped from the front. Holds no memory while it is empty.
class ByteQueue {
 public:
  [[nodiscard]] size_t size() const { return buffer_ ? buffer_->size() - head_ : 0; }
  [[nodiscard]] Bytes bytes() const { return buffer_ ? Bytes(*buffer_).subspan(head_) : Bytes(); }
  [[nodiscard]] size_t allocated_bytes() const { return buffer_ ? allocated_size_of(*buffer_) : 0; }

  // Overwrites or extends the queue. A gap before `offset` is filled with zeros.
  void put(size_t offset, Bytes bytes);
  void drop(size_t n);

  template <class Archive>
  void fields(Archive& a) {
    SharedBytes content{buffer_, head_};
    a.attach(content);
    if constexpr (Archive::kLoading) {
      buffer_ = std::move(content.buffer);
      head_ = 0;
    }
  }

 private:
  std::shared_ptr<Buffer> buffer_;  // shared with a snapshot, and copied before it is changed
  size_t head_ = 0;
};

}  // namespace perch::tcp
