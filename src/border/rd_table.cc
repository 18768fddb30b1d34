#include "border/rd_table.h"

#include <map>

#include "base/random.h"
#include "border/path_codec.h"

namespace perch::border {
namespace {

using Rank = Record::Rank;

constexpr int kRankBits = 2;

// Enough for a million changes a second, for eight years.
constexpr size_t kNumberBytes = 6;

class LogKey {
 public:
  explicit LogKey(RecordNumber number) { store_be(bytes_.data(), number); }

  [[nodiscard]] Bytes bytes() const { return Bytes(bytes_).last(kNumberBytes); }

 private:
  std::array<uint8_t, sizeof(RecordNumber)> bytes_{};
};

Record read_record(RecordNumber number, Bytes value) {
  Reader in(value);
  const uint64_t head = in.varint();
  const RecordNumber since = number - in.varint();
  const Bytes difference = in.take(in.varint());
  return {number,     since,    static_cast<uint32_t>(head >> kRankBits), Rank(head % (1 << kRankBits)),
          difference, in.rest()};
}

void write_record_head(Buffer& value, const Record& record) {
  std::array<uint8_t, 30> room;
  Writer out(room);
  out.varint(uint64_t{record.source} << kRankBits | raw(record.rank));
  out.varint(record.number - record.since);
  out.varint(record.difference.size());
  value.assign(room.begin(), room.begin() + out.size());
  append(value, record.difference);
}

// Of what never changes in a kind. It is never zero.
uint64_t hash_of(const Source::Kind& kind) {
  uint64_t hash = mix(kind.peer.value);
  for (const Target target : kind.targets) hash = mix(hash + raw(target));
  return hash | 1;
}

}  // namespace

// One call of change(). It edits the index a prefix at a time, and then rewrites each record once.
class RdTable::Edit {
 public:
  Edit(RdTable& table, const Source::Kind& kind, const Path* path, BestChanges& changes)
      : table_(table), peer_(kind.peer), changes_(changes), announces_(path != nullptr) {
    scratch_.differences.clear();
    scratch_.paths.clear();
    scratch_.removals.clear();
    scratch_.additions.clear();
    if (!announces_) return;
    const uint32_t source = table.find_or_add_source(kind, *path);
    encode_difference(scratch_.differences, *path, table.sources_[source].first);
    scratch_.paths.push_back({.number = UINT64_MAX, .source = source, .difference = scratch_.differences});
  }

  // From the prefix's entry in the index to its new one.
  [[gnu::flatten]] PackedMap::Value change(Bytes prefix, PackedMap::Value before) {
    if (!before) {
      if (!announces_) return std::nullopt;
      Writer number(one_number_);
      number.varint(scratch_.paths[add(kAnnounced, Rank::best, prefix)].number);
      return Bytes(number.written());
    }
    return replace(prefix, *before);
  }

  // The new records point into the old, so they are encoded before the log changes.
  void commit() {
    scratch_.encoded.resize(std::max(scratch_.encoded.size(), opened_.size()));
    for (size_t i = 0; i < opened_.size(); ++i) {
      write_record_head(scratch_.encoded[i], scratch_.paths[opened_[i].path]);
      for (const auto& [path, prefix] : scratch_.additions) {
        if (path == opened_[i].path) append(scratch_.encoded[i], prefix);
      }
    }
    std::span<const Route> rest = scratch_.removals;
    while (!rest.empty()) {
      const auto is_other = [&](const Route& each) { return each.path != rest.front().path; };
      const auto count = static_cast<size_t>(std::ranges::find_if(rest, is_other) - rest.begin());
      remove_from_record(rest.first(count));
      rest = rest.subspan(count);
    }
    for (size_t i = 0; i < opened_.size(); ++i)
      table_.log_.put(LogKey(scratch_.paths[opened_[i].path].number).bytes(), scratch_.encoded[i]);
  }

 private:
  // Paths are named by their places in Scratch::paths. The announced one has no record at first.
  static constexpr size_t kAnnounced = 0;
  using Candidates = absl::InlinedVector<size_t, 4>;

  struct Route {
    size_t path = 0;
    Bytes prefix;  // an addition may have several
  };

  struct Opened {
    size_t from = 0;
    size_t path = 0;
    std::optional<RecordNumber> since;
  };

  // Kept from one edit to the next, to spare the allocations.
  struct Scratch {
    std::vector<Record> paths;
    std::vector<Route> removals;
    std::vector<Route> additions;
    std::vector<Buffer> encoded;
    Buffer differences;
    Buffer value;
  };

  static Scratch& scratch() {
    thread_local Scratch scratch;
    return scratch;
  }

  [[gnu::noinline]] PackedMap::Value replace(Bytes prefix, Bytes numbers) {
    Candidates candidates;
    for (Reader in(numbers); !in.empty();) candidates.push_back(load(in.varint()));
    if (!candidates.empty()) decide(prefix, candidates);
    if (candidates.empty()) return std::nullopt;
    scratch_.value.clear();
    for (const size_t each : candidates) Appender(scratch_.value).varint(scratch_.paths[each].number);
    return Bytes(scratch_.value);
  }

  size_t load(RecordNumber number) {
    std::vector<Record>& paths = scratch_.paths;
    const auto found = std::ranges::find(paths, number, &Record::number);
    if (found != paths.end()) return static_cast<size_t>(found - paths.begin());
    paths.push_back(table_.record(number));
    return paths.size() - 1;
  }

  const Path& decoded(size_t path) {
    const auto [place, is_new] = decoded_.try_emplace(path);
    if (is_new) place->second = table_.path_of(scratch_.paths[path]);
    return place->second;
  }

  bool are_equal(size_t a, size_t b) {
    const std::vector<Record>& paths = scratch_.paths;
    if (paths[a].source == paths[b].source)
      return std::ranges::equal(paths[a].difference, paths[b].difference);
    return decoded(a) == decoded(b);
  }

  // Leaves the prefix's paths in `candidates`, the best first.
  void decide(Bytes prefix, Candidates& candidates) {
    const size_t old_best = candidates.front();
    if (!replace_own(prefix, candidates)) return;
    const Record old = scratch_.paths[old_best];
    BestChange change{
        .prefix = prefix, .old_source = old.source, .old_number = old.number, .old_since = old.since};
    if (candidates.empty()) return changes_.push_back(change);

    // Of equal paths the first stays the best, so a second reflector's copy changes nothing.
    std::iter_swap(candidates.begin(), std::ranges::min_element(candidates, [&](size_t a, size_t b) {
                     return compare(decoded(a), decoded(b)) < 0;
                   }));
    for (size_t& other : std::span(candidates).subspan(1)) {
      if (other == old_best || is_announced(other)) other = move(other, Rank::alternate, prefix);
    }
    size_t& best = candidates.front();
    if (best == old_best) return;
    change.is_repeated = are_equal(best, old_best);
    best = move(best, change.is_repeated ? Rank::repeated : Rank::best, prefix, old.since);
    change.new_source = scratch_.paths[best].source;
    changes_.push_back(change);
  }

  // False if the peer's path stays as it is.
  bool replace_own(Bytes prefix, Candidates& candidates) {
    auto* const own = std::ranges::find_if(candidates, [&](size_t each) {
      return table_.source(scratch_.paths[each].source).kind.peer == peer_;
    });
    if (own == candidates.end()) {
      if (announces_) candidates.push_back(kAnnounced);
      return announces_;
    }
    if (announces_ && scratch_.paths[*own].source == scratch_.paths[kAnnounced].source &&
        are_equal(*own, kAnnounced))
      return false;
    remove(*own, prefix);
    if (announces_) {
      *own = kAnnounced;
    } else {
      candidates.erase(own);
    }
    return true;
  }

  [[nodiscard]] bool is_announced(size_t path) const { return announces_ && path == kAnnounced; }

  size_t move(size_t path, Rank rank, Bytes prefix, std::optional<RecordNumber> since = {}) {
    if (!is_announced(path)) remove(path, prefix);
    return add(path, rank, prefix, since);
  }

  // To a new record with the same path. Returns that. Prefixes of different ages share none, or a peer that
  // is behind would be owed a withdrawal at each flap of a prefix that it never got.
  size_t add(size_t from, Rank rank, Bytes prefix, std::optional<RecordNumber> since = {}) {
    std::vector<Record>& paths = scratch_.paths;
    const auto* open = std::ranges::find_if(opened_, [&](const Opened& each) {
      return each.from == from && each.since == since && paths[each.path].rank == rank;
    });
    if (open == opened_.end()) {
      const RecordNumber number = table_.end_++;
      paths.push_back({number, since.value_or(number), paths[from].source, rank, paths[from].difference});
      open = &opened_.emplace_back(Opened{from, paths.size() - 1, since});
    }
    Route* last = scratch_.additions.empty() ? nullptr : &scratch_.additions.back();
    if (last != nullptr && last->path == open->path && last->prefix.end() == prefix.begin()) {
      last->prefix = {last->prefix.begin(), prefix.end()};
    } else {
      scratch_.additions.push_back({open->path, prefix});
    }
    count(paths[open->path], 1);
    return open->path;
  }

  void remove(size_t path, Bytes prefix) {
    scratch_.removals.push_back({path, prefix});
    count(scratch_.paths[path], -1);
  }

  void count(const Record& record, int routes) {
    if (record.source >= table_.sources_.size()) return;
    Source& source = table_.sources_[record.source];
    if (source.routes == 0) source.first_record = record.number;
    source.first_record = std::min(source.first_record, record.number);
    source.last_record = std::max(source.last_record, record.number);
    const bool was_free = source.routes == 0;
    source.routes += routes;
    table_.count_routes(source.kind, routes);
    if (was_free || source.routes == 0) table_.list_source(record.source);
    if (record.rank != Rank::alternate) source.best_routes += routes;
  }

  void remove_from_record(std::span<const Route> removals) {
    const RecordNumber number = scratch_.paths[removals.front().path].number;
    table_.log_.update(LogKey(number).bytes(), [&](PackedMap::Value before) -> PackedMap::Value {
      const Record record = read_record(number, before.value_or(Bytes()));
      Buffer& value = scratch_.value;
      write_record_head(value, record);
      const size_t head_bytes = value.size();
      for (Reader in(record.prefixes); !in.empty();) {
        const Bytes prefix = take_packed(in);
        const auto is_it = [&](const Route& each) { return std::ranges::equal(each.prefix, prefix); };
        // As a rule they go in the order in which they came.
        if (!removals.empty() && is_it(removals.front())) {
          removals = removals.subspan(1);
        } else if (std::ranges::none_of(removals, is_it)) {
          append(value, prefix);
        }
      }
      return value.size() == head_bytes ? std::nullopt : PackedMap::Value(value);
    });
  }

  RdTable& table_;
  Ipv4Address peer_;
  BestChanges& changes_;
  bool announces_;
  Scratch& scratch_ = scratch();
  absl::InlinedVector<Opened, 4> opened_;
  std::map<size_t, Path> decoded_;
  std::array<uint8_t, 10> one_number_;
};

void RdTable::change(const Source::Kind& kind, const Path* path, Bytes prefixes, BestChanges& changes,
                     bool may_open_index) {
  absl::InlinedVector<Bytes, kMostPrefixesInARecord> keys;
  for (Reader in(prefixes); !in.empty();) {
    const Bytes prefix = take_packed(in);
    if (in.ok() && prefix.size() <= routing::kMostPackedBytes) keys.push_back(prefix);
  }
  Edit edit(*this, kind, path, changes);
  index_.update(keys, may_open_index,
                [&](Bytes prefix, PackedMap::Value before) { return edit.change(prefix, before); });
  edit.commit();
}

void RdTable::prefetch_record(uint64_t prefix, PackedMap::Prefetch& pages) const {
  if (index_.is_filling()) return pages.add(log_, UINT64_MAX);
  std::array<uint8_t, sizeof(prefix)> packed;
  store_be(packed.data(), prefix);
  Reader key(packed);
  if (const auto numbers = index_.find(take_packed(key)))
    pages.add(log_, PackedMap::head_of(LogKey(Reader(*numbers).varint()).bytes()));
  pages.add(log_, UINT64_MAX);
  if (!sources_.empty()) prefetch_bytes(sources_.front().first.attributes);
}

void RdTable::edit_kinds(absl::FunctionRef<void(Source::Kind&)> edit) {
  for (Source& source : sources_) {
    if (source.routes == 0) continue;
    count_routes(source.kind, -int64_t{source.routes});
    edit(source.kind);
    count_routes(source.kind, source.routes);
  }
}

uint32_t RdTable::find_or_add_source(const Source::Kind& kind, const Path& path) {
  if (const auto found = find_source(kind)) return *found;
  const uint32_t index = free_source();
  if (index == sources_.size()) {
    const uint32_t first_unlisted = lists_sources() ? index : 0;
    sources_.emplace_back();
    for (uint32_t each = first_unlisted; each <= index; ++each) list_source(each);
  }
  attribute_bytes_ += path.attributes.size() - sources_[index].first.attributes.size();
  sources_[index] = {.kind = kind, .first = path};
  return index;
}

std::optional<uint32_t> RdTable::find_source(const Source::Kind& kind) const {
  if (!lists_sources()) {
    for (uint32_t index = 0; index < sources_.size(); ++index) {
      if (sources_[index].routes != 0 && sources_[index].kind == kind) return index;
    }
    return std::nullopt;
  }
  const uint64_t hash = hash_of(kind);
  for (auto each = listed_sources_.lower_bound({hash, 0});
       each != listed_sources_.end() && (*each).first == hash; ++each) {
    if (sources_[(*each).second].kind == kind) return (*each).second;
  }
  return std::nullopt;
}

// The first, or else the end.
uint32_t RdTable::free_source() const {
  if (!lists_sources())
    return static_cast<uint32_t>(std::ranges::find(sources_, 0U, &Source::routes) - sources_.begin());
  const auto [hash, index] = listed_sources_.first_key();
  return hash == 0 ? index : static_cast<uint32_t>(sources_.size());
}

void RdTable::list_source(uint32_t index) {
  if (!lists_sources()) return;
  const uint64_t hash = hash_of(sources_[index].kind);
  const bool is_free = sources_[index].routes == 0;
  listed_sources_.insert({is_free ? 0 : hash, index});
  listed_sources_.erase({is_free ? hash : 0, index});
}

void RdTable::count_routes(const Source::Kind& kind, int64_t routes) {
  routes_ += routes;
  if (routes == 0 || kind.action == Source::Action::flush) return;
  SenderCounts* counts = std::ranges::find(tally_, kind.peer, &SenderCounts::peer);
  if (counts == tally_.end()) counts = &tally_.emplace_back(SenderCounts{kind.peer});
  counts->routes += static_cast<uint32_t>(routes);
  if (kind.stale) counts->stale += static_cast<uint32_t>(routes);
  if (counts->routes == 0) tally_.erase(counts);
}

void RdTable::finish_loading() {
  for (uint32_t index = 0; index < sources_.size(); ++index) {
    list_source(index);
    count_routes(sources_[index].kind, sources_[index].routes);
    attribute_bytes_ += sources_[index].first.attributes.size();
  }
}

bool RdTable::visit(RecordNumber from, absl::FunctionRef<bool(const Record&)> visitor) const {
  return log_.visit(LogKey(from).bytes(), [&](Bytes key, Bytes value) {
    RecordNumber number = 0;
    for (const uint8_t byte : key) number = number << 8 | byte;
    return visitor(read_record(number, value));
  });
}

bool RdTable::visit_prefixes(const Prefix& from, absl::FunctionRef<bool(const Prefix&)> visitor) const {
  return index_.visit(routing::packed({&from, 1}), [&](Bytes key, Bytes /*numbers*/) {
    Reader in(key);
    const uint8_t length = std::min(in.u8(), address_bits(from.family()));
    return visitor({IpAddress::from(from.family(), in.rest()), length});
  });
}

std::vector<Record> RdTable::records_of(const Prefix& prefix) const {
  std::vector<Record> records;
  for (Reader in(index_.find(routing::packed({&prefix, 1})).value_or(Bytes())); !in.empty();)
    records.push_back(record(in.varint()));
  return records;
}

Record RdTable::record(RecordNumber number) const {
  return read_record(number, log_.find(LogKey(number).bytes()).value_or(Bytes()));
}

Path RdTable::path_of(const Record& record) const {
  return decode_difference(record.difference, source(record.source).first);
}

// A copy is not read through when it is loaded, so its records may name anything.
const Source& RdTable::source(uint32_t index) const {
  static const Source kNone;
  return index < sources_.size() ? sources_[index] : kNone;
}

uint64_t RdTable::memory_bytes() const {
  return index_.memory_bytes() + log_.memory_bytes() + sources_.size() * sizeof(Source) + attribute_bytes_;
}

}  // namespace perch::border
