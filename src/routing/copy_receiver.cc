#include <boost/container/static_vector.hpp>

#include "base/tagged_archive.h"
#include "routing/backlog.h"
#include "routing/copy.h"
#include "routing/copy_format.h"
#include "routing/received_names.h"
#include "routing/stretches.h"

namespace perch::routing {
namespace {

// Counters that never get this far must not be made to wrap.
constexpr uint64_t kMostChanges = uint64_t{1} << 62;
constexpr uint32_t kMostGenerations = 1u << 31;

// Routes wait a little while their names are fetched into the cache, but never past the release of a name.
struct WaitingRoute {
  Prefix prefix;
  Name<PathId>* path = nullptr;
  Name<ListId>* list = nullptr;
};
constexpr size_t kMostWaiting = 32;

// Definitions as they are read, with names for what they point to, and then with those resolved.

struct AttributesRecord {
  uint64_t reused = 0;
  PackedAttributes attributes;
};

struct PathRecord {
  uint64_t reused = 0;
  const Name<AttributesId>* received = nullptr;
  Path path;
};

struct ListRecord {
  uint64_t reused = 0;
  absl::InlinedVector<const Name<PathId>*, 4> parts;
  PathList list;
};

bool is_well_formed(const Source& source) {
  const bool is_local = source.protocol <= Protocol::static_route;
  return source.protocol <= Protocol::ibgp && is_local == (source.peer == kNoPeer) &&
         source.via.next_hop.kind <= NextHop::Kind::backbone;
}

bool is_well_formed(const LocalRoutes::value_type& route) {
  const auto& [prefix, sources] = route;
  const auto is_local = [](const Source& source) { return source.peer == kNoPeer && is_well_formed(source); };
  return prefix == prefix.network() && std::ranges::all_of(sources, is_local) &&
         std::ranges::adjacent_find(sources, std::greater_equal(), &Source::name) == sources.end();
}

bool is_well_formed(const config::Term& term) { return term.action <= config::Action::next; }

bool is_well_formed(const Inbound& in) {
  return in.flush_below <= in.generation && in.tag_below <= in.generation && in.generation < kMostGenerations;
}

bool is_well_formed(const Peer& peer, const ChangeLog& log) {
  const Outbound& out = peer.out;
  return (peer.protocol == Protocol::ebgp || peer.protocol == Protocol::ibgp) &&
         is_well_formed(peer.in.ipv4) && is_well_formed(peer.in.ipv6) && is_well_formed(out) &&
         (!out.active() || (log.begin() <= out.cursor && out.cursor <= log.end()));
}

}  // namespace

class TableReceiver::Stream {
 public:
  Result<std::optional<Table>> add(Bytes chunk) {
    if (ended_) return fail("the copy of the table has already ended");
    if (const auto read = read_chunk(chunk); !read) return read.error();
    if (!ended_) return std::optional<Table>();
    Table table;
    std::swap(table.state_, table_);
    return std::optional(std::move(table));
  }

  // The table is lent to the stream, which leaves it as a whole copy would.
  Result<> apply_changes(Bytes changes, Table& table, Policies& policies) {
    PERCH_CHECK(table.state_->copies.empty());
    std::swap(table.state_, table_);
    kept_policies_ = &policies;
    take_back_backlogs();
    const Result<> read = read_chunk(changes);
    std::swap(table.state_, table_);
    return read && !ended_ ? fail("the changes of the table are cut short") : read;
  }

  bool dismantle() {
    ended_ = true;
    size_t budget = PrefixMap::kDismantleBudget;
    return table_->dismantle() &&
           std::ranges::all_of(backlogs_, [&](auto& named) { return named.second.dismantle(budget); });
  }

 private:
  Paths& paths() { return table_->paths; }

  [[nodiscard]] bool has_only_changes() const { return kept_policies_ != nullptr; }

  Result<> read_chunk(Bytes chunk) {
    in_ = Loader(chunk);
    while (!in_.empty() && !ended_) read_record();
    in_.require(in_.empty());
    add_waiting_routes();
    if (in_.ok()) return Ok{};
    ended_ = true;
    if (refusal_) return fail("the copy of the table is refused: {}", to_string(*refusal_));
    return fail("the copy of the table is malformed");
  }

  template <class T>
  T read_tagged() {
    TaggedLoader loader(in_.get<Bytes>());
    T value = loader.get<T>();
    finish(loader);
    return value;
  }

  void finish(TaggedLoader& loader) {
    if (!in_.ok() || loader.finish()) return;
    refusal_ = loader.refusal();
    in_.require(false);
  }

  void read_record() {
    const auto head = in_.get<uint64_t>();
    if ((head & 1) != 0) return read_item(head >> 2, (head & 2) != 0);
    switch (static_cast<Record>(std::min<uint64_t>(head >> 1, UINT8_MAX))) {
      case Record::source:
        return read_source();
      case Record::attributes:
        return read_run<AttributesRecord>(head);
      case Record::edit:
        return read_edit();
      case Record::path:
        return read_run<PathRecord>(head);
      case Record::list:
        return read_run<ListRecord>(head);
      case Record::select:
      case Record::select_early:
        selected_ = {in_.get<PeerId>(), head >> 1 == raw(Record::select_early)};
        return;
      case Record::gather:
        return gather_slice();
      case Record::feeds:
        feeds_ = read_tagged<FeedsRecord>();
        return;
      case Record::log_begin:
        return table_->log.skip_to(paths(), std::min(in_.get<uint64_t>(), kMostChanges));
      case Record::change:
        return read_change();
      case Record::forget:
        return forget(in_.get<uint32_t>());
      case Record::prefix_list:
        return read_prefix_list();
      case Record::policy:
        return read_policy();
      case Record::ledger:
        return read_ledger();
    }
    in_.require(false);
  }

  // --- Names

  // Nothing if the distance is zero, and also, with the input failed, if it names nothing.
  template <class Id>
  Name<Id>* find(uint64_t distance) {
    Name<Id>* name = std::get<ReceivedNames<Id>>(names_).at(distance);
    in_.require(name != nullptr || distance == 0);
    return name;
  }

  template <class Id>
  Id named(uint64_t distance) {
    const Name<Id>* name = find<Id>(distance);
    return name != nullptr ? name->id() : Id{};
  }

  template <class Id>
  Id read_name() {
    return named<Id>(in_.get<uint64_t>());
  }

  template <class Id>
  void define(uint64_t reused, Held<Id> value, const auto&... more) {
    Name<Id>* old = find<Id>(reused);
    in_.require(*value != Id{});
    if (!in_.ok()) return;
    const Name<Id> name(paths(), std::move(value).leak(), more...);
    if (old == nullptr) return std::get<ReceivedNames<Id>>(names_).add(name);
    add_waiting_routes();
    std::exchange(*old, name).forget(paths(), tallies_);
  }

  void forget(size_t count) {
    add_waiting_routes();
    std::apply([&](auto&... kind) { (kind.forget(paths(), tallies_, count), ...); }, names_);
  }

  // --- Definitions

  void read_source() {
    const auto reused = in_.get<uint64_t>();
    const auto source = read_tagged<Source>();
    define(reused, is_well_formed(source) ? paths().intern(source) : Held<SourceId>());
  }

  void read_edit() {
    const auto reused = in_.get<uint64_t>();
    auto edit = read_tagged<Edit>();
    if (in_.ok()) define(reused, paths().intern(std::move(edit)));
  }

  // Each definition waits for memory twice: for the names in it, and for the pool's index. Those of one kind
  // come in long runs and never point to each other, so several wait side by side.
  template <class Definition>
  void read_run(uint64_t head) {
    boost::container::static_vector<Definition, kMostWaiting> run;
    do {
      run.emplace_back().reused = in_.in().varint();
      read(run.back());
    } while (in_.ok() && run.size() < run.capacity() && skip_if_next(head));
    if (!in_.ok()) return;
    for (Definition& definition : run) resolve(definition);
    for (Definition& definition : run) add(definition);
  }

  bool skip_if_next(uint64_t head) {
    Reader rest = in_.in();
    if (rest.empty() || rest.varint() != head) return false;
    in_.in() = rest;
    return true;
  }

  void read(AttributesRecord& record) { record.attributes = PackedAttributes(in_.get<Bytes>()); }
  void resolve(AttributesRecord& record) { paths().prefetch_index<AttributesId>(record.attributes); }
  void add(AttributesRecord& record) {
    Attributes unpacked;
    in_.require(record.attributes.unpack(unpacked));
    define(record.reused, paths().intern(std::move(record.attributes)), merit_of(unpacked));
  }

  void read(PathRecord& record) {
    Path& path = record.path;
    path.source = read_name<SourceId>();
    record.received = find<AttributesId>(in_.get<uint64_t>());
    prefetch_line(record.received);
    path.edit = read_name<EditId>();
    in_(path.verdict);
    const bool needs_peer = !path.verdict.accepted() && !path.verdict.has_dead_next_hop();
    in_.require(path.source != SourceId{} && record.received != nullptr &&
                path.verdict.kind <= Verdict::Kind::no_term_accepts &&
                path.verdict.validity <= config::Validity::invalid &&
                (!needs_peer || paths()[path.source].peer != kNoPeer));
  }
  void resolve(PathRecord& record) {
    record.path.received = record.received->id();
    paths().prefetch(record.path.received);
    paths().prefetch_index<PathId>(record.path);
  }
  void add(PathRecord& record) {
    define(record.reused, paths().intern(record.path, record.received->merit()));
  }

  void read(ListRecord& record) {
    in_(record.list.max_paths);
    for (auto count = in_.get<size_t>(); count > 0 && in_.ok(); --count) {
      prefetch_line(record.parts.emplace_back(find<PathId>(in_.get<uint64_t>())));
      in_.require(record.parts.back() != nullptr);
    }
    in_.require(record.parts.size() > 1 && record.list.max_paths > 0);
  }
  void resolve(ListRecord& record) {
    for (const Name<PathId>* part : record.parts)
      paths().prefetch(record.list.paths.emplace_back(part->id()));
    paths().prefetch_index<ListId>(record.list);
  }
  void add(ListRecord& record) {
    const auto name_of = [this](PathId path) { return paths().source_of(path).name(); };
    const PathIds& parts = record.list.paths;
    in_.require(std::ranges::adjacent_find(parts, std::greater_equal(), name_of) == parts.end());
    if (in_.ok()) define(record.reused, paths().intern(std::move(record.list)));
  }

  void read_prefix_list() {
    const auto digest = in_.get<uint64_t>();
    const auto source = read_tagged<config::PrefixList>();
    if (in_.ok()) prefix_lists_.emplace(digest, PrefixList(source));
  }

  void read_policy() {
    const auto senders_digest = in_.get<uint64_t>();
    Policy::Definition definition{.terms = read_tagged<std::vector<config::Term>>()};
    for (const uint64_t digest : in_.get<std::vector<uint64_t>>()) {
      const auto list = prefix_lists_.find(digest);
      if (list == prefix_lists_.end()) return in_.require(false);
      definition.prefix_lists.push_back(list->second);
    }
    in_.require(std::ranges::all_of(definition.terms, [](const auto& term) { return is_well_formed(term); }));
    if (in_.ok()) policies_.emplace(senders_digest, Policy(std::move(definition)));
  }

  // --- The maps and the log

  void read_item(uint64_t name, bool flag) {
    in_.require(!selected_.early || name == 0);
    if (selected_ != kRoutes) {
      Prefix prefix;
      codec_.read(in_.in(), prefix);
      return set_backlog(prefix, flag ? backlog_value(named<PathId>(name)) : 0);
    }
    WaitingRoute& route = waiting_.emplace_back();
    codec_.read(in_.in(), route.prefix);
    if (flag) {
      route.list = find<ListId>(name);
      prefetch_line(route.list);
    } else {
      route.path = find<PathId>(name);
      prefetch_line(route.path);
    }
    if (waiting_.size() == kMostWaiting) add_waiting_routes();
  }

  void add_waiting_routes() {
    for (const auto& [prefix, path, list] : waiting_) {
      set_route(prefix, list != nullptr   ? list->use(paths(), tallies_, prefix.family())
                        : path != nullptr ? path->use(paths(), tallies_, prefix.family())
                                          : Entry());
    }
    waiting_.clear();
  }

  static uint64_t exchange(PrefixMap& map, const Prefix& prefix, uint64_t value) {
    const uint64_t old = std::exchange(map.insert(prefix), value);
    if (value == 0) map.erase(prefix);
    return old;
  }

  void set_route(const Prefix& prefix, Entry entry) {
    const Entry old(exchange(table_->entries, prefix, entry.bits()));
    FeedOrder& order = table_->feeds.order;
    if (order.next() != Prefix{})
      order.on_change(paths(), prefix, paths().offer_of(old), paths().offer_of(entry));
    if (has_only_changes()) [[unlikely]] {
      count_entry(entry, +1);
      count_entry(old, -1);
    }
    tallies_.add(paths(), old, prefix.family(), -1);
    paths().release(old);
  }

  // A whole copy is counted at its end instead, by its tallies.
  void count_entry(Entry entry, int sign) {
    paths().for_each_path(entry, [&](PathId path) {
      count_paths(paths().source_of(path), sign, paths()[path].verdict.accepted() ? sign : 0);
    });
  }

  void count_paths(const Source& source, int64_t received, int64_t accepted) {
    if (source.peer == kNoPeer) return;
    table_->next_hops.count_paths(source, received);
    table_->routes += received;
    if (table_->count_next_hop(source.via, received, accepted))
      table_->known_pes.withdraw(source.via.next_hop.address.v4());
  }

  void set_backlog(const Prefix& prefix, uint64_t value) {
    paths().retain(backlog_path(value));
    const PathId old = backlog_path(exchange(backlogs_[selected_], prefix, value));
    table_->pinned_by_backlogs += paths().pinned_bytes(backlog_path(value));
    table_->pinned_by_backlogs -= paths().pinned_bytes(old);
    paths().release(old);
  }

  void gather_slice() {
    add_waiting_routes();
    FeedOrder& order = table_->feeds.order;
    if (order.next())
      order.add(paths(), table_->entries.read(*order.next(), std::nullopt, FeedOrder::kSlice));
  }

  void read_change() {
    Change change{read_name<PathId>(), read_name<PathId>()};
    in_(change.family, change.prefixes);
    in_.require(change.family == Family::ipv4 || change.family == Family::ipv6);
    Reader prefixes(change.prefixes);
    for (; in_.ok() && !prefixes.empty() && change.count < Change::kMostPrefixes; ++change.count) {
      const uint8_t length = prefixes.u8();
      if (length > address_bits(change.family)) return in_.require(false);
      const Prefix prefix{IpAddress::from(change.family, prefixes.take(leading_bytes(length))), length};
      in_.require(prefix == prefix.network());
      change.shortest = std::min(change.shortest, length);
    }
    in_.require(prefixes.ok() && prefixes.empty() && change.count > 0);
    if (in_.ok()) table_->log.push(paths(), std::move(change));
  }

  // --- The last step

  void read_ledger() {
    ended_ = true;
    forget(SIZE_MAX);
    if (has_only_changes() && !policies_.empty()) *kept_policies_ = policies_;
    TaggedLoader ledger(in_.get<Bytes>());
    table_->load(ledger, has_only_changes() ? *kept_policies_ : policies_);
    finish(ledger);
    if (!in_.ok()) return;
    const bool had_old_policies = table_->has_old_policies;
    table_->count_policies();
    table_->has_old_policies = had_old_policies;

    // What we built must add up to what the sender has.
    in_.require(in_.get<uint64_t>() == table_->log.end());
    in_.require(in_.get<uint64_t>() == table_->entries.size());
    in_.require(table_->peers.size() <= raw(kNoPeer) && table_->max_paths > 0);
    for (const Peer& peer : table_->peers) in_.require(is_well_formed(peer, table_->log));
    for (const auto& route : table_->unwritten_routes) in_.require(is_well_formed(route));
    for (const Prefix& prefix : table_->local_prefixes) in_.require(prefix == prefix.network());
    in_.require(in_.ok() && (has_only_changes() ? totals_agree() : tallies_agree()));
    in_.require(in_.ok() && hand_out_backlogs() && resume_feeds());
  }

  bool totals_agree() {
    // A ledger must not be able to hide a PE that has routes.
    for (const auto& [address, pe] : table_->remote_pes) {
      if (pe.accepted_paths != 0) table_->known_pes.add(address);
    }
    uint64_t routes = 0;
    for (const Peer& peer : table_->peers) routes += uint64_t{peer.in.ipv4.held()} + peer.in.ipv6.held();
    return routes == table_->routes;
  }

  bool tallies_agree() {
    std::vector<ByFamily<Inbound>> counted;
    for (const Peer& peer : table_->peers) {
      ByFamily<Inbound>& in = counted.emplace_back(peer.in);
      for (const Family family : kFamilies) in[family].current = in[family].stale = in[family].flushed = {};
    }
    const auto& tallies = tallies_.by_source();
    for (uint32_t id = 0; id < tallies.size(); ++id) {
      if (tallies[id] == ByFamily<Tally>()) continue;
      const Source& source = paths()[SourceId{id}];
      if (source.peer == kNoPeer) continue;
      if (raw(source.peer) >= counted.size()) return false;
      for (const Family family : kFamilies) {
        const Tally tally = tallies[id][family];
        Inbound& in = counted[raw(source.peer)][family];
        if (tally.received > 0 && source.generation > in.generation) return false;
        in.tally_of(source.generation).add(tally);
        count_paths(source, tally.received, tally.accepted);
      }
    }
    return std::ranges::equal(counted, table_->peers, {}, {}, &Peer::in);
  }

  void take_back_backlogs() {
    for (size_t index = 0; index < table_->peers.size(); ++index) {
      PrefixMap& backlog = table_->peers[index].backlog;
      if (!backlog.empty()) backlogs_[{PeerId(index)}] = std::exchange(backlog, {});
    }
    for (auto& [peer, feed] : table_->feeds.of) backlogs_[{peer, true}] = std::move(feed.early);
    table_->feeds.of.clear();
    table_->backlogs = table_->backlog_bytes = 0;
  }

  bool hand_out_backlogs() {
    for (auto& [name, map] : backlogs_) {
      if (raw(name.peer) >= table_->peers.size()) return false;
      if (map.empty()) continue;
      table_->backlogs += map.size();
      table_->backlog_bytes += map.allocated_bytes();
      (name.early ? table_->feeds.of[name.peer].early : table_->peer(name.peer).backlog) = std::move(map);
    }
    return true;
  }

  bool resume_feeds() {
    Feeds& feeds = table_->feeds;
    for (const auto& [peer, next] : feeds_.feeding) {
      if (raw(peer) >= table_->peers.size() || !table_->peer(peer).out.active()) return false;
      if (next.bucket > FeedOrder::kBuckets) return false;
      begin_feed(*table_, peer).next = next;
    }
    feeds.gathered = feeds_.gathered;
    feeds.steps_to_shed = feeds_.steps_to_shed;
    if (feeds_.feeding.empty()) feeds.order = {};
    while (feeds.order.next() && (!feeds.gathered || *feeds.order.next() < *feeds.gathered)) gather_slice();
    return true;
  }

  std::unique_ptr<TableState> table_ = std::make_unique<TableState>();
  FeedsRecord feeds_;
  std::map<uint64_t, PrefixList> prefix_lists_;  // by their digests in the sender's build
  Policies policies_;                            // likewise
  Policies* kept_policies_ = nullptr;            // from one set of changes to the next
  std::optional<TaggedLoader::Refusal> refusal_;
  std::map<MapName, PrefixMap> backlogs_;  // until the ledger brings the peers
  Tallies tallies_;
  NamesOfEachKind<ReceivedNames> names_;
  std::vector<WaitingRoute> waiting_;
  PrefixCodec codec_;
  MapName selected_ = kRoutes;
  Loader in_{Bytes()};
  bool ended_ = false;
};

TableReceiver::TableReceiver() : stream_(std::make_unique<Stream>()) {}
TableReceiver::~TableReceiver() = default;

Result<std::optional<Table>> TableReceiver::add(Bytes chunk) { return stream_->add(chunk); }

bool TableReceiver::dismantle() { return stream_->dismantle(); }

Result<> TableUpdater::apply(Bytes changes, Table& copy) {
  return TableReceiver::Stream().apply_changes(changes, copy, policies_);
}

}  // namespace perch::routing
