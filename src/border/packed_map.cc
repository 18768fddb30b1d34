// A run is its length in two bytes, and then entries. An entry is three lengths, the end of its key, and its
// value. The lengths are of the start that its key shares with the one before, of that end, and of the value.
// The usual ones fit a single byte.

#include "border/packed_map.h"

#include "base/cost.h"
#include "base/prefetch.h"

namespace perch::border {
namespace {

// A search hops through half the runs of a page and reads half the entries of a run.
constexpr size_t kMaxRunBytes = 160;
constexpr size_t kMaxPageBytes = 1 << 10;
constexpr size_t kMinPageBytes = 256;  // a snapshot copies a smaller one instead of sharing it
constexpr size_t kRunHeaderBytes = 2;
constexpr size_t kPageOverheadBytes = 80;

constexpr size_t kShortShared = 7;  // 0 to 6
constexpr size_t kShortSuffix = 5;  // 1 to 5
constexpr size_t kShortValue = 7;   // 0 to 6
constexpr uint8_t kLongForm = 255;

constexpr uint64_t first_bytes(size_t count) { return count < 8 ? ~(UINT64_MAX >> 8 * count) : UINT64_MAX; }

struct ShortForm {
  uint64_t shared_mask;  // these two, within the key's head
  uint64_t suffix_mask;
  uint8_t shared, suffix, value, entry_bytes;
};

constexpr auto kShortForms = [] {
  std::array<ShortForm, 256> forms{};
  for (size_t code = 0; code < forms.size(); ++code) {
    const auto shared = static_cast<uint8_t>(code / kShortValue / kShortSuffix);
    const auto suffix = static_cast<uint8_t>(code / kShortValue % kShortSuffix + 1);
    const auto value = static_cast<uint8_t>(code % kShortValue);
    forms[code] = {first_bytes(shared),
                   first_bytes(shared + suffix) & ~first_bytes(shared),
                   shared,
                   suffix,
                   value,
                   static_cast<uint8_t>(1 + suffix + value)};
  }
  return forms;
}();

struct Entry {
  size_t shared = 0;
  Bytes suffix;
  Bytes value;
};

[[gnu::always_inline]] inline Entry read_entry(Reader& in) {
  const uint8_t code = in.u8();
  if (code == kLongForm) {
    const uint8_t shared = in.u8();
    const uint8_t suffix = in.u8();
    const uint64_t value = in.varint();
    if (value > PackedMap::kMaxValueBytes) in.fail();
    return {shared, in.take(suffix), in.take(value)};
  }
  const ShortForm& lengths = kShortForms[code];
  return {lengths.shared, in.take(lengths.suffix), in.take(lengths.value)};
}

// The three lengths, as they are written.
class Lengths {
 public:
  Lengths() = default;
  Lengths(size_t shared, size_t suffix, size_t value) {
    if (are_short(shared, suffix, value)) {
      bytes_[size_++] = short_form(shared, suffix, value);
      return;
    }
    Writer out(bytes_);
    out.u8(kLongForm);
    out.u8(static_cast<uint8_t>(shared));
    out.u8(static_cast<uint8_t>(suffix));
    out.varint(value);
    size_ = out.size();
  }

  static bool are_short(size_t shared, size_t suffix, size_t value) {
    return shared < kShortShared && suffix - 1 < kShortSuffix && value < kShortValue;
  }
  static uint8_t short_form(size_t shared, size_t suffix, size_t value) {
    return static_cast<uint8_t>((shared * kShortSuffix + suffix - 1) * kShortValue + value);
  }

  [[nodiscard]] Bytes bytes() const { return Bytes(bytes_).first(size_); }

 private:
  std::array<uint8_t, 5> bytes_{};
  size_t size_ = 0;
};

size_t size_of(const auto&... parts) { return (parts.size() + ...); }

// Most parts are shorter than a call of memcpy() is.
void fill(MutableBytes room, const auto&... parts) {
  uint8_t* at = room.data();
  const auto add = [&](Bytes part) {
    if (part.size() > 4) {
      std::memcpy(at, part.data(), part.size());
    } else if (!part.empty()) {
      const size_t last = part.size() - 1;
      for (const size_t index : {size_t{0}, last / 2, last - last / 2, last}) at[index] = part[index];
    }
    at += part.size();
  };
  (add(parts), ...);
}

// The whole key, while a run is read in order.
class Key {
 public:
  Bytes advance(const Entry& entry) {
    const size_t shared = std::min(entry.shared, size_);
    size_ = std::min(shared + entry.suffix.size(), bytes_.size());
    std::copy_n(entry.suffix.begin(), size_ - shared, bytes_.begin() + shared);
    return Bytes(bytes_).first(size_);
  }

 private:
  std::array<uint8_t, PackedMap::kMaxKeyBytes> bytes_{};
  size_t size_ = 0;
};

size_t common_length(Bytes a, Bytes b) { return std::ranges::mismatch(a, b).in1 - a.begin(); }

bool is_less(Bytes a, Bytes b) {
  const size_t common = common_length(a, b);
  return common < b.size() && (common == a.size() || a[common] < b[common]);
}

// The entries of the run at `offset`; none at the end of the page.
[[gnu::always_inline]] inline Bytes run_at(Bytes page, size_t offset) {
  if (offset + kRunHeaderBytes > page.size()) return {};
  const size_t size = load_be<uint16_t>(&page[offset]);
  return offset + kRunHeaderBytes + size <= page.size() ? page.subspan(offset + kRunHeaderBytes, size)
                                                        : Bytes();
}

inline size_t run_after(Bytes page, size_t offset) {
  return offset + kRunHeaderBytes + run_at(page, offset).size();
}

Bytes first_key(Bytes run) {
  Reader in(run);
  return read_entry(in).suffix;
}

// Makes `head` that of the entry at `at`, which follows the key that had it. Returns the entry's size.
[[gnu::always_inline]] inline size_t advance_head(uint64_t& head, size_t& key_bytes, Bytes page, size_t at) {
  if (page[at] != kLongForm && at + 9 <= page.size()) [[likely]] {
    const ShortForm& form = kShortForms[page[at]];
    head =
        (head & form.shared_mask) | (load_be<uint64_t>(&page[at + 1]) >> 8 * form.shared & form.suffix_mask);
    key_bytes = form.shared + form.suffix;
    return form.entry_bytes;
  }
  Reader in(page.subspan(at));
  const Entry entry = read_entry(in);
  const uint64_t kept = first_bytes(entry.shared);
  const bool is_followed = entry.suffix.size() + entry.value.size() + in.remaining() >= 8 && in.ok();
  const uint64_t suffix = is_followed
                              ? load_be<uint64_t>(entry.suffix.data()) & first_bytes(entry.suffix.size())
                              : PackedMap::head_of(entry.suffix);
  head = (head & kept) | (suffix >> 8 * entry.shared % 64 & ~kept);
  key_bytes = entry.shared + entry.suffix.size();
  return page.size() - at - in.remaining();
}

// Writes runs of entries that come in order. Stores have a fixed size, and the next overwrites the excess.
class RunWriter {
 public:
  static constexpr size_t kMostEntryBytes = 32;  // with a run's header, and the rest of its last store

  explicit RunWriter(uint8_t* room) : begin_(room), run_(room), at_(room + kRunHeaderBytes) {}

  // Eight bytes can be read at `value`.
  [[gnu::always_inline]] void add(uint64_t head, size_t key_bytes, const uint8_t* value, size_t value_bytes) {
    if (at_ - run_ >= kFullRunBytes) {
      finish();
      run_ = std::exchange(at_, at_ + kRunHeaderBytes);
      last_bytes_ = 0;
    }
    const size_t shared =
        std::min({last_bytes_, key_bytes, static_cast<size_t>(std::countl_zero((last_ ^ head) | 1)) / 8});
    const size_t suffix = key_bytes - shared;
    if (Lengths::are_short(shared, suffix, value_bytes)) [[likely]] {
      *at_++ = Lengths::short_form(shared, suffix, value_bytes);
    } else {
      at_ = std::ranges::copy(Lengths(shared, suffix, value_bytes).bytes(), at_).out;
    }
    store_be(at_, head << 8 * shared);
    std::memcpy(at_ + suffix, value, sizeof(uint64_t));
    at_ += suffix + value_bytes;
    last_ = head;
    last_bytes_ = key_bytes;
  }
  [[gnu::always_inline]] void add(const PackedMap::Short& entry) {
    std::array<uint8_t, sizeof(uint64_t)> value{};
    std::memcpy(value.data(), entry.padded_value.data(), entry.padded_value.size());
    add(entry.head, entry.key_bytes, value.data(), entry.value_bytes);
  }

  // Copies the usual entries from `at` on as they are, while they are below `limit` and the run has room. The
  // one before them has `head` and `key_bytes`, and was the last to be written. Returns where it stopped.
  [[gnu::always_inline]] size_t copy_below(uint64_t limit, Bytes padded, size_t at, size_t end,
                                           uint64_t& head, size_t& key_bytes) {
    if (key_bytes == 0) return at;
    const uint8_t* from = &padded[at];
    const uint8_t* const stop = from + std::min<ptrdiff_t>(end - at, run_ + kFullRunBytes - at_);
    while (from < stop && *from != kLongForm) {
      const ShortForm& form = kShortForms[*from];
      const uint64_t next =
          (head & form.shared_mask) | (load_be<uint64_t>(from + 1) >> 8 * form.shared & form.suffix_mask);
      if (next >= limit || form.shared + form.suffix > 8) break;
      head = next;
      key_bytes = form.shared + form.suffix;
      const size_t size = form.entry_bytes;
      std::memcpy(at_, from, 16);
      at_ += size;
      from += size;
    }
    last_ = head;
    last_bytes_ = key_bytes;
    return static_cast<size_t>(from - padded.data());
  }

  Bytes finish() {
    store_be(run_, static_cast<uint16_t>(at_ - run_ - kRunHeaderBytes));
    return {begin_, at_};
  }

 private:
  static constexpr ptrdiff_t kFullRunBytes = kMaxRunBytes * 3 / 4;

  uint8_t* begin_;
  uint8_t* run_;
  uint8_t* at_;
  uint64_t last_ = 0;
  size_t last_bytes_ = 0;
};

}  // namespace

// Where a key is, or would be put. Offsets are within the page.
struct PackedMap::Place {
  size_t page = 0;
  size_t run = 0;
  size_t entry = 0;
  size_t end = 0;     // of the run
  size_t shared = 0;  // by the key and the entry before
  bool found = false;

  [[nodiscard]] Reader rest_of_run(Bytes bytes) const { return Reader(bytes.subspan(entry, end - entry)); }
};

// The last page that begins at or below the key, or else the first.
size_t PackedMap::find_page(Bytes key) const {
  const uint64_t head = head_of(key);
  if (heads_.back() < head) return heads_.size() - 1;
  size_t last = 0;
  for (size_t count = heads_.size(); count > 1; count -= count / 2)
    last += heads_[last + count / 2] <= head ? count / 2 : 0;
  if (heads_[last] != head) return last;
  const Page* above = std::partition_point(
      pages_->begin() + (std::ranges::lower_bound(heads_, head) - heads_.begin()),
      pages_->begin() + static_cast<ptrdiff_t>(last) + 1,
      [&](const Page& candidate) { return !is_less(key, first_key(run_at(*candidate.content.buffer, 0))); });
  return std::max<size_t>(above - pages_->begin(), 1) - 1;
}

// The last run that begins at or below the key, or else the very first.
[[gnu::flatten]] PackedMap::Place PackedMap::find_run(size_t index, Bytes key) const {
  const Bytes bytes = page(index);
  const uint64_t head = head_of(key);
  size_t run = 0;
  size_t next = run_after(bytes, 0);
  for (Bytes entries = run_at(bytes, next); !entries.empty(); entries = run_at(bytes, next)) {
    uint64_t its_head = 0;
    size_t unused = 0;
    advance_head(its_head, unused, bytes, next + kRunHeaderBytes);
    if (its_head > head || (its_head == head && is_less(key, first_key(entries)))) break;
    run = std::exchange(next, next + kRunHeaderBytes + entries.size());
  }
  const size_t end = std::min(next, bytes.size());
  return {.page = index, .run = run, .entry = std::min(run + kRunHeaderBytes, end), .end = end};
}

// It passes the entries whose heads are lower, with no branch that depends on their bytes but the one that
// ends that. For the rest no key has to be put together: an entry that shares more with the one before than
// the key does is below the key too, and one that shares less is above it.
[[gnu::flatten]] PackedMap::Place PackedMap::locate(size_t index, Bytes key) const {
  Place place = find_run(index, key);
  const Bytes bytes = page(index);
  const uint64_t head = head_of(key);
  uint64_t last = 0;
  size_t last_bytes = 0;
  size_t at = place.entry;
  uint64_t next = 0;
  for (size_t next_bytes = 0; at < place.end; last = next, last_bytes = next_bytes) {
    const size_t size = advance_head(next, next_bytes, bytes, at);
    if (next >= head) break;
    at += size;
  }
  place.entry = std::min(at, place.end);
  place.shared = std::min({last_bytes, key.size(), static_cast<size_t>(std::countl_zero(last ^ head) / 8)});
  if (next > head) return place;
  for (Reader in = place.rest_of_run(bytes); !in.empty(); place.entry = place.end - in.remaining()) {
    const Entry entry = read_entry(in);
    if (entry.shared > place.shared) continue;
    if (entry.shared < place.shared) break;
    const Bytes rest = key.subspan(place.shared);
    if (!is_less(entry.suffix, rest)) {
      place.found = entry.suffix.size() == rest.size() && common_length(entry.suffix, rest) == rest.size();
      break;
    }
    place.shared += common_length(entry.suffix, rest);
  }
  return place;
}

// Or each hop from run to run would wait for memory.
size_t PackedMap::fetch_page(Bytes key) const {
  const size_t index = find_page(key);
  prefetch_bytes(page(index));
  return index;
}

PackedMap::Value PackedMap::find(Bytes key) const {
  if (empty()) return std::nullopt;
  const Place place = locate(fetch_page(key), key);
  Reader in = place.rest_of_run(page(place.page));
  return place.found ? Value(read_entry(in).value) : std::nullopt;
}

void PackedMap::update_in(size_t index, Bytes key, const auto& edit) {
  PERCH_CHECK(!key.empty() && key.size() <= kMaxKeyBytes);
  const Place place = empty() ? Place{.entry = kRunHeaderBytes, .end = kRunHeaderBytes} : locate(index, key);
  Reader in = empty() ? Reader({}) : place.rest_of_run(page(index));
  const Value before = place.found ? Value(read_entry(in).value) : std::nullopt;
  const Value after = edit(before);
  if (before && after ? std::ranges::equal(*before, *after) : !before && !after) return;
  PERCH_CHECK(!after || after->size() <= kMaxValueBytes);

  Bytes suffix = after ? key.subspan(place.shared) : Bytes();
  const Lengths own = after ? Lengths(place.shared, suffix.size(), after->size()) : Lengths();
  Lengths of_next;
  Bytes taken_over;
  size_t to = place.end - in.remaining();
  if (!in.empty() && before.has_value() != after.has_value()) {
    // The next entry may share more with a new key than with the one before, and takes over what it had from
    // a key that goes.
    const Entry next = read_entry(in);
    const size_t gained = after && next.shared == place.shared ? common_length(next.suffix, suffix) : 0;
    const size_t shared = after ? next.shared + gained : std::min(next.shared, place.shared);
    if (!after) taken_over = key.first(std::min(next.shared, key.size())).subspan(shared);
    of_next = Lengths(shared, taken_over.size() + next.suffix.size() - gained, next.value.size());
    to = place.end - in.remaining() - next.value.size() - next.suffix.size() + gained;
  }
  if (empty()) {
    pages_.edit().push_back({{std::make_shared<Buffer>(kRunHeaderBytes)}});
    heads_.push_back(0);
    bytes_ += kRunHeaderBytes;
  }

  const Bytes value = after.value_or(Bytes());
  const size_t size = size_of(own.bytes(), suffix, value, of_next.bytes(), taken_over);
  const size_t run_bytes =
      place.end + size - (to - place.entry) - std::min(place.end, place.run + kRunHeaderBytes);
  const bool grows_at_end = index + 1 == heads_.size() && place.entry == page(index).size();
  const MutableBytes bytes = splice(index, run_bytes == 0 ? place.run : place.entry, to, size);
  if (run_bytes != 0) {
    fill(bytes.subspan(place.entry), own.bytes(), suffix, value, of_next.bytes(), taken_over);
    store_be(&bytes[place.run], static_cast<uint16_t>(run_bytes));
  }
  if (place.entry == kRunHeaderBytes) heads_[index] = head_of(first_key(run_at(bytes, 0)));
  if (run_bytes > kMaxRunBytes) split_run(place);
  if (bytes.size() <= kMinPageBytes || bytes.size() > kMaxPageBytes) rebalance(index, grows_at_end);
}

void PackedMap::update(Bytes key, absl::FunctionRef<Value(Value)> edit) {
  update_in(empty() ? 0 : fetch_page(key), key, edit);
}

void PackedMap::update(std::span<const Bytes> keys, absl::FunctionRef<Value(Bytes, Value)> edit) {
  // A page is fetched while those of the keys before it are edited.
  constexpr size_t kAhead = 4;
  absl::InlinedVector<size_t, 64> found(keys.size());
  for (size_t i = 0; i < keys.size() && !empty(); ++i) found[i] = find_page(keys[i]);
  for (size_t i = 0, fetched = 0; i < keys.size(); ++i) {
    for (; fetched < std::min(i + kAhead, keys.size()); ++fetched) {
      if (found[fetched] < heads_.size()) prefetch_bytes(page(found[fetched]));
    }
    // An earlier key may have split or joined pages.
    const uint64_t head = head_of(keys[i]);
    size_t index = found[i];
    const bool holds = index < heads_.size() && (index == 0 || heads_[index] < head) &&
                       (index + 1 == heads_.size() || head < heads_[index + 1]);
    if (!holds) index = empty() ? 0 : find_page(keys[i]);
    update_in(index, keys[i], [&](Value before) { return edit(keys[i], before); });
  }
}

void PackedMap::insert(std::span<const Short> entries) {
  while (!entries.empty()) {
    const size_t index = empty() ? 0 : find_page(ShortKey(entries.front()).bytes());
    const bool is_last = index + 1 >= heads_.size();
    size_t count = 1;
    while (count < entries.size() && (is_last || entries[count].head < heads_[index + 1])) ++count;
    if (!is_last && count < entries.size()) prefetch_bytes(page(index + 1));
    if (index + 2 < heads_.size()) prefetch_object(*(*pages_)[index + 2].content.buffer);
    // A few are put in sooner than a page is written.
    if (count <= 2 || empty() || !merge_into(index, entries.first(count))) {
      for (const Short& each : entries.first(count)) put(ShortKey(each).bytes(), each.value());
    }
    entries = entries.subspan(count);
  }
}

// False, with no change, if the page has an entry that is not short.
[[gnu::flatten]] bool PackedMap::merge_into(size_t index, std::span<const Short> entries) {
  constexpr size_t kPaddingBytes = 16;
  thread_local Buffer scratch;
  const size_t size = page(index).size();
  const size_t room = size + kPaddingBytes + (size + entries.size()) * RunWriter::kMostEntryBytes;
  if (scratch.size() < room) scratch.resize(room);
  std::copy_n(page(index).data(), size, scratch.data());
  const Bytes padded = Bytes(scratch).first(size + kPaddingBytes);
  const Bytes bytes = padded.first(size);
  RunWriter out(&scratch[padded.size()]);
  for (size_t run = 0; run < size; run = run_after(bytes, run)) {
    uint64_t head = 0;
    size_t key_bytes = 0;
    for (size_t at = run + kRunHeaderBytes, end = run_after(bytes, run); at < end;) {
      at = out.copy_below(entries.empty() ? UINT64_MAX : entries.front().head, padded, at, end, head,
                          key_bytes);
      if (at >= end) break;
      const size_t value_bytes = padded[at] == kLongForm ? padded[at + 3] : kShortForms[padded[at]].value;
      at += advance_head(head, key_bytes, padded, at);
      if (key_bytes > sizeof(head) || value_bytes > Short::kMaxValueBytes || at > end) return false;
      for (; !entries.empty() && entries.front().head <= head; entries = entries.subspan(1)) {
        if (entries.front().head == head) return false;
        out.add(entries.front());
      }
      out.add(head, key_bytes, &padded[at - value_bytes], value_bytes);
    }
  }
  for (const Short& each : entries) out.add(each);
  replace_page(index, out.finish());
  return true;
}

// By as few as have room for the runs.
void PackedMap::replace_page(size_t index, Bytes runs) {
  for (size_t left = (runs.size() + kMaxPageBytes - 1) / kMaxPageBytes; !runs.empty(); --left, ++index) {
    size_t size = 0;
    while (size * left < runs.size()) size = run_after(runs, size);
    fill(splice(index, 0, page(index).size(), size), runs.first(size));
    heads_[index] = head_of(first_key(run_at(runs, 0)));
    runs = runs.subspan(size);
    if (runs.empty()) break;
    const auto next = static_cast<ptrdiff_t>(index + 1);
    pages_.edit().insert(pages_->begin() + next, {{std::make_shared<Buffer>()}});
    heads_.insert(heads_.begin() + next, 0);
  }
}

// Each loop takes one more step for all the keys.
void PackedMap::Prefetch::run() {
  for (const void* line : lines_) prefetch_line(line);
  lines_.clear();
  size_t most = 0;
  for (const Search& each : searches_) most = std::max(most, each.count);
  for (; most > 1; most -= most / 2) {
    for (Search& each : searches_) {
      const size_t half = each.count / 2;
      each.first += half & -static_cast<size_t>(each.first[half] <= each.head);
      each.count -= half;
    }
  }
  const auto page_of = [](const Search& each) -> const Page& {
    return (*each.map->pages_)[static_cast<size_t>(each.first - each.map->heads_.data())];
  };
  for (const Search& each : searches_) prefetch_line(&page_of(each));
  for (const Search& each : searches_) {
    // With the count of its owners, which lies before it.
    const Buffer* buffer = page_of(each).content.buffer.get();
    prefetch_line(reinterpret_cast<const char*>(buffer) - sizeof(size_t));
    prefetch_object(*buffer);
  }
  for (const Search& each : searches_) {
    if (each.whole) prefetch_bytes(*page_of(each).content.buffer);
  }
  searches_.clear();
}

// Before the first entry in its second half, or else before its last.
void PackedMap::split_run(const Place& place) {
  const Bytes run = run_at(page(place.page), place.run);
  Reader in(run);
  Key key;
  key.advance(read_entry(in));
  while (!in.empty()) {
    const size_t from = run.size() - in.remaining();
    const Entry entry = read_entry(in);
    const Bytes whole = key.advance(entry);
    if (from < run.size() / 2 && !in.empty()) continue;
    const Lengths lengths(0, whole.size(), entry.value.size());
    const size_t entries_at = place.run + kRunHeaderBytes;
    const size_t rest_bytes = entry.value.size() + in.remaining();
    const MutableBytes bytes = splice(place.page, entries_at + from, entries_at + run.size() - rest_bytes,
                                      kRunHeaderBytes + size_of(lengths.bytes(), whole));
    store_be(&bytes[place.run], static_cast<uint16_t>(from));
    store_be(&bytes[entries_at + from], static_cast<uint16_t>(size_of(lengths.bytes(), whole) + rest_bytes));
    return fill(bytes.subspan(entries_at + from + kRunHeaderBytes), lengths.bytes(), whole);
  }
}

// Leaves room for `size` bytes in place of those from `from` to `to`. Returns the whole page.
MutableBytes PackedMap::splice(size_t page, size_t from, size_t to, size_t size) {
  std::shared_ptr<Buffer>& buffer = pages_.edit()[page].content.buffer;
  const size_t old_size = buffer->size();
  const size_t new_size = old_size + size - (to - from);
  bytes_ += new_size - old_size;
  if (buffer.use_count() > 1 || new_size > buffer->capacity() || new_size < buffer->capacity() / 2) {
    Buffer fresh;
    fresh.reserve(allocated_size(new_size));
    append(fresh, Bytes(*buffer).first(from));
    fresh.resize(from + size);
    append(fresh, Bytes(*buffer).subspan(to));
    if (buffer.use_count() > 1) buffer = std::make_shared<Buffer>();
    return *buffer = std::move(fresh);
  }
  if (new_size > old_size) buffer->resize(new_size);
  if (new_size != old_size) std::memmove(buffer->data() + from + size, buffer->data() + to, old_size - to);
  if (new_size < old_size) buffer->resize(new_size);
  return *buffer;
}

// Keys that come in order leave their pages as full as can be.
void PackedMap::rebalance(size_t index, bool grows_at_end) {
  const Bytes bytes = page(index);
  auto& pages = pages_.edit();
  Page* const position = pages.begin() + static_cast<ptrdiff_t>(index);
  const auto head = heads_.begin() + static_cast<ptrdiff_t>(index);
  if (bytes.empty()) {
    pages.erase(position);
    heads_.erase(head);
    if (pages.empty()) *this = {};
  } else if (bytes.size() > kMaxPageBytes + (grows_at_end ? 2 * kMinPageBytes : 0)) {
    // At the last run that begins within that, or else the first that leaves no half too small.
    const size_t wanted = grows_at_end ? kMaxPageBytes : bytes.size() / 2;
    size_t middle = 0;
    for (size_t run = 0; run + kMinPageBytes < bytes.size(); run = run_after(bytes, run)) {
      if (run > kMinPageBytes && (middle == 0 || run <= wanted)) middle = run;
    }
    if (middle == 0) return;
    heads_.insert(head + 1, head_of(first_key(run_at(bytes, middle))));
    Page upper{{std::make_shared<Buffer>(copy_of(bytes.subspan(middle)))}};
    position->content.buffer = std::make_shared<Buffer>(copy_of(bytes.first(middle)));
    pages.insert(position + 1, std::move(upper));
  } else if (index > 0 && bytes.size() <= kMinPageBytes) {
    const size_t end = page(index - 1).size();
    fill(splice(index - 1, end, end, bytes.size()).subspan(end), bytes);
    bytes_ -= bytes.size();
    pages.erase(position);
    heads_.erase(head);
  }
}

void PackedMap::list_heads() {
  heads_.clear();
  for (size_t index = 0; index < pages_->size(); ++index)
    heads_.push_back(head_of(first_key(run_at(page(index), 0))));
}

bool PackedMap::visit(Bytes from, Visitor visitor) const {
  if (empty()) return true;
  bool begun = false;
  for (Place place = find_run(fetch_page(from), from); place.page < pages_->size();
       place = {.page = place.page + 1}) {
    for (const Bytes bytes = page(place.page); place.run < bytes.size();
         place.run = run_after(bytes, place.run)) {
      Key key;
      for (Reader in(run_at(bytes, place.run)); !in.empty();) {
        const Entry entry = read_entry(in);
        const Bytes whole = key.advance(entry);
        begun = begun || !is_less(whole, from);
        if (begun && !visitor(whole, entry.value)) return false;
      }
    }
  }
  return true;
}

void PackedMap::visit_heads(uint64_t from, absl::FunctionRef<bool(uint64_t, size_t)> visitor) const {
  const auto above = static_cast<size_t>(std::ranges::lower_bound(heads_, from) - heads_.begin());
  for (size_t index = std::max<size_t>(above, 1) - 1; index < heads_.size(); ++index) {
    const Bytes bytes = page(index);
    for (size_t run = 0; run < bytes.size(); run = run_after(bytes, run)) {
      uint64_t head = 0;
      size_t key_bytes = 0;
      for (size_t at = run + kRunHeaderBytes, end = run_after(bytes, run); at < end;) {
        at += advance_head(head, key_bytes, bytes, at);
        if (head >= from && !visitor(head, key_bytes)) return;
      }
    }
  }
}

// The allocator rounds a page up by a tenth on average.
uint64_t PackedMap::memory_bytes() const {
  return bytes_ + bytes_ / 10 + pages_->size() * kPageOverheadBytes;
}

}  // namespace perch::border
