#include "io/underlay/switch_path.h"

#include <set>

#include "base/check.h"

namespace perch::io {
namespace {

using node::Grade;

constexpr Duration kRemembered = 500ms;  // a router that has answered, so that loss does not hide it
constexpr Duration kFresh = SwitchPath::kInterval + SwitchPath::kRetryInterval / 2;
static_assert(kFresh < SwitchPath::kRetriesUntilUnknown * SwitchPath::kRetryInterval);

// When a switch returns, the others' retries are answered within this time of ours.
constexpr int kRetriesUntilUnsteady = 3;
constexpr Duration kUnsteadyFor = 200ms;

// A node that is behind with its socket may have the replies there. It must have read through this much
// silence before it says `down`, unless it stays behind.
constexpr Duration kSilenceRead = 150ms;
constexpr int kRetriesRead = 10;  // as well, since a stall is silence in which nothing was asked
constexpr int kRetriesWhileBehind = 100;

// Longer than a path stays lossy or flapping after its last loss.
constexpr Duration kLossMatters = 15s;

// Where a switch loses most of what all nodes send it, one of them goes `down` now and then by chance.
constexpr Duration kBeyondChance = 300ms;

// One customer's losses are most likely those of its own circuit, which another node misses by luck for a
// while.
constexpr Duration kLastingLoss = 5s;

// A router that answers sooner needs no more time than the retries give it.
constexpr Duration kNearRoundTrip = 40ms;

constexpr int kRoundsOfBurst = 20;
constexpr int kRoundsOfSpotCheck = 4;
constexpr int kAnswersThatClear = 3;  // in a row
// Whatever share two paths lose alike, one hardly ever has such a run while the other loses half.
constexpr int kAnswersThatMend = 50;
constexpr int kFewestRoundsMeasured = 3;
constexpr int kMostRoundsMeasured = 1000;  // one router can keep a search from ending

constexpr size_t kSparesPerRound = 2;
constexpr size_t kSparesPerRetry = 8;
constexpr size_t kMostSparesInUse = 3;

// The first time after `now` that is `phase` past a multiple of `interval`.
Time next_tick(Time now, Duration interval, Duration phase) {
  return now + interval - (now.time_since_epoch() + interval - phase % interval) % interval;
}

// Whose routers say something.
class Voices {
 public:
  Voices(const std::vector<ProbedRouter>& routers, auto says) {
    for (const ProbedRouter& router : routers) {
      if (!says(router)) continue;
      const CustomerId customer = router.target.customer;
      are_enough_ |= customer == CustomerId{} || (first_ != nullptr && first_->customer != customer);
      if (first_ == nullptr) first_ = &router.target;
    }
  }

  [[nodiscard]] bool empty() const { return first_ == nullptr; }

  // The core's word counts for everybody, and so does that of two customers.
  [[nodiscard]] bool are_enough() const { return are_enough_; }
  [[nodiscard]] std::optional<ProbeTarget> sole() const {
    return empty() || are_enough_ ? std::nullopt : std::optional(*first_);
  }

 private:
  const ProbeTarget* first_ = nullptr;
  bool are_enough_ = false;
};

bool is_alive(const ProbedRouter& router) { return router.is_alive(); }

}  // namespace

void SwitchPath::set_targets(const std::vector<ProbeTarget>& targets,
                             const std::vector<ProbeTarget>& spares) {
  PERCH_CHECK(!targets.empty() || !spares.empty());
  const std::vector<ProbedRouter> before = std::exchange(routers_, {});
  for (const auto* list : {&targets, &spares}) {
    for (const ProbeTarget& target : *list) {
      const auto known = std::ranges::find(before, target, &ProbedRouter::target);
      routers_.push_back(known != before.end() ? *known : ProbedRouter(target));
    }
  }
  first_spare_ = targets.size();
}

bool SwitchPath::take_reply(Time now, const wire::Frame& frame, node::SocketWatch& socket) {
  const auto ethernet = wire::parse_ethernet(frame.bytes);
  if (!ethernet || padded_probe_mac(ethernet->destination) != padded_probe_mac(mac_)) return false;
  const uint8_t address = number_of_probe_mac(ethernet->destination);
  const std::optional<IpAddress> sender = sender_of_reply(*ethernet);
  for (ProbedRouter& router : routers_) {
    if (router.target.vni != frame.port.vni || router.target.router != sender) continue;
    if (address >= kProbeAddresses) {
      router.mtu.on_acknowledged(router.mtu.last_probe().value_or(0));
    } else if (const auto tally = router.take_reply(now, address)) {
      on_answer(now, router, *tally, socket);
    }
  }
  return true;
}

void SwitchPath::on_answer(Time now, ProbedRouter& router, ProbedRouter::Tally tally,
                           node::SocketWatch& socket) {
  review_record(now);
  review_distance(now);
  if (tally.answered > 0 && (tally.lost == 0 || !socket.has_overflowed(now))) {
    if (tally.lost > 0 && router.loss.grade() != Grade::lossy) quick_rounds_ = kRoundsOfBurst;
    router.loss.add(tally.answered, tally.lost);
  }
  if (retries_ > 0) quick_rounds_ = std::max(quick_rounds_, 1);  // which tells lost from late
  // A router that is always slow has as many retries in each round, and answers them all.
  const int usual_retries = tally.lost == 0 ? std::clamp(tally.answered - 1, 0, kRetriesUntilUnsteady) : 0;
  if (retries_ >= kRetriesUntilUnsteady + usual_retries) unsteady_until_ = now + kUnsteadyFor;
  // The first reply to a retry does not show that the other routers are silent.
  if (found_.state != PathState::up || found_.sole_witness) review_witnesses();
  review_mtu();

  if (found_.state == PathState::down) {
    if (has_ever_answered() && !socket.has_overflowed(now)) flaps_.note_return(now);
    outage_began_at_ = answered_at_;
    found_.state = PathState::recovering;
    hold_down_until_ = now + kHoldDown;
  } else if (found_.state == PathState::unknown || now >= hold_down_until_) {
    found_.state = PathState::up;
  }
  answered_at_ = now;
  awaits_reply_ = found_.is_failing = false;
  retries_ = 0;
  review_grade(now);
  // Paths share a few deadlines, so that a node with many switches neither wakes often nor probes all at
  // once.
  const Duration phase = mac_.octets[4] % (kInterval / kRetryInterval) * kRetryInterval;
  probe_at_ = next_tick(now, interval(), phase);
  if (interval() > kRetryInterval) quick_since_ = probe_at_;
  if (spot_checks_left_ > 0 && --spot_checks_left_ > 0) probe_at_ = now;
}

void SwitchPath::review_record(Time now) {
  const Duration gap = now - answered_at_ - far_wait_;
  if (gap >= kSilenceRead) resumed_at_ = now;
  // A gap that is full of retries was watched.
  const bool has_stalled = gap > ProbedRouter::kLongestGap + retries_ * kRetryInterval;
  if (has_ever_answered() && (has_stalled || found_.state == PathState::down))
    may_have_missed_loss_until_ = now + kLossMatters;
  found_.is_spotless =
      now >= may_have_missed_loss_until_ && std::ranges::any_of(routers_, [&](const ProbedRouter& r) {
        return r.is_alive() && !r.has_lost_since(now - kLossMatters);
      });
}

// The nearest router decides, so a customer cannot make a lost path slow to be found for the others. A
// quarter is added for jitter.
void SwitchPath::review_distance(Time now) {
  std::optional<Duration> nearest;
  for (const ProbedRouter& router : routers_) {
    const auto round_trip = router.has_answered_since(now - kRemembered) ? router.round_trip() : std::nullopt;
    if (round_trip && (!nearest || *round_trip < *nearest)) nearest = round_trip;
  }
  if (nearest) far_wait_ = std::max(*nearest - kNearRoundTrip, Duration{}) * 5 / 4;
}

// A router that has missed a probe is soon asked again, so that this node stops counting it as a witness
// before a node that hears no other router says `down`.
Duration SwitchPath::interval() const {
  const auto is_late = [](const ProbedRouter& router) {
    return router.is_alive() && router.unanswered() > 0;
  };
  if (quick_rounds_ > 0 || std::ranges::any_of(routers_, is_late)) return kRetryInterval;
  return is_searching() || !found_.is_measured ? node::MtuSearch::kProbeGap : kInterval;
}

bool SwitchPath::is_searching() const {
  return std::ranges::any_of(routers_,
                             [](const ProbedRouter& r) { return r.is_alive() && r.mtu.is_searching(); });
}

// A customer's router can ignore what it likes, so one customer's word sets no limit for another.
bool SwitchPath::is_confirmed(size_t limit) const {
  std::set<CustomerId> affected;
  std::set<CustomerId> witnesses;
  for (const ProbedRouter& router : routers_) {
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
  size_t wanted = 0;
  for (const ProbedRouter& router : routers_) {
    if (!router.is_alive()) continue;
    const size_t passes = router.mtu.passes().value_or(0);
    largest = std::max(largest, passes);
    wanted = std::max(wanted, router.target.mtu);
    if (router.mtu.falls_short()) largest_that_falls_short = std::max(largest_that_falls_short, passes);
  }
  const bool is_wide_enough = std::ranges::any_of(routers_, [&](const ProbedRouter& router) {
    return router.is_alive() && router.mtu.passes() == wanted && !router.mtu.is_searching();
  });
  // What was known before the path went down is checked in the first few rounds.
  found_.is_measured |= rounds_measured_ >= kMostRoundsMeasured ||
                        (rounds_measured_ >= kFewestRoundsMeasured && (!is_searching() || is_wide_enough));
  if (largest > 0 && largest == largest_that_falls_short && is_confirmed(largest)) {
    found_.mtu = largest;
  } else if (!is_searching()) {
    // Routers that a lossy path has hidden for a moment take no limit with them.
    if (quick_rounds_ == 0 && found_.grade != Grade::lossy) found_.mtu.reset();
    if (found_.mtu && largest > *found_.mtu) found_.mtu.reset();
  } else if (found_.mtu) {
    found_.mtu = std::max(*found_.mtu, largest);  // one router can keep a search from ending
  }
}

void SwitchPath::review_witnesses() {
  if (const Voices alive(routers_, is_alive); !alive.empty()) found_.sole_witness = alive.sole();
}

// A router can drop what it likes, so one that loses nothing clears the path. One that has only just been
// heard has had no time to lose anything.
void SwitchPath::review_grade(Time now) {
  const auto graded = [&](Grade grade, int samples) {
    return Voices(routers_, [&](const ProbedRouter& router) {
      return router.has_answered_since(now - kRemembered) && router.loss.grade() == grade &&
             router.loss.sound_samples() >= samples;
    });
  };
  const Voices lossy = graded(Grade::lossy, 0);
  Grade grade =
      graded(Grade::clean, lossy.empty() ? 0 : kAnswersThatClear).empty() ? Grade::doubtful : Grade::clean;
  if (grade != Grade::clean && !lossy.empty()) grade = Grade::lossy;
  found_.sole_loser = grade == Grade::lossy ? lossy.sole() : std::nullopt;
  if (found_.grade != Grade::lossy) lossy_since_ = now;
  const auto still_loses = [&](const ProbedRouter& router) {
    return router.loss.grade() == Grade::lossy && router.has_lost_since(lossy_since_ + kLastingLoss);
  };
  found_.is_loss_lasting = grade == Grade::lossy && std::ranges::any_of(routers_, still_loses);
  found_.grade = std::max(grade, flaps_.grade(now));
}

bool SwitchPath::is_steady(Time now) const {
  return found_.state == PathState::up && now >= unsteady_until_ && !found_.mtu && found_.is_measured &&
         flaps_.grade(now) == Grade::clean;
}

bool SwitchPath::may_be_clean(Time now) const { return found_.grade == Grade::clean && is_steady(now); }

std::optional<CustomerId> SwitchPath::sound_for(Time now, Time since) const {
  const Voices sound(routers_, [&](const ProbedRouter& router) {
    return router.has_answered_since(now - kFresh) && router.is_sound_since(since);
  });
  if (sound.empty() || !may_be_clean(now)) return std::nullopt;
  return sound.sole().value_or(ProbeTarget{}).customer;
}

void SwitchPath::begin_spot_check(Time now, Time since) {
  if (spot_check_began_at_ >= since) return;
  spot_check_began_at_ = now;
  spot_checks_left_ = kRoundsOfSpotCheck;
  if (!awaits_reply_) probe_at_ = now;
}

std::optional<CustomerId> SwitchPath::mended_for(Time now, Time since) const {
  const Voices mended(routers_, [&](const ProbedRouter& router) {
    return router.has_answered_since(now - kFresh) && router.is_unbroken_since(since) &&
           router.loss.sound_samples() >= kAnswersThatMend;
  });
  if (mended.empty() || !is_steady(now)) return std::nullopt;
  return mended.sole().value_or(ProbeTarget{}).customer;
}

void SwitchPath::look_closer(Time now, Time since) {
  const auto is_unbroken = [&](const ProbedRouter& r) { return r.is_alive() && r.is_unbroken_since(since); };
  if (may_be_clean(now) || (is_steady(now) && std::ranges::any_of(routers_, is_unbroken)))
    quick_rounds_ = kRoundsOfBurst;
}

std::optional<Time> SwitchPath::heavy_since() const {
  if (found_.is_failing) return answered_at_;
  Time since = kNever;
  bool goes_on = false;
  for (const ProbedRouter& router : routers_) {
    if (!router.has_answered_since(answered_at_ - kRemembered)) continue;
    since = std::min(since, router.heavy_since());
    goes_on |= router.is_losing_heavily();
  }
  return goes_on && since != Time{} ? std::optional(since) : std::nullopt;
}

// One customer's losses are most likely those of its own circuit, and so the same for every node.
Time SwitchPath::troubled_since() const {
  if (found_.is_failing) return answered_at_;
  if (found_.grade != Grade::lossy) return outage_began_at_;
  Time since = answered_at_;
  for (const ProbedRouter& router : routers_) {
    if (router.has_answered_since(answered_at_ - kRemembered) && router.loss.grade() == Grade::lossy)
      since = std::min(since, found_.sole_loser ? router.beyond_chance_since() : router.losing_since());
  }
  return since;
}

bool SwitchPath::outdoes_lost_path(Time now, Duration lost_for) const {
  // If the switch has only just returned, the other node has yet to find that out.
  if (now < resumed_at_ + 2 * kIntervalWhenDown) return false;
  return std::ranges::any_of(routers_, [&](const ProbedRouter& router) {
    const bool is_calm = now >= unsteady_until_ && !router.has_lost_since(now - 2 * kSilenceRead);
    return router.proven_at() >= now - kSilenceRead - 2 * far_wait_ && (is_calm || lost_for >= kBeyondChance);
  });
}

bool SwitchPath::is_clean_for(Time now, CustomerId customer) const {
  if (!may_be_clean(now)) return false;
  const Voices fresh(routers_, [&](const ProbedRouter& r) { return r.has_answered_since(now - kFresh); });
  return fresh.are_enough() || (fresh.sole() && fresh.sole()->customer == customer);
}

bool SwitchPath::has_router(Vni vni, const IpAddress& address) const {
  return std::ranges::any_of(
      routers_, [&](const ProbedRouter& r) { return r.target.vni == vni && r.target.router == address; });
}

std::vector<ProbeTarget> SwitchPath::witnesses() const {
  std::vector<ProbeTarget> witnesses;
  for (const ProbedRouter& router : routers_) {
    if (!router.has_answered_since(answered_at_ - kRemembered)) continue;
    if (router.target.customer == CustomerId{}) return {};
    if (witnesses.empty() || (witnesses.size() == 1 && witnesses[0].customer != router.target.customer))
      witnesses.push_back(router.target);
  }
  return witnesses;
}

void SwitchPath::poll(Time now, ProbeSender& out, node::SocketWatch& socket) {
  if (now < probe_at_) return;
  const bool is_retry = std::exchange(awaits_reply_, true);
  if (is_retry) {
    count_retry(now, socket);
  } else {
    review_witnesses();
    quick_rounds_ = std::max(quick_rounds_ - 1, 0);
    if (!found_.is_measured) ++rounds_measured_;
  }
  const bool needs_spares =
      !Voices(routers_, is_alive).are_enough() && (is_retry || has_ever_answered() || first_spare_ == 0);
  probe_routers(now, out, is_retry);
  const bool is_down = found_.state == PathState::down;
  if (needs_spares) probe_spares(now, out, is_retry && !is_down ? kSparesPerRetry : kSparesPerRound);
  probe_at_ = now + (is_down ? kIntervalWhenDown : kRetryInterval + (is_retry ? Duration{} : far_wait_));
}

void SwitchPath::count_retry(Time now, node::SocketWatch& socket) {
  if (found_.state == PathState::down) return;
  ++retries_;
  if (retries_ == kRetriesUntilUnknown && found_.state == PathState::up) {
    found_.state = PathState::unknown;
    found_.is_failing = !socket.has_overflowed(now) && socket.has_read_up_to(now - 2 * kRetryInterval);
  }
  if (retries_ == kRetriesRead) retried_at_ = now;
  // When a switch dies, another node may only just have had its reply, and then has a whole wait before it.
  if (retries_ < kRetriesUntilDown + far_wait_ / kRetryInterval) return;
  const Time silent_until = std::max(answered_at_ + kSilenceRead, retried_at_);
  if (retries_ < kRetriesWhileBehind && !socket.has_read_up_to(silent_until)) return;
  found_.state = PathState::down;
  found_.is_measured = false;
  rounds_measured_ = 0;
  for (ProbedRouter& router : routers_) {
    router.forget_losses();
    router.mtu.recheck_now();
  }
}

// A padded probe goes first, so that its reply, if it has one, has come by the time of the other's. While a
// router falls short, or only one customer answers, the silent ones are probed too, as they may have returned
// and can give a second opinion.
void SwitchPath::probe_routers(Time now, ProbeSender& out, bool is_retry) {
  const bool is_narrow = std::ranges::any_of(
      routers_, [](const ProbedRouter& r) { return r.is_alive() && r.mtu.falls_short(); });
  const bool asks_all = is_retry || is_narrow || found_.sole_witness;
  size_t spares = 0;
  for (size_t i = 0; i < routers_.size(); ++i) {
    ProbedRouter& router = routers_[i];
    const bool has_answered = router.has_answered_since(answered_at_ - kRemembered);
    if (i < first_spare_) {
      if (!has_answered && !asks_all && router.unanswered() >= 2) continue;
    } else if (!has_answered || (router.is_alive() && ++spares > kMostSparesInUse)) {
      router.set_aside();
      continue;
    }
    const bool may_pad = router.is_alive() && router.unanswered() == 0;
    if (const auto mtu =
            may_pad ? router.mtu.next_probe(now, router.loss.grade() != Grade::clean) : std::nullopt)
      out.send_padded(router.target, padded_probe_mac(mac_), *mtu);
    probe(now, router, out);
  }
}

// Those of a customer that answers already would add nothing.
void SwitchPath::probe_spares(Time now, ProbeSender& out, size_t count) {
  const size_t spares = routers_.size() - first_spare_;
  const std::optional<ProbeTarget> witness = Voices(routers_, is_alive).sole();
  for (size_t tried = 0; tried < spares && count > 0; ++tried) {
    ProbedRouter& router = routers_[first_spare_ + next_spare_++ % spares];
    if (router.has_answered_since(Time{}) || (witness && witness->customer == router.target.customer))
      continue;
    probe(now, router, out);
    --count;
  }
}

void SwitchPath::probe(Time now, ProbedRouter& router, ProbeSender& out) {
  out.send(router.target, numbered_probe_mac(mac_, router.note_probe(now, random_)));
}

}  // namespace perch::io
