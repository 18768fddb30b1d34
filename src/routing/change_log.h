#pragma once

#include <deque>

#include "base/cost.h"
#include "routing/packed_prefixes.h"
#include "routing/paths.h"

namespace perch::routing {

// Prefixes of one family whose offer went from one path to another, as those of an UPDATE do together.
struct Change {
  static constexpr size_t kMostPrefixes = 128;

  PathId before = kNoPath;
  PathId after = kNoPath;
  Family family = Family::ipv4;
  uint8_t shortest = UINT8_MAX;
  uint16_t count = 0;
  absl::InlinedVector<uint8_t, 32> prefixes;  // packed

  void for_each_prefix(auto&& action) const { for_each_packed(family, prefixes, action); }

  [[nodiscard]] uint64_t memory_bytes() const {
    return 56 + (prefixes.size() > 32 ? allocated_size(prefixes.size()) : 0);
  }
};

// The changes that some peer has yet to read, numbered in the order in which they happened.
class ChangeLog {
 public:
  [[nodiscard]] uint64_t begin() const { return begin_; }
  [[nodiscard]] uint64_t end() const { return begin_ + size(); }
  [[nodiscard]] size_t size() const { return changes_ ? changes_->size() : 0; }
  [[nodiscard]] uint64_t memory_bytes() const { return memory_bytes_; }
  // The most that the paths which were replaced can take.
  [[nodiscard]] uint64_t pinned_bytes() const { return pinned_bytes_; }

  const Change& operator[](uint64_t number) const { return (*changes_)[number - begin_]; }

  void push(Paths& paths, Change change) {
    paths.retain(change.before);
    paths.retain(change.after);
    memory_bytes_ += change.memory_bytes();
    pinned_bytes_ += paths.pinned_bytes(change.before);
    if (!changes_) changes_ = std::make_unique<std::deque<Change>>();
    changes_->push_back(std::move(change));
  }

  void pop(Paths& paths) {
    const Change& change = changes_->front();
    pinned_bytes_ -= paths.pinned_bytes(change.before);
    paths.release(change.before);
    paths.release(change.after);
    memory_bytes_ -= change.memory_bytes();
    changes_->pop_front();
    ++begin_;
    if (changes_->empty()) changes_.reset();
  }

  // For a copy, which starts where the original is by now.
  void skip_to(Paths& paths, uint64_t number) {
    while (size() > 0 && begin_ < number) pop(paths);
    begin_ = std::max(begin_, number);
  }

  // Frees a slice; true when nothing is left. Only for a log that will not be used again.
  bool dismantle() {
    if (changes_) changes_->resize(size() - std::min<size_t>(size(), 4096));
    return size() == 0;
  }

 private:
  std::unique_ptr<std::deque<Change>> changes_;  // null when idle, as even an empty deque takes 600 bytes
  uint64_t begin_ = 0;
  uint64_t memory_bytes_ = 0;
  uint64_t pinned_bytes_ = 0;
};

}  // namespace perch::routing
