// A slice of work: some of the table's own, some reading, some sending. Peers take turns at both.

#include "base/prefetch.h"
#include "bgp/speaker.h"

namespace perch::bgp {
namespace {

// In prefixes or their worth.
constexpr size_t kReadBudget = 512;
constexpr size_t kWriteBudget = 1024;
constexpr size_t kPullLimit = 1024;

constexpr size_t kPrefetchedPeers = 64;  // more would not stay in the first cache

// A revision is in effect without a peer that is still not reading after this long.
constexpr Duration kPatienceWithSlowReaders = 10s;

// What the other border has been sent.
const PublicRoutes& sibling_of(const Peer& peer, const Peers& peers) {
  static const PublicRoutes kNone;
  if (peer.public_routes() == nullptr) return kNone;
  for (const Peer& other : peers) {
    if (&other != &peer && other.public_routes() != nullptr) return *other.public_routes();
  }
  return kNone;
}

}  // namespace

uint32_t Speaker::work(Time now, uint32_t backbone_allowance, SegmentSink& out) {
  // A slice passes over all the peers, and as a rule finds them cold.
  for (size_t index = 0; index < std::min(peers_.size(), kPrefetchedPeers); ++index)
    prefetch_between(&peers_[index], &peers_[index] + 1);
  PeerContext context = context_at(now);
  if (has_outdated_routes()) {
    for (Peer& peer : peers_) peer.reprocess_routes(context);
    route_handling_ = kRouteHandling;
  }
  review_borders(now);
  const bool is_shedding = shed_slow_readers(context);
  const bool changes_wait = must_send_first(context);
  const bool was_taking_away = table_.is_taking_away();
  is_shedding || changes_wait ? table_.tidy() : work_on_table();
  if (was_taking_away && !table_.is_taking_away()) {
    for (Peer& peer : peers_) peer.enforce_max_prefix(context);
    has_unowned_excess_ |= std::ranges::any_of(
        table_.remote_pes(), [&](const auto& pe) { return pe.second.paths > context.budget.paths_of_a_pe; });
  }
  enforce_limits(context);
  if (!changes_wait && !is_behind_with_sending(backbone_allowance)) read(context);
  if (context.has_unowned_excess) {
    has_unowned_excess_ = true;
    enforce_limits(context);
  }
  review(context);
  const uint32_t paced = is_shedding ? 0 : write(context, backbone_allowance);
  if (readers_awaited_until_ != kNever && !context.usage().is_over_by_queues())
    readers_awaited_until_ = kNever;
  review(context);

  if (config_->outline().customer.internet != config::Internet::none) {
    if (internet_gateways_.review(table_)) review_backbone_imports(now);
    for (Peer& peer : peers_) {
      if (peer.public_routes() != nullptr) peer.review_blackholes(sibling_of(peer, peers_));
    }
  }
  if (monitor_) monitor_->work(now, config_->outline(), peers_, table_);

  has_work_ = now >= readers_awaited_until_;  // no timer is left to end that wait
  if (change_of_pair_) has_work_ |= advance_change_of_pair(context);
  has_paced_work_ = false;
  for (size_t index = 0; index < peers_.size(); ++index) glance_at(index);
  poll(now, out);
  return paced;
}

// Reading is paced by sending, or one peer's flapping would keep all others from ever being sent anything. A
// peer whose window is closed holds up nobody.
bool Speaker::is_behind_with_sending(uint32_t backbone_allowance) const {
  return std::ranges::any_of(peers_, [&](const Peer& peer) {
    return (backbone_allowance != 0 || !is_paced(peer)) && peer.can_send_updates(table_) &&
           table_.is_behind(peer.id());
  });
}

// Each peer that has input gets a share, as on a host that is short of CPU the next slice may be seconds
// away. What they leave goes to those that have more.
void Speaker::read(PeerContext& context) {
  const Cost until = table_.spent() + kPhaseCost;
  size_t cost = 0;
  const auto read_each = [&](size_t most) {
    for (size_t turn = 0; turn < peers_.size() && cost < kReadBudget && table_.spent() < until; ++turn) {
      next_reader_ = (next_reader_ + 1) % peers_.size();
      Peer& peer = peers_[next_reader_];
      if (peer.has_input()) cost += peer.read(context, std::min(most, kReadBudget - cost)).cost;
    }
  };
  const auto waiting = static_cast<size_t>(std::ranges::count_if(peers_, &Peer::has_input));
  if (waiting > 1) read_each(std::max<size_t>(kReadBudget / waiting, 1));
  if (!context.has_unowned_excess) read_each(kReadBudget);
  has_vouching_news_ = context.has_vouched;
  if (context.dead_routes_since == kNever) return;
  for (Peer& peer : peers_) peer.note_dead_routes(context);
}

uint32_t Speaker::write(PeerContext& context, uint32_t backbone_allowance) {
  const Cost until = table_.spent() + kPhaseCost;
  size_t cost = 0;
  size_t paced = 0;
  absl::InlinedVector<Peer*, kPrefetchedPeers> by_id;
  for (Peer& peer : peers_) {
    if (peer.retired()) continue;
    if (raw(peer.id()) >= by_id.size()) by_id.resize(raw(peer.id()) + 1);
    by_id[raw(peer.id())] = &peer;
  }
  for (size_t turn = 0; turn < peers_.size() && cost < kWriteBudget && table_.spent() < until; ++turn) {
    // With little allowance, the reflector that comes first must not always be the same one.
    if (paced != 0 && paced >= backbone_allowance) break;
    next_writer_ = (next_writer_ + 1) % peers_.size();
    Peer& peer = peers_[next_writer_];
    const size_t limit = is_paced(peer) ? std::min(kPullLimit, backbone_allowance - paced) : kPullLimit;
    if (limit != 0 && peer.can_send_updates(table_)) {
      const Peer::Effort effort = peer.send_updates(context, limit, sibling_of(peer, peers_), by_id);
      cost += effort.cost;
      if (is_paced(peer)) paced += effort.prefixes;
    }
    if (peer.can_send_end_of_rib(table_, recovery_)) peer.send_end_of_rib(context);
  }
  return static_cast<uint32_t>(paced);
}

// Moves on what depends on all the peers: a recovery, the reflectors' stale routes, and the revision in
// effect.
void Speaker::review(PeerContext& context) {
  const Time now = context.now;
  if (recovery_.active()) {
    recovery_.advance(now, recovery_progress());
    for (Peer& peer : peers_) peer.start_export_if_allowed(context);
  }
  review_shed_pes(context);
  has_doubted_pes_ = std::ranges::any_of(peers_, &Peer::has_doubted_pes);
  review_at_ = std::min(recovery_.next_deadline(now), shed_pes_.retry_at);
  if (now < readers_awaited_until_) review_at_ = std::min(review_at_, readers_awaited_until_);
  if (const Time due = review_borders(now); now < due) review_at_ = std::min(review_at_, due);
  if (const Time due = change_of_pair_ ? may_leave_former_borders_at() : kNever; now < due)
    review_at_ = std::min(review_at_, due);
  if (!recovery_.deferring()) {
    flush_stale_reflectors(context, /*of_former_pair=*/false);
    if (change_of_pair_) flush_stale_reflectors(context, /*of_former_pair=*/true);
  }

  if (revision_ == config_->outline().revision) return;
  const Time patient_until = configured_at_ + kPatienceWithSlowReaders;
  bool unfinished = running_ && table_.is_revising();
  for (Peer& peer : peers_)
    unfinished |=
        peer.is_catching_up(table_, now < patient_until) || peer.keeps_routes_of_predecessor(recovery_);
  if (!unfinished) {
    revision_ = config_->outline().revision;
  } else if (now < patient_until) {
    review_at_ = std::min(review_at_, patient_until);
  }
}

// Reflectors all carry the same routes. So once one has sent its table, the stale routes of another could
// only outvote its withdrawals. A border may have a peer that the other lacks, which shows if we have heard
// all that the other has said since. A new pair may not have all routes yet, so it outvotes no former one.
void Speaker::flush_stale_reflectors(PeerContext& context, bool of_former_pair) {
  const auto takes_part = [&](const Peer& peer) {
    return peer.is_reflector() && is_former_border(peer) == of_former_pair;
  };
  routing::ByFamily<bool> in_step;
  Time up_since = kNever;
  for (const Peer& peer : peers_) {
    if (!takes_part(peer) || !peer.is_in_step()) continue;
    const Channel* channel = peer.session().established();
    for (const Family family : kFamilies) in_step[family] |= channel->families().has(vpn(family));
    up_since = std::min(up_since, peer.session().changed_at());
  }
  for (Peer& peer : peers_) {
    if (!takes_part(peer)) continue;
    // If we have lost both, the one that is not back yet soon will be.
    const bool is_expected =
        peer.is_border() && context.now - kWaitForLateClients < up_since && up_since != kNever;
    const bool has_stale_routes = peer.fresh_routes(table_) != peer.received_routes(table_);
    if (is_expected && has_stale_routes) review_at_ = std::min(review_at_, up_since + kWaitForLateClients);
    if ((up_since < peer.stale_since() || is_expected) && has_stale_routes &&
        !table_.outvote_stale(peer.id()))
      continue;
    for (const Family family : kFamilies) {
      if (in_step[family]) peer.flush_stale(context, family);
    }
  }
}

Recovery::Progress Speaker::recovery_progress() const {
  Recovery::Progress progress{.feeding = table_.has_work() || awaits_next_hops_,
                              .customers = !awaits_next_hops_,
                              .told = !awaits_next_hops_};
  for (const Peer& peer : peers_) peer.report_to(progress, table_);
  const auto has_sent_backbone = [](const Peer& peer) {
    return peer.is_reflector() && peer.has_sent_table();
  };
  progress.backbone &=
      std::ranges::none_of(peers_, &Peer::is_reflector) || std::ranges::any_of(peers_, has_sent_backbone);
  return progress;
}

void Speaker::note_work_of(const Peer& peer) {
  if (peer.can_send_updates(table_)) (is_paced(peer) ? has_paced_work_ : has_work_) = true;
  if ((peer.has_input() && readers_awaited_until_ == kNever) || peer.can_send_end_of_rib(table_, recovery_))
    has_work_ = true;
}

}  // namespace perch::bgp
