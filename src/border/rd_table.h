#pragma once

// The routes of one route distinguisher and family, from all the peers that send them.
//
// They are kept as they came: in a log of numbered *records*, each a path and its prefixes. A prefix that
// changes leaves its record for a new one at the end. So the log is both the table and the queue of every
// peer, which needs only a cursor in it, and it holds a prefix once however often that changes. An index
// leads from each prefix to its records, the best first.
//
// What a border decides by (whose a path is, its targets, whether it is stale) is kept in `Source`s, so
// marking a million routes stale changes one flag. Most tables have few, but a hub may have one for each
// spoke.

#include "border/path.h"
#include "border/prefix_index.h"
#include "routing/packed_prefixes.h"

namespace perch::border {

using RecordNumber = uint64_t;

// The next of some packed prefixes, with its length.
inline Bytes take_packed(Reader& in) { return in.take(1 + routing::leading_bytes(Reader(in).u8())); }

// What a group of paths has in common.
struct Source {
  // What a sweep of the table is to do with them.
  enum class Action : uint8_t { keep, tag_stale, flush, keep_inside, keep_outside };

  struct Kind {
    Ipv4Address peer;
    bool from_client = false;
    bool external = false;          // the client wants them sent to the operator's reflectors too
    bool stale = false;             // the peer has not sent them since its session ended
    bool long_lived_stale = false;  // they carry LLGR_STALE
    Action action = Action::keep;
    Targets targets;
    bool only_inside = false;   // these two, of a lost client's routes: for the other clients alone,
    bool only_outside = false;  // or for all other peers

    bool operator==(const Kind&) const = default;

    template <class Archive>
    void fields(Archive& archive) {
      std::optional<Action> true_action;  // release 0.2.1 saves a confined route's action here
      archive(peer, from_client, external, stale, long_lived_stale, action, targets);
      archive.advisory(only_inside, only_outside, true_action);
      if constexpr (Archive::kLoading) action = true_action.value_or(action);
    }
  };

  Kind kind;
  uint32_t routes = 0;  // none, in a free place
  uint32_t best_routes = 0;
  RecordNumber first_record = 0;  // all their records lie between these two
  RecordNumber last_record = 0;
  Path first;  // the others are stored as their differences from it
};

// It points into the table, until the next change.
struct Record {
  enum class Rank : uint8_t {
    best,
    repeated,   // best, and equal to the best paths that its prefixes had before
    alternate,  // another peer's path is better
  };

  RecordNumber number = 0;
  RecordNumber since = 0;  // a peer that has not read this record has none of the prefixes, by any path
  uint32_t source = 0;
  Rank rank = Rank::best;
  Bytes difference;  // see path_codec.h
  Bytes prefixes;    // packed
};

// A change of a prefix's best route.
struct BestChange {
  static constexpr uint32_t kNone = UINT32_MAX;

  Bytes prefix;
  uint32_t old_source = kNone;
  uint32_t new_source = kNone;
  RecordNumber old_number = 0;
  RecordNumber old_since = 0;
  bool is_repeated = false;
};

// Of one peer's routes in a table, without those that are to be flushed.
struct SenderCounts {
  Ipv4Address peer;
  uint32_t routes = 0;
  uint32_t stale = 0;

  bool operator==(const SenderCounts&) const = default;
};

using Tally = absl::InlinedVector<SenderCounts, 2>;

class RdTable {
 public:
  static constexpr size_t kMostPrefixesInARecord = 64;  // as taking one out rewrites the record

  using BestChanges = absl::InlinedVector<BestChange, kMostPrefixesInARecord>;

  // Makes `path`, which may be null, the path of `kind.peer` for some packed prefixes, which must not lie in
  // this table. Lists the changes of the prefixes that had a best route. Their sources keep their kinds until
  // the next call.
  void change(const Source::Kind& kind, const Path* path, Bytes prefixes, BestChanges& changes,
              bool may_open_index = false);
  // See prefix_index.h.
  [[nodiscard]] bool is_index_open() const { return index_.is_open(); }
  [[nodiscard]] bool is_filling() const { return index_.is_filling(); }
  void close_a_range() { index_.close_a_range(); }
  // What change() will read, in three steps. Each is worth taking for many tables before the next.
  void prefetch_sources() const { prefetch_between(sources_.data(), sources_.data() + !sources_.empty()); }
  void prefetch_index(std::span<const uint64_t> prefixes, PackedMap::Prefetch& pages) const {
    index_.prefetch(prefixes, pages);
  }
  void prefetch_record(uint64_t prefix, PackedMap::Prefetch& pages) const;
  // For each source that has routes. Its peer and targets must stay.
  void edit_kinds(absl::FunctionRef<void(Source::Kind&)> edit);

  // In order, until the visitor returns false. Returns whether it reached the end.
  bool visit(RecordNumber from, absl::FunctionRef<bool(const Record&)> visitor) const;
  // The same, by length and then by address.
  bool visit_prefixes(const Prefix& from, absl::FunctionRef<bool(const Prefix&)> visitor) const;
  [[nodiscard]] std::vector<Record> records_of(const Prefix& prefix) const;  // the best first

  [[nodiscard]] RecordNumber end() const { return end_; }
  [[nodiscard]] Path path_of(const Record& record) const;
  [[nodiscard]] const Source& source(uint32_t index) const;
  [[nodiscard]] std::span<const Source> sources() const { return sources_; }
  [[nodiscard]] bool empty() const { return index_.empty(); }
  [[nodiscard]] uint64_t routes() const { return routes_; }
  [[nodiscard]] const Tally& tally() const { return tally_; }
  [[nodiscard]] bool has_routes_of(Ipv4Address peer) const {
    return std::ranges::count(tally_, peer, &SenderCounts::peer) != 0;
  }
  [[nodiscard]] uint64_t memory_bytes() const;

  template <class Archive>
  void fields(Archive& archive) {
    archive(index_, log_, sources_, end_);
    if constexpr (Archive::kLoading) finish_loading();
  }

 private:
  class Edit;

  static constexpr size_t kMostSearchedSources = 8;

  [[nodiscard]] Record record(RecordNumber number) const;
  uint32_t find_or_add_source(const Source::Kind& kind, const Path& path);
  [[nodiscard]] std::optional<uint32_t> find_source(const Source::Kind& kind) const;
  [[nodiscard]] uint32_t free_source() const;
  [[nodiscard]] bool lists_sources() const { return sources_.size() > kMostSearchedSources; }
  void list_source(uint32_t index);
  void count_routes(const Source::Kind& kind, int64_t routes);
  void finish_loading();

  PrefixIndex index_;  // from a packed prefix to the numbers of its records
  PackedMap log_;      // from a number to its record
  std::vector<Source> sources_;
  RecordNumber end_ = 0;

  // Derived from the above, so that a change need not look at every source.
  PagedSet<std::pair<uint64_t, uint32_t>> listed_sources_;  // if many: by a hash, which is zero for free ones
  Tally tally_;
  uint64_t routes_ = 0;
  uint64_t attribute_bytes_ = 0;  // of the sources
};

}  // namespace perch::border
