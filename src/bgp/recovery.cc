#include "bgp/recovery.h"

#include "base/retention.h"

namespace perch::bgp {
namespace {

using retention::kEndOfRibAfter;
using retention::kGiveUpAfter;
using retention::kPromise;
using std::chrono::seconds;

// For how long a peer is asked to keep the routes of a sandbox that falls silent.
struct Retention {
  seconds total;  // hold time and restart time together
  seconds longest_hold;
};

constexpr Retention kWholeRetention{retention::kWholeOffer, 90s};
// While the peer still holds a predecessor's routes. An OPEN cannot be amended, so the session keeps it.
constexpr Retention kShortRetention{retention::kShortOffer, 15s};
static_assert(kShortRetention.total - kShortRetention.longest_hold == Recovery::kShortestRestartTime);

// One peer that stays away holds back End-of-RIB, but not for long what the others have to say.
constexpr Duration kWaitForMissingPeers = 5s;
constexpr Duration kGatesDatesAgreeWithin = 1s;

// A peer does not say which hold time it would accept, so each offer doubles the one that it has refused.
Retention shortest_retention(const Session& session) {
  const seconds refused = session.refused_hold_time();
  if (refused == 0s) return kShortRetention;
  const seconds hold = std::min({std::max(2 * refused, kShortRetention.longest_hold),
                                 kWholeRetention.longest_hold, seconds(session.settings().hold_s)});
  return {std::max(hold + kShortRetention.total - kShortRetention.longest_hold, kShortRetention.total), hold};
}

}  // namespace

Duration haste_for(const Open& sent) {
  if (!sent.graceful_restart) return 0s;
  const seconds total(sent.hold_s + sent.graceful_restart->restart_s);
  return total < kWholeRetention.total ? total - kShortRetention.total : 0s;
}

void offer_restart(Open& open, seconds retention, bool restarted, bool forwarding) {
  const AfiSafiSet preserved = forwarding ? open.families : AfiSafiSet{};
  open.graceful_restart = {.restarted = restarted,
                           .notification = true,
                           .restart_s = static_cast<uint16_t>(retention.count() - open.hold_s),
                           .families = open.families,
                           .forwarding = preserved};
  // BIRD keeps routes past its hold timer only for a peer that has this capability. With a time of zero no
  // peer tags our routes as long-lived, which takes FRR 8.4 time quadratic in their number.
  open.long_lived = {.families = open.families, .forwarding = preserved, .stale_s = 0};
}

void Recovery::begin(Time now, std::optional<Duration> outage, std::optional<Time> last_heard) {
  const Time reported = outage ? now - *outage : kNever;
  const Time first_fault = std::min(reported, active() ? first_fault_ : kNever);
  Time fault = std::min(reported, this->fault());
  if (active() && last_heard) {
    // The gate's date for the first fault shows how much time the clock of this copy has missed.
    const bool is_first = reported <= first_fault_ + kGatesDatesAgreeWithin;
    fault = std::max(fault, is_first ? *last_heard - (first_fault_ - first_fault) : std::min(reported, now));
  }
  *this = {};
  if (fault == kNever) return;
  fault_ = fault;
  first_fault_ = first_fault;
  began_ = now;
  stage_ = Stage::deferring;
}

void Recovery::advance(Time now, const Progress& progress) {
  if (!active()) return;
  const bool given_up = now >= stale_deadline();
  customers_ = progress.customers || given_up;
  backbone_ = progress.backbone || given_up;
  const bool waiting = progress.feeding || (progress.missing && now < began_ + kWaitForMissingPeers);
  if (deferring() && (!waiting || now >= deferral_deadline())) stage_ = Stage::advertising;
  if (now >= began_ + kEndOfRibAfter) stage_ = Stage::unpaced;
  // An End-of-RIB that was forced soon after a late start must not end the pacing.
  const bool pacing = given_up && paced() && (progress.feeding || progress.sending);
  // A peer that stays away drops the routes of every earlier session by its own timers.
  if ((progress.told && backbone_ && !pacing) || now >= began_ + kPromise) stage_ = Stage::over;
}

Time Recovery::next_deadline(Time now) const {
  if (!active()) return kNever;
  Time next = began_ + kPromise;
  for (const Time time :
       {began_ + kWaitForMissingPeers, deferral_deadline(), stale_deadline(), began_ + kEndOfRibAfter}) {
    if (time > now) next = std::min(next, time);
  }
  return next;
}

Open Recovery::offer(Time now, const Session& session, bool told, Time resumed_after,
                     Time earlier_fault) const {
  const SessionSettings& settings = session.settings();
  const bool restarted = active() && !told;
  // A recovery's own deadline is the one that resets a session, though a resumption may have a later date.
  const Time end_of_rib_by =
      restarted ? forced_end_of_rib(earlier_fault) : end_of_rib_deadline(resumed_after);
  const bool has_old_routes = end_of_rib_by != kNever && now < end_of_rib_by;
  const Retention shortest = shortest_retention(session);
  const bool keeps_them = has_old_routes && now + (shortest.total - kShortRetention.total) < end_of_rib_by;
  const bool forwarding = has_old_routes ? keeps_them : told;
  const Retention retention = keeps_them ? shortest : kWholeRetention;
  const seconds longest_hold = (settings.graceful_restart ? retention : kWholeRetention).longest_hold;
  Open open{.asn = settings.local_asn,
            .hold_s = static_cast<uint16_t>(std::min(seconds(settings.hold_s), longest_hold).count()),
            .router_id = settings.router_id,
            .families = settings.families,
            .four_byte_as = true,
            .route_refresh = true};
  if (settings.graceful_restart) offer_restart(open, retention.total, restarted, forwarding);
  return open;
}

// GoBGP keeps old routes even when the F bits are clear, so after a late start End-of-RIB is due at once.
Time Recovery::forced_end_of_rib(Time earlier_fault) const {
  return active() ? end_of_rib_deadline(std::min(fault_, earlier_fault)) : kNever;
}

Time Recovery::end_of_rib_deadline(Time fault) { return fault == kNever ? kNever : fault + kEndOfRibAfter; }

Time Recovery::stale_deadline() const { return active() ? fault_ + kGiveUpAfter : Time::min(); }

// Half of the time is left for sending.
Time Recovery::deferral_deadline() const { return began_ + (stale_deadline() - began_) / 2; }

}  // namespace perch::bgp
