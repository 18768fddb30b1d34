#include "tcp/receiver.h"

#include <algorithm>

#include "base/check.h"

namespace perch::tcp {
namespace {

constexpr uint32_t kMaxWindowField = 0xffff;
constexpr size_t kMaxEarlyRanges = 64;

// A smaller opening would only draw small segments (RFC 9293, 3.8.6.2.2).
constexpr uint32_t worth_offering(uint32_t capacity) { return std::min<uint32_t>(capacity / 2, 1460); }

// Removes the ranges that touch `range`, and returns their union with it.
Range absorb(std::vector<Range>& ranges, Range range) {
  std::erase_if(ranges, [&](const Range& other) {
    if (other.end < range.begin || range.end < other.begin) return false;
    range = {std::min(range.begin, other.begin), std::max(range.end, other.end)};
    return true;
  });
  return range;
}

}  // namespace

void Receiver::start(Sequence first, bool scaled) {
  next_ = first;
  edge_ = first + syn_window();
  scale_ = scaled ? scale_to_offer() : 0;
}

// The edge itself counts as inside, so that ACKs get through a window that is closed or filled behind a hole.
bool Receiver::acceptable(Sequence sequence, uint32_t length) const {
  return sequence.within(next_, next_ + window()) ||
         (length != 0 && next_.within(sequence, sequence + (length - 1)));
}

void Receiver::add(Sequence sequence, Bytes payload, bool fin) {
  if (finished_) return;
  const Sequence end = sequence + static_cast<uint32_t>(payload.size());
  const Range kept{std::max(sequence, next_), std::min(end, edge_)};
  if (!pending_) pending_ = std::make_unique<Pending>();
  if (kept.begin < kept.end) store(kept, payload.subspan(kept.begin - sequence, kept.end - kept.begin));
  if (fin && end.within(next_, next_ + window())) pending_->fin = end;
  if (pending_->fin == next_) {
    finished_ = true;
    next_ = next_ + 1;
    pending_->early.clear();
    pending_->fin.reset();
  }
  consume(0);
}

void Receiver::store(Range range, Bytes payload) {
  auto& [bytes, in_order, early, fin] = *pending_;
  const Range merged = absorb(early, range);
  // With too many holes the segment is dropped. It absorbed nothing then, so no SACK is taken back.
  if (merged.begin != next_ && early.size() == kMaxEarlyRanges) return;
  bytes.put(in_order + (range.begin - next_), payload);
  if (merged.begin == next_) {
    in_order += merged.end - next_;
    next_ = merged.end;
  } else {
    early.insert(early.begin(), merged);
  }
}

Bytes Receiver::readable() const {
  return pending_ ? pending_->bytes.bytes().first(pending_->in_order) : Bytes();
}

void Receiver::consume(size_t n) {
  PERCH_CHECK(n <= readable().size());
  if (!pending_) return;
  pending_->bytes.drop(n);
  pending_->in_order -= static_cast<uint32_t>(n);
  if (pending_->in_order == 0 && pending_->early.empty() && !pending_->fin) pending_.reset();
}

SackBlocks Receiver::sacks() const {
  if (!pending_) return {};
  const std::vector<Range>& early = pending_->early;
  return {early.data(), early.data() + std::min(early.size(), SackBlocks::capacity())};
}

uint32_t Receiver::room() const {
  const uint32_t free = capacity_ - static_cast<uint32_t>(readable().size());
  return std::min(free >> scale_, kMaxWindowField) << scale_;
}

uint16_t Receiver::advertise() {
  if (room() >= worth_offering(capacity_) && room() > window()) edge_ = next_ + room();
  return static_cast<uint16_t>(window() >> scale_);
}

uint16_t Receiver::syn_window() const { return static_cast<uint16_t>(std::min(capacity_, kMaxWindowField)); }

uint8_t Receiver::scale_to_offer() const {
  uint8_t scale = 0;
  while (scale < kMaxWindowScale && capacity_ >> scale > kMaxWindowField) ++scale;
  return scale;
}

bool Receiver::window_reopened() const {
  return !finished_ && window() < syn_window() / 2 &&
         room() >= window() + std::max(window(), worth_offering(capacity_));
}

bool Receiver::consistent() const {
  if (scale_ > kMaxWindowScale || capacity_ > kMaxBufferBytes) return false;
  if (!pending_) return window() <= capacity_;
  if (pending_->in_order > buffered() || uint64_t{pending_->in_order} + window() > capacity_) return false;
  const auto beyond = static_cast<uint32_t>(buffered() - pending_->in_order);
  return pending_->early.size() <= kMaxEarlyRanges &&
         std::ranges::all_of(pending_->early, [&](const Range& range) {
           return range.end.within(next_, next_ + beyond) && range.begin.within(next_, range.end);
         });
}

}  // namespace perch::tcp
