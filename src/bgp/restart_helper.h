#pragma once

// The receiving side of graceful restart, for a sandbox's peers and a border's alike: when a peer has sent
// its whole table, and so when its stale routes go.

#include "bgp/session.h"
#include "bgp/stale_routes.h"

namespace perch::bgp {

// Sandboxes and borders retry their connections every 5 s at most, so all are back this long after the first.
inline constexpr Duration kWaitForLateClients = 10s;

// Its owners save the fields among their own.
struct RestartHelper {
  // Before the routes are marked stale. `has_older_routes`: some have not been sent again in this session.
  void note_loss(const Channel& channel, bool has_older_routes);
  void on_down();
  void on_established(Time now, const AdjRibIn& routes, const Session& session, bool is_reflector);

  enum class Event : uint8_t { none, swept, whole_table };
  Event on_end_of_rib(const AdjRibIn& routes, AfiSafi kind);
  Event poll(Time now, const AdjRibIn& routes, const Session& session);
  [[nodiscard]] Time next_deadline(const Session& session) const;

  [[nodiscard]] bool has_stale_routes() const { return stale.phase() != StaleRoutes::Phase::none; }
  // It is up, and what it has not sent, it does not have.
  [[nodiscard]] bool is_in_step(const Session& session) const {
    return session.established() != nullptr && awaited.empty() && late_clients_until == kNever;
  }

  StaleRoutes stale;
  Time stale_since{};  // when it was last heard in the first session that has left stale routes
  Time last_update{};
  Time late_clients_until = kNever;  // while a reflector's End-of-RIB sweeps no stale routes
  AfiSafiSet awaited;                // the End-of-RIBs that have yet to come in this session
};

// By when a peer that is back must have our End-of-RIB, which was due at `deadline`. One that has restarted
// has none of our old routes, and chooses its best paths at End-of-RIB. It keeps the R bit for a while, so it
// may yet have some from a session since.
inline Time end_of_rib_deadline_on_return(Time now, const Channel& channel, Time deadline, Duration afresh) {
  return deadline != kNever && channel.has_peer_restarted() ? now + afresh : deadline;
}

}  // namespace perch::bgp
