#include "border/prefix_index.h"

#include "base/random.h"

namespace perch::border {
namespace {

using Short = PackedMap::Short;

// A range is opened with so many, and is closed to be opened as two once they have doubled.
constexpr uint32_t kKeysInARange = 2048;

// To open a range and close it again takes as long as to put this many prefixes into their pages.
constexpr uint32_t kPriceOfARange = 64;
constexpr uint32_t kLongStreak = 16 * kPriceOfARange;

// Four in one word of a filter, which the hash's highest bits choose.
uint64_t bits_of(uint64_t hash) {
  return uint64_t{1} << hash % 64 | uint64_t{1} << (hash >> 6) % 64 | uint64_t{1} << (hash >> 12) % 64 |
         uint64_t{1} << (hash >> 18) % 64;
}
size_t word_of(uint64_t hash) { return hash >> 55; }

// A packed prefix begins with its length, so the head of a short one is no other's.
bool is_short(Bytes key) { return key.size() <= sizeof(uint64_t); }

void sort(std::span<Short> entries) { std::ranges::sort(entries, {}, &Short::head); }

}  // namespace

bool PrefixIndex::Range::may_have(uint64_t head) const {
  const uint64_t hash = mix(head);
  return (bits_of(hash) & ~filter[word_of(hash)]) == 0;
}

void PrefixIndex::Range::note(uint64_t head) {
  const uint64_t hash = mix(head);
  filter[word_of(hash)] |= bits_of(hash);
}

size_t PrefixIndex::range_of(uint64_t head) const {
  size_t index = 0;
  for (size_t count = starts_.size(); count > 1; count -= count / 2)
    index += count / 2 & -static_cast<size_t>(starts_[index + count / 2] <= head);
  return index;
}

PrefixIndex::Value PrefixIndex::find_in(const Slot& slot, Bytes key) const {
  const uint64_t head = PackedMap::head_of(key);
  if (!slot.range->may_have(head)) return std::nullopt;
  const std::span<const Short> fresh = slot.fresh();
  const auto found = std::ranges::find(fresh, head, &Short::head);
  return found != fresh.end() ? found->value() : sorted_.find(key);
}

PrefixIndex::Value PrefixIndex::find(Bytes key) const {
  if (!is_open() || !is_short(key)) return sorted_.find(key);
  const Slot& slot = ranges_[range_of(PackedMap::head_of(key))];
  return slot.range.is_blank() ? sorted_.find(key) : find_in(slot, key);
}

void PrefixIndex::prefetch(std::span<const uint64_t> heads, PackedMap::Prefetch& pages) const {
  for (const uint64_t head : heads) {
    const Slot* slot = is_open() ? &ranges_[range_of(head)] : nullptr;
    if (slot == nullptr || slot->range.is_blank()) {
      pages.add(sorted_, head, head == heads.front());
      continue;
    }
    pages.add(&*slot->range);  // with the count of its owners, which lies before it
    pages.add(&slot->range->filter[word_of(mix(head))]);
    pages.add(&slot->range->gathered[slot->gathered]);
  }
}

void PrefixIndex::update(std::span<const Bytes> keys, bool may_open,
                         absl::FunctionRef<Value(Bytes, Value)> edit) {
  const auto count_and_edit = [&](Bytes key, Value before) {
    const Value after = edit(key, before);
    streak_ = !before && after ? std::min(streak_ + 1, kLongStreak) : 0;
    return after;
  };
  Bytes missed = keys.empty() ? Bytes() : keys.front();
  if (is_open()) {
    missed = {};
    for (const Bytes& key : keys) {
      if (gather(key, count_and_edit)) continue;
      sorted_.update({&key, 1}, count_and_edit);
      missed = key;
    }
  } else {
    sorted_.update(keys, count_and_edit);
  }
  if (!may_open || streak_ < kLongStreak || missed.empty() || !is_short(missed)) return;
  streak_ -= kPriceOfARange;
  if (!is_open()) {
    starts_.push_back(0);
    ranges_.emplace_back();
  }
  open(range_of(PackedMap::head_of(missed)));
}

// False if the key is for the pages.
bool PrefixIndex::gather(Bytes key, absl::FunctionRef<Value(Bytes, Value)> edit) {
  if (!is_open() || !is_short(key)) return false;
  const uint64_t head = PackedMap::head_of(key);
  const size_t index = range_of(head);
  Slot& slot = ranges_[index];
  if (slot.range.is_blank()) return false;
  if (find_in(slot, key)) {
    close(index);
    return false;
  }
  const Value value = edit(key, std::nullopt);
  if (!value) return true;
  Range& range = slot.range.edit();
  range.note(head);
  if (value->size() > Short::kMaxValueBytes) {
    sorted_.put(key, *value);
  } else {
    range.gathered[slot.gathered++] = Short(head, key.size(), *value);
  }
  if (++slot.keys >= 2 * kKeysInARange) {
    close(index);
  } else if (slot.gathered == range.gathered.size()) {
    merge(slot);
  }
  return true;
}

// What is too much for it stays closed.
void PrefixIndex::open(size_t index) {
  if (!ranges_[index].range.is_blank()) return;
  Range& range = ranges_[index].range.edit();
  const uint64_t end = index + 1 < starts_.size() ? starts_[index + 1] : UINT64_MAX;
  const auto next = static_cast<ptrdiff_t>(index + 1);
  sorted_.visit_heads(starts_[index], [&](uint64_t head, size_t key_bytes) {
    if (head >= end || key_bytes > sizeof(head)) return false;
    if (ranges_[index].keys < kKeysInARange) {
      ++ranges_[index].keys;
      range.note(head);
      return true;
    }
    starts_.insert(starts_.begin() + next, head);
    ranges_.emplace(ranges_.begin() + next);
    return false;
  });
}

void PrefixIndex::merge(Slot& slot) {
  const std::span fresh(slot.range.edit().gathered.data(), std::exchange(slot.gathered, 0));
  sort(fresh);
  sorted_.insert(fresh);
}

void PrefixIndex::close(size_t index) {
  merge(ranges_[index]);
  ranges_[index] = {};
  for (const size_t later : {index + 1, index}) {
    if (later == 0 || later >= ranges_.size() || !ranges_[later].range.is_blank() ||
        !ranges_[later - 1].range.is_blank())
      continue;
    starts_.erase(starts_.begin() + static_cast<ptrdiff_t>(later));
    ranges_.erase(ranges_.begin() + static_cast<ptrdiff_t>(later));
  }
  if (ranges_.size() > 1) return;
  starts_ = std::vector<uint64_t>();
  ranges_ = std::vector<Slot>();
}

bool PrefixIndex::is_filling() const { return is_open() && streak_ >= kLongStreak - kPriceOfARange; }

void PrefixIndex::close_a_range() {
  if (is_open()) close(ranges_.size() - (ranges_.back().range.is_blank() ? 2 : 1));
}

bool PrefixIndex::visit(Bytes from, PackedMap::Visitor visitor) const {
  const uint64_t first = PackedMap::head_of(from);
  size_t next_range = range_of(first);
  std::vector<Short> fresh;
  size_t next = 0;
  const auto visit_fresh_below = [&](uint64_t end) {
    for (; next < fresh.size() || (next_range < starts_.size() && starts_[next_range] < end);) {
      if (next == fresh.size()) {
        const std::span<const Short> more = ranges_[next_range++].fresh();
        fresh.assign(more.begin(), more.end());
        sort(fresh);
        next = 0;
        continue;
      }
      if (fresh[next].head >= end) break;
      const Short& entry = fresh[next++];
      if (entry.head >= first && !visitor(PackedMap::ShortKey(entry).bytes(), entry.value())) return false;
    }
    return true;
  };
  return sorted_.visit(from, [&](Bytes key, Bytes value) {
    return visit_fresh_below(PackedMap::head_of(key)) && visitor(key, value);
  }) && visit_fresh_below(UINT64_MAX);
}

SharedBytes PrefixIndex::Slot::save() const {
  if (range.is_blank()) return {};
  return {std::make_shared<Buffer>(copy_of({reinterpret_cast<const uint8_t*>(&*range), sizeof(Range)}))};
}

bool PrefixIndex::Slot::load(Bytes image) {
  static_assert(std::has_unique_object_representations_v<Range>);
  if (image.size() != sizeof(Range)) return image.empty() && gathered == 0;
  std::memcpy(static_cast<void*>(&range.edit()), image.data(), image.size());
  return gathered < range->gathered.size() && std::ranges::all_of(fresh(), &Short::is_sound);
}

bool PrefixIndex::is_sound() const {
  const auto are_closed = [](const Slot& a, const Slot& b) {
    return a.range.is_blank() && b.range.is_blank();
  };
  return starts_.size() == ranges_.size() &&
         std::ranges::adjacent_find(ranges_, are_closed) == ranges_.end() &&
         (ranges_.size() != 1 || !ranges_[0].range.is_blank());
}

}  // namespace perch::border
