#include "tcp/byte_queue.h"

#include <algorithm>

#include "base/check.h"

namespace perch::tcp {

void ByteQueue::put(size_t offset, Bytes bytes) {
  // Moving no more than was dropped keeps the cost constant for each byte.
  if (head_ != 0 && head_ >= size()) {
    buffer_.erase(buffer_.begin(), buffer_.begin() + static_cast<ptrdiff_t>(head_));
    head_ = 0;
  }
  if (offset > size()) buffer_.resize(head_ + offset);
  const size_t overlap = std::min(bytes.size(), size() - offset);
  std::ranges::copy(bytes.first(overlap), buffer_.data() + head_ + offset);
  const Bytes added = bytes.subspan(overlap);
  make_room(buffer_, added.size());
  append(buffer_, added);
}

void ByteQueue::drop(size_t n) {
  PERCH_CHECK(n <= size());
  head_ += n;
  if (size() == 0) *this = {};
}

}  // namespace perch::tcp
