#include "host/checkpoint_log.h"

#include "runtime/node.h"

namespace perch::host {
namespace {

constexpr size_t kMaxBytes = runtime::kMaxMessageBytes / 2;

constexpr Cost kSnapshotByteCost = 8;  // to save it, and as much to load it

constexpr Cost kMostUnloggedCost = 40 * kMillisecond;
constexpr Cost kMostUnloggedBordersCost = kMillisecond / 2;  // a table is touched far sooner than it is saved

}  // namespace

// All customers together get a tenth of the time, unless that is too seldom. None ever gets over a third.
Time SnapshotPacer::after(Time now, Cost cost) {
  const Duration took(cost);
  free_at_ = std::min(std::max(free_at_, now) + 10 * took, now + CheckpointLog::kLongestPause);
  return std::max(free_at_, now + 3 * took);
}

CheckpointLog::CheckpointLog(Time now, sandbox::Sandbox& source, Position head, const Format& format,
                             SnapshotPacer& pacer)
    : source_(source),
      format_(format),
      pacer_(pacer),
      writer_(std::in_place, now, source),
      head_(head),
      spent_(source.spent()),
      is_border_(source.config().outline().border().has_value()),
      appended_at_(now) {}

bool CheckpointLog::is_overdue() const {
  return unlogged_cost() > (is_border_ ? kMostUnloggedBordersCost : kMostUnloggedCost);
}

void CheckpointLog::append(Time now, Position head) {
  if (head == head_) return;
  if (auto checkpoint = writer_->next(now, format_)) {
    snapshot_cost_ = checkpoint->snapshot_bytes * kSnapshotByteCost;
    paced_until_ = pacer_.after(now, snapshot_cost_);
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
