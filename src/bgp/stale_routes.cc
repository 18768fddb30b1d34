#include "bgp/stale_routes.h"

namespace perch::bgp {
namespace {

using std::chrono::seconds;

// How long a peer that is back may take to send End-of-RIB; RFC 8538, 4.1, suggests this.
constexpr Duration kRefreshTime = 180s;
// A peer may ask for 194 days, and RFC 9494, 4.2, lets us grant less.
constexpr uint32_t kMaxLongLivedS = 3600;

routing::ByFamily<bool> by_family(AfiSafiSet kinds) {
  return {kinds.has(AfiSafi::ipv4) || kinds.has(AfiSafi::vpnv4),
          kinds.has(AfiSafi::ipv6) || kinds.has(AfiSafi::vpnv6)};
}

}  // namespace

void StaleRoutes::keep(Time now, const AdjRibIn& routes, const Channel& channel, Time latest) {
  if (phase_ == Phase::inherited) return inherit(routes, deadline_);
  // A second restart before End-of-RIB ends what the first left, unless RFC 8538 applies.
  if (!channel.graceful_notification()) narrow(routes, {});

  const GracefulRestart& restart = *channel.received().graceful_restart;
  const LongLivedRestart long_lived = channel.received().long_lived.value_or(LongLivedRestart{});
  const auto short_lived = by_family(channel.families() & restart.families);
  long_lived_ = by_family(channel.families() & long_lived.families);
  long_lived_s_ = std::min(long_lived.stale_s, kMaxLongLivedS);
  for (const Family family : kFamilies) {
    stale_[family] = short_lived[family] || long_lived_[family];
    routes.mark_stale(family);
    if (!stale_[family]) routes.flush_stale(family);
    if (long_lived_[family] && !short_lived[family]) routes.retain_stale(family);
  }
  phase_ = Phase::restarting;
  deadline_ = now + seconds(restart.restart_s);
  limit_ = std::min({limit_, latest, deadline_ + seconds(long_lived_s_) + kRefreshTime});
  narrow(routes, stale_);
}

void StaleRoutes::inherit(const AdjRibIn& routes, Time until) {
  for (const Family family : kFamilies) routes.mark_stale(family);
  stale_ = {true, true};
  phase_ = Phase::inherited;
  deadline_ = until;
}

void StaleRoutes::flush_all(const AdjRibIn& routes) {
  for (const Family family : kFamilies) routes.flush(family);
  *this = {};
}

void StaleRoutes::on_established(Time now, const AdjRibIn& routes, const Channel& channel) {
  if (phase_ == Phase::none) return;
  // A peer that has not restarted may well leave its F bits clear.
  if (phase_ == Phase::inherited) return narrow(routes, by_family(channel.families()));

  const Open& open = channel.received();
  AfiSafiSet forwarding;
  if (open.long_lived) forwarding = open.long_lived->forwarding;
  if (open.graceful_restart && phase_ != Phase::long_lived) {
    forwarding = forwarding | open.graceful_restart->forwarding;
  }
  // A reflector that was only cut off has lost nothing, and forwards nothing.
  if (channel.internal() && channel.graceful() && !open.graceful_restart->restarted)
    forwarding = channel.families();
  phase_ = Phase::refreshing;
  deadline_ = now + kRefreshTime;
  narrow(routes, by_family(channel.graceful() ? channel.families() & forwarding : AfiSafiSet{}));
}

void StaleRoutes::flush_stale(const AdjRibIn& routes, Family family) {
  auto others = stale_;
  others[family] = false;
  narrow(routes, others);
}

void StaleRoutes::keep_only(const AdjRibIn& routes, AfiSafiSet kinds) { narrow(routes, by_family(kinds)); }

void StaleRoutes::on_deadline(Time now, const AdjRibIn& routes) {
  if (phase_ != Phase::restarting || now >= limit_) return narrow(routes, {});
  phase_ = Phase::long_lived;
  deadline_ += seconds(long_lived_s_);
  narrow(routes, long_lived_);
  for (const Family family : kFamilies) {
    if (stale_[family]) routes.retain_stale(family);
  }
}

void StaleRoutes::narrow(const AdjRibIn& routes, routing::ByFamily<bool> wanted) {
  for (const Family family : kFamilies) {
    if (!stale_[family] || wanted[family]) continue;
    routes.flush_stale(family);
    stale_[family] = false;
  }
  if (!stale_.ipv4 && !stale_.ipv6) *this = {};
}

}  // namespace perch::bgp
