#pragma once

#include "node/settings.h"

namespace perch::host {

// Whether the process is about to run out of memory. The controller leaves room, except for sandboxes that
// have nowhere else to go.
class Room {
 public:
  explicit Room(const node::Settings& settings)
      : memory_bytes_(settings.memory_bytes), resident_bytes_(settings.resident_bytes) {}

  // The leader divides a machine's memory between its hosts.
  void set_limit(uint64_t bytes) { memory_bytes_ = bytes; }
  [[nodiscard]] uint64_t limit() const { return memory_bytes_; }

  bool is_full(Time now) { return exceeds(now, kFullPercent); }

  // A feed's index adds up to two thirds to its table, and after a crash every table is fed at once.
  bool has_room_for_feeds(Time now) { return !exceeds(now, kFeedPercent); }

  bool has_room_for_a_long_journal(Time now) { return !exceeds(now, kLongJournalPercent); }

 private:
  static constexpr uint64_t kFullPercent = 90;
  static constexpr uint64_t kLongJournalPercent = 80;
  static constexpr uint64_t kFeedPercent = 54;
  static constexpr Duration kLookEvery = 10ms;

  bool exceeds(Time now, uint64_t percent) {
    if (resident_bytes_ && now >= look_at_) {
      seen_bytes_ = resident_bytes_();
      look_at_ = now + kLookEvery;
    }
    return seen_bytes_ > memory_bytes_ / 100 * percent;
  }

  uint64_t memory_bytes_;
  std::function<uint64_t()> resident_bytes_;
  Time look_at_{};
  uint64_t seen_bytes_ = 0;
};

}  // namespace perch::host
