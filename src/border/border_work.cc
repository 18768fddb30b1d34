// A slice of work: some sweeping, some reading, some sending. Peers take turns at both.

#include "border/border.h"

namespace perch::border {
namespace {

constexpr Cost kTurnCost = 100 * kMicrosecond;
constexpr Cost kLeastTurnCost = 2 * kMicrosecond;

constexpr size_t kPacedPrefixes = 1024;

}  // namespace

void Border::work(Time now, bgp::SegmentSink& out, bool has_other_builds) {
  if (next_to_tell_of_asbrs_) {
    tell_clients_of_asbrs(now);
    return poll(now, out);
  }
  PeerContext context = context_at(now);
  free_scrap();
  rib_.sweep(bgp::kPhaseCost);
  rib_.read_routes(now, !has_other_builds, [&] { read_peers(context); });
  conclude(now);
  tell_clients_of_stale_routes(now);
  take_turns(writers_, last_writer_, [&](Peer& peer, Cost allowance) { write(context, peer, allowance); });
  poll(now, out);
}

void Border::read_peers(PeerContext& context) {
  std::set<Ipv4Address> gone;
  bool is_asked_for_ages = false;
  Addresses foreseen;
  take_turns(readers_, last_reader_, [&](Peer& peer, Cost allowance) {
    if (foreseen.erase(peer.address()) == 0) look_ahead(peer.address(), allowance, foreseen);
    read(context, peer, allowance);
    is_asked_for_ages |= peer.take_question_about_ages();
    if (peer.is_gone()) gone.insert(peer.address());
  });
  for (const Ipv4Address address : gone) forget_if_gone(context, address);
  if (is_asked_for_ages) for_each_peer([&](const Peer& peer) { tell_ages(context.now, peer); });
  read_backlogged_client(context);
}

// The peers outside carry the routes of all the clients, so they get half of each phase among them.
void Border::take_turns(const Addresses& ready, Turns& turns, absl::FunctionRef<void(Peer&, Cost)> act) {
  if (ready.empty()) return;
  const auto serve = [&](const Addresses& among, Ipv4Address& last) {
    const Cost until = rib_.spent() + bgp::kPhaseCost / 2;
    for (size_t left = among.size(); left > 0 && !among.empty() && rib_.spent() < until; --left) {
      const Ipv4Address address = next_in_turn(among, last);
      if (!ready.contains(address)) continue;
      act(peers_.at(address).peer,
          std::min(until - rib_.spent(), ready.size() == 1 ? kUnlimited : kTurnCost));
      rib_.charge(kLeastTurnCost);
      update_status(address);
    }
  };
  serve(outside_, turns.outside);
  serve(ready, turns.any);
}

// At what this reader has for its turn and, if that is little, at what those after it have. It lists those.
void Border::look_ahead(Ipv4Address reader, Cost allowance, Addresses& foreseen) const {
  Forecast forecast(allowance);
  for (auto next = readers_.lower_bound(reader); next != readers_.end(); ++next) {
    const bgp::Channel* channel = peers_.at(*next).peer.session().established();
    if (channel != nullptr && !forecast.add(channel->tcp().readable())) break;
    if (*next != reader) foreseen.insert(*next);
  }
  rib_.prefetch(forecast);
}

// On a border that is short of CPU, one round of all the clients can outlast a hold time. A client whose
// window has closed could not even send a KEEPALIVE meanwhile, so one such client is read out of turn in each
// slice.
void Border::read_backlogged_client(PeerContext& context) {
  if (backlogged_.empty()) return;
  const auto drawn = static_cast<ptrdiff_t>(random_.below(backlogged_.size()));
  const Ipv4Address address = *std::next(backlogged_.begin(), drawn);
  Addresses unused;
  look_ahead(address, kTurnCost, unused);
  read(context, peers_.at(address).peer, kTurnCost);
  update_status(address);
}

void Border::read(PeerContext& context, Peer& peer, Cost allowance) {
  peer.read(context, allowance);
  for (const Target said : peer.take_notices_about_pairs()) on_notice(context.now, peer, said);
}

void Border::write(PeerContext& context, Peer& peer, Cost allowance) {
  // The lane that goes first may fill the peer's window.
  const bool is_held_first = can_send_updates(peer, Lane::held) && random_.below(2) == 0;
  if (is_held_first) send_updates(context, peer, Lane::held, allowance);
  send_updates(context, peer, Lane::ordinary, allowance);
  if (!is_held_first) send_updates(context, peer, Lane::held, allowance);
  peer.send_end_of_rib(context);
  peer.name_stale_pes(context, [this](Ipv4Address each) -> const Peer& { return peers_.at(each).peer; });
}

void Border::send_updates(PeerContext& context, Peer& peer, Lane lane, Cost allowance) {
  if (!can_send_updates(peer, lane)) return;
  if (!is_paced(peer, lane)) {
    peer.send_updates(context, lane, allowance, SIZE_MAX);
    return;
  }
  // Only a renewal holds a feed. It follows the sibling's restart too, so the other half is usually idle.
  const bool has_both_shares =
      lane == Lane::held && rib_.is_feeding(peer.address()) && sibling_.borrow_share(context.now);
  const uint64_t share = site().recovery_updates_per_s / (has_both_shares ? 1 : 2);
  // End-of-RIB would withdraw the live routes that are left, and they would then be sent all the same.
  uint64_t needed = 0;
  for (const Ipv4Address address : outside_)
    needed += restart_.active() ? peers_.at(address).peer.least_pace(context.now, rib_) : 0;
  const Rate pace{std::max({share, needed, uint64_t{1}})};
  const size_t most = std::min(kPacedPrefixes, pace.per_s / 10 + 1);
  pace_.charge(context.now, pace, peer.send_updates(context, lane, allowance, most));
  if (pace_.is_ready(context.now, pace)) return;
  paused_until_ = pace_.ready_at(pace);
  for (const Ipv4Address address : outside_) update_status(address);
}

bool Border::can_send_updates(const Peer& peer, Lane lane) const {
  return peer.can_send_updates(rib_, lane) && !(is_paced(peer, lane) && paused_until_ != kNever);
}

void Border::lend_share_if_idle(Time now) {
  const bool needs_it = std::ranges::any_of(outside_, [&](Ipv4Address address) {
    return peers_.at(address).peer.is_reflector() && (restart_.active() || rib_.has_held_updates(address));
  });
  if (needs_it) return;
  sibling_.lend_share(now);
  paused_until_ = now + Sibling::kLoanTime;
  for (const Ipv4Address address : outside_) update_status(address);
}

void Border::end_pause_if_due(Time now) {
  if (now < paused_until_) return;
  paused_until_ = kNever;
  for (const Ipv4Address address : outside_) update_status(address);
}

// To the other sites, if the client has been lost for longer than our offer to them allows for.
void Border::tell_ages(Time now, const Peer& client) {
  if (!client.is_client() || !client.has_stale_routes() || now < client.last_lost_at() + patience_of(id_))
    return;
  for (const Ipv4Address address : outside_) {
    for (const TableKey key : rib_.tables_sent_by(client.address()))
      peers_.at(address).peer.tell_age(now, key.rd, client.last_lost_at());
    update_status(address);
  }
}

void Border::advance_restart(Time now) {
  const auto progress = [&] { return std::pair(restart_.stage(), restart_.awaits_every_target()); };
  const auto before = progress();
  for (; reviewed_targets_ < restart_.whole_targets().size(); ++reviewed_targets_) {
    for (const Ipv4Address address : rib_.peers_that_want(restart_.whole_targets()[reviewed_targets_]))
      update_status(address);
  }
  restart_.advance(now, std::ranges::none_of(outside_, [&](Ipv4Address address) {
                     return peers_.at(address).peer.may_hold_stale_routes() || rib_.is_feeding(address) ||
                            (paused_until_ != kNever && rib_.has_updates(address));
                   }));
  if (progress() != before) for_each_peer([](Peer& /*peer*/) {});
  sibling_.say_restarting(now, restart_.active());
  renew_offers();
}

// B's offer is what carries the site through a blackout, and an OPEN cannot be amended. A renewal makes our
// routes stale, and a peer deletes those if we are lost. So it waits while the sibling's are stale too.
void Border::renew_offers() {
  if (id_ != config::BorderId::b || restart_.active() || sibling_.is_restarting()) return;
  for (const Ipv4Address address : outside_) {
    peers_.at(address).peer.renew_offer();
    update_status(address);
  }
}

}  // namespace perch::border
