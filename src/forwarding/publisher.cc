#include "forwarding/publisher.h"

#include "fib/stream.h"
#include "forwarding/between_pes.h"

namespace perch::forwarding {
namespace {

using routing::FibKey;

// What each takes in a chunk of fib/stream.h. A route may take up to twice as much, and the others no more.
constexpr routing::ByFamily<size_t> kRouteBytes{4, 10};
constexpr size_t kNextHopBytes = 30;
constexpr size_t kNeighbourBytes = 36;
constexpr size_t kPeBytes = 16;

bool is_every_route(const FibKey& key) { return key.length == kEveryRoute.length; }

std::vector<fib::NextHop> to_fib(std::span<const routing::NextHop> next_hops) {
  using From = routing::NextHop::Kind;
  using To = fib::NextHop::Kind;
  static_assert(raw(From::discard) == raw(To::discard) && raw(From::connected) == raw(To::connected) &&
                raw(From::neighbour) == raw(To::neighbour) && raw(From::backbone) == raw(To::backbone));
  std::vector<fib::NextHop> converted;
  for (const routing::NextHop& hop : next_hops.first(std::min(next_hops.size(), fib::kMaxNextHops)))
    converted.push_back(
        {static_cast<To>(hop.kind), hop.address, hop.circuit, hop.label, hop.is_internet, hop.is_backup});
  return converted;
}

fib::Precedence precedence_of(const routing::FibEntry& entry) {
  if (!entry.is_local) return fib::Precedence::bgp;
  return entry.is_floating ? fib::Precedence::floating : fib::Precedence::above_bgp;
}

fib::Neighbour read_neighbour(const Links& links, const FibKey& key) {
  using State = fib::Neighbour::State;
  const Interface* on = links.interfaces()->find(key.circuit);
  const Neighbour* known = on != nullptr ? links.neighbours().find(*on, key.address) : nullptr;
  const bool is_dead = known != nullptr && !on->core && known->is_dead();
  if (known == nullptr || !known->resolved)
    return {.circuit = key.circuit, .address = key.address, .is_dead = is_dead};
  const bool is_silent_gateway = on->core && !links.neighbours().is_working_gateway(*known);
  return {key.circuit, key.address, is_silent_gateway ? State::silent : State::reachable, known->mac,
          known->via,  is_dead,     on->core && links.neighbours().is_lost_asbr(*known)};
}

fib::Pe read_pe(const FibSource& source, Ipv4Address address) {
  const Time expiry = source.table.known_pes().expiry_of(address);
  return {address, expiry == kNever ? Duration::max() : std::max(expiry, source.now) - source.now,
          expiry == kNever, source.table.known_pes().is_leaving(address),
          source.table.known_pes().leaving_family(address)};
}

}  // namespace

// One update, while it is being filled.
class Publisher::Slice {
 public:
  Slice(Publisher& publisher, const FibSource& source, size_t room)
      : publisher_(publisher),
        source_(source),
        routes_(source.table, source.links.interfaces()->config().route_targets()),
        room_(room) {}

  [[nodiscard]] bool has_room() const { return used_ < room_; }

  void add(const FibKey& key) {
    if (key.kind == FibKey::Kind::route) {
      const Prefix prefix{key.address, key.length};
      add_route(prefix, routes_.find(prefix));
    } else if (key.kind == FibKey::Kind::neighbour) {
      update_.neighbours.push_back(read_neighbour(source_.links, key));
      used_ += kNeighbourBytes;
    } else {
      update_.pes.push_back(read_pe(source_, key.address.v4()));
      used_ += kPeBytes;
    }
  }

  // A prefix whose paths are all filtered is withdrawn, since the table under an overlay may have it.
  std::optional<Prefix> add_routes(const Prefix& from) {
    update_.routes.reserve(std::min<size_t>(source_.table.prefixes(), room_ / kRouteBytes.ipv4));
    return routes_.visit(from, [this](const Prefix& prefix, const routing::FibEntry& entry) {
      if (!has_room()) return false;
      if (entry.is_floating && publisher_.walk_skips_floating_ && publisher_.is_walking())
        publisher_.skipped_floating_.insert(prefix);
      add_route(prefix, entry);
      return true;
    });
  }

  // Returns where to go on. The prefixes lie all over the table, so their cache misses are made to overlap.
  uint64_t add_changes(uint64_t cursor) {
    constexpr uint64_t kAhead = 8;
    const routing::FibLog& log = source_.log;
    for (; cursor < log.end() && has_room(); ++cursor) {
      const FibKey& later = log[std::min(cursor + kAhead, log.end() - 1)];
      if (later.kind == FibKey::Kind::route && !is_every_route(later))
        routes_.prefetch({later.address, later.length});
      if (is_every_route(log[cursor])) {
        const std::optional<Prefix> next = add_routes(publisher_.resend_from_);
        publisher_.resend_from_ = next.value_or(Prefix{});
        if (next) break;
      } else {
        add(log[cursor]);
      }
    }
    return cursor;
  }

  fib::Update finish() && { return std::move(update_); }

 private:
  void add_route(const Prefix& prefix, const routing::FibEntry& entry) {
    // Only the gate's table knows which of their next hops worked before the outage.
    if (publisher_.is_overlay_ && source_.awaits_next_hops && is_unproven(prefix, entry)) return;
    if (entry.is_floating && source_.is_relearning && publisher_.skipped_floating_.contains(prefix)) return;
    publisher_.skipped_floating_.erase(prefix);
    update_.routes.push_back({prefix, entry.next_hops.empty() ? fib::kNoGroup : group_of(entry)});
    used_ += kRouteBytes[prefix.family()];
  }

  [[nodiscard]] bool is_unproven(const Prefix& prefix, const routing::FibEntry& entry) const {
    // A route by a next hop that has been found dead stays until the table's next walk.
    const auto is_unproven_hop = [this](const routing::NextHop& hop) {
      const Neighbour* known = source_.links.find_neighbour(hop.circuit, hop.address);
      return known != nullptr && (known->is_unproven_next_hop() || known->is_dead());
    };
    return (source_.awaits_static_bfd && routes_.has_route_with_bfd(prefix)) ||
           (entry.is_local && std::ranges::any_of(entry.next_hops, is_unproven_hop));
  }

  fib::GroupId group_of(const routing::FibEntry& entry) {
    auto& groups = publisher_.groups_;
    const auto [group, is_new] = groups.try_emplace(entry.id, static_cast<fib::GroupId>(groups.size() + 1));
    if (is_new) {
      const fib::Group& added = update_.groups.emplace_back(
          fib::Group{group->second, to_fib(entry.next_hops), to_fib(entry.own_next_hops),
                     entry.allows_transit, precedence_of(entry)});
      used_ += kNextHopBytes * (added.next_hops.size() + added.own_next_hops.size());
    }
    return group->second;
  }

  Publisher& publisher_;
  const FibSource& source_;
  routing::FibReader routes_;
  fib::Update update_;
  size_t room_;
  size_t used_ = 0;
};

Publisher::Publisher(const FibSource& source, bool is_overlay, bool gate_heeds_awaited)
    : cursor_(source.log.end()),
      is_overlay_(is_overlay),
      walk_skips_floating_(is_overlay && !gate_heeds_awaited),
      walk_(Prefix{}) {
  source.table.known_pes().for_each([this](Ipv4Address pe) {
    unsent_.push_back({FibKey::Kind::pe, 0, IpAddress::from(pe)});
  });
  for (const Interface& interface : source.links.interfaces()->all()) {
    for (const Neighbour& neighbour : source.links.neighbours().on(interface)) {
      if (neighbour.resolved || neighbour.is_dead())
        unsent_.push_back({FibKey::Kind::neighbour, 0, neighbour.address, interface.vni});
    }
  }
}

bool Publisher::has_updates(const FibSource& source) const {
  return walk_ || cursor_ < source.log.end() ||
         allows_transit_ != forwarding::allows_transit(source.table, source.links.interfaces()->config()) ||
         owes_awaited(source);
}

bool Publisher::owes_awaited(const FibSource& source) const {
  return is_overlay_ && awaited_ != source.awaited && routing::FibReader::is_settled(source.table);
}

fib::Update Publisher::take(const FibSource& source, size_t bytes) {
  PERCH_CHECK(!has_gap(source));
  const bool begins_overlay = is_overlay_ && walk_ && !awaited_;
  Slice slice(*this, source, bytes);
  for (; !unsent_.empty() && slice.has_room(); unsent_.pop_back()) slice.add(unsent_.back());
  if (walk_ && unsent_.empty()) {
    unsent_.shrink_to_fit();
    walk_ = slice.add_routes(*walk_);
  }
  if (!walk_) cursor_ = slice.add_changes(cursor_);
  fib::Update update = std::move(slice).finish();

  // Transit is allowed again only behind the last of the revised routes.
  const bool is_caught_up = !walk_ && cursor_ == source.log.end();
  const bool allows_transit = forwarding::allows_transit(source.table, source.links.interfaces()->config());
  if (allows_transit_ != allows_transit && (is_caught_up || !allows_transit))
    update.allows_transit = allows_transit_ = allows_transit;
  // Likewise, a peer ceases to be awaited only behind the last of its routes.
  if (begins_overlay || (is_caught_up && owes_awaited(source))) update.awaited = awaited_ = source.awaited;

  // To count each group's routes would take a copy of the table. So the ids are a cache, which is emptied
  // when it is full. The gate keeps a group for as long as a route has it.
  if (groups_.size() >= fib::kMaxGroupId / 2) {
    for (size_t id = 1; id <= groups_.size(); ++id)
      update.released_groups.push_back(static_cast<fib::GroupId>(id));
    groups_.clear();
  }
  return update;
}

}  // namespace perch::forwarding
