#include "base/archive.h"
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
    in_ = Loader(chunk);
    while (!in_.empty() && !ended_) read_record();
    in_.require(in_.empty());
    add_waiting_routes();
    if (!in_.ok()) {
      ended_ = true;
      return fail("the copy of the table is malformed");
    }
    if (!ended_) return std::optional<Table>();
    Table table;
    std::swap(table.state_, table_);
    return std::optional(std::move(table));
  }

  bool dismantle() {
    ended_ = true;
    size_t budget = PrefixMap::kDismantleBudget;
    return table_->dismantle() &&
           std::ranges::all_of(backlogs_, [&](auto& named) { return named.second.dismantle(budget); });
  }

 private:
  Paths& paths() { return table_->paths; }

  void read_record() {
    const auto head = in_.get<uint64_t>();
    if ((head & 1) != 0) return read_item(head >> 2, (head & 2) != 0);
    switch (static_cast<Record>(std::min<uint64_t>(head >> 1, UINT8_MAX))) {
      case Record::source:
        return define(&Stream::read_source);
      case Record::attributes:
        return define(&Stream::read_attributes);
      case Record::edit:
        return define(&Stream::read_edit);
      case Record::path:
        return define(&Stream::read_path);
      case Record::list:
        return define(&Stream::read_list);
      case Record::select:
      case Record::select_early:
        selected_ = {in_.get<PeerId>(), head >> 1 == raw(Record::select_early)};
        return;
      case Record::gather:
        return gather_slice();
      case Record::feeds:
        return in_(feeds_);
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
  void define(Held<Id> (Stream::*read_value)()) {
    Name<Id>* reused = find<Id>(in_.get<uint64_t>());
    Held<Id> value = (this->*read_value)();
    in_.require(*value != Id{});
    if (!in_.ok()) return;
    if (reused == nullptr) return std::get<ReceivedNames<Id>>(names_).add(paths(), std::move(value).leak());
    add_waiting_routes();
    std::exchange(*reused, Name<Id>(paths(), std::move(value).leak())).forget(paths(), tallies_);
  }

  void forget(size_t count) {
    add_waiting_routes();
    std::apply([&](auto&... kind) { (kind.forget(paths(), tallies_, count), ...); }, names_);
  }

  // --- Definitions. Each gives nothing if it is malformed.

  Held<SourceId> read_source() {
    const auto source = in_.get<Source>();
    return is_well_formed(source) ? paths().intern(source) : Held<SourceId>();
  }

  // They are checked by the path that uses them.
  Held<AttributesId> read_attributes() { return paths().intern(PackedAttributes(in_.get<Bytes>())); }

  Held<EditId> read_edit() {
    auto edit = in_.get<Edit>();
    return in_.ok() ? paths().intern(std::move(edit)) : Held<EditId>();
  }

  Held<PathId> read_path() {
    const Path path{read_name<SourceId>(), read_name<AttributesId>(), read_name<EditId>(),
                    in_.get<Verdict>()};
    if (path.source == SourceId{} || path.received == AttributesId{}) return {};
    if (path.verdict.kind > Verdict::Kind::no_term_accepts) return {};
    const bool needs_peer = !path.verdict.accepted() && path.verdict.kind != Verdict::Kind::dead_next_hop;
    if (needs_peer && paths()[path.source].peer == kNoPeer) return {};
    return unpack(path.received) ? paths().intern(path, *unpacked_) : Held<PathId>();
  }

  // The paths of a list mostly have the same.
  bool unpack(AttributesId id) {
    if (paths().serial(id) == unpacked_serial_) return true;
    const bool sound = paths()[id].unpack(unpacked_.emplace());
    unpacked_serial_ = sound ? paths().serial(id) : 0;
    return sound;
  }

  Held<ListId> read_list() {
    PathList list{.max_paths = in_.get<uint8_t>()};
    for (auto count = in_.get<size_t>(); count > 0; --count) {
      const PathId path = read_name<PathId>();
      if (path == kNoPath) return {};
      if (!list.paths.empty() &&
          paths().source_of(path).name() <= paths().source_of(list.paths.back()).name()) {
        return {};
      }
      list.paths.push_back(path);
    }
    return list.paths.size() > 1 && list.max_paths > 0 ? paths().intern(std::move(list)) : Held<ListId>();
  }

  void read_prefix_list() {
    const auto source = in_.get<config::PrefixList>();
    if (!in_.ok()) return;
    const PrefixList list(source);
    prefix_lists_.emplace(list.digest(), list);
  }

  void read_policy() {
    Policy::Definition definition{.terms = in_.get<std::vector<config::Term>>()};
    for (const uint64_t digest : in_.get<std::vector<uint64_t>>()) {
      const auto list = prefix_lists_.find(digest);
      if (list == prefix_lists_.end()) return in_.require(false);
      definition.prefix_lists.push_back(list->second);
    }
    in_.require(std::ranges::all_of(definition.terms, [](const auto& term) { return is_well_formed(term); }));
    if (!in_.ok()) return;
    const Policy policy(std::move(definition));
    policies_.emplace(policy.digest(), policy);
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
    tallies_.add(paths(), old, prefix.family(), -1);
    paths().release(old);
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
    table_->load(in_, policies_);
    if (!in_.ok()) return;
    const bool had_old_policies = table_->has_old_policies;
    table_->count_policies();
    table_->has_old_policies = had_old_policies;

    // What we built must add up to what the sender has.
    in_.require(in_.get<uint64_t>() == table_->log.end());
    in_.require(in_.get<uint64_t>() == table_->entries.size());
    in_.require(in_.get<uint64_t>() == paths().memory_bytes());
    in_.require(table_->peers.size() <= raw(kNoPeer) && table_->max_paths > 0);
    for (const Peer& peer : table_->peers) in_.require(is_well_formed(peer, table_->log));
    for (const auto& route : table_->unwritten_routes) in_.require(is_well_formed(route));
    for (const Prefix& prefix : table_->local_prefixes) in_.require(prefix == prefix.network());
    in_.require(in_.ok() && tallies_agree() && hand_out_backlogs() && resume_feeds());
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
        table_->next_hops.count_paths(source, tally.received);
        table_->routes += tally.received;
        table_->count_next_hop(source.via, tally.received, tally.accepted);
      }
    }
    return std::ranges::equal(counted, table_->peers, {}, {}, &Peer::in);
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
  std::map<uint64_t, PrefixList> prefix_lists_;  // by digest
  Policies policies_;
  std::map<MapName, PrefixMap> backlogs_;  // until the ledger brings the peers
  Tallies tallies_;
  std::optional<Attributes> unpacked_;
  uint32_t unpacked_serial_ = 0;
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

}  // namespace perch::routing
