#include "io/underlay/switch_path.h"

#include "base/check.h"
#include "ownership/timing.h"

namespace perch::io {
namespace {

using node::Grade;

constexpr Duration kQuickGap = 4ms;
constexpr Duration kRetryGap = 20ms;
constexpr Duration kSilenceUntilDown = 150ms;
constexpr Duration kStall = 50ms;
constexpr Duration kHoldDown = 1s;
constexpr Duration kLossyFor = 10s;
constexpr Duration kOrderHolds = 2s;  // the leader repeats its wish for a measurement each second

constexpr int kMissesUntilEchoIsDoubted = 2;
constexpr int kRetriesUntilAllAreAsked = 4;
constexpr int kRetriesUntilUnknown = 5;
constexpr int kRetriesUntilDown = 9;
constexpr int kRetriesWhileBehind = 25;  // with its socket, where the replies may lie

constexpr int kSamplesAfterMiss = 4;  // which tell lost from late
constexpr int kSamplesAfterLoss = 32;
constexpr int kSamplesOfGrade = 100;  // of one router
constexpr int kCreditOfCheck = 8;
constexpr size_t kEnoughWitnesses = 4;

// One of the routers that pass the test, if they all belong to one customer. The core speaks for everybody.
std::optional<ProbeTarget> sole_among(std::span<const ProbedRouter> routers, auto test) {
  std::optional<ProbeTarget> first;
  for (const ProbedRouter& router : routers) {
    if (!std::invoke(test, router)) continue;
    if (!first) first = router.target;
    if (router.target.customer == CustomerId{} || router.target.customer != first->customer)
      return std::nullopt;
  }
  return first;
}

bool awaits_trial_echo(const ProbedRouter& router) {
  return router.is_gateway && !router.is_echoed && router.has_answered();
}

}  // namespace

void SwitchPath::set_targets(const std::vector<ProbeTarget>& targets) {
  PERCH_CHECK(!targets.empty());
  if (std::ranges::equal(targets, routers_, {}, {}, &ProbedRouter::target)) return;
  const std::vector<ProbedRouter> before = std::exchange(routers_, {});
  for (const ProbeTarget& target : targets) {
    const auto known = std::ranges::find(before, target, &ProbedRouter::target);
    routers_.push_back(known != before.end() ? *known : ProbedRouter(target));
  }
  size_t widest = 0;
  for (const ProbedRouter& router : before) widest = std::max(widest, router.target.mtu);
  if (widest != std::ranges::max(targets, {}, &ProbeTarget::mtu).mtu) mtu_.recheck(/*is_in_doubt=*/false);
}

void SwitchPath::set_share(Time now, const ProbeShare& share) {
  if (share == share_) return;
  if (share.is_gate && !share_.is_gate) {
    extra_ = {};  // gates have a budget of their own
    found_.is_stale = true;
    check(now);
  }
  share_ = share;
  for (ProbedRouter& router : routers_) router.is_echoed &= share.can_echo;
  regular_at_ = std::min(regular_at_, now + interval());
}

void SwitchPath::set_gateways(std::span<const Ipv4Address> gateways) {
  for (ProbedRouter& router : routers_) {
    router.is_gateway =
        router.target.customer == CustomerId{} && std::ranges::count(gateways, router.target.router.v4()) > 0;
  }
}

bool SwitchPath::is_echoed() const {
  return share_.can_echo && std::ranges::any_of(routers_, [](const ProbedRouter& router) {
           return router.is_echoed && router.is_in_use;
         });
}

Duration SwitchPath::interval() const {
  return is_echoed() ? share_.wanted_interval : share_.interval(routers_in_use_);
}

Time SwitchPath::extra_ready_at(bool by_echo, int credit) const {
  return by_echo ? extra_echoes_.ready_at(share_.extra_echo_gap(), credit)
                 : extra_.ready_at(extra_gap(), credit);
}

void SwitchPath::charge_extra(Time now, const ProbedRouter& router) {
  if (router.is_echoed) return extra_echoes_.charge(now, share_.extra_echo_gap());
  extra_.charge(now, extra_gap());
}

// By the router's budget for regular probes.
bool SwitchPath::is_arp_due(Time now, const ProbedRouter& router) const {
  return now >= router.arp_sent_at + share_.interval(1);
}

void SwitchPath::check(Time now) {
  if (!checking_since_) checking_since_ = now;
}

void SwitchPath::check(Time now, uint64_t id) {
  if (id == check_id_) return;
  check_id_ = id;
  checking_since_ = now;
  // One answer does not show whether other customers' routers still answer.
  samples_wanted_ = std::max(samples_wanted_, std::min<int>(routers_in_use_, kEnoughWitnesses));
}

void SwitchPath::end_check() {
  checking_since_.reset();
  found_.checked = check_id_;
  found_.is_stale = false;
}

void SwitchPath::measure(Time now, uint64_t id) {
  if (id != measurement_.id) measurement_ = {id};
  measurement_.until = now + kOrderHolds;
}

// A trial is settled by its router's next answer. So a sweep keeps to a few routers, and goes round them once
// more for the older trials, for a first loss, for the last, and for the comparison to begin.
void SwitchPath::sweep(Time now) {
  if (now < may_sweep_at_ || sweep_left_ > 0 || found_.state != PathState::up) return;
  sweep_left_ =
      int{kSourcePorts} + 2 * kLossesUntilDead + 4 * std::min<int>(routers_in_use_, kEnoughWitnesses);
  swept_at_ = now;
  may_sweep_at_ = now + sweep_left_ * share_.sweep_gap(routers_in_use_);
}

void SwitchPath::hurry(Time now, int credit) {
  if (credit >= kCreditOfProof) extra_ = extra_echoes_ = {};
  evidence_credit_ = credit;
  quick_until_ = now + timeout_;
}

int SwitchPath::credit() const {
  const int of_silence = is_overdue_ ? 2 * (std::min(retries_, kRetriesUntilDown) + 1) : 0;
  const bool is_news = found_.state != PathState::down;
  return std::max({evidence_credit_, is_news ? of_silence : 0, checking_since_ ? kCreditOfCheck : 0});
}

bool SwitchPath::take_reply(Time now, const wire::Frame& frame, node::SocketWatch& socket) {
  const auto ethernet = wire::parse_ethernet(frame.bytes);
  if (!ethernet || numbered_probe_mac(ethernet->destination, 0) != mac_) return false;
  const uint8_t address = number_of_probe_mac(ethernet->destination);
  const std::optional<IpAddress> sender = wire::sender_of_reply(*ethernet);
  for (ProbedRouter& router : routers_) {
    if (router.target.vni == frame.port.vni && router.target.router == sender)
      on_reply(now, router, address, ethernet->source, socket);
  }
  return true;
}

void SwitchPath::take_echo(Time now, const Echo& echo, node::SocketWatch& socket) {
  for (ProbedRouter& router : routers_) {
    if (!router.is_gateway || !router.has_answered() || router.target.router.v4() != echo.gateway) continue;
    router.is_echoed = share_.can_echo;
    router.trial_echoes = 0;
    if (echo.number != kTrialEcho) return on_reply(now, router, echo.number, std::nullopt, socket);
    regular_at_ = std::min(regular_at_, now + interval());
  }
}

void SwitchPath::on_reply(Time now, ProbedRouter& router, uint8_t address, std::optional<MacAddress> from,
                          node::SocketWatch& socket) {
  if (address >= kProbeAddresses) return mtu_.on_padded_reply(router, address);
  const bool has_missed = router.misses() > 0;
  const Time settled_from = router.proven_at();
  const bool spans_outage = settled_from < returned_at_;
  const auto [was_awaited, settled, port] = router.take_reply(now, address, from);
  if (was_awaited && router.is_in_use) --count_.lost;
  if (was_awaited) heard_at_ = now;
  if (!settled) return;
  if (from) router.is_echoed = false;  // ARP has been answered where echoes were not
  router.is_in_use = true;
  on_answer(now, router, socket);
  // A loss shows only at that router's next turn, which among many is seconds later.
  if (settled->lost == 0 || !(socket.has_overflowed(now) || socket.has_overflowed(settled_from))) {
    count_losses(now, *settled, spans_outage);
    if (port) ports_.note_trial(*port, settled_from, settled->lost > 0);
  }
  review_mtu(now, router, has_missed);
}

// The retries are spread out, since other nodes' padded probes may be what has filled a policer.
void SwitchPath::review_mtu(Time now, const ProbedRouter& router, bool has_missed) {
  const Duration gap = share_.padded_gap();
  const Duration of_others = router.is_echoed ? Duration{} : kPaddedProbeGap * (share_.io_nodes - 1);
  mtu_.on_answer(
      now, router, routers_,
      {.recheck_gap = std::max(gap, 4 * share_.wanted_interval),
       .retry_gap = std::max(kRetryGap, (of_others + Duration(random_.below(of_others.count()))) / 8),
       .step_gap = std::clamp<Duration>(of_others / 200, 10ms, 50ms),
       .is_lossy = loss_.grade() != Grade::clean,
       .has_missed = has_missed});
  found_.mtu = mtu_.limit();
  found_.mtu_witness = mtu_.sole_witness();
  found_.is_measured = mtu_.is_measured();
}

void SwitchPath::on_answer(Time now, const ProbedRouter& router, node::SocketWatch& socket) {
  if (found_.state == PathState::down) {
    if (has_ever_answered() && !socket.has_overflowed(now)) flaps_.note_return(now);
    found_.state = PathState::recovering;
    returned_at_ = now;
    review_routers();
  } else if (found_.state == PathState::unknown || now >= returned_at_ + kHoldDown) {
    found_.state = PathState::up;
  }
  found_.sole_witness = sole_among(routers_, &ProbedRouter::is_in_use);
  if (checking_since_ && router.proven_at() >= *checking_since_) end_check();
  if (!is_hurried()) quick_until_ = {};
  sweep_left_ = std::max(sweep_left_ - 1, 0);
  answered_at_ = now;
  overdue_at_ = kNever;
  is_overdue_ = false;
  retries_ = 0;
}

void SwitchPath::count_losses(Time now, node::ProbeCount settled, bool spans_outage) {
  // Retries crowd into the moments of loss, so every node takes its samples at one even rate.
  if (now < measurement_.until && now >= measurement_.sample_at && settled.sent > 0) {
    measurement_.sample_at = now + std::max(kRetryGap / 2, share_.sample_gap(routers_in_use_));
    ++measurement_.count.sent;
    measurement_.count.lost += settled.lost > 0 ? 1 : 0;
  }
  samples_wanted_ = std::max(samples_wanted_ - 1, 0);
  if (settled.sent > 0 && !spans_outage) {
    loss_.add(settled.sent - settled.lost, settled.lost);
    if (settled.lost > 0 && loss_.grade() == Grade::lossy && is_loss_widespread(now, kSamplesOfGrade))
      lossy_at_ = now;
    if (settled.lost > 0 && !lossy_at_) samples_wanted_ = kSamplesAfterLoss;
  }
  if (lossy_at_ && now >= *lossy_at_ + kLossyFor && loss_.sound_samples() >= kSamplesAfterLoss) {
    lossy_at_.reset();
    loss_ = node::LossMeter(node::LossMeter::kMostPerSample);
  }
  found_.grade = flaps_.grade(now) == Grade::flapping ? Grade::flapping : Grade::clean;
  if (lossy_at_) found_.grade = Grade::lossy;
  found_.sole_loser = lossy_at_ ? sole_among(routers_, &ProbedRouter::is_responsive) : std::nullopt;
}

bool SwitchPath::is_loss_widespread(Time now, int probes) const {
  size_t routers = 0;
  size_t losers = 0;
  std::set<CustomerId> customers;
  std::set<CustomerId> losing_customers;
  for (const ProbedRouter& router : routers_) {
    if (!router.is_in_use && !router.is_responsive()) continue;
    ++routers;
    customers.insert(router.target.customer);
    if (!router.has_missed_within(now, probes)) continue;
    ++losers;
    losing_customers.insert(router.target.customer);
  }
  return losers >= std::max(std::min(routers, kEnoughWitnesses), routers / 3) &&
         losing_customers.size() >= std::min(customers.size(), kEnoughWitnesses);
}

void SwitchPath::review_routers() {
  if (std::ranges::none_of(routers_, &ProbedRouter::is_alive)) return;
  for (ProbedRouter& router : routers_) router.is_in_use = router.is_alive();
  routers_in_use_ = static_cast<int>(std::ranges::count_if(routers_, &ProbedRouter::is_in_use));
  found_.sole_witness = sole_among(routers_, &ProbedRouter::is_in_use);
}

std::vector<ProbeTarget> SwitchPath::witnesses() const {
  std::vector<ProbeTarget> answering;
  for (const ProbedRouter& router : routers_) {
    if (router.is_in_use) answering.push_back(router.target);
  }
  std::ranges::stable_sort(answering, std::greater{}, &ProbeTarget::mtu);
  std::vector<ProbeTarget> witnesses;
  for (const ProbeTarget& target : answering) {
    if (target.customer == CustomerId{} || witnesses.size() == 2) break;
    if (witnesses.empty() || witnesses[0].customer != target.customer) witnesses.push_back(target);
  }
  return witnesses;
}

bool SwitchPath::wants_witness(const ProbeTarget& candidate) const {
  if (found_.state == PathState::down) return true;
  std::optional<CustomerId> first;
  for (const ProbedRouter& router : routers_) {
    if (!router.is_in_use || router.target.mtu < candidate.mtu) continue;
    const CustomerId customer = router.target.customer;
    if (customer == CustomerId{} || customer == candidate.customer || customer != first.value_or(customer))
      return false;
    first = customer;
  }
  return true;
}

Time SwitchPath::next_deadline() const {
  Time next = std::min({regular_at_, extra_probe_at(), sweep_probe_at(), padded_probe_at(), trial_echo_at(),
                        is_overdue_ ? kNever : overdue_at_});
  for (const ProbedRouter& router : routers_) next = std::min(next, follow_up_at(router));
  return next;
}

// Each path has its own phase, so that a node does not probe all at once, but they share the times at which
// it wakes.
Time SwitchPath::next_regular_after(Time time) const {
  constexpr Duration kGrain = 10ms;
  const int64_t grains = (interval() + kGrain - 1ns) / kGrain;
  const auto phase = static_cast<int64_t>(phase_ * static_cast<double>(grains));
  const int64_t soonest = time.time_since_epoch() / kGrain + grains / 2;
  return Time{kGrain * (soonest + grains - (soonest + phase) % grains)};
}

Time SwitchPath::extra_probe_at() const {
  Time wanted_at = kNever;
  const auto want = [&](bool is_wanted, Time at) {
    wanted_at = std::min(wanted_at, is_wanted ? at : kNever);
  };
  const Time retry_at = probed_at_ + std::max(kRetryGap, timeout_ / 4);
  const bool is_down = found_.state == PathState::down;
  want(probed_at_ < quick_until_, probed_at_ + std::max(kQuickGap, timeout_ / 16));
  want(!is_down && (is_overdue_ || samples_wanted_ > 0), retry_at);
  want(found_.state == PathState::recovering, std::max(retry_at, returned_at_ + kHoldDown));
  want(probed_at_ < measurement_.until, retry_at);
  if (checking_since_) want(true, probed_at_ < *checking_since_ ? *checking_since_ : retry_at);
  return std::max(wanted_at, extra_ready_at(is_echoed(), credit()));
}

// Each answer draws the next probe, and each loss one retry.
Time SwitchPath::sweep_probe_at() const {
  const bool is_wanted = sweep_left_ > 0 && (overdue_at_ == kNever || (is_overdue_ && retries_ == 0));
  return is_wanted ? probed_at_ + kQuickGap : kNever;
}

Time SwitchPath::padded_probe_at() const {
  if (!has_ever_answered() || is_overdue_) return kNever;
  return mtu_.is_routine() ? std::max(mtu_.due_at(), regular_at_) : mtu_.due_at();
}

// A router that misses a probe while others answer is soon asked again. A customer's then stops counting as a
// witness, and the core's is known to be silent.
Time SwitchPath::follow_up_at(const ProbedRouter& router) const {
  const bool is_of_core = router.target.customer == CustomerId{};
  const bool is_in_doubt = is_of_core ? router.is_responsive() : router.is_alive();
  const Time at = router.probed_at() + router.timeout(slack_) + (is_of_core ? kRetryGap : kQuickGap);
  if (is_overdue_ || !is_in_doubt || !router.is_overdue(at)) return kNever;
  return std::max(at, extra_ready_at(router.is_echoed, 2 * (router.misses() + 1)));
}

const ProbeTarget* SwitchPath::poll(Time now, node::SocketWatch& socket) {
  // A node that has stalled may have slept through the loss that the others have measured.
  if (now < measurement_.until && now > next_deadline() + kStall) measurement_.count = {};
  const bool has_timed_out = !is_overdue_ && now >= overdue_at_;
  if (has_timed_out) {
    is_overdue_ = true;
    samples_wanted_ = std::max(samples_wanted_, kSamplesAfterMiss);
    quick_until_ = now + timeout_ - kQuickGap;  // by when a standby can have had a reply
  }
  if (now >= quick_until_ && (!is_overdue_ || found_.state == PathState::down)) evidence_credit_ = 0;
  for (ProbedRouter& router : routers_) {
    if (now < follow_up_at(router)) continue;
    charge_extra(now, router);
    probe(now, router);
  }
  if (!is_overdue_) review_routers();
  if (now >= trial_echo_at()) send_trial_echoes(now);

  ProbedRouter* router = now >= padded_probe_at() ? send_padded(now) : nullptr;
  const bool is_regular = now >= regular_at_;
  if (router == nullptr) {
    router = &next_router(now);
    const bool is_paid_for = is_regular || now >= sweep_probe_at();
    if (!is_paid_for && now < extra_probe_at()) return has_timed_out ? &router->target : nullptr;
    const bool is_arp_out_of_turn = is_echoed() && !router->is_echoed && !is_arp_due(now, *router);
    if (!is_paid_for || is_arp_out_of_turn) charge_extra(now, *router);
  }
  if (is_overdue_) count_retry(now, socket);
  probe(now, *router);
  expect_reply(now, *router);
  probed_at_ = now;
  if (retries_ >= kRetriesUntilAllAreAsked && !is_hurried()) probe_all_routers(now);
  if (is_regular) {
    if (is_overdue_) phase_ = random_.unit();  // or a path that flaps might be down at every probe
    regular_at_ = next_regular_after(now);
    probe_idle_routers(now);
  }
  return &router->target;
}

ProbedRouter* SwitchPath::send_padded(Time now) {
  return mtu_.send(now, routers_, [this](const ProbedRouter& to, uint8_t address, size_t mtu) {
    const uint8_t port = ports_.detours()[mtu_.port()];
    if (to.is_echoed) return echoes_.send(to.target, mac_, to.mac(), address, port, mtu);
    out_.send_padded(to.target, numbered_probe_mac(mac_, address), to.probe_destination(), mtu, port);
  });
}

Time SwitchPath::trial_echo_at() const {
  const bool is_wanted = share_.can_echo && std::ranges::any_of(routers_, awaits_trial_echo);
  return is_wanted ? tried_echoes_at_ + share_.wanted_interval : kNever;
}

void SwitchPath::send_trial_echoes(Time now) {
  tried_echoes_at_ = now;
  for (ProbedRouter& router : routers_) {
    if (!awaits_trial_echo(router)) continue;
    echoes_.send(router.target, mac_, router.mac(), kTrialEcho, ports_.next_for_retry());
    if (router.trial_echoes && !router.has_stopped_echoing()) ++*router.trial_echoes;
  }
}

void SwitchPath::count_retry(Time now, node::SocketWatch& socket) {
  if (found_.state == PathState::down) {
    if (checking_since_ && probed_at_ >= *checking_since_ && now >= *checking_since_ + timeout_) end_check();
    return;
  }
  ++retries_;
  if (retries_ <= kRetriesUntilUnknown) doubted_at_ = now;
  // The reply to the first retry takes its own time.
  const Time silent_from = overdue_at_ + timeout_ - slack_;
  if (retries_ < kRetriesUntilUnknown || now < silent_from + kSilenceUntilDown / 3) return;
  // The replies may lie in this node's socket, or have found it full. If the node were then taken off the
  // switch, its load would go to the next. So it is excused for as long as frames still come from there.
  // Those that it drops unread, for their age, may be such frames.
  if (!socket.has_read_up_to(now - ownership::kExpiry)) traffic_at_ = now;
  const auto is_excused = [&](Time until) {
    return (retries_ < kRetriesWhileBehind || traffic_at_ + kHoldDown >= now) &&
           (!socket.has_read_up_to(until) || socket.has_overflowed(now));
  };
  if (is_excused(silent_from)) return;
  if (found_.state == PathState::up) found_.state = PathState::unknown;
  sweep_left_ = 0;

  const Time down_at = std::max(silent_from + kSilenceUntilDown, doubted_at_);
  if (retries_ < kRetriesUntilDown || now + kQuickGap < down_at || is_excused(down_at - kRetryGap)) return;
  found_.state = PathState::down;
  found_.is_measured = false;
  mtu_.recheck(/*is_in_doubt=*/true);
}

// Echoes set the pace of a path that has them, and its other routers take their turns only as they can
// afford.
ProbedRouter& SwitchPath::next_router(Time now) {
  const bool affords_all =
      !is_echoed() || ((is_overdue_ || is_hurried()) && now >= extra_ready_at(/*by_echo=*/false, credit()));
  const auto is_swept = [&](const ProbedRouter& router) {
    return router.is_in_use && router.probed_at() >= swept_at_;
  };
  const bool keeps_to_swept =
      sweep_left_ > 0 && std::ranges::count_if(routers_, is_swept) >= ptrdiff_t{kEnoughWitnesses};
  return *std::ranges::min_element(routers_, {}, [&](const ProbedRouter& router) {
    const bool is_affordable = affords_all || router.is_echoed || is_arp_due(now, router);
    return std::tuple(!router.is_in_use, !is_affordable, router.misses(), keeps_to_swept && !is_swept(router),
                      router.probed_at());
  });
}

// Finds the routers that have begun to answer, and sooner where one customer's word is all that there is. A
// reflector is needed only to share the probes, as any one of the core's routers speaks for everybody.
void SwitchPath::probe_idle_routers(Time now) {
  const Duration gap = share_.interval(routers_in_use_) * routers_in_use_ * (found_.sole_witness ? 1 : 16);
  const bool is_short_of_routers = is_overdue_ || interval() > share_.wanted_interval;
  const auto due_at = [&](const ProbedRouter& router) {
    const bool is_needed = is_short_of_routers || router.is_gateway || router.target.customer != CustomerId{};
    if (router.probed_at() == Time{}) return Time{};
    if (router.is_in_use || !is_needed) return kNever;
    return router.probed_at() + (router.is_echoed ? share_.wanted_interval : gap);
  };
  for (size_t left = kEnoughWitnesses; left > 0; --left) {
    ProbedRouter& router = *std::ranges::min_element(routers_, {}, due_at);
    if (now < due_at(router)) return;
    const bool is_urgent = found_.sole_witness || router.probed_at() == Time{};
    probe(now, router);
    if (!is_urgent) return;
  }
}

// Each once in a silence, as it may be the routers that have died and not the path.
void SwitchPath::probe_all_routers(Time now) {
  for (ProbedRouter& router : routers_) {
    if (router.probed_at() >= overdue_at_) continue;
    if (is_echoed() && now < extra_ready_at(router.is_echoed, credit())) continue;
    if (router.is_in_use) charge_extra(now, router);
    probe(now, router);
  }
}

void SwitchPath::probe_for_gate(Time now, uint32_t router_digest, int credit) {
  const auto named = std::ranges::find(routers_, router_digest,
                                       [](const ProbedRouter& router) { return router.target.digest(); });
  ProbedRouter& router = named != routers_.end() && named->is_in_use ? *named : next_router(now);
  // The node may have lost its last customer since the poll that set the share.
  router.is_echoed &= echoes_.has_address();
  const Duration gap =
      router.is_echoed ? share_.extra_echo_gap() : share_.extra_gap(routers_in_use_, /*is_for_gate=*/true);
  if (credit >= kCreditOfProof) extra_for_gates_ = extra_echoes_ = {};
  ExtraProbes& budget = router.is_echoed ? extra_echoes_ : extra_for_gates_;
  if (now < budget.ready_at(gap, credit)) return;
  budget.charge(now, gap);
  probe(now, router);
  expect_reply(now, router);
}

void SwitchPath::probe(Time now, ProbedRouter& router) {
  if (router.is_in_use) count_ = {count_.sent + 1, count_.lost + 1};
  const auto [address, port] = router.note_probe(now, slack_, random_, ports_);
  if (router.is_echoed) {
    if (router.misses() == kMissesUntilEchoIsDoubted) echoes_.use_next_address();
    echoes_.send(router.target, mac_, router.mac(), address, port);
    if (router.misses() < kMissesUntilEchoIsDoubted || !is_arp_due(now, router)) return;
  }
  router.arp_sent_at = now;
  const MacAddress from = numbered_probe_mac(mac_, address);
  out_.send(router.target, from, from, router.probe_destination(), port);
}

void SwitchPath::expect_reply(Time now, const ProbedRouter& router) {
  // The nearest router counts, so that no customer can make a lost path slow to be found for the others.
  timeout_ = std::min(router.timeout(slack_), overdue_at_ == kNever ? Duration::max() : timeout_);
  overdue_at_ = std::min(overdue_at_, now + timeout_);
}

}  // namespace perch::io
