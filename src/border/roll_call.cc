// Tells the members of large VPNs which of the other clients are in doubt, so that they need probe no others.
// See rules.md.

#include "border/border.h"

namespace perch::border {
namespace {

constexpr size_t kCalledInAPoll = 128;
constexpr size_t kTablesOfALargeVpn = 256;
constexpr size_t kLongestList = 256;

// It would not be heard for its whole hold time before its session told us that it is lost.
bool is_quiet(Time now, const Peer& client) {
  const bgp::Channel* channel = client.session().established();
  return channel == nullptr || client.has_stale_routes() ||
         now > channel->last_heard() + channel->hold_time() / 3 + bgp::kRollCallInterval / 2;
}

}  // namespace

// The clients of other pairs have addresses like those of ours.
Time Border::roll_call_at() const {
  const bool is_needed = peers_.size() > kTablesOfALargeVpn / 2 && running_ && site().borders &&
                         site().borders->pair_count() == 1;
  return is_needed ? roll_call_.due_at : kNever;
}

// Each round lists the quiet ones, and tells of those of the round before.
void Border::call_roll(Time now) {
  RollCall& roll = roll_call_;
  std::vector<Ipv4Address> listeners;
  auto next = peers_.lower_bound(roll.next);
  for (size_t called = 0; next != peers_.end() && called < kCalledInAPoll; ++next, ++called) {
    const auto [address, entry] = *next;
    if (outside_.contains(address)) continue;
    if (roll.had_listeners && rib_.counts(address).received != 0 && is_quiet(now, entry.peer))
      roll.found.push_back(address);
    if (rib_.subscriptions(address) < kTablesOfALargeVpn) continue;
    roll.has_listeners = true;
    if (roll.is_told || now < entry.peer.session().changed_at() + bgp::kRollCallRepeat)
      listeners.push_back(address);
  }
  const bool has_ended = next == peers_.end();
  roll.next = has_ended ? Ipv4Address{} : (*next).first;
  if (roll.quiet) {
    for (const Ipv4Address address : listeners) {
      Peer& client = peers_.at(address).peer;
      for (const Ipv4Address each : *roll.quiet)
        client.send_membership(now, bgp::notice(bgp::Notice::quiet_client, each), true);
      client.send_membership(now, bgp::notice(bgp::Notice::quiet_client, {}), true);
      update_status(address);
    }
  }
  if (!has_ended) return;

  std::optional quiet(std::exchange(roll.found, {}));
  if (!roll.had_listeners || quiet->size() > kLongestList) quiet.reset();
  roll.had_listeners = std::exchange(roll.has_listeners, false);
  const bool has_told = roll.is_told;
  roll.is_told = quiet && (quiet != roll.quiet || now >= roll.told_at + bgp::kRollCallRepeat);
  roll.quiet = std::move(quiet);
  if (roll.is_told) roll.told_at = now;
  roll.due_at = roll.is_told && !has_told ? now : now + bgp::kRollCallInterval;
}

}  // namespace perch::border
