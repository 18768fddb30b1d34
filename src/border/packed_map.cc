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
constexpr size_t kMaxPageBytes = 2 << 10;
constexpr size_t kMinPageBytes = 256;  // a snapshot copies a smaller one instead of sharing it
constexpr size_t kMaxEntryBytes = 6 + 2 * UINT8_MAX + PackedMap::kMaxValueBytes;
constexpr size_t kRunHeaderBytes = 2;
constexpr size_t kPageOverheadBytes = 80;

constexpr size_t kShortShared = 7;  // 0 to 6
constexpr size_t kShortSuffix = 5;  // 1 to 5
constexpr size_t kShortValue = 7;   // 0 to 6
constexpr uint8_t kLongForm = 255;

struct Lengths {
  uint8_t shared, suffix, value;
};

constexpr auto kShortForms = [] {
  std::array<Lengths, 256> forms{};
  for (size_t code = 0; code < forms.size(); ++code) {
    forms[code] = {static_cast<uint8_t>(code / kShortValue / kShortSuffix),
                   static_cast<uint8_t>(code / kShortValue % kShortSuffix + 1),
                   static_cast<uint8_t>(code % kShortValue)};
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
  const Lengths lengths = kShortForms[code];
  return {lengths.shared, in.take(lengths.suffix), in.take(lengths.value)};
}

// Entries as they are to be written into a run.
class Encoding : public FieldWriter<Encoding> {
 public:
  MutableBytes extend(size_t n) { return writer_.extend(n); }

  // Its key is `shared` bytes of the one before, then `middle`, then `end`.
  void add(size_t shared, Bytes middle, Bytes end, Bytes value) {
    const size_t suffix = middle.size() + end.size();
    if (shared < kShortShared && suffix - 1 < kShortSuffix && value.size() < kShortValue) {
      u8(static_cast<uint8_t>((shared * kShortSuffix + suffix - 1) * kShortValue + value.size()));
    } else {
      u8(kLongForm);
      u8(static_cast<uint8_t>(shared));
      u8(static_cast<uint8_t>(suffix));
      varint(value.size());
    }
    bytes(middle);
    bytes(end);
    bytes(value);
  }

  [[nodiscard]] Bytes written() const { return writer_.written(); }

 private:
  std::array<uint8_t, 2 * kMaxEntryBytes> room_;
  Writer writer_{room_};
};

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
Bytes run_at(Bytes page, size_t offset) {
  Reader in(page.subspan(std::min(offset, page.size())));
  return in.take(in.u16());
}

size_t run_after(Bytes page, size_t offset) { return offset + kRunHeaderBytes + run_at(page, offset).size(); }

Bytes first_key(Bytes run) {
  Reader in(run);
  return read_entry(in).suffix;
}

// Its first eight bytes, padded with zeros.
uint64_t head_of(Bytes key) {
  uint64_t head = 0;
  for (size_t i = 0; i < std::min<size_t>(key.size(), 8); ++i) head |= uint64_t{key[i]} << (56 - 8 * i);
  return head;
}

constexpr auto kFirstBytes = [] {
  std::array<uint64_t, 256> masks{};
  for (size_t count = 0; count < masks.size(); ++count)
    masks[count] = count < 8 ? ~(UINT64_MAX >> 8 * count) : UINT64_MAX;
  return masks;
}();

// The same for a part of a page, in one load.
uint64_t head_of(Bytes part, Bytes page) {
  if (part.empty() || page.data() + page.size() - part.data() < 8) [[unlikely]]
    return head_of(part);
  return load_be<uint64_t>(part.data()) & kFirstBytes[part.size() % 256];
}

// Passes the entries of a run whose keys begin below `head`, with no branch that depends on their bytes but
// the one that ends it. Returns how many bytes the last of them shares with `head`.
size_t skip_lower_heads(Reader& run, uint64_t head, Bytes page) {
  uint64_t last = 0;
  size_t last_size = 0;
  for (Reader in = run; !in.empty(); run = in) {
    const Entry entry = read_entry(in);
    const uint64_t kept = kFirstBytes[entry.shared % 256];
    const uint64_t next = (last & kept) | (head_of(entry.suffix, page) >> 8 * entry.shared % 64 & ~kept);
    if (next >= head) break;
    last = next;
    last_size = entry.shared + entry.suffix.size();
  }
  return std::min<size_t>(last_size, std::countl_zero(last ^ head) / 8);
}

}  // namespace

// Where a key is, or would be put. Offsets are within the page.
struct PackedMap::Place {
  size_t page = 0;
  size_t run = 0;
  size_t entry = 0;
  size_t shared = 0;  // by the key and the entry before
  bool found = false;

  [[nodiscard]] Reader rest_of_run(Bytes bytes) const {
    return Reader(bytes.first(run_after(bytes, run)).subspan(entry));
  }
};

// The last page that begins at or below the key, or else the first.
size_t PackedMap::find_page(Bytes key) const {
  const uint64_t head = head_of(key);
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
[[gnu::flatten]] PackedMap::Place PackedMap::find_run(Bytes key) const {
  Place place{.page = find_page(key)};
  const Bytes bytes = page(place.page);
  prefetch_between(bytes.data(), bytes.data() + bytes.size());  // or each hop would wait for memory
  const uint64_t head = head_of(key);
  for (size_t next = run_after(bytes, 0); next < bytes.size();) {
    const Bytes run = run_at(bytes, next);
    const Bytes first = first_key(run);
    if (const uint64_t its_head = head_of(first, bytes);
        its_head > head || (its_head == head && is_less(key, first)))
      break;
    place.run = std::exchange(next, next + kRunHeaderBytes + run.size());
  }
  place.entry = place.run + kRunHeaderBytes;
  return place;
}

// No key has to be put together. An entry that shares more with the one before than the key does is below the
// key too, and one that shares less is above it.
[[gnu::flatten]] PackedMap::Place PackedMap::locate(Bytes key) const {
  Place place = find_run(key);
  Reader in = place.rest_of_run(page(place.page));
  const size_t end = place.entry + in.remaining();
  place.shared = skip_lower_heads(in, head_of(key), page(place.page));
  for (place.entry = end - in.remaining(); !in.empty(); place.entry = end - in.remaining()) {
    const Entry entry = read_entry(in);
    if (entry.shared > place.shared) continue;
    if (entry.shared < place.shared) break;
    const Bytes rest = key.subspan(place.shared);
    if (!is_less(entry.suffix, rest)) {
      place.found = std::ranges::equal(entry.suffix, rest);
      break;
    }
    place.shared += common_length(entry.suffix, rest);
  }
  return place;
}

PackedMap::Value PackedMap::find(Bytes key) const {
  if (empty()) return std::nullopt;
  const Place place = locate(key);
  Reader in = place.rest_of_run(page(place.page));
  return place.found ? Value(read_entry(in).value) : std::nullopt;
}

void PackedMap::update(Bytes key, absl::FunctionRef<Value(Value)> edit) {
  PERCH_CHECK(!key.empty() && key.size() <= kMaxKeyBytes);
  const Place place = empty() ? Place{.entry = kRunHeaderBytes} : locate(key);
  Reader in = empty() ? Reader({}) : place.rest_of_run(page(place.page));
  const size_t end = place.entry + in.remaining();
  const Value before = place.found ? Value(read_entry(in).value) : std::nullopt;
  const Value after = edit(before);
  if (before && after ? std::ranges::equal(*before, *after) : !before && !after) return;
  PERCH_CHECK(!after || after->size() <= kMaxValueBytes);

  Encoding encoding;
  if (after) encoding.add(place.shared, key.subspan(place.shared), {}, *after);
  if (!in.empty() && !before) {  // the next entry may share more with the new key than with the one before
    const Entry next = read_entry(in);
    const size_t gained =
        next.shared == place.shared ? common_length(next.suffix, key.subspan(place.shared)) : 0;
    encoding.add(next.shared + gained, {}, next.suffix.subspan(gained), next.value);
  } else if (!in.empty() && !after) {  // and it takes over what it had from a key that goes
    const Entry next = read_entry(in);
    const size_t shared = std::min(next.shared, place.shared);
    encoding.add(shared, key.first(std::min(next.shared, key.size())).subspan(shared), next.suffix,
                 next.value);
  }
  if (empty()) {
    pages_.edit().push_back({{std::make_shared<Buffer>(kRunHeaderBytes)}});
    heads_.push_back(0);
    bytes_ += kRunHeaderBytes;
  }
  replace_in_run(place, end - in.remaining(), encoding.written());
}

void PackedMap::replace_in_run(const Place& place, size_t to, Bytes bytes) {
  const size_t run_bytes = run_at(page(place.page), place.run).size() + bytes.size() - (to - place.entry);
  splice(place.page, run_bytes == 0 ? place.run : place.entry, to, bytes);
  if (run_bytes != 0)
    store_be(&(*pages_.edit()[place.page].content.buffer)[place.run], static_cast<uint16_t>(run_bytes));
  if (run_bytes > kMaxRunBytes) split_run(place);
  if (place.entry == kRunHeaderBytes) heads_[place.page] = head_of(first_key(run_at(page(place.page), 0)));
  rebalance(place.page);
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
    Encoding first;
    first.add(0, whole, {}, entry.value);
    Encoding start;
    start.u16(static_cast<uint16_t>(first.written().size() + in.remaining()));
    start.bytes(first.written());
    const size_t entries_at = place.run + kRunHeaderBytes;
    splice(place.page, entries_at + from, entries_at + run.size() - in.remaining(), start.written());
    return store_be(&(*pages_.edit()[place.page].content.buffer)[place.run], static_cast<uint16_t>(from));
  }
}

void PackedMap::splice(size_t page, size_t from, size_t to, Bytes bytes) {
  std::shared_ptr<Buffer>& buffer = pages_.edit()[page].content.buffer;
  const size_t old_size = buffer->size();
  const size_t size = old_size + bytes.size() - (to - from);
  bytes_ += size - old_size;
  if (buffer.use_count() > 1 || size > buffer->capacity() || size < buffer->capacity() / 2) {
    auto fresh = std::make_shared<Buffer>();
    fresh->reserve(allocated_size(size));
    append(*fresh, Bytes(*buffer).first(from));
    append(*fresh, bytes);
    append(*fresh, Bytes(*buffer).subspan(to));
    buffer = std::move(fresh);
    return;
  }
  if (size > old_size) buffer->resize(size);
  if (size != old_size)
    std::memmove(buffer->data() + from + bytes.size(), buffer->data() + to, old_size - to);
  std::ranges::copy(bytes, buffer->data() + from);
  buffer->resize(size);
}

void PackedMap::rebalance(size_t index) {
  const Bytes bytes = page(index);
  auto& pages = pages_.edit();
  Page* const position = pages.begin() + static_cast<ptrdiff_t>(index);
  const auto head = heads_.begin() + static_cast<ptrdiff_t>(index);
  if (bytes.empty()) {
    pages.erase(position);
    heads_.erase(head);
    if (pages.empty()) *this = {};
  } else if (bytes.size() > kMaxPageBytes) {
    size_t middle = run_after(bytes, 0);
    while (run_after(bytes, middle) < bytes.size() / 2) middle = run_after(bytes, middle);
    if (middle <= kMinPageBytes || middle + kMinPageBytes >= bytes.size()) return;
    heads_.insert(head + 1, head_of(first_key(run_at(bytes, middle))));
    Page upper{{std::make_shared<Buffer>(copy_of(bytes.subspan(middle)))}};
    position->content.buffer = std::make_shared<Buffer>(copy_of(bytes.first(middle)));
    pages.insert(position + 1, std::move(upper));
  } else if (index > 0 && bytes.size() <= kMinPageBytes) {
    splice(index - 1, page(index - 1).size(), page(index - 1).size(), bytes);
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
  for (Place place = find_run(from); place.page < pages_->size(); place = {.page = place.page + 1}) {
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

// The allocator rounds a page up by a tenth on average.
uint64_t PackedMap::memory_bytes() const {
  return bytes_ + bytes_ / 10 + pages_->size() * kPageOverheadBytes;
}

}  // namespace perch::border
