#include "fib/table.h"

#include "base/prefetch.h"
#include "fib/filters.h"

namespace perch::fib {
namespace {

using Kind = NextHop::Kind;

static_assert(kMaxNextHops == kMaxPaths);

constexpr size_t kRoutesAtOnce = 32;

bool is_sound(const IpAddress& address) {
  return address.family == Family::ipv4 || address.family == Family::ipv6;
}

bool are_sound(const std::vector<NextHop>& next_hops) {
  return next_hops.size() <= kMaxNextHops && std::ranges::all_of(next_hops, [&](const NextHop& hop) {
           if (hop.kind != next_hops.front().kind || hop.kind > Kind::backbone) return false;
           if (hop.kind != Kind::backbone) return is_sound(hop.address);
           return hop.address.family == Family::ipv4 && raw(hop.label) <= config::kMaxLabel;
         });
}

Result<> check(const Update& update) {
  size_t entries =
      update.neighbours.size() + update.pes.size() + update.routes.size() + update.released_groups.size();
  for (const Group& group : update.groups) {
    entries += group.next_hops.size();
    const auto& own = group.own_next_hops;
    if (group.id == kNoGroup || group.next_hops.empty() || !are_sound(group.next_hops) || !are_sound(own) ||
        group.precedence > Precedence::floating || (!own.empty() && own.front().kind == Kind::backbone))
      return fail("next-hop group {} is malformed", raw(group.id));
  }
  if (update.awaited) entries += update.awaited->circuits.size() + update.awaited->settled.size();
  if (entries > Update::kMaxEntries)
    return fail("an update has {} entries, of {} allowed", entries, Update::kMaxEntries);
  for (const Neighbour& neighbour : update.neighbours) {
    if (!is_sound(neighbour.address) || neighbour.state > Neighbour::State::reachable)
      return fail("a neighbour on VNI {} is malformed", vni_of(neighbour.circuit));
  }
  for (const auto& [prefix, group] : update.routes) {
    if (!is_sound(prefix.address) || prefix.length > address_bits(prefix.family()))
      return fail("a prefix of length {} is malformed", prefix.length);
  }
  return Ok{};
}

// An update's routes lie all over the table. So the branches that the next few will change are fetched side
// by side, a level at a time, and the last of each whole, since a change copies it.
void prefetch_branches(Memory memory, const TableRecord& table, std::span<const Route> routes) {
  std::array<Walk, kRoutesAtOnce> walks;
  size_t walking = 0;
  const auto go_on = [&](const Walk& walk) {
    if (walk.link == 0) return;
    const uint8_t* node = memory.base + node_of(walk.link);
    prefetch_between(node, node + sizeof(Branch));
    walks[walking++] = walk;
  };
  for (const auto& [prefix, group] : routes.first(std::min(routes.size(), kRoutesAtOnce)))
    go_on(Walk::from(table.routes[raw(prefix.family())], KeyPrefix::of(prefix).key, prefix.length));
  while (walking != 0) {
    for (Walk& walk : std::span(walks).first(std::exchange(walking, 0))) {
      walk.step(memory);
      if (const Ref branch = node_of(walk.last); branch != 0) {
        const Ref end = slot_of(memory, branch, 64 * Branch::kWords - 1);
        prefetch_between(memory.base + branch + sizeof(Branch), memory.base + end);
      }
      go_on(walk);
    }
  }
}

}  // namespace

Result<> Table::apply(Time now, const Update& update, absl::FunctionRef<bool()> has_room) {
  if (Result<> checked = check(update); !checked) return checked;
  const auto no_room = [this] { return fail("the gate has no room for a table of over {} bytes", bytes()); };
  if (update.awaited) set_awaited(*update.awaited);
  for (const Neighbour& neighbour : update.neighbours) {
    if ((neighbour.state != Neighbour::State::unresolved || neighbour.is_dead) && !has_room())
      return no_room();
    adjacencies_.set_neighbour(neighbour, generation_, record_->stations);
    if (is_installed()) adjacencies_.choose_usual_senders(neighbour.circuit);
    if (neighbour.circuit == circuits_.core_vni()) set_asbrs(circuits_.admitted_asbrs());
  }
  for (const Pe& pe : update.pes) {
    if (pe.known_for > Duration{} && !has_room()) return no_room();
    set_pe(now, pe);
  }
  for (const Group& group : update.groups) {
    if (!has_room()) return no_room();
    set_group(group);
  }
  for (size_t i = 0; i < update.routes.size(); ++i) {
    if (i % kRoutesAtOnce == 0) prefetch_branches(account_, *record_, std::span(update.routes).subspan(i));
    const Route& route = update.routes[i];
    if (route.group != kNoGroup && !has_room()) return no_room();
    if (!set_route(route))
      return fail("{} has next-hop group {}, which is not defined", route.prefix, raw(route.group));
  }
  for (const GroupId id : update.released_groups) {
    if (const auto group = groups_.extract({generation_, id})) release_group(group.mapped());
  }
  if (update.allows_transit) publish(record_->allows_transit, *update.allows_transit);
  return Ok{};
}

void Table::set_pe(Time now, const Pe& pe) {
  const Time until = now + std::clamp(pe.known_for, Duration{}, kNever - now);
  const auto leaving = static_cast<u16>(pe.is_leaving       ? 3
                                        : pe.leaving_family ? 1 << raw(*pe.leaving_family)
                                                            : 0);
  const Ref entry = until > now ? account_.add(PeRecord{until.time_since_epoch().count(), pe.has_routes,
                                                        circuits_.is_asbr(pe.address), leaving, generation_})
                                : 0;
  write_pe(KeyPrefix::of(pe.address), entry);
}

void Table::write_pe(const KeyPrefix& address, Ref record) {
  const Ref before = TrieWriter(account_, record_->pes).set(address, record);
  if (is_installed()) cache_.forget_pe(circuits_.vrf(), {static_cast<uint32_t>(address.key.high >> 32)});
  if (before != 0) account_.retire(before, sizeof(PeRecord));
}

void Table::set_group(const Group& group) {
  Ref& ref = groups_[{generation_, group.id}];
  if (ref == 0) ref = account_.add(GroupRecord{.references = 1, .generation = generation_});
  GroupRecord& record = account_.at<GroupRecord>(ref);
  const GroupRecord before = record;
  record.precedence = raw(group.precedence);
  const Hop best = add_hops(group.next_hops);
  publish(record.own, best.kind() == Hop::backbone ? add_hops(group.own_next_hops).word : best.word);
  publish(record.best, best.word | (group.allows_transit ? Hop::kAllowsTransit : 0));
  const Ref exit = best.ref() != 0 ? account_.at<Adjacency>(path_of(account_, best, 0).ref()).circuit : 0;
  publish(record.usual_exit, exit);
  publish(record.usual_traffic, exit != 0 ? account_.at<CircuitRecord>(exit).traffic : 0);
  release_hops_of(before);
}

bool Table::set_route(const Route& route) {
  Ref group = 0;
  if (route.group != kNoGroup) {
    const auto found = groups_.find({generation_, route.group});
    if (found == groups_.end()) return false;
    group = found->second;
  }
  write_or_defer(route.prefix.family(), KeyPrefix::of(route.prefix), group);
  return true;
}

// With no group, it removes the route.
void Table::write_route(Family family, const KeyPrefix& prefix, Ref group) {
  if (group != 0) {
    ++account_.at<GroupRecord>(group).references;
    ++routes_;
  }
  const Ref before = TrieWriter(account_, record_->routes[raw(family)]).set(prefix, group);
  if (family == Family::ipv4 && before != group && is_installed())
    cache_.forget_route(circuits_.vrf(), prefix);
  if (before != 0) {
    --routes_;
    release_group(before);
  }
}

Hop Table::add_hops(const std::vector<NextHop>& next_hops) {
  if (next_hops.empty()) return {};
  const auto kind = static_cast<Hop::Kind>(raw(next_hops.front().kind) + Hop::discard);
  if (kind == Hop::discard) return Hop::of(kind, 0, 0);
  const auto add = [&](const NextHop& hop) {
    const Hop added = Hop::of(kind, adjacencies_.hold(kind, hop.circuit, hop.address),
                              kind == Hop::backbone ? raw(hop.label) : 0);
    return Hop{added.word | (hop.is_internet ? Hop::kInternet : 0)};
  };
  if (next_hops.size() == 1) return add(next_hops.front());
  const Ref array = account_.allocate(next_hops.size() * sizeof(Hop));
  std::ranges::transform(next_hops, &account_.at<Hop>(array), add);
  return {Hop::of(kind, array, next_hops.size()).word | Hop::kMultipath |
          (next_hops.back().is_backup ? Hop::kHasBackup : 0)};
}

void Table::release_hops(Hop hops) {
  if (hops.ref() == 0) return;
  for (uint32_t i = 0; i < paths_in(hops); ++i) adjacencies_.release(path_of(account_, hops, i).ref());
  if ((hops.word & Hop::kMultipath) != 0) account_.retire(hops.ref(), hops.number() * sizeof(Hop));
}

void Table::release_hops_of(const GroupRecord& group) {
  release_hops({group.best});
  if (Hop{group.best}.kind() == Hop::backbone) release_hops({group.own});
}

void Table::release_group(Ref ref) {
  GroupRecord& group = account_.at<GroupRecord>(ref);
  if (--group.references != 0) return;
  release_hops_of(group);
  account_.retire(ref, sizeof(GroupRecord));
}

// Routes go last, so that a packet which finds a new route also finds the new gateways.
void Table::install(TableRecord& place, Table* before) {
  if (before != nullptr) {
    before->aside_ = place;
    before->record_ = &before->aside_;
  }
  publish(place.pes, aside_.pes);
  publish(place.gateways, aside_.gateways);
  publish(place.asbrs, aside_.asbrs);
  publish(place.stations, aside_.stations);
  publish(place.allows_transit, place.allows_transit & aside_.allows_transit);
  for (const Family family : kFamilies) publish(place.routes[raw(family)], aside_.routes[raw(family)]);
  publish(place.allows_transit, aside_.allows_transit);
  record_ = &place;
  choose_usual_senders();
}

void Table::choose_usual_senders() {
  for (const Vni vni : circuits_.with_several_switches()) adjacencies_.choose_usual_senders(vni);
}

void Table::uninstall() {
  aside_ = std::exchange(*record_, {});
  record_ = &aside_;
}

void Table::refresh() {
  adjacencies_.refresh();
  set_gateways(circuits_.gateways());
  mark_asbrs();
  set_asbrs(circuits_.admitted_asbrs());
  if (is_installed()) choose_usual_senders();
}

void Table::set_gateways(const std::vector<Ipv4Address>& gateways) {
  std::vector<Ref> refs;
  for (const Ipv4Address gateway : gateways)
    refs.push_back(adjacencies_.hold(Hop::neighbour, circuits_.core_vni(), IpAddress::from(gateway)));
  const Ref before = record_->gateways;
  publish(record_->gateways, refs.empty() ? 0 : account_.add_list(refs));
  if (before == 0) return;
  for (const Ref gateway : account_.list<Ref>(before)) adjacencies_.release(gateway);
  account_.retire_list<Ref>(before);
}

void Table::mark_asbrs() {
  const std::vector<Ipv4Address> before = std::exchange(marked_asbrs_, circuits_.asbrs());
  for (const auto* addresses : {&before, &circuits_.asbrs()}) {
    for (const Ipv4Address address : *addresses) {
      if (const Ref pe = TrieWriter(account_, record_->pes).get(KeyPrefix::of(address)); pe != 0)
        publish(account_.at<PeRecord>(pe).is_asbr, circuits_.is_asbr(address));
    }
  }
}

void Table::set_asbrs(const std::vector<Ipv4Address>& asbrs) {
  std::vector<AsbrRecord> resolved;
  for (const Ipv4Address asbr : asbrs) {
    if (const auto neighbour = find_neighbour(circuits_.core_vni(), IpAddress::from(asbr)))
      resolved.push_back({number_of(neighbour->mac), asbr.value});
  }
  const Ref before = record_->asbrs;
  if (before != 0 && std::ranges::equal(account_.list<AsbrRecord>(before), resolved)) return;
  publish(record_->asbrs, resolved.empty() ? 0 : account_.add_list(resolved));
  if (before != 0) account_.retire_list<AsbrRecord>(before);
}

void Table::begin_overlay() {
  ++generation_;
  awaited_ = {};
}

void Table::begin_sweep() {
  if (!is_overlaid()) return;
  oldest_kept_ = generation_;
  review_from(Reviewing::deferred_ipv4);
  sweeping_ = Sweeping::ipv4;
  swept_to_ = {};
  adjacencies_.restart_sweep();
}

void Table::begin_freeing() {
  set_gateways({});
  set_asbrs({});
  begin_overlay();
  begin_sweep();
}

// Deferred routes go in first, so that no prefix is without a route in between.
void Table::sweep(size_t& budget) {
  while (reviewing_ != Reviewing::nothing && budget > 0 && review_part(budget))
    reviewing_ = static_cast<Reviewing>(raw(reviewing_) + 1);
  while (sweeping_ != Sweeping::nothing && budget > 0 && sweep_part(budget))
    sweeping_ = static_cast<Sweeping>(raw(sweeping_) + 1);
  if (!is_sweeping() && !is_overlaid()) forbidden_ = {};
}

// This and the next two return whether they are done. The visitor may change the trie.
bool Table::visit_slice(Ref& root, KeyPrefix& position, size_t& budget, EntryVisitor visit) {
  for (const auto& [prefix, ref] : TrieWriter(account_, root).read(position, budget + 1)) {
    position = prefix;
    if (budget == 0) return false;
    --budget;
    visit(prefix, ref);
  }
  position = {};
  return true;
}

bool Table::sweep_part(size_t& budget) {
  if (sweeping_ == Sweeping::neighbours) {
    const bool is_done = adjacencies_.sweep(oldest_kept_, record_->stations, budget);
    // A table that is being freed has none, and may have outlived its circuits.
    if (record_->asbrs != 0) set_asbrs(circuits_.admitted_asbrs());
    return is_done;
  }
  if (sweeping_ == Sweeping::group_ids) return sweep_group_ids(budget);
  if (sweeping_ == Sweeping::pes) {
    return visit_slice(record_->pes, swept_to_, budget, [this](const KeyPrefix& address, Ref pe) {
      if (account_.at<PeRecord>(pe).generation < oldest_kept_) remove_pe(address);
    });
  }
  const Family family = sweeping_ == Sweeping::ipv4 ? Family::ipv4 : Family::ipv6;
  return visit_slice(record_->routes[raw(family)], swept_to_, budget,
                     [&](const KeyPrefix& prefix, Ref group) {
                       if (account_.at<GroupRecord>(group).generation < oldest_kept_)
                         write_route(family, prefix, 0);
                     });
}

bool Table::sweep_group_ids(size_t& budget) {
  for (; !groups_.empty() && groups_.begin()->first.first < oldest_kept_; --budget) {
    if (budget == 0) return false;
    release_group(groups_.extract(groups_.begin()).mapped());
  }
  return true;
}

}  // namespace perch::fib
