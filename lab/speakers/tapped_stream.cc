#include "lab/speakers/tapped_stream.h"

namespace perch::lab {

void TappedStream::add(const tcp::Segment& segment) {
  if (is_begun_anew_by(segment)) {
    *this = {};
    first_ = segment.header.sequence + 1;
  }
  if (!first_ || segment.payload.empty()) return;
  const auto ahead =
      static_cast<int32_t>(segment.header.sequence - (*first_ + static_cast<uint32_t>(in_order_)));
  const int64_t offset = static_cast<int64_t>(in_order_) + ahead;
  if (offset < 0) return;
  if (Buffer& kept = ahead_[static_cast<uint64_t>(offset)]; kept.size() < segment.payload.size())
    kept = copy_of(segment.payload);

  bytes_.erase(bytes_.begin(), bytes_.begin() + static_cast<ptrdiff_t>(std::exchange(taken_, 0)));
  while (!ahead_.empty() && ahead_.begin()->first <= in_order_) {
    const auto piece = ahead_.extract(ahead_.begin());
    const size_t known = std::min<uint64_t>(in_order_ - piece.key(), piece.mapped().size());
    append(bytes_, Bytes(piece.mapped()).subspan(known));
    in_order_ += piece.mapped().size() - known;
  }
}

Result<std::optional<Message>> TappedStream::take() {
  Result<std::optional<Message>> message = next_message(Bytes(bytes_).subspan(taken_));
  if (!message) *this = {};
  if (message && *message) taken_ += (*message)->size();
  return message;
}

}  // namespace perch::lab
