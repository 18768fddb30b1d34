#include "io/switch_path.h"

#include <set>

#include "base/check.h"

namespace perch::io {
namespace {

// The first time after `now` that is `phase` past a multiple of `interval`.
Time next_tick(Time now, Duration interval, Duration phase) {
  return now + interval - (now.time_since_epoch() + interval - phase % interval) % interval;
}

}  // namespace

void SwitchPath::set_targets(const std::vector<ProbeTarget>& targets) {
  PERCH_CHECK(!targets.empty());
  const std::vector<Router> before = std::exchange(routers_, {});
  for (const ProbeTarget& target : targets) {
    const auto known = std::ranges::find(before, target, &Router::target);
    routers_.push_back(known != before.end() ? *known : Router{target, {kSmallestMtu, target.mtu}});
  }
}

bool SwitchPath::take_reply(Time now, const wire::Frame& frame) {
  const auto ethernet = wire::parse_ethernet(frame.bytes);
  const bool is_padded = ethernet && ethernet->destination == padded_probe_mac(mac_);
  if (!ethernet || (ethernet->destination != mac_ && !is_padded)) return false;
  const std::optional<IpAddress> sender = sender_of_reply(*ethernet);
  for (Router& router : routers_) {
    if (router.target.vni != frame.port.vni || router.target.router != sender) continue;
    if (is_padded) {
      router.mtu.on_acknowledged(router.mtu.last_probe().value_or(0));
    } else {
      router.unanswered = 0;
      router.has_answered = true;
      // The first reply to a retry does not show that the other routers are silent.
      if (state_ != PathState::up || sole_witness_) review_witnesses();
      review_mtu();
      on_answered(now);
    }
  }
  return true;
}

void SwitchPath::on_answered(Time now) {
  has_ever_answered_ = true;
  awaits_reply_ = false;
  retries_ = 0;
  // Paths share a few deadlines, so that a node with many switches neither wakes often nor probes all at
  // once.
  const Duration phase = mac_.octets[4] % (kInterval / kRetryInterval) * kRetryInterval;
  probe_at_ = next_tick(now, interval(), phase);
  if (state_ == PathState::down) {
    state_ = PathState::recovering;
    hold_down_until_ = now + kHoldDown;
  } else if (state_ == PathState::unknown || now >= hold_down_until_) {
    state_ = PathState::up;
  }
}

// A router that has missed a probe is soon asked again, so that this node stops counting it as a witness
// before a node that hears no other router says `down`.
Duration SwitchPath::interval() const {
  if (std::ranges::any_of(routers_, [](const Router& r) { return r.unanswered > 0 && r.is_alive(); }))
    return kRetryInterval;
  return is_searching() ? node::MtuSearch::kProbeGap : kInterval;
}

bool SwitchPath::is_searching() const {
  return std::ranges::any_of(routers_, [](const Router& r) { return r.is_alive() && r.mtu.is_searching(); });
}

// A customer's router can ignore what it likes, so one customer's word sets no limit for another.
bool SwitchPath::is_confirmed(size_t limit) const {
  std::set<CustomerId> affected;
  std::set<CustomerId> witnesses;
  for (const Router& router : routers_) {
    if (router.target.mtu <= limit) continue;
    affected.insert(router.target.customer);
    if (router.is_alive() && router.mtu.falls_short() && router.mtu.passes())
      witnesses.insert(router.target.customer);
  }
  return witnesses.size() >= 2 || witnesses == affected || witnesses.contains(CustomerId{});
}

// A limit that only some routers have is their own, or their circuit's, and not the path's.
void SwitchPath::review_mtu() {
  size_t largest = 0;
  size_t largest_that_falls_short = 0;
  for (const Router& router : routers_) {
    const size_t passes = router.is_alive() ? router.mtu.passes().value_or(0) : 0;
    largest = std::max(largest, passes);
    if (router.mtu.falls_short()) largest_that_falls_short = std::max(largest_that_falls_short, passes);
  }
  if (largest > 0 && largest == largest_that_falls_short && is_confirmed(largest)) {
    mtu_ = largest;
  } else if (!is_searching()) {
    mtu_.reset();
  } else if (mtu_) {
    mtu_ = std::max(*mtu_, largest);  // one router can keep a search from ending
  }
}

void SwitchPath::review_witnesses() {
  std::optional<ProbeTarget> witness;
  for (const Router& router : routers_) {
    if (!router.has_answered || !router.is_alive()) continue;
    const CustomerId customer = router.target.customer;
    if (customer == CustomerId{} || (witness && witness->customer != customer)) return sole_witness_.reset();
    if (!witness) witness = router.target;
  }
  if (witness) sole_witness_ = witness;
}

void SwitchPath::poll(Time now, ProbeSender& out) {
  if (now < probe_at_) return;
  if (awaits_reply_) {
    count_retry();
    probe_all(out);
  } else {
    review_witnesses();
    probe_one(now, out);
  }
  awaits_reply_ = true;
  probe_at_ = now + (state_ == PathState::down ? kIntervalWhenDown : kRetryInterval);
}

void SwitchPath::count_retry() {
  if (state_ == PathState::down) return;
  ++retries_;
  if (retries_ == kRetriesUntilUnknown && state_ == PathState::up) state_ = PathState::unknown;
  if (retries_ == kRetriesUntilDown) state_ = PathState::down;
}

// Probes the next router that answered its latest probe. A padded probe goes first, so that its reply, if it
// has one, has come by the time of the other's. While a router falls short, or only one customer answers,
// the silent ones are probed too, as they may have returned and can give a second opinion.
void SwitchPath::probe_one(Time now, ProbeSender& out) {
  const bool is_narrow =
      std::ranges::any_of(routers_, [](const Router& r) { return r.is_alive() && r.mtu.falls_short(); });
  for (size_t tried = 0; tried < routers_.size(); ++tried) {
    turn_ = (turn_ + 1) % routers_.size();
    Router& router = routers_[turn_];
    if (router.unanswered > 0) {
      if (is_narrow || sole_witness_ || router.is_alive()) probe(router, out);
      continue;
    }
    if (const auto mtu = router.mtu.next_probe(now))
      out.send_padded(router.target, padded_probe_mac(mac_), *mtu);
    return probe(router, out);
  }
  probe_all(out);
}

void SwitchPath::probe_all(ProbeSender& out) {
  for (Router& router : routers_) probe(router, out);
}

void SwitchPath::probe(Router& router, ProbeSender& out) const {
  router.unanswered = std::min(router.unanswered + 1, Router::kUnansweredIfDead);
  out.send(router.target, mac_);
}

}  // namespace perch::io
