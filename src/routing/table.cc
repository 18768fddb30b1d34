#include "routing/table.h"

#include <set>

#include "routing/backlog.h"
#include "routing/exporter.h"
#include "routing/importer.h"
#include "routing/local_routes.h"
#include "routing/origin_validation.h"
#include "routing/revision.h"
#include "routing/route_writer.h"
#include "routing/stretches.h"
#include "routing/upkeep.h"
#include "routing/vpn_space.h"

namespace perch::routing {
namespace {

// Near what each takes; see Paths for the rest.
constexpr ByFamily<uint64_t> kPrefixBytes{16, 40};
constexpr uint64_t kBacklogBytes = 24;
constexpr uint64_t kPeerBytes = 320;

constexpr uint64_t kMostUnreadChanges = 512;

bool is_vacant(const Peer& peer) {
  return !peer.configured && peer.in.ipv4.held() == 0 && peer.in.ipv6.held() == 0 && peer.backlog.empty();
}

bool has_updates(const TableState& table, const Peer& peer) {
  return peer.out.active() &&
         (peer.out.cursor < table.log.end() || peer.out.sweeping() || peer.feeding || !peer.backlog.empty());
}

// The prefixes of an UPDATE lie all over the trie. This way their cache misses overlap.
void prefetch_all(const TableState& table, std::span<const Prefix> prefixes) {
  for (const Prefix& prefix : prefixes.first(std::min<size_t>(prefixes.size(), 32)))
    table.entries.prefetch(prefix);
}

// Returns how many it took.
size_t take_within(TableState& table, Cost until, std::span<const Prefix> prefixes, auto&& take) {
  size_t taken = 0;
  while (taken < prefixes.size() && (taken == 0 || table.spent < until)) take(prefixes[taken++]);
  return taken;
}

void put(TableState& table, RouteWriter& writer, const Prefix& prefix, PathName name, PathId path) {
  table.border_pair.has(name.peer) ? table.border_pair.put(table, writer, prefix, name, path)
                                   : writer.put(prefix, name, path);
}

void free_what_was_read(TableState& table) {
  trim_log(table);
  if (std::ranges::none_of(table.peers, [&](const Peer& peer) { return has_updates(table, peer); })) {
    table.renderings.clear();
  }
}

// A router's routes make nobody a partner. A failover begins with a flush of those.
bool flushes_a_reflector(const TableState& table) {
  return std::ranges::any_of(table.peers, [](const Peer& peer) {
    return peer.protocol != Protocol::ebgp &&
           peer.in.ipv4.flushed.received + peer.in.ipv6.flushed.received > 0;
  });
}

bool admit_same_partners(const ImportRules& a, const ImportRules& b) {
  return a.targets == b.targets && a.tenancy == b.tenancy && a.policy == b.policy && a.asbrs == b.asbrs &&
         a.sandbox_pools == b.sandbox_pools;
}

}  // namespace

Table::Table() : state_(std::make_unique<TableState>()) { state_->has_present_offers = true; }
Table::Table(Table&&) noexcept = default;
Table& Table::operator=(Table&&) noexcept = default;
Table::~Table() = default;

void Table::configure(const config::Customer& customer) {
  const std::vector<PrefixList> lists(customer.prefix_lists.begin(), customer.prefix_lists.end());
  const PrefixListsByName lists_by_name = index_by_name(lists);
  decltype(state_->policies) policies;
  for (const config::Policy& policy : customer.policies) {
    policies.emplace_back(policy.name, Policy(Policy::Definition::of(policy, lists_by_name)));
  }
  state_->policies = std::move(policies);
  state_->count_policies();
  state_->untidy |= state_->has_old_policies;
  state_->peers.reserve(customer.neighbours.size() + 2);  // and the reflectors

  const uint8_t max_paths = std::max<uint8_t>(customer.max_paths, 1);
  if (std::exchange(state_->max_paths, max_paths) != max_paths && !state_->entries.empty()) {
    request_revisit(*state_);
  }
  // Their next hops follow the static routes.
  if (std::ranges::any_of(customer.neighbours, &config::Neighbour::multihop) && state_->routes > 0)
    request_revisit(*state_);
  state_->laps_owed = state_->revision_laps = kLapsToBeSure;  // for the flushes that this config will ask for
  set_local_routes(*state_, customer);
}

void Table::darken(Vni circuit) {
  std::vector<Vni>& dark = state_->dark_circuits;
  const auto place = std::ranges::lower_bound(dark, circuit);
  if (is_taking_away() && (place == dark.end() || *place != circuit)) dark.insert(place, circuit);
}

bool Table::is_dark(Vni circuit) const { return std::ranges::binary_search(state_->dark_circuits, circuit); }

bool Table::is_taking_away() const { return routing::is_taking_away(*state_); }

bool Table::awaits_revision(PeerId peer) const {
  return is_taking_away() && !state_->peer(peer).out.has_begun();
}

Policy Table::policy(std::string_view name) const {
  for (const auto& [known, policy] : state_->policies) {
    if (known == name) return policy;
  }
  return {};
}

PeerId Table::add_peer(const IpAddress& address, Protocol protocol, ImportRules rules) {
  std::vector<Peer>& peers = state_->peers;
  const size_t index = std::ranges::find_if(peers, is_vacant) - peers.begin();
  PERCH_CHECK(index < raw(kNoPeer));
  if (index == peers.size()) peers.emplace_back();
  if (protocol == Protocol::ibgp) revoke_former_pes(*state_, rules);
  peers[index] = {
      .configured = true, .protocol = protocol, .address = address, .rules = state_->share(std::move(rules))};
  return PeerId(index);
}

void Table::remove_peer(PeerId peer) {
  stop_export(peer);
  for (const Family family : kFamilies) flush(peer, family);
  state_->peer(peer).configured = false;
  state_->peer(peer).rules = {};
}

bool Table::has_peer(PeerId peer) const {
  return raw(peer) < state_->peers.size() && state_->peer(peer).configured;
}

PeerCounts Table::counts(PeerId id, Family family) const {
  const Peer& peer = state_->peer(id);
  const Inbound& in = peer.in[family];
  return {.received = in.current.received + in.stale.received,
          .accepted = in.current.accepted + in.stale.accepted,
          .stale = in.stale.received,
          .advertised = peer.out.advertised[family]};
}

uint32_t Table::flushed_routes(PeerId id) const {
  const Peer& peer = state_->peer(id);
  return peer.in.ipv4.flushed.received + peer.in.ipv6.flushed.received;
}

void Table::note_lost_peer_of(PeerId border) { state_->border_pair.note_lost_peer(border); }

Time Table::ping_at() const { return state_->border_pair.ping_at(); }
std::vector<Ipv4Address> Table::take_pes_to_ping(Time now) {
  return state_->border_pair.take_pes_to_ping(now);
}
bool Table::pings(Ipv4Address pe) const { return state_->border_pair.pings(pe); }
void Table::note_answer_of(Time now, Ipv4Address pe) { state_->border_pair.note_answer(now, pe); }

bool Table::outvote_stale(PeerId peer) { return state_->border_pair.outvote_stale(peer); }

Time Table::review_borders(Time now, std::array<PeerId, 2> peers) {
  state_->border_pair.review(*state_, now, peers);
  return state_->border_pair.deadline();
}

size_t Table::announce(PeerId id, const Via& via, const Attributes& attributes,
                       std::span<const Prefix> prefixes, Cost allowance) {
  if (prefixes.empty()) return 0;
  const Cost until = state_->spent + allowance;
  if (discards(id, via, attributes)) return withdraw(id, via.rd, prefixes, allowance);

  prefetch_all(*state_, prefixes);
  const Family family = prefixes.front().family();
  const Peer& peer = state_->peer(id);
  Paths& paths = state_->paths;
  Source from{.peer = id,
              .protocol = peer.protocol,
              .peer_address = peer.address,
              .generation = peer.in[family].generation,
              .via = via};
  resolve_indirect(*state_, from.via);
  const Held<SourceId> source = paths.intern(from);
  const Held<AttributesId> received = paths.intern(PackedAttributes(attributes));

  for (CopyProgress* copy : state_->copies) copy->note_attributes(paths[*received].bytes().size());

  OriginCheck origin(*state_, id, attributes);
  std::array<std::optional<Importer>, raw(config::Validity::invalid) + 2> importers;  // by validity
  std::optional<RouteWriter> writer(std::in_place, *state_);
  const size_t taken = take_within(*state_, until, prefixes, [&](const Prefix& prefix) {
    const auto validity = origin.validity_of(prefix);
    std::optional<Importer>& importer = importers[validity ? raw(*validity) + 1 : 0];
    if (!importer) importer.emplace(*state_, *peer.rules, family, *source, *received, attributes, validity);
    const bool is_specific = via.next_hop.is_internet && prefix.length != 0;
    state_->rechecks.is_enabled |= is_specific;
    const bool is_filtered = is_specific && is_inside_vpn(*state_, prefix);
    put(*state_, *writer, prefix, {id, via.rd},
        is_filtered ? importer->path_inside_vpn() : importer->path_for(prefix));
  });
  writer.reset();
  // At once, or an End-of-RIB could leave without an aggregate whose routes it follows.
  if (!state_->aggregates.empty()) state_->aggregates.write(*state_);
  return taken;
}

size_t Table::withdraw(PeerId peer, config::RouteDistinguisher rd, std::span<const Prefix> prefixes,
                       Cost allowance) {
  prefetch_all(*state_, prefixes);
  RouteWriter writer(*state_);
  return take_within(*state_, state_->spent + allowance, prefixes, [&](const Prefix& prefix) {
    put(*state_, writer, prefix, {peer, rd}, kNoPath);
  });
}

bool Table::discards(PeerId peer, const Via& via, const Attributes& attributes) const {
  return state_->peer(peer).rules->discards(via, attributes);
}

bool Table::is_congested() const { return is_log_full(*state_); }

void Table::set_import_rules(PeerId id, ImportRules rules) {
  Peer& peer = state_->peer(id);
  if (*peer.rules == rules) return;
  const bool keeps_partners = peer.protocol == Protocol::ebgp || admit_same_partners(*peer.rules, rules);
  if (!keeps_partners) revoke_former_pes(*state_, rules);
  peer.rules = state_->share(std::move(rules));
  if (peer.in.ipv4.held() == 0 && peer.in.ipv6.held() == 0) return;
  peer.revisit = true;
  request_revisit(*state_);
  state_->walk_keeps_partners &= keeps_partners;
}

void Table::renumber(PeerId id, std::span<const Prefix> addresses) {
  Peer& peer = state_->peer(id);
  if (!peer.revisit && peer.in.ipv4.held() == 0 && peer.in.ipv6.held() == 0) return;
  peer.addresses.assign(addresses.begin(), addresses.end());
  peer.revisit = true;
  request_revisit(*state_);
}

void Table::flush(PeerId peer, Family family) {
  mark_stale(peer, family);
  flush_stale(peer, family);
}

void Table::mark_stale(PeerId peer, Family family) {
  Inbound& in = state_->peer(peer).in[family];
  ++in.generation;
  in.stale.add(std::exchange(in.current, {}));
}

void Table::flush_stale(PeerId peer, Family family) {
  Inbound& in = state_->peer(peer).in[family];
  if (in.stale.received == 0) return;
  in.flush_below = in.generation;
  in.flushed.add(std::exchange(in.stale, {}));
  request_flush(*state_);
}

void Table::retain_stale(PeerId id, Family family) {
  Peer& peer = state_->peer(id);
  Inbound& in = peer.in[family];
  if (in.stale.received == 0 || in.tag_below == in.generation) return;
  in.tag_below = in.generation;
  peer.revisit = true;
  request_revisit(*state_);
}

void Table::withhold_received() {
  state_->paths.withhold_received();
  if (state_->fib_log != nullptr) state_->fib_log->invalidate();
  for (CopyProgress* copy : state_->copies) copy->spoil();
}

bool Table::is_third_party_next_hop(const Adjacency& adjacency) const {
  return state_->next_hops.is_third_party(adjacency);
}

void Table::set_dead_next_hops(std::vector<DeadNextHop> dead) {
  if (state_->next_hops.set_dead(std::move(dead))) request_revisit(*state_);
}

void Table::set_bfd_down(std::vector<Adjacency> down) {
  if (state_->next_hops.set_bfd_down(std::move(down))) request_revisit(*state_);
}

std::optional<Adjacency> Table::first_hop_to(const IpAddress& address) const {
  const std::optional<NextHop> hop = resolve(*state_, address);
  if (!hop || hop->kind != NextHop::Kind::neighbour) return std::nullopt;
  return Adjacency{hop->circuit, hop->address};
}

void Table::set_validator(OriginValidator* validator) { state_->validator = validator; }

void Table::set_rpki_digest(uint64_t digest) {
  Revalidation& walk = state_->revalidation;
  // Validation may be turned off long after its data has expired.
  if (digest != walk.digest || (digest == 0 && state_->has_had_rpki_data)) {
    const auto validates = [](const Peer& peer) { return peer.rules->validates_origins(); };
    state_->has_had_rpki_data = digest != 0 || std::ranges::any_of(state_->peers, validates);
  }
  if (digest == walk.digest) return;
  walk = digest == 0 ? Revalidation{}
                     : Revalidation{digest, walk.position.value_or(Prefix{}), walk.position.has_value()};
  if (!std::exchange(state_->has_doubted_origins, false)) return;
  for (Peer& peer : state_->peers) peer.revisit |= peer.rules->validates_origins();
  request_revisit(*state_);
}

uint64_t Table::rpki_digest() const { return state_->revalidation.digest; }

void Table::set_export_view(PeerId peer, ExportView view) {
  Outbound& out = state_->peer(peer).out;
  if (out.active() && *latest_view(out) == view) return;
  if (!out.active()) out.cursor = state_->log.end();
  start_sweep(out, state_->share(std::move(view)), {});
}

void Table::refresh(PeerId peer, Family family) {
  Outbound& out = state_->peer(peer).out;
  if (!out.active()) return;
  ByFamily<bool> resend;
  resend[family] = true;
  start_sweep(out, latest_view(out), resend);
}

void Table::stop_export(PeerId id) {
  Peer& peer = state_->peer(id);
  // Its backlog may be large, and does no harm: a view that sends nothing makes every path look the same.
  peer.out = {};
  end_feed(*state_, id);
  if (!peer.backlog.empty() || state_->log.size() > 0 || state_->has_old_policies) state_->untidy = true;
}

void Table::set_feeds_by_attributes(bool allowed) { state_->feeds_by_attributes = allowed; }

void Table::pull(PeerId peer, PullLimit limit, Renderer render, BatchSink sink, std::optional<Sharer> share) {
  if (!has_updates(peer)) return;
  const bool was_sweeping = state_->peer(peer).out.sweeping();
  Exporter exporter(*state_, peer, render, sink, limit);
  share ? exporter.run_for_all(*share) : exporter.run();
  if (was_sweeping && !state_->peer(peer).out.sweeping()) state_->untidy |= state_->has_old_policies;
  free_what_was_read(*state_);
}

bool Table::has_updates(PeerId peer) const { return routing::has_updates(*state_, state_->peer(peer)); }

bool Table::is_sweeping(PeerId peer) const {
  return state_->peer(peer).out.sweeping() || state_->peer(peer).feeding;
}

bool Table::holds_queues(PeerId id) const {
  const Peer& peer = state_->peer(id);
  const Feed* feed = feed_of(*state_, id);
  return !peer.backlog.empty() || (feed != nullptr && !feed->early.empty()) ||
         (state_->log.size() > 0 && peer.out.cursor == state_->log.begin());
}

uint64_t Table::impending_backlog_bytes() const {
  if (!is_log_nearly_full(*state_)) return 0;
  const PrefixMap& entries = state_->entries;
  return state_->peers.size() *
         (kBacklogBytes * entries.size(Family::ipv4) + kPrefixBytes.ipv6 * entries.size(Family::ipv6));
}

bool Table::is_behind(PeerId id) const {
  const Peer& peer = state_->peer(id);
  const uint64_t unread = state_->log.end() - peer.out.cursor;
  if (peer.backlog.empty()) return unread > kMostUnreadChanges;
  // A sweep or feed slows the backlog down, and a peer can ask for one at will. It is enough that it is
  // served.
  return unread > 0 || !is_sweeping(id);
}

uint64_t Table::queued_bytes() const {
  return state_->log.memory_bytes() + state_->log.pinned_bytes() + kBacklogBytes * state_->backlogs +
         state_->pinned_by_backlogs;
}

Cost Table::spent() const { return state_->spent; }

bool Table::has_work() const {
  return state_->upkeep || state_->untidy || !state_->unwritten_routes.empty() ||
         state_->rechecks.has_work() || state_->revalidation.position || state_->border_pair.has_work() ||
         !state_->has_present_offers || state_->aggregates.has_work();
}

bool Table::is_revising() const {
  return !state_->unwritten_routes.empty() || (state_->upkeep && state_->laps_owed > 0);
}

bool Table::owes_revised_routes(PeerId id) const {
  const Peer& peer = state_->peer(id);
  return peer.out.backlog_laps_owed > 0 && (peer.out.cursor < peer.out.revised_at || !peer.backlog.empty());
}

bool Table::is_freeing_backlogs() const {
  const auto has_ended = [&](const auto& feed) { return !state_->peer(feed.first).feeding; };
  return state_->untidy && (std::ranges::any_of(state_->peers, has_idle_backlog) ||
                            std::ranges::any_of(state_->feeds.of, has_ended));
}

// Tidying goes first, as it frees what the walk would add to. But new routes can keep the table untidy for
// ever, so the walk waits only when they do too.
void Table::work() {
  tidy();
  if (is_congested()) return;
  if (!state_->unwritten_routes.empty()) {
    write_local_routes(*state_);
  } else {
    if (state_->border_pair.has_work()) state_->border_pair.release_slice(*state_);
    if (state_->rechecks.has_work()) run_rechecks(*state_);
    if (state_->upkeep) run_upkeep(*state_);
    if (!is_congested()) run_revalidation(*state_);
    settle_aggregates(*state_);
  }
  if (state_->revision_laps > 0 && !is_taking_away()) end_revision(*state_);
}

void Table::tidy() {
  if (!state_->untidy) return;
  const bool is_freeing = is_freeing_backlogs();
  state_->untidy = false;
  trim_log(*state_);
  if (!is_freeing) evict_excess(*state_);
  drop_idle_backlogs(*state_);
  tidy_feeds(*state_);
  if (!state_->untidy && state_->has_old_policies) state_->count_policies();
}

bool TableState::count_next_hop(const Via& via, int64_t received, int64_t accepted) {
  if (via.next_hop.kind != NextHop::Kind::backbone || received == 0) return false;
  backbone_routes += received;
  if (via.unusable != Unusable::no && via.unusable != kStandInMark) return false;
  const Ipv4Address address = via.next_hop.address.v4();
  const auto place = remote_pes.try_emplace(address).first;
  RemotePe& pe = place->second;
  const std::pair had(pe.paths != 0, pe.accepted_paths != 0);
  if (accepted > 0 && pe.accepted_paths == 0) spent += known_pes.add(address);
  pe.accepted_paths = static_cast<uint32_t>(pe.accepted_paths + accepted);
  const bool has_lost_last = accepted < 0 && pe.accepted_paths == 0;
  pe.paths = static_cast<uint32_t>(pe.paths + received);
  if (via.is_sandbox) pe.sandbox_paths = static_cast<uint32_t>(pe.sandbox_paths + received);
  if (fib_log != nullptr && had != std::pair(pe.paths != 0, pe.accepted_paths != 0)) fib_log->add_pe(address);
  if (pe.paths == 0) remote_pes.erase(place);
  return has_lost_last;
}

void TableState::count_policies() {
  Policies used = policies_in_use();
  std::set<uint64_t> lists;
  policy_bytes = allocated_size_of(policies);
  for (const auto& [digest, policy] : used) {
    policy_bytes += policy.allocated_bytes();
    for (const PrefixList& list : policy.definition().prefix_lists) {
      if (lists.insert(list.digest()).second) policy_bytes += list.allocated_bytes();
    }
  }
  for (const auto& [name, policy] : policies) used.erase(policy.digest());
  used.erase(Policy::accept_all().digest());
  has_old_policies = !used.empty();
}

bool Table::dismantle() { return state_->dismantle(); }

bool TableState::dismantle() {
  size_t budget = PrefixMap::kDismantleBudget;
  return entries.dismantle(budget) && log.dismantle() && paths.dismantle() && feeds.order.dismantle() &&
         next_hops.dismantle() &&
         std::ranges::all_of(feeds.of, [&](auto& each) { return each.second.early.dismantle(budget); }) &&
         std::ranges::all_of(peers, [&](Peer& peer) { return peer.backlog.dismantle(budget); });
}

std::span<const NextHop> Table::lookup(const IpAddress& destination) const {
  return state_->paths.hops(Entry(state_->entries.longest_match(destination, Entry::kForwards)).hops());
}

void Table::lookup(std::span<Lookup> lookups) {
  std::array<PrefixMap::Query, kMostLookups> queries;
  PERCH_CHECK(lookups.size() <= queries.size());
  for (size_t i = 0; i < lookups.size(); ++i)
    queries[i] = {&lookups[i].table->state_->entries, &lookups[i].destination};
  PrefixMap::longest_match(std::span(queries).first(lookups.size()), Entry::kForwards);
  for (size_t i = 0; i < lookups.size(); ++i) {
    const auto next_hops = lookups[i].table->state_->paths.hops(Entry(queries[i].value).hops());
    if (!next_hops.empty()) prefetch_object(next_hops.front());
    lookups[i].next_hops = next_hops;
  }
}

Match Table::lookup_from_backbone(const IpAddress& destination, Ipv4Address sender,
                                  std::span<const ExtendedCommunity> targets) const {
  Paths& paths = state_->paths;
  const bool has_imported_route = state_->known_pes.expiry_of(sender) == kNever;
  bool may_go_on = has_imported_route && allows_transit();
  const auto next_hops_of = [&](Entry entry) {
    if (!paths.leads_to_backbone(entry)) return paths.hops(entry.hops());
    // One of ours may be offered in the place of a withheld one. If so it is what drew the packet.
    const bool goes_on =
        !paths.offers_own(entry) && std::exchange(may_go_on, false) && paths.carries_all(entry, targets);
    return paths.hops(goes_on ? entry.hops() : paths.own_hops(entry));
  };
  Match match;
  state_->entries.visit_matches(destination, [&](uint8_t length, uint64_t value) {
    match.next_hops = next_hops_of(Entry(value));
    if (!match.next_hops.empty()) match.prefix = Prefix{destination, length}.network();
    return match.next_hops.empty();
  });
  return match;
}

// A former partner has our label until our withdrawal reaches it, and we its routes until they are revised.
bool Table::allows_transit() const {
  if (!state_->upkeep || !is_revising()) return true;
  return state_->walk_keeps_partners && !(is_taking_away() && flushes_a_reflector(*state_));
}

void Table::set_fib_log(FibLog* log) { state_->fib_log = log; }

const RemotePes& Table::remote_pes() const { return state_->remote_pes; }

const KnownPes& Table::known_pes() const { return state_->known_pes; }

std::vector<Ipv4Address> Table::gateways_in_service(Family family) const {
  const Paths& paths = state_->paths;
  std::set<Ipv4Address> working;
  std::set<Ipv4Address> doubtful;
  std::set<Ipv4Address> filtered;
  paths.for_each_path(Entry(state_->entries.get(Prefix{{family}})), [&](PathId id) {
    const NextHop& next_hop = paths.source_of(id).via.next_hop;
    if (!next_hop.is_internet) return;
    const Verdict& verdict = paths[id].verdict;
    const bool is_doubtful = verdict.kind == Verdict::Kind::silent_next_hop ||
                             paths[id].merit.long_lived_stale ||
                             (verdict.kind == Verdict::Kind::lost_next_hop && verdict.hold() == 0);
    (is_doubtful ? doubtful : verdict.accepted() ? working : filtered).insert(next_hop.address.v4());
  });
  std::ranges::set_difference(filtered, doubtful, std::inserter(working, working.end()));
  if (working.empty()) working = std::move(doubtful);
  return {working.begin(), working.end()};
}

void Table::set_leaving(Ipv4Address gateway, ByFamily<bool> is_leaving) {
  KnownPes& pes = state_->known_pes;
  const std::optional<Family> before = pes.leaving_family(gateway);
  if (pes.set_leaving(gateway, is_leaving.ipv4, is_leaving.ipv6) && state_->fib_log != nullptr)
    state_->fib_log->add_pe(gateway);
  if (pes.leaving_family(gateway) == before) return;
  for (Peer& peer : state_->peers) {
    if (peer.rules->preferred_gateways.empty()) continue;
    peer.revisit = true;
    request_revisit(*state_);
  }
}

std::span<const NextHop> Table::default_route(Family family) const {
  std::span<const NextHop> next_hops;
  state_->entries.visit_matches(IpAddress{family}, [&](uint8_t length, uint64_t value) {
    if (length == 0) next_hops = state_->paths.hops(Entry(value).hops());
    return true;
  });
  return next_hops;
}

void Table::set_time(Time now) { state_->known_pes.set_time(now); }

uint64_t Table::prefixes() const { return state_->entries.size(); }

uint64_t Table::routes() const { return state_->routes; }

uint64_t Table::backbone_routes() const { return state_->backbone_routes; }

uint64_t Table::allocated_bytes() const {
  const TableState& table = *state_;
  return allocated_size(sizeof(TableState)) + table.entries.allocated_bytes() +
         table.paths.allocated_bytes() + table.log.memory_bytes() + table.backlog_bytes + table.policy_bytes +
         allocated_size_of(table.peers) + allocated_size_of(table.local_prefixes) +
         allocated_size_of(table.unwritten_routes) + table.known_pes.allocated_bytes() +
         table.next_hops.allocated_bytes() + overhead_bytes();
}

uint64_t Table::feed_index_bytes() const { return FeedOrder::kPrefixBytes * prefixes(); }

uint64_t Table::overhead_bytes() const {
  const TableState& table = *state_;
  uint64_t bytes = table.feeds.order.allocated_bytes();
  for (const CopyProgress* copy : table.copies) bytes += copy->allocated_bytes();
  return bytes;
}

uint64_t Table::memory_bytes(PeerId peer) const {
  uint64_t bytes = state_->paths.bytes_of(peer);
  for (const Family family : kFamilies) bytes += kPrefixBytes[family] * counts(peer, family).received;
  return bytes;
}

uint64_t Table::memory_bytes() const {
  uint64_t bytes = state_->paths.memory_bytes() + state_->log.memory_bytes() +
                   kBacklogBytes * state_->backlogs + kPeerBytes * state_->peers.size();
  for (const Family family : kFamilies) bytes += kPrefixBytes[family] * state_->entries.size(family);
  return bytes;
}

}  // namespace perch::routing
