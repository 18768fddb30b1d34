#pragma once

// A border's routes, and who wants which of them.
//
// There is a table for each RD and family. A peer *subscribes* to each table that has a target it wants. A
// change of a route looks only at the subscribers that want it, so it costs the same however many peers there
// are.
//
// It is deterministic. What concerns many routes or many tables is only noted, and then done by sweep() and
// pull() a slice at a time. All that is large is paged, so a RIB is copied in constant time.

#include <map>
#include <set>

#include <boost/container/flat_set.hpp>

#include "base/cost.h"
#include "base/time.h"
#include "bgp/afi_safi.h"
#include "border/forecast.h"
#include "border/paged.h"
#include "border/subscription.h"
#include "routing/shared.h"

namespace perch::border {

// What a session's config and OPENs say of the routes that it is sent.
struct ExportRules {
  bgp::AfiSafiSet families;
  bool takes_long_lived_stale = false;  // RFC 9494, 4.3
  bool only_external = false;
  bool heeds_ages = false;  // so it is sent the routes that are kept inside, too; see aged_rds.h
  routing::Shared<Crossing>
      crossing;  // of an ASBR, which asks for every target and is sent those that this covers

  bool operator==(const ExportRules&) const = default;

  template <class Archive>
  void fields(Archive& archive) {
    archive(families, takes_long_lived_stale, only_external);
    archive.advisory(heeds_ages);
    archive(crossing);
  }
};

struct RouteCounts {
  uint64_t received = 0;  // and stored, stale ones included
  uint64_t stale = 0;
  uint64_t advertised = 0;  // as of each table's last turn at being sent

  bool operator==(const RouteCounts&) const = default;
};

// For sets that change at every turn, and so should allocate nothing.
using Addresses = boost::container::flat_set<Ipv4Address>;

// What the peers must hear of, since the last take_news().
struct RibNews {
  Addresses peers;  // that have updates now, or must be asked for their routes again
  std::vector<std::pair<Target, bool>> imports;  // that the first client has asked for, or the last given up

  // Stale routes that some peers are about to be sent withdrawals of.
  struct Dead {
    Ipv4Address sender;
    TableKey table;
    Targets targets;
    bool concerns_clients = false;
    bool concerns_outside = false;
  };
  std::vector<Dead> dead;

  [[nodiscard]] bool empty() const { return peers.empty() && imports.empty() && dead.empty(); }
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
  // This one is imported even if no client wants it.
  void watch(std::optional<Target> target);
  // As visit_tables(), those that have it.
  void visit_watched(TableKey from, absl::FunctionRef<bool(TableKey, const RdTable&)> visitor) const;
  [[nodiscard]] const PagedSet<Target>& imported_targets() const {
    return imported_;
  }  // that any client wants

  [[nodiscard]] std::vector<Target> interests(Ipv4Address peer) const;
  [[nodiscard]] PagedSet<Ipv4Address> peers_that_want(Target target) const;
  [[nodiscard]] std::vector<Target> targets_sent_by(Ipv4Address peer) const;
  [[nodiscard]] const PagedSet<TableKey>& tables_sent_by(Ipv4Address peer) const {
    return peers_.at(peer).sourced;
  }

  // --- Routes in

  // A route for which there is no room is taken as withdrawn; see has_room(). Those of a client's
  // recovery are *held* for the peers outside, and leave by pull_held() until that time.
  void announce(Ipv4Address peer, TableKey key, const Path& path, std::span<const Prefix> prefixes,
                bool external = false, std::optional<Time> held_until = {});
  void withdraw(Ipv4Address peer, TableKey key, std::span<const Prefix> prefixes);

  // Starts to fetch what announce() and withdraw() will read.
  void prefetch(const Forecast& forecast) const;

  // So much is yet to be done for the peer that no more of its messages should be read.
  [[nodiscard]] bool is_congested(Ipv4Address peer) const;

  // As in routing::Table.
  void flush(Ipv4Address peer, Family family);
  void mark_stale(Ipv4Address peer, Family family);
  void flush_stale(Ipv4Address peer, Family family);
  void retain_stale(Ipv4Address peer, Family family);

  // Flushes the peer's stale routes in each table to which `other` sends routes too.
  void flush_stale_beside(Ipv4Address peer, Ipv4Address other);

  void flush_stale_with(Ipv4Address peer, Target target);
  void flush_stale_in(Ipv4Address peer, config::RouteDistinguisher rd);
  // Each withdraws a client's stale routes from all other peers than those inside, or outside, the site.
  void keep_stale_inside(Ipv4Address client);
  void keep_stale_outside(Ipv4Address client);
  [[nodiscard]] bool may_keep_routes_inside(TableKey key) const;
  // The next hop and sender of the stale routes of those `senders`, which are in order, that a client is
  // sent. It reads a slice of the client's tables, and leaves `from` at the next, if there is one.
  std::set<std::pair<Ipv4Address, Ipv4Address>> stale_next_hops(Ipv4Address client,
                                                                std::span<const Ipv4Address> senders,
                                                                std::optional<TableKey>& from);

  // Whether routes that are wanted, and that this peer has sent, were not kept; and whether they would be
  // now.
  [[nodiscard]] bool lacks_routes_of(Ipv4Address peer) const { return !peers_.at(peer).lacking.empty(); }
  [[nodiscard]] bool would_gain_by_refresh(Ipv4Address peer) const;
  [[nodiscard]] const PagedSet<Target>& lacking_targets(Ipv4Address peer) const {
    return peers_.at(peer).lacking;
  }
  // Those of its routes that were not kept as nobody imported them, whether or not somebody does by now.
  [[nodiscard]] const PagedSet<Target>& discarded_targets(Ipv4Address peer) const {
    return peers_.at(peer).discarded;
  }
  // The peer is about to send all its routes again.
  void forget_discarded(Ipv4Address peer);

  [[nodiscard]] bool has_walks() const { return !walks_.empty(); }
  [[nodiscard]] bool has_sweeps() const { return !sweeps_.empty() || has_walks(); }
  [[nodiscard]] bool has_walks(Ipv4Address peer) const { return walks_.contains(peer); }
  void sweep(Cost allowance);

  // Indexes take in whole tables faster while they are open (prefix_index.h), and may open during `read`.
  // Once no table is coming, or without `may_open`, each call closes some.
  void read_routes(Time now, bool may_open, absl::FunctionRef<void()> read);
  [[nodiscard]] bool has_open_indexes() const { return !open_indexes_.empty(); }
  [[nodiscard]] bool is_closing_indexes() const { return has_open_indexes() && open_until_ == Time{}; }

  // --- Routes out (rib_export.cc)

  void start_export(Ipv4Address peer, ExportRules rules);  // or go on under other rules
  void stop_export(Ipv4Address peer);  // the session is down, so the peer holds nothing of ours
  void refresh(Ipv4Address peer, Family family);
  // The session is down, but the peer keeps all that it was sent. So it is still owed every withdrawal, and
  // its routes again, which are held until that time.
  void resend_held(Ipv4Address peer, Time until);

  struct PullLimit {
    size_t prefixes = 0;
    size_t bytes = 0;
    Cost cost = 0;
  };

  // Those whose withdrawals are held too, each until some time.
  using PacedTables = std::map<TableKey, Time>;

  // Appends UPDATEs until a limit is passed, which the peer is then taken to have. Returns their prefixes.
  size_t pull(Ipv4Address peer, PullLimit limit, Buffer& out, const PacedTables& paced = {});
  void hasten_withdrawals(Ipv4Address peer, TableKey key);  // of a table that is no longer paced
  [[nodiscard]] size_t queued_withdrawal_bytes(Ipv4Address peer, TableKey key) const;
  size_t pull_held(Time now, Ipv4Address peer, PullLimit limit, Buffer& out);
  [[nodiscard]] bool has_held_updates(Ipv4Address peer) const {
    return !peers_.at(peer).held.empty() && !narrowing_.contains(peer);
  }
  // A peer that exchanges one target for another waits, or it would briefly lose the routes that have both.
  [[nodiscard]] bool has_updates(Ipv4Address peer) const {
    return !peers_.at(peer).to_send.empty() && !narrowing_.contains(peer);
  }
  [[nodiscard]] size_t subscriptions(Ipv4Address peer) const { return peers_.at(peer).subscribed.size(); }
  // Null if the peer is sent nothing of that table.
  [[nodiscard]] const Filter* filter_of(Ipv4Address peer, TableKey key) const;
  // It has not yet been sent every table that it asked for.
  [[nodiscard]] bool is_feeding(Ipv4Address peer) const {
    return !peers_.at(peer).feeding.empty() || walks_.contains(peer);
  }
  [[nodiscard]] bool has_yet_to_withdraw(Ipv4Address peer, TableKey key) const;
  // The peer is feeding until it has been sent all that is pending for it now.
  void count_pending_as_feed(Ipv4Address peer);

  // ---

  [[nodiscard]] bool has_news() const { return !news_.empty(); }
  RibNews take_news() { return std::exchange(news_, {}); }

  // In order, until the visitor returns false.
  void visit_tables(TableKey from, absl::FunctionRef<bool(TableKey, const RdTable&)> visitor) const;
  [[nodiscard]] RouteCounts counts(Ipv4Address peer) const;
  [[nodiscard]] uint64_t memory_bytes() const { return memory_bytes_; }
  // Routes that no client imports spare a refresh when one comes to. They are kept while the RIB is smaller
  // than `unimported_bytes`.
  void set_memory_limits(uint64_t bytes, uint64_t unimported_bytes) {
    memory_limit_ = bytes;
    unimported_limit_ = unimported_bytes;
  }
  [[nodiscard]] uint64_t routes() const { return routes_; }
  [[nodiscard]] Cost spent() const { return spent_; }  // by this copy
  void charge(Cost cost) { spent_ += cost; }           // for work that is done on its behalf

  // The whole RIB, as every release reads it. That has no place for walks, so they are saved as done,
  // nor for tables that are held.
  template <class Archive>
  void fields(Archive& archive) {
    std::vector<TableKey> unused;
    if constexpr (Archive::kLoading) {
      common_fields(archive);
      archive.advisory(unused, watched_);
      archive.require(archive.ok() && finish_loading());
    } else {
      Rib walked = *this;
      walked.advance_walks(kUnlimited);
      walked.release_held();
      walked.close_indexes(kUnlimited);
      walked.common_fields(archive);
      archive.advisory(unused, watched_);
    }
  }

  // --- Copies in slices (pour.h, rib_copy.cc)

  auto parts() {
    return std::tie(tables_, targets_, peers_, sweeps_, walks_, narrowing_, counts_, imported_,
                    open_indexes_);
  }

  // Saves or loads a RIB that is only a slice of one, exactly as it is.
  struct AsSlice {
    Rib& rib;

    template <class Archive>
    void fields(Archive& archive) {
      archive(rib.walks_, rib.last_walker_, rib.narrowing_, rib.counts_, rib.imported_);
      rib.common_fields(archive);
      archive.advisory(rib.watched_);
      archive(rib.open_indexes_);
      archive.advisory(rib.open_until_);
    }
  };

  // Slices make a sound RIB if each fits those before it, and their open links add up to zero.
  [[nodiscard]] bool fits(const Rib& earlier) const;
  [[nodiscard]] uint64_t open_links() const;
  [[nodiscard]] const RdTable* routes_of(TableKey key) const;  // null if there is no such table

 private:
  static constexpr size_t kFewSubscribers = 8;

  struct Table {
    RdTable routes;
    PagedSet<Target> targets;       // that any of its routes has had
    PagedSet<Ipv4Address> senders;  // that have sent any
    // One that its peer does not list as `subscribed` is of a session that has ended, and awaits a walk.
    PagedMap<Ipv4Address, Subscription> subscribers;
    PagedSet<Ipv4Address> narrowing;  // those of them that may hold routes which they no longer want
    RecordNumber sweep_cursor = 0;
    uint64_t counted_routes = 0;
    uint64_t charged_bytes = 0;

    auto parts() { return std::tie(subscribers); }
    [[nodiscard]] Cost copy_cost() const {
      return (3 + routes.sources().size()) * kMicrosecond + charged_bytes / 8;
    }
  };

  struct Peer {
    bool is_client = false;
    bool has_rt_constraint = false;  // in its latest session
    PagedMap<Target, uint32_t> interests;
    PagedSet<TableKey> sourced;
    PagedSet<Target> discarded;  // of routes that were not kept, as no client imported them
    PagedSet<Target> lacking;    // of routes that were not kept, and are wanted

    std::optional<ExportRules> rules;  // while it is sent routes
    PagedSet<TableKey> subscribed;
    PagedSet<TableKey> to_send;
    PagedSet<TableKey> feeding;     // those of them that it has not caught up with since it asked for them
    PagedSet<TableKey> to_refresh;  // when it has
    TableKey last_sent;
    PagedMap<TableKey, Time> held;  // such a table is in `to_send` only for its withdrawals
    std::optional<TableKey> last_held;

    auto parts() {
      return std::tie(interests, sourced, discarded, lacking, subscribed, to_send, feeding, to_refresh, held);
    }
    [[nodiscard]] static Cost copy_cost() { return kMicrosecond; }
  };

  struct TargetUse {
    PagedSet<TableKey> tables;
    PagedSet<Ipv4Address> peers;
    uint32_t clients = 0;  // among those
    uint64_t bytes = 0;    // of its tables

    [[nodiscard]] uint64_t subscription_bytes() const {
      return tables.size() * peers.size() * Subscription::kBytes;
    }
    auto parts() { return std::tie(tables, peers); }
    [[nodiscard]] static Cost copy_cost() { return kMicrosecond / 2; }
  };

  enum class Task : uint8_t {
    flush,  // these six, for the peer's own routes
    mark_stale,
    flush_stale,
    retain_stale,
    flush_stale_beside,
    flush_stale_with,
    discard_unimported,
    review,  // these three, for its subscriptions
    refresh,
    unsubscribe,
    keep_stale_inside,  // these two, for its own routes again
    keep_stale_outside,
  };

  struct Walk {
    Task task{};
    PagedSet<TableKey> tables;           // that are left
    PagedMap<Target, uint32_t> targets;  // whose tables come after those
    std::optional<Family> family;        // if it is only for one
    Ipv4Address other;                   // of flush_stale_beside
    Target target{};                     // of flush_stale_with

    auto parts() { return std::tie(tables, targets); }
    [[nodiscard]] bool has_ended() const { return tables.empty() && targets.empty(); }
    void edit(Source::Kind& kind) const;
  };

  using Walks = PagedMap<uint64_t, Walk>;  // numbered in their order, with no gaps

  template <class Archive>
  void common_fields(Archive& archive) {
    archive(tables_, peers_, targets_, discarding_, sweeps_, last_swept_, memory_bytes_, memory_limit_,
            unimported_limit_, routes_);
  }

  // rib.cc
  Table& find_or_add_table(TableKey key);
  void add_target(TableKey key, Table& table, Target target);
  void remove_last_target(TableKey key, Table& table);
  void add_sender(TableKey key, Table& table, Ipv4Address address);
  void change(TableKey key, Table& table, const Source::Kind& kind, const Path* path, Bytes prefixes);
  void change(TableKey key, Table& table, const Source::Kind& kind, const Path* path,
              std::span<const Prefix> prefixes);
  void close_indexes(Cost allowance);
  void edit_routes(Table& table, absl::FunctionRef<void()> edit);
  void count_routes(const Tally& tally, int sign);
  void add_counts(Ipv4Address peer, const RouteCounts& more, int sign = 1);
  void sweep_table(TableKey key, Table& table);
  void sweep_record(TableKey key, Table& table);
  void charge_targets(Table& table);
  void settle(TableKey key, Table& table);
  [[nodiscard]] bool is_imported(const Targets& targets) const;
  [[nodiscard]] bool has_room(const Targets& targets, uint64_t share) const;
  [[nodiscard]] uint64_t free_bytes() const;
  [[nodiscard]] bool keeps_unimported() const { return memory_bytes_ < unimported_limit_; }
  std::vector<Prefix> admit_replacements(const Source::Kind& kind, TableKey key,
                                         std::span<const Prefix> prefixes);
  void on_first_import(Target target);
  void on_last_import(Ipv4Address client, Target target);
  void note_discarded(Ipv4Address peer, const Targets& targets);
  void drop_if_unused(Target target);

  // rib_walks.cc
  [[nodiscard]] PagedSet<TableKey> tables_with(Target target) const;
  void walk_routes(Ipv4Address peer, Task task, Family family);
  void add_walk(Ipv4Address peer, Walk walk);
  void advance_walks(Cost allowance);
  void take_step(Ipv4Address peer);
  void catch_up(Ipv4Address peer, TableKey key);
  void visit(Ipv4Address peer, Walk& walk, TableKey key);
  void discard_if_unimported(Source::Kind& kind);
  void note_if_dead(TableKey key, const Source::Kind& kind);
  [[nodiscard]] bool is_to_be_marked_stale(Ipv4Address peer, TableKey key) const;

  // rib_copy.cc
  bool finish_loading();

  // rib_export.cc
  Subscription* subscribe(Ipv4Address address, TableKey key, Table& table);
  void unsubscribe(Ipv4Address address, TableKey key);
  [[nodiscard]] static Filter empty_filter(Ipv4Address address, const Peer& peer);
  [[nodiscard]] static bool wants(const Peer& peer, Target target);
  [[nodiscard]] bool is_subscribed(Ipv4Address address, TableKey key) const;
  void drop_ended_subscription(Ipv4Address address, TableKey key, Table& table);
  void review_subscription(Ipv4Address address, TableKey key, Table& table);
  void refresh_subscription(Ipv4Address address, TableKey key);
  void begin_refresh(Ipv4Address address, TableKey key);
  static void begin_feed(Peer& peer, TableKey key);
  void tell_subscribers(TableKey key, Table& table, RecordNumber old_end, const Source::Kind& announced,
                        std::span<const BestChange> changes);
  using Concerned = absl::InlinedVector<Ipv4Address, 32>;
  [[nodiscard]] Concerned peers_concerned(const Table& table,
                                          std::span<const Source::Kind* const> kinds) const;
  void hold(TableKey key, const Table& table, Time until);
  void release_held();
  size_t take_turn(Ipv4Address address, TableKey key, PullLimit limit, Buffer& out);
  void on_caught_up(Ipv4Address address, TableKey key, Table& table);

  PagedMap<TableKey, Table> tables_;
  PagedMap<Ipv4Address, Peer> peers_;
  PagedMap<Target, TargetUse> targets_;
  PagedSet<Target> imported_;
  std::optional<Target> watched_;
  std::set<Ipv4Address> discarding_;           // the peers with discarded targets
  PagedMap<Ipv4Address, RouteCounts> counts_;  // these two outlast a peer that is removed
  PagedMap<Ipv4Address, Walks> walks_;
  Ipv4Address last_walker_;
  PagedSet<Ipv4Address> narrowing_;  // peers whose filters may pass targets that they no longer want
  PagedSet<TableKey> sweeps_;
  TableKey last_swept_;
  PagedSet<TableKey> open_indexes_;
  Time open_until_{};
  uint64_t memory_bytes_ = 0;
  uint64_t memory_limit_ = UINT64_MAX >> 8;
  uint64_t unimported_limit_ = 0;
  uint64_t routes_ = 0;

  std::optional<Time> reading_at_;  // during read_routes(), if indexes may open
  RibNews news_;                    // empty between inputs
  Cost spent_ = 0;
};

// The member after `last`, going round. The set must not be empty.
template <class T>
T next_in_turn(const auto& set, T& last) {
  const auto next = set.upper_bound(last);
  return last = next == set.end() ? *set.begin() : *next;
}

}  // namespace perch::border
