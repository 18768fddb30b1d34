#pragma once

// Planned changes of a served customer's members: which seats should change hands and why, to whom, and the
// term that follows once a target is ready. A move lasts only as long as its reason does, so an undrain, a
// returning host and a new leader all need no code of their own.

#include "controller/planning/placement.h"
#include "controller/site/cell.h"

namespace perch::controller {

// Moves need a customer that is well, and an owner and a gate that take our orders.
bool may_move(const Customer& customer, const Fleet& fleet);

// The standing shadow, unless it is lost to the gate or to the owner.
const Process* sound_shadow(const Customer& customer, const Fleet& fleet);

// Whether one of the two hosts of the running term is taken for failed.
bool has_lost_a_host(const Customer& customer, const Fleet& fleet);

// What plan_moves() has found, beside the moves themselves.
struct MoveOutcome {
  std::map<Seat, std::string> obstacles;  // of the seats that must change hands and have no target
  std::vector<Event> failures;
};

// A forecast skips the short waits, as for nodes that are still joining.
enum class Waits : uint8_t { kept, skipped };

// Adds moves, queued, and drops those that are no longer wanted or possible. Handovers are left alone. It
// changes nothing but the customer, which must be discharged, so a dry run calls it on a copy.
MoveOutcome plan_moves(Customer& customer, const Fleet& fleet, Time now, Waits waits);

// The same for a real customer: it also stores, counts and logs the outcome.
void review_moves(Cell& cell, Customer& customer);

// It has a move, other than a copy that has been made ahead for the next wave of a patch.
bool is_moving(const Customer& customer);

// A whole rack is being drained, and one of the customer's copies is still on its way out. Its other members
// there wait for that, so that all leave in one handover. They do not if anything is amiss.
bool awaits_rest_of_rack(const Cell& cell, const Customer& customer);

// The members once the moves that are ready have been made, if that changes anything.
std::optional<Members> members_after_moves(const Cell& cell, const Customer& customer);

// The same, if the moves to `ready` are the ones that are ready.
std::optional<Members> members_with(const Customer& customer, const Company& ready, const Fleet& fleet);

// For a term that changes only the standby.
Members present_members(const Customer& customer, const Fleet& fleet);

// Drops a move that did not work.
void fail_move(Cell& cell, Customer& customer, Seat seat, std::string_view cause);

// Why `node`, which someone has named, cannot become the owner or the gate, if it cannot.
Result<> check_named(const Customer& customer, const Node& node, const Fleet& fleet);

// Another owner: the shadow if no third host will do.
Result<Process> choose_or_swap(const Customer& customer, const Fleet& fleet);

// The seat as placement should see it, given the moves that are under way for the others.
Vacancy vacancy_for(const Customer& customer, Seat seat, const Fleet& fleet);

// Its MAC address has moved so often that a gate which can wait is not drained yet; see site/mac_moves.h.
bool awaits_mac_moves(const Customer& customer, const Fleet& fleet, Time now);

}  // namespace perch::controller
