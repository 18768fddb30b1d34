#pragma once

#include "controller/site/divergences.h"
#include "controller/site/failed_targets.h"
#include "controller/site/fleet.h"
#include "controller/site/mac_moves.h"
#include "controller/site/shadow_lag.h"

namespace perch::controller {

// The places in a term that a move can change. For the standby, see planning/standby.h.
enum class Seat : uint8_t { owner, shadow, gate };
inline constexpr std::array kSeats{Seat::owner, Seat::shadow, Seat::gate};

enum class Phase : uint8_t { queued, copying, handover };

constexpr Role role_for(Seat seat) { return seat == Seat::gate ? Role::io : Role::host; }

std::string_view to_string(Seat seat);
std::string_view to_string(Phase phase);

// Null for a shadow that is absent.
const Process* holder(const Members& members, Seat seat);

// A planned change of one seat. A gate has nothing to copy, and passes through that phase at once.
struct Move {
  std::string from;
  Process to;
  Phase phase = Phase::queued;
  std::optional<Process> source;  // of the copy
  Time since{};                   // in this phase
  Time began_at{};
  std::string_view cause;
  bool is_overdue = false;  // its copy goes on, but has taken too long
};

// Where a seat is to go, because a drain has little room; see planning/errands.h.
struct Errand {
  Process from;
  Process to;
  bool is_due = false;  // until then the seat stays where it is
};

// One customer's part of one node's Usage.
struct Charge {
  Node* node = nullptr;
  int64_t memory = 0;
  int64_t reserved = 0;
  int64_t cpu_us_per_s = 0;
  bool arriving = false;
  bool leaving = false;
  bool shadow = false;
  config::PairNumber border_pair = 0;  // none for a customer
  int64_t load = 0;
  int64_t sessions = 0;
  std::vector<std::string> partners;
  int64_t tables = 0;

  // Of a shadow or a standby: the owner or gate whose load it would take on.
  const Node* primary = nullptr;
  std::string primarys_rack;
  int64_t inherited = 0;
};

// When the planner next looks at a customer; see planning/sweep.h.
enum class Rest : uint8_t {
  at_rest,     // when it or one of its nodes changes
  improvable,  // also when any other node does
  unsettled,   // within a second
  swept,       // now, and it may come to rest
  resynced,    // now, though nothing has changed
};

// The part of a customer that the planner keeps from one look to the next. None of it is stored.
struct PlannerState {
  Rest rest = Rest::at_rest;
  int64_t place_in_line = 0;  // the heaviest have the least
  Time swept_at{};
  bool awaits_target = false;  // a seat has a reason to move, and no move

  std::optional<Time> failover_since;  // its shadow has consented to its standby
  bool needs_pledge = false;           // of its owner, while its gate moves to the standby

  // See planning/relief.h.
  std::optional<Time> relief_since;    // its standby is to take over from the gate
  std::vector<Incarnation> unreached;  // hosts that its gate is to ask whether they have a leader
  std::optional<Seat> relieved;        // must change hands before any other can

  std::map<std::string, Incarnation> given_to;  // each host's latest process that we have sent it to
  std::map<Seat, Move> moves;
  std::map<Seat, Errand> errands;
  std::map<std::string, Time> shunned;           // hosts to which a copy failed, and until when
  std::map<std::string, Time> cut_from_standby;  // hosts that it had to leave for that, and until when
  std::string relieves;                 // a node that is too busy, and which it has been asked to leave
  std::string held_back;                // why it may have no term of this era yet; see catalog/vacated.h
  std::string obstacle;                 // to whatever should happen next
  std::vector<Process> waiting_for;     // one of them must speak, or be proven gone
  std::optional<Process> next_standby;  // chosen to relieve the present one
  std::string switches_gate;            // the node in whose `switches` it is counted,
  std::shared_ptr<const CustomerRecord> switches_config;  // and by which config
  FailedTargets failed_targets;
  bool had_slow_copy = false;  // which was given up for another, since its last move
  Divergences divergences;
  ShadowLag shadow_lag;
  MacMoves mac_moves;
  std::vector<Charge> charges;
};

}  // namespace perch::controller
