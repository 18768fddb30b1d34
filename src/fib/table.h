#pragma once

// Writes the records that a sandbox publishes. Every entry is of a generation, which an overlay raises. A
// sweep removes those of earlier generations, and a table is freed by sweeping all.

#include "base/result.h"
#include "fib/adjacencies.h"
#include "fib/forbidden.h"

namespace perch::fib {

// What the records were written from.
NextHop to_next_hop(Memory memory, Hop hop);
std::vector<NextHop> to_next_hops(Memory memory, Hop hops);

class Table {
 public:
  // One entry of an update allocates no more.
  static constexpr size_t kMaxEntryBytes = 64 << 10;

  Table(Arena& arena, RouteCacheWriter& cache, const Circuits& circuits)
      : account_(arena), cache_(cache), circuits_(circuits) {}
  Table(const Table&) = delete;

  // `has_room` is asked before each entry that may add to the table.
  Result<> apply(Time now, const Update& update, absl::FunctionRef<bool()> has_room);

  // Takes the place of `before`, if there is one, as the table that packets go by.
  void install(TableRecord& place, Table* before);
  void uninstall();

  // The config or a path's MTU has changed.
  void refresh();
  [[nodiscard]] size_t max_refresh_bytes() const {
    return kMaxEntryBytes + adjacencies_.size() * sizeof(Adjacency);
  }

  void begin_overlay();
  void remove_last_routes(Forbidden forbidden);
  void disable_next_hop(const NextHop& hop);
  void begin_sweep();
  void begin_freeing();

  // Goes through up to `budget` routes or other entries, and takes them off it.
  void sweep(size_t& budget);
  [[nodiscard]] bool is_sweeping() const {
    return reviewing_ != Reviewing::nothing || sweeping_ != Sweeping::nothing;
  }

  [[nodiscard]] std::vector<Neighbour> last_neighbours(const Neighbour& after, size_t limit) const {
    return adjacencies_.older_neighbours(generation_, after, limit);
  }

  [[nodiscard]] std::optional<Neighbour> find_neighbour(Vni circuit, const IpAddress& address) const {
    return adjacencies_.find_resolved(circuit, address);
  }

  [[nodiscard]] bool is_last_route(Ref group) const;
  // What remove_last_routes() has named, and sweep() may have yet to reach.
  [[nodiscard]] bool is_forbidden(Family family, const KeyPrefix& prefix, Ref group) const;
  [[nodiscard]] bool is_removing_pes() const {
    return forbidden_.has_pes && reviewing_ <= Reviewing::last_pes;
  }

  // As in Vrf.
  [[nodiscard]] Update read_last_entries(Time now, Bookmark& at);

  void overflow_into(Arena& behind) { account_.overflow_into(behind); }
  [[nodiscard]] size_t bytes() const { return account_.bytes(); }
  [[nodiscard]] size_t overflow_bytes() const { return account_.overflow_bytes(); }
  [[nodiscard]] size_t routes() const { return routes_; }

 private:
  enum class Sweeping : uint8_t { ipv4, ipv6, pes, neighbours, group_ids, nothing };
  enum class Reviewing : uint8_t { last_ipv4, last_ipv6, last_pes, deferred_ipv4, deferred_ipv6, nothing };

  using EntryVisitor = absl::FunctionRef<void(const KeyPrefix&, Ref)>;

  [[nodiscard]] bool is_installed() const { return record_ != &aside_; }
  void choose_usual_senders();
  void set_pe(Time now, const Pe& pe);
  void set_group(const Group& group);
  [[nodiscard]] bool set_route(const Route& route);
  void write_route(Family family, const KeyPrefix& prefix, Ref group);
  void write_pe(const KeyPrefix& address, Ref record);
  void remove_pe(const KeyPrefix& address) { write_pe(address, 0); }
  Hop add_hops(const std::vector<NextHop>& next_hops);
  void release_hops(Hop hops);
  void release_hops_of(const GroupRecord& group);
  void release_group(Ref ref);
  void set_gateways(const std::vector<Ipv4Address>& gateways);
  void mark_asbrs();
  void set_asbrs(const std::vector<Ipv4Address>& asbrs);
  bool visit_slice(Ref& root, KeyPrefix& position, size_t& budget, EntryVisitor visit);
  bool sweep_part(size_t& budget);
  bool sweep_group_ids(size_t& budget);

  // table_overlay.cc
  [[nodiscard]] bool is_overlaid() const { return oldest_kept_ != generation_; }
  [[nodiscard]] bool is_awaited(Hop hop) const;
  [[nodiscard]] bool outranks(Ref present, Ref group) const;
  [[nodiscard]] bool must_defer(Family family, const KeyPrefix& prefix, Ref group) const;
  void set_awaited(const Awaited& awaited);
  void write_or_defer(Family family, const KeyPrefix& prefix, Ref group);
  [[nodiscard]] bool drop_disabled_hops(Ref group);
  void review_from(Reviewing part);
  bool review_part(size_t& budget);

  // table_reading.cc; each returns whether it is done.
  bool read_last_neighbours(Bookmark& at, Update& page) const;
  bool read_last_pes(Time now, Bookmark& at, Update& page);
  bool read_last_routes(Family family, Bookmark& at, Update& page);

  Account account_;
  RouteCacheWriter& cache_;
  const Circuits& circuits_;
  Adjacencies adjacencies_{account_, circuits_};
  TableRecord aside_{};
  TableRecord* record_ = &aside_;  // or its customer's, while it is installed
  size_t routes_ = 0;
  std::vector<Ipv4Address> marked_asbrs_;  // see PeRecord::is_asbr

  uint32_t generation_ = 0;
  absl::btree_map<std::pair<uint32_t, GroupId>, Ref> groups_;  // by generation and id

  Sweeping sweeping_ = Sweeping::nothing;
  uint32_t oldest_kept_ = 0;  // generation
  KeyPrefix swept_to_;

  Awaited awaited_;
  Forbidden forbidden_;
  std::vector<NextHop> disabled_;                 // in order, until the last routes have been reviewed
  std::array<Ref, kFamilies.size()> deferred_{};  // tries like TableRecord::routes, which no packet goes by
  Reviewing reviewing_ = Reviewing::nothing;
  KeyPrefix reviewed_to_;
};

}  // namespace perch::fib
