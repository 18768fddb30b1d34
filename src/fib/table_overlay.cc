// The part of a Table that looks after the last routes: those from before a restart, which the sandbox has
// not published again.
//
// A sandbox that is relearning chooses among the paths that it has so far, whereas a last route was chosen
// among all. So while the peer behind a last route is awaited, a change that would take its packets elsewhere
// is deferred: it is kept aside, and written once that peer has sent its table or has been given up. All
// other changes are written at once, so one slow router does not freeze the routes of the others.

#include "fib/filters.h"
#include "fib/table.h"

namespace perch::fib {
namespace {

// Stands for no group in the tries of deferred changes. No record lies at an odd offset.
constexpr Ref kWithdrawal = 1;

bool any_path(Memory memory, Hop hops, absl::FunctionRef<bool(Hop)> matches) {
  if (hops.kind() == Hop::none) return false;
  for (uint32_t i = 0; i < paths_in(hops); ++i) {
    if (matches(path_of(memory, hops, i))) return true;
  }
  return false;
}

bool any_hop(Memory memory, Ref group, absl::FunctionRef<bool(Hop)> matches) {
  const GroupRecord& record = memory.at<GroupRecord>(group);
  return any_path(memory, {record.best}, matches) || any_path(memory, {record.own}, matches);
}

bool is_internet(Hop hop) { return (hop.word & Hop::kInternet) != 0; }

bool lead_the_same_way(Hop a, Hop b) {
  return a.kind() == b.kind() && a.ref() == b.ref() && is_internet(a) == is_internet(b);
}

// Labels count too.
bool are_the_same_paths(Memory memory, Hop a, Hop b) {
  if (paths_in(a) != paths_in(b)) return false;
  for (uint32_t i = 0; i < paths_in(a); ++i) {
    const Hop one = path_of(memory, a, i);
    const Hop other = path_of(memory, b, i);
    if (!lead_the_same_way(one, other) || one.number() != other.number()) return false;
  }
  return true;
}

}  // namespace

void Table::set_awaited(const Awaited& awaited) {
  awaited_ = awaited;
  std::ranges::sort(awaited_.circuits);
  std::ranges::sort(awaited_.settled);
  review_from(Reviewing::deferred_ipv4);
}

void Table::remove_last_routes(Forbidden forbidden) {
  forbidden_ = std::move(forbidden);
  review_from(Reviewing::last_ipv4);
}

void Table::disable_next_hop(const NextHop& hop) {
  disabled_.insert(std::ranges::lower_bound(disabled_, hop), hop);
  review_from(Reviewing::last_ipv4);
}

// False if the group's best path would be left with none.
bool Table::drop_disabled_hops(Ref group) {
  const auto is_disabled = [this](const NextHop& hop) { return std::ranges::binary_search(disabled_, hop); };
  if (disabled_.empty() || !is_last_route(group) ||
      !any_hop(account_, group, [&](Hop hop) { return is_disabled(to_next_hop(account_, hop)); }))
    return true;
  GroupRecord& record = account_.at<GroupRecord>(group);
  const Hop own{record.own};
  const bool is_best = Hop{record.best}.kind() != Hop::backbone;
  std::vector<NextHop> left = to_next_hops(account_, own);
  std::erase_if(left, is_disabled);
  if (left.empty() && is_best) return false;
  publish(record.own, add_hops(left).word);
  if (is_best) publish(record.best, record.own | (record.best & Hop::kAllowsTransit));
  release_hops(own);
  return true;
}

bool Table::is_last_route(Ref group) const {
  return account_.at<GroupRecord>(group).generation < generation_;
}

bool Table::is_awaited(Hop hop) const {
  if (hop.kind() == Hop::backbone) return awaited_.backbone;
  if (hop.kind() == Hop::discard) return awaited_.discards;
  if (hop.kind() != Hop::neighbour) return false;
  const NextHop next = to_next_hop(account_, hop);
  return std::ranges::binary_search(awaited_.circuits, next.circuit) &&
         !std::ranges::binary_search(awaited_.settled, next);
}

// Whether `present` is a last route with an awaited next hop that `group`, which may be none, does not
// confirm.
bool Table::outranks(Ref present, Ref group) const {
  const auto has = [&](Precedence precedence) {
    return group != 0 && account_.at<GroupRecord>(group).precedence == raw(precedence);
  };
  if (!is_last_route(present) || has(Precedence::above_bgp)) return false;
  const GroupRecord& record = account_.at<GroupRecord>(present);
  if (record.precedence == raw(Precedence::floating)) return false;  // no peer stands behind it
  const auto is_missed = [&](Hop last) {
    return is_awaited(last) &&
           !(has(Precedence::bgp) && any_hop(account_, group, std::bind_front(lead_the_same_way, last)));
  };
  if (any_path(account_, {record.best}, is_missed)) return true;
  // A path that was not the best must not hold packets to a best one that its source has given up.
  return group != 0 && any_path(account_, {record.own}, is_missed) &&
         are_the_same_paths(account_, {record.best}, {account_.at<GroupRecord>(group).best});
}

bool Table::must_defer(Family family, const KeyPrefix& prefix, Ref group) const {
  if (!is_overlaid()) return false;
  const Memory memory = account_;
  const Ref routes = record_->routes[raw(family)];
  Match match = longest_match(memory, routes, prefix.key, prefix.length);
  if (match.value != 0 && match.length == prefix.length) return outranks(match.value, group);
  if (group == 0 || !any_hop(memory, group, is_internet)) return false;

  // The sandbox filters the Internet's routes inside those of its VPN, but for the default, once it has them.
  for (; match.value != 0 && match.length > 0;
       match = longest_match(memory, routes, prefix.key, match.length - 1)) {
    if (!any_hop(memory, match.value, is_internet) && outranks(match.value, group)) return true;
  }
  return false;
}

void Table::write_or_defer(Family family, const KeyPrefix& prefix, Ref group) {
  Ref deferred = 0;
  if (!must_defer(family, prefix, group)) {
    write_route(family, prefix, group);
  } else if (group == 0) {
    deferred = kWithdrawal;
  } else {
    deferred = group;
    ++account_.at<GroupRecord>(group).references;
  }
  const Ref before = TrieWriter(account_, deferred_[raw(family)]).set(prefix, deferred);
  if (before != 0 && before != kWithdrawal) release_group(before);
}

bool Table::is_forbidden(Family family, const KeyPrefix& prefix, Ref group) const {
  const Prefix route{to_address(family, prefix.key), static_cast<uint8_t>(prefix.length)};
  const auto mac_of = [this](Vni circuit, const IpAddress& address) {
    const std::optional<Neighbour> neighbour = adjacencies_.find_resolved(circuit, address);
    return neighbour ? std::optional(neighbour->mac) : std::nullopt;
  };
  return group != 0 && forbidden_.has_route && is_last_route(group) && any_hop(account_, group, [&](Hop hop) {
           return forbidden_.has_route(route, to_next_hop(account_, hop), mac_of);
         });
}

void Table::review_from(Reviewing part) {
  if (part > reviewing_) return;
  reviewing_ = part;
  reviewed_to_ = {};
}

// Returns whether it is done.
bool Table::review_part(size_t& budget) {
  const auto visit = [&](Ref& root, EntryVisitor visitor) {
    return visit_slice(root, reviewed_to_, budget, visitor);
  };
  if (reviewing_ == Reviewing::last_pes) {
    disabled_.clear();
    return !forbidden_.has_pes || visit(record_->pes, [this](const KeyPrefix& address, Ref pe) {
      if (account_.at<PeRecord>(pe).generation < generation_) remove_pe(address);
    });
  }
  const bool is_ipv4 = reviewing_ == Reviewing::last_ipv4 || reviewing_ == Reviewing::deferred_ipv4;
  const Family family = is_ipv4 ? Family::ipv4 : Family::ipv6;
  if (reviewing_ < Reviewing::last_pes) {
    return visit(record_->routes[raw(family)], [&](const KeyPrefix& prefix, Ref group) {
      if (is_forbidden(family, prefix, group) || !drop_disabled_hops(group)) write_route(family, prefix, 0);
    });
  }
  // What an earlier replacement left deferred may have been forbidden since, and then counts as withdrawn.
  return visit(deferred_[raw(family)], [&](const KeyPrefix& prefix, Ref group) {
    write_or_defer(family, prefix, group == kWithdrawal || is_forbidden(family, prefix, group) ? 0 : group);
  });
}

}  // namespace perch::fib
