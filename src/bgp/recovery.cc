#include "bgp/recovery.h"

namespace perch::bgp {
namespace {

constexpr Duration kPromise = 120s;
// The rest is for peers' timers to be late and for withdrawals to spread.
constexpr Duration kBudget = 110s;
// Leaves time to send our own withdrawals before End-of-RIB is forced.
constexpr Duration kGiveUpAfter = 100s;
// A session keeps what it was offered for life. Rather than offer less than this, we let the old routes go.
constexpr Duration kLeastOffer = 30s;
// One peer that stays away holds back End-of-RIB, but not for long what the others have to say.
constexpr Duration kWaitForMissingPeers = 5s;
// BIRD keeps routes past its hold timer only for a peer that offers long-lived restart, however short.
constexpr uint32_t kLongLivedS = 2;

// Hold time, restart time and long-lived time add up to how long a silent sandbox's routes are kept.
void offer_restart(Open& open, Duration budget, bool internal, bool restarted, bool forwarding) {
  const auto budget_s = static_cast<int>(budget / 1s - kLongLivedS);
  // A customer router's hold time is the operator's choice, even if it leaves no time to restart.
  const int longest_hold_s = internal || budget < kBudget ? budget_s * 5 / 6 : open.hold_s;
  open.hold_s = static_cast<uint16_t>(std::min<int>(open.hold_s, longest_hold_s));
  const AfiSafiSet preserved = forwarding ? open.families : AfiSafiSet{};
  open.graceful_restart = {.restarted = restarted,
                           .notification = true,
                           .restart_s = static_cast<uint16_t>(std::max(budget_s - open.hold_s, 0)),
                           .families = open.families,
                           .forwarding = preserved};
  open.long_lived = {.families = open.families, .forwarding = preserved, .stale_s = kLongLivedS};
}

}  // namespace

void Recovery::begin(Time now, std::optional<Duration> outage) {
  const std::optional<Time> earlier_fault = active() ? fault_ : std::nullopt;
  *this = {};
  origin_ = began_ = now;
  if (!outage && !earlier_fault) return;
  fault_ = std::min(now - outage.value_or(0s), earlier_fault.value_or(kNever));
  if (now - *fault_ <= kBudget - kLeastOffer) origin_ = *fault_;
  stage_ = Stage::deferring;
}

void Recovery::advance(Time now, const Progress& progress) {
  if (!active()) return;
  const bool given_up = now >= origin_ + kGiveUpAfter;
  customers_ = progress.customers || given_up;
  backbone_ = progress.backbone || given_up;
  const bool waiting = progress.feeding || (progress.missing && now < began_ + kWaitForMissingPeers);
  if (deferring() && (!waiting || now >= deferral_deadline())) stage_ = Stage::advertising;
  if (now >= end_of_rib_deadline()) stage_ = Stage::overdue;
  // An End-of-RIB that was forced soon after a late start must not end the pacing.
  const bool pacing = overdue() && !given_up && (progress.feeding || progress.sending);
  if ((progress.told && !pacing) || (given_up && !progress.owing)) stage_ = Stage::over;
}

Time Recovery::next_deadline(Time now) const {
  Time next = kNever;
  for (const Time time :
       {began_ + kWaitForMissingPeers, deferral_deadline(), origin_ + kGiveUpAfter, end_of_rib_deadline()}) {
    if (active() && time > now) next = std::min(next, time);
  }
  return next;
}

Open Recovery::offer(Time now, const SessionSettings& settings, bool told) const {
  Open open{.asn = settings.local_asn,
            .hold_s = settings.hold_s,
            .router_id = settings.router_id,
            .families = settings.families,
            .four_byte_as = true,
            .route_refresh = true};
  if (!settings.graceful_restart) return open;
  const Duration left = fault_ ? *fault_ + kBudget - now : 0s;
  const bool continues_predecessor = !told && left >= kLeastOffer;
  offer_restart(open, continues_predecessor ? left : kBudget, settings.internal(), active() && !told,
                told || continues_predecessor);
  return open;
}

// GoBGP keeps old routes even when the F bits are clear, so a late start does not put this off.
Time Recovery::end_of_rib_deadline() const {
  if (!fault_) return kNever;
  return (began_ < *fault_ + kPromise ? *fault_ : origin_) + kBudget;
}

Time Recovery::stale_deadline() const { return origin_ == fault_ ? origin_ + kGiveUpAfter : began_; }

// Half of the time is left for sending.
Time Recovery::deferral_deadline() const { return began_ + (origin_ + kGiveUpAfter - began_) / 2; }

}  // namespace perch::bgp
