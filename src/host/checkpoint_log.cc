#include "host/checkpoint_log.h"

#include "runtime/node.h"

namespace perch::host {
namespace {

constexpr size_t kMaxBytes = runtime::kMaxMessageBytes / 2;

// About three times what a follower takes to load a byte of a snapshot.
constexpr Duration kPauseForAByte = 40ns;

}  // namespace

CheckpointLog::CheckpointLog(Time now, sandbox::Sandbox& source, Position head, const Format& format)
    : source_(source),
      format_(format),
      writer_(std::in_place, now, source),
      head_(head),
      spent_(source.spent()),
      appended_at_(now) {}

void CheckpointLog::append(Time now, Position head) {
  if (head == head_) return;
  if (auto checkpoint = writer_->next(now, format_)) {
    paced_until_ = now + static_cast<int64_t>(checkpoint->snapshot_bytes) * kPauseForAByte;
    bytes_ += checkpoint->bytes.size();
    entries_.push_back({head_, head, now, std::move(checkpoint->bytes), unlogged_cost() == 0});
    while (bytes_ > kMaxBytes) pop();
  } else {
    trim_below(UINT64_MAX, kNever);
    writer_.emplace(now, source_);
  }
  head_ = head;
  spent_ = source_.spent();
  appended_at_ = now;
}

// A writer's first checkpoint counts on nothing but the state that it leads on from.
void CheckpointLog::admit_follower(Time now, Position head) {
  append(now, head);
  writer_.emplace(now, source_);
}

bool CheckpointLog::leads_on_from(Position position) const {
  const Entry* next = find_after(position.index);
  return position == head_ || (next != nullptr && next->previous == position);
}

const CheckpointLog::Entry* CheckpointLog::find_after(uint64_t index) const {
  const auto found =
      std::ranges::lower_bound(entries_, index, {}, [](const Entry& entry) { return entry.previous.index; });
  return found != entries_.end() && found->previous.index == index ? &*found : nullptr;
}

void CheckpointLog::trim_below(uint64_t index, Time keep_since) {
  while (!empty() && entries_.front().position.index < index && entries_.front().at < keep_since) pop();
}

void CheckpointLog::pop() {
  bytes_ -= entries_.front().bytes.size();
  entries_.pop_front();
}

}  // namespace perch::host
