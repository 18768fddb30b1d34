#include "bgp/restart_helper.h"

#include "bgp/recovery.h"

namespace perch::bgp {
namespace {

// A peer that does not do graceful restart owes us no End-of-RIB. This much silence stands for one.
constexpr Duration kQuiet = 5s;

Time quiet_deadline(const RestartHelper& helper, const Session& session) {
  if (helper.awaited.empty()) return kNever;
  const Channel* channel = session.established();
  const bool applies = channel != nullptr && !channel->graceful() && channel->tcp().readable().empty();
  return applies ? helper.last_update + kQuiet : kNever;
}

}  // namespace

void RestartHelper::note_loss(const Channel& channel, bool has_older_routes) {
  if (has_older_routes) return;
  stale_since = channel.last_heard();
  stale = {};  // an earlier loss's deadline is not for routes that have been sent since
}

void RestartHelper::on_down() {
  awaited = {};
  late_clients_until = kNever;
}

void RestartHelper::on_established(Time now, const AdjRibIn& routes, const Session& session,
                                   bool is_reflector) {
  const Channel& channel = *session.established();
  stale.on_established(now, routes, channel);
  // After so long an outage, the reflector's first table lacks the live routes of a client whose restart time
  // has run out there, and which has yet to reconnect.
  const bool was_long_away = session.resets() > 0 && now - Recovery::kShortestRestartTime >= stale_since;
  if (is_reflector && was_long_away && stale.phase() != StaleRoutes::Phase::inherited)
    late_clients_until = now + kWaitForLateClients;
  awaited = channel.families() - AfiSafiSet{AfiSafi::rt_constraint};
  last_update = now;
}

RestartHelper::Event RestartHelper::on_end_of_rib(const AdjRibIn& routes, AfiSafi kind) {
  if (!awaited.has(kind)) return Event::none;
  awaited.remove(kind);
  if (late_clients_until == kNever) stale.flush_stale(routes, family_of(kind));
  return awaited.empty() ? Event::whole_table : Event::swept;
}

RestartHelper::Event RestartHelper::poll(Time now, const AdjRibIn& routes, const Session& session) {
  Event event = Event::none;
  if (now >= stale.deadline()) {
    stale.on_deadline(now, routes);
    event = Event::swept;
  }
  if (now >= late_clients_until) {
    late_clients_until = kNever;
    for (const Family family : kFamilies) {
      if (!awaited.has(vpn(family))) stale.flush_stale(routes, family);
    }
    event = Event::swept;
  }
  const Time quiet_at = quiet_deadline(*this, session);
  if (now < quiet_at) return event;
  // A silence through which the host was paused says nothing of the peer.
  if (overslept(now, quiet_at)) {
    last_update = now;
    return event;
  }
  for (const AfiSafi kind : kAfiSafis) on_end_of_rib(routes, kind);
  return Event::whole_table;
}

Time RestartHelper::next_deadline(const Session& session) const {
  return std::min({stale.deadline(), late_clients_until, quiet_deadline(*this, session)});
}

}  // namespace perch::bgp
