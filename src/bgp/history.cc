#include "bgp/history.h"

#include <algorithm>

#include "base/random.h"

namespace perch::bgp {
namespace {

// A peer whose BFD is down says so only once a second, and its first word may be lost.
constexpr Duration kPeersReactWithin = 3s;
// Sessions retry every 5 s at most, so those with one cause have all changed by then.
constexpr Duration kGroupSpan = 10s;

bool is_of_bfd(ChangeKind kind) { return kind == ChangeKind::bfd_up || kind == ChangeKind::bfd_down; }

bool is_flapping(Time now, std::span<const SessionChange> changes, ChangeKind down) {
  constexpr int kResets = 3;
  constexpr Duration kLongestSpan = 10min;  // enough for a session that is reset at each hold time of 240 s
  int resets = 0;
  Time last{};
  for (auto each = changes.rbegin(); each != changes.rend(); ++each) {
    if (each->kind != down || each->initiator == Initiator::operations) continue;
    if (++resets == 1) last = each->at;
    const Duration span = last - each->at;
    if (resets == kResets) return span <= kLongestSpan && now - last <= std::max(span, kGroupSpan);
  }
  return false;
}

}  // namespace

void SessionHistory::add(Time now, const IpAddress& peer, ChangeKind kind, Initiator initiator,
                         std::string reason) {
  SessionChange change{now, peer, kind, initiator, ++last_sequence_, routing::Shared(std::move(reason))};
  const auto own = std::ranges::equal_range(changes_, peer, {}, &SessionChange::peer);
  uint64_t last_group = 0;
  for (const SessionChange& earlier : own) {
    if (is_of_bfd(earlier.kind) == is_of_bfd(kind)) last_group = earlier.group;
  }
  change.group = add_to_digest(change, last_group);
  // Failed attempts go on for as long as the fault does, and must not push out how it began.
  if (!own.empty() && kind == ChangeKind::bgp_failed && own.back().kind == kind) {
    own.back() = std::move(change);
  } else if (own.size() >= kChangesPerPeer) {
    *std::shift_left(own.begin(), own.end(), 1) = std::move(change);
  } else {
    changes_.insert(own.end(), std::move(change));
  }
}

// A change joins only a group that follows the one with its session's last change, so each session's changes
// stay in order.
uint64_t SessionHistory::add_to_digest(const SessionChange& change, uint64_t last_group) {
  auto group = std::ranges::find_if(groups_, [&](const ChangeGroup& each) {
    const SessionChange& first = each.first;
    return first.sequence > last_group && change.at - first.at < kGroupSpan && first.kind == change.kind &&
           first.initiator == change.initiator && first.reason == change.reason;
  });
  if (group == groups_.end()) {
    if (groups_.size() == kGroups) groups_.erase(groups_.begin());
    const auto at = static_cast<uint64_t>(change.at.time_since_epoch().count());
    group = groups_.insert(groups_.end(), {change, mix(mix(seed_ + at) + change.sequence)});
  }
  group->last_sequence = change.sequence;
  ++group->peers;
  return group->first.sequence;
}

Initiator SessionHistory::blame_for_silence(Time now, const IpAddress& peer, ChangeKind up,
                                            Initiator otherwise) const {
  const auto is_up_since = [&](const SessionChange& each) {
    return each.kind == up && each.at > interrupted_at_;
  };
  const bool follows = interrupted_at_ != Time{} && now - interrupted_at_ < kPeersReactWithin;
  return follows && std::ranges::none_of(of(peer), is_up_since) ? Initiator::perch : otherwise;
}

std::vector<IpAddress> SessionHistory::flapping_peers(Time now) const {
  std::vector<IpAddress> peers;
  for (std::span<const SessionChange> rest = changes_; !rest.empty();) {
    const std::span<const SessionChange> own = of(rest.front().peer);
    if (is_flapping(now, own, ChangeKind::bgp_down) || is_flapping(now, own, ChangeKind::bfd_down))
      peers.push_back(own.front().peer);
    rest = rest.subspan(own.size());
  }
  return peers;
}

void SessionHistory::forget_peers(absl::FunctionRef<bool(const IpAddress&)> is_gone) {
  std::erase_if(changes_, [&](const SessionChange& change) { return is_gone(change.peer); });
}

std::span<const SessionChange> SessionHistory::of(const IpAddress& peer) const {
  return std::ranges::equal_range(changes_, peer, {}, &SessionChange::peer);
}

std::vector<const SessionChange*> SessionHistory::since(uint64_t sequence) const {
  std::vector<const SessionChange*> later;
  for (const SessionChange& change : changes_) {
    if (change.sequence > sequence) later.push_back(&change);
  }
  std::ranges::sort(later, {}, &SessionChange::sequence);
  return later;
}

bool SessionHistory::is_sound() const {
  const auto is_dated = [](const SessionChange& change) { return change.at >= Time{}; };
  return groups_.size() <= kGroups && interrupted_at_ >= Time{} && std::ranges::all_of(changes_, is_dated) &&
         std::ranges::all_of(groups_, is_dated, &ChangeGroup::first) &&
         std::ranges::is_sorted(changes_, {}, &SessionChange::peer);
}

}  // namespace perch::bgp
