#pragma once

// A border's routes, and who wants which of them.
//
// There is a table for each RD and family. A peer *subscribes* to each table that has a target it wants. A
// change of a route looks only at the subscribers that want it, so it costs the same however many peers there
// are.
//
// It is deterministic. What concerns many routes is only noted, and then done by sweep() and pull() a slice
// at a time.

#include <map>
#include <set>

#include "base/cost.h"
#include "bgp/afi_safi.h"
#include "border/subscription.h"

namespace perch::border {

// What a session's config and OPENs say of the routes that it is sent.
struct ExportRules {
  bgp::AfiSafiSet families;
  bool takes_long_lived_stale = false;  // RFC 9494, 4.3
  bool only_external = false;

  bool operator==(const ExportRules&) const = default;
};

struct RouteCounts {
  uint64_t received = 0;  // and stored, stale ones included
  uint64_t stale = 0;
  uint64_t advertised = 0;  // or about to be
};

// What the peers must hear of, since the last take_news().
struct RibNews {
  std::set<Ipv4Address> peers;  // that have updates now, or must be asked for their routes again
  std::vector<std::pair<Target, bool>> imports;  // that the first client has asked for, or the last given up
};

class Rib {
 public:
  // --- Peers

  void add_peer(Ipv4Address peer, bool is_client);
  // It must export nothing and want nothing. Its routes are flushed.
  void remove_peer(Ipv4Address peer);

  [[nodiscard]] size_t peer_count() const { return peers_.size(); }
  [[nodiscard]] bool has_peer(Ipv4Address peer) const { return peers_.contains(peer); }

  // These are counted: a target is wanted until it has been removed as often as it was added.
  void add_interest(Ipv4Address peer, Target target);
  void remove_interest(Ipv4Address peer, Target target);
  [[nodiscard]] std::vector<Target> imported_targets() const;  // that any client wants

  [[nodiscard]] std::vector<Target> interests(Ipv4Address peer) const;
  [[nodiscard]] std::set<Ipv4Address> peers_that_want(Target target) const;
  [[nodiscard]] std::vector<Target> targets_sent_by(Ipv4Address peer) const;

  // --- Routes in

  // A route for which there is no room is taken as withdrawn; see has_room().
  void announce(Ipv4Address peer, TableKey key, const Path& path, std::span<const Prefix> prefixes,
                bool external = false);
  void withdraw(Ipv4Address peer, TableKey key, std::span<const Prefix> prefixes);

  // As in routing::Table.
  void flush(Ipv4Address peer, Family family);
  void mark_stale(Ipv4Address peer, Family family);
  void flush_stale(Ipv4Address peer, Family family);
  void retain_stale(Ipv4Address peer, Family family);

  // Flushes the peer's stale routes in each table to which `other` sends routes too.
  void flush_stale_beside(Ipv4Address peer, Ipv4Address other);

  void flush_stale_with(Ipv4Address peer, Target target);
  // The next hops of the stale routes of those `senders`, which are in order, that a client is sent.
  [[nodiscard]] std::set<Ipv4Address> stale_next_hops(Ipv4Address client,
                                                      std::span<const Ipv4Address> senders) const;

  // Whether routes that are wanted, and that this peer has sent, were not kept; and whether they would be
  // now.
  [[nodiscard]] bool lacks_routes_of(Ipv4Address peer) const { return !peers_.at(peer).lacking.empty(); }
  [[nodiscard]] bool would_gain_by_refresh(Ipv4Address peer) const;
  [[nodiscard]] const std::set<Target>& lacking_targets(Ipv4Address peer) const {
    return peers_.at(peer).lacking;
  }
  // The peer is about to send all its routes again.
  void forget_discarded(Ipv4Address peer);

  [[nodiscard]] bool has_sweeps() const { return !sweeps_.empty(); }
  void sweep(Cost allowance);

  // --- Routes out (rib_export.cc)

  void start_export(Ipv4Address peer, ExportRules rules);  // or go on under other rules
  void stop_export(Ipv4Address peer);  // the session is down, so the peer holds nothing of ours
  void refresh(Ipv4Address peer, Family family);

  struct PullLimit {
    size_t prefixes = 0;
    size_t bytes = 0;
    Cost cost = 0;
  };

  // Appends UPDATEs until a limit is passed, which the peer is then taken to have. Returns their prefixes.
  size_t pull(Ipv4Address peer, PullLimit limit, Buffer& out);
  [[nodiscard]] bool has_updates(Ipv4Address peer) const { return !peers_.at(peer).to_send.empty(); }
  // Null if the peer is sent nothing of that table.
  [[nodiscard]] const Filter* filter_of(Ipv4Address peer, TableKey key) const;
  // It has not yet been sent every table that it asked for.
  [[nodiscard]] bool is_feeding(Ipv4Address peer) const { return !peers_.at(peer).feeding.empty(); }
  // The peer is feeding until it has been sent all that is pending for it now.
  void count_pending_as_feed(Ipv4Address peer);

  // ---

  RibNews take_news() { return std::exchange(news_, {}); }

  // In order, until the visitor returns false.
  void visit_tables(TableKey from, absl::FunctionRef<bool(TableKey, const RdTable&)> visitor) const;
  [[nodiscard]] RouteCounts counts(Ipv4Address peer) const;
  [[nodiscard]] uint64_t memory_bytes() const { return memory_bytes_; }
  // Routes that no client imports spare a refresh when one comes to. They are kept while the RIB is smaller
  // than `unimported_bytes`, from peers without RT constraint.
  void set_memory_limits(uint64_t bytes, uint64_t unimported_bytes) {
    memory_limit_ = bytes;
    unimported_limit_ = unimported_bytes;
  }
  [[nodiscard]] uint64_t routes() const { return routes_; }
  [[nodiscard]] Cost spent() const { return spent_; }  // by this copy
  void charge(Cost cost) { spent_ += cost; }           // for work that is done on its behalf

  // Frees a slice; true when little is left. Nothing but this and the destructor may be called afterwards.
  bool dismantle();

  template <class Archive>
  void fields(Archive& archive) {
    archive(tables_, peers_, targets_, discarding_, sweeps_, last_swept_, memory_bytes_, memory_limit_,
            unimported_limit_, routes_);
    if constexpr (Archive::kLoading) archive.require(is_consistent());
  }

 private:
  struct Table {
    RdTable routes;
    std::set<Target> targets;       // that any of its routes has had
    std::set<Ipv4Address> senders;  // that have sent any
    std::map<Ipv4Address, Subscription> subscribers;
    std::set<Ipv4Address> narrowing;  // those of them that may hold routes which they no longer want
    RecordNumber sweep_cursor = 0;
    uint64_t counted_routes = 0;
    uint64_t charged_bytes = 0;
  };

  struct Peer {
    bool is_client = false;
    bool has_rt_constraint = false;  // in its latest session
    std::map<Target, uint32_t> interests;
    std::set<TableKey> sourced;
    std::set<Target> discarded;  // of routes that were not kept, as no client imported them
    std::set<Target> lacking;    // of routes that were not kept, and are wanted

    std::optional<ExportRules> rules;  // while it is sent routes
    std::set<TableKey> subscribed;
    std::set<TableKey> to_send;
    std::set<TableKey> feeding;     // those of them that it has not caught up with since it asked for them
    std::set<TableKey> to_refresh;  // when it has
    TableKey last_sent;
  };

  struct TargetUse {
    std::set<TableKey> tables;
    std::set<Ipv4Address> peers;
    uint32_t clients = 0;  // among those
    uint64_t bytes = 0;    // of its tables
  };

  // rib.cc
  Table& find_or_add_table(TableKey key);
  void add_target(TableKey key, Table& table, Target target);
  void change(TableKey key, Table& table, const Source::Kind& kind, const Path* path, Bytes prefixes);
  void change(TableKey key, Table& table, const Source::Kind& kind, const Path* path,
              std::span<const Prefix> prefixes);
  void edit_sources(Ipv4Address peer, Family family, absl::FunctionRef<void(Source::Kind&)> edit);
  void sweep_table(TableKey key, Table& table);
  void settle(TableKey key, Table& table);
  [[nodiscard]] bool is_imported(const Targets& targets) const;
  [[nodiscard]] bool has_room(const Targets& targets, uint64_t share) const;
  [[nodiscard]] bool keeps_unimported(Ipv4Address peer) const;
  bool admit(const Source::Kind& kind);
  void on_first_import(Target target);
  void on_last_import(Target target);
  void note_discarded(Ipv4Address peer, const Targets& targets);
  void drop_if_unused(Target target);
  [[nodiscard]] bool is_consistent() const;

  // rib_export.cc
  Subscription* subscribe(Ipv4Address address, TableKey key, Table& table);
  void unsubscribe(Ipv4Address address, TableKey key);
  [[nodiscard]] static Filter empty_filter(Ipv4Address address, const Peer& peer);
  void review_subscriptions(Ipv4Address address, Target target);
  void begin_refresh(Ipv4Address address, TableKey key);
  void tell_subscribers(TableKey key, Table& table, RecordNumber old_end, const Targets& announced,
                        std::span<const BestChange> changes);
  void on_caught_up(Ipv4Address address, TableKey key, Table& table);

  std::map<TableKey, Table> tables_;
  std::map<Ipv4Address, Peer> peers_;
  std::map<Target, TargetUse> targets_;
  std::set<Ipv4Address> discarding_;  // the peers with discarded targets
  std::set<TableKey> sweeps_;
  TableKey last_swept_;
  uint64_t memory_bytes_ = 0;
  uint64_t memory_limit_ = UINT64_MAX >> 8;
  uint64_t unimported_limit_ = 0;
  uint64_t routes_ = 0;

  RibNews news_;  // empty between inputs
  Cost spent_ = 0;
};

// The member after `last`, going round. The set must not be empty.
template <class T>
T next_in_turn(const std::set<T>& set, T& last) {
  const auto next = set.upper_bound(last);
  return last = next == set.end() ? *set.begin() : *next;
}

}  // namespace perch::border
