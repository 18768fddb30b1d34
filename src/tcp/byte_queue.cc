#include "tcp/byte_queue.h"

#include <algorithm>

#include "base/check.h"

namespace perch::tcp {
namespace {

constexpr size_t kDoublesUpTo = 64 << 10;

}  // namespace

void ByteQueue::put(size_t offset, Bytes bytes) {
  if (!buffer_ || buffer_.use_count() > 1) {
    buffer_ = std::make_shared<Buffer>(copy_of(this->bytes()));
    head_ = 0;
  }
  Buffer& buffer = *buffer_;
  // Moving no more than was dropped keeps the cost constant for each byte.
  if (head_ != 0 && head_ >= size()) {
    buffer.erase(buffer.begin(), buffer.begin() + static_cast<ptrdiff_t>(head_));
    head_ = 0;
  }
  if (offset > size()) buffer.resize(head_ + offset);
  const size_t overlap = std::min(bytes.size(), size() - offset);
  std::ranges::copy(bytes.first(overlap), buffer.data() + head_ + offset);
  const Bytes added = bytes.subspan(overlap);
  // A long queue does not double, as a slow reader may keep it for minutes.
  const size_t needed = buffer.size() + added.size();
  if (needed > kDoublesUpTo) buffer.reserve(allocated_size(needed));
  make_room(buffer, added.size());
  append(buffer, added);
}

void ByteQueue::drop(size_t n) {
  PERCH_CHECK(n <= size());
  head_ += n;
  if (size() == 0) *this = {};
}

}  // namespace perch::tcp
