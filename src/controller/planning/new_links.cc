#include "controller/planning/new_links.h"

#include "controller/planning/standby.h"
#include "controller/site/trials.h"

namespace perch::controller {
namespace {

// A link that has neither passed nor failed by then is used.
constexpr Duration kLongestTrial = 5s;

// The witness comes first: the I/O node, or the host that will open the stream.
void for_each_link(const Customer& customer, const Members& next, auto visit) {
  next.for_each_io_node([&](const Process& io_node) {
    next.for_each_host([&](const Process& host) { visit(io_node, host); });
  });
  if (next.shadow) visit(*next.shadow, next.owner);
  if (next.standby) visit(next.gate, *next.standby);
  if (next.gate != customer.running()->gate) visit(next.gate, customer.running()->gate);
  if (next.owner != *customer.serving()) visit(next.owner, *customer.serving());
}

bool is_in_use(const Customer& customer, const Process& a, const Process& b) {
  const Members& running = *customer.running();
  const auto is_member = [&](const Process& process) {
    const Process* shadow = customer.standing_shadow();
    return process == running.gate || process == running.standby || process == *customer.serving() ||
           (shadow && process == *shadow);
  };
  return is_member(a) && is_member(b);
}

// The customer may be losing packets where it is.
bool is_urgent(const Customer& customer, const Fleet& fleet) {
  const Process& gate = customer.running()->gate;
  const NodePaths& paths = fleet.running(gate)->paths;
  return fleet.is_lossy(gate, *customer.serving()) || paths.lost_switch_of(customer.config()) ||
         paths.poor.used_by(customer.config());
}

bool has_grade(const Fleet& fleet, const Process& gate, const Process& owner) {
  return fleet.is_lossy(gate, owner) || (fleet.is_measured(gate, owner) && fleet.is_clean(gate, owner));
}

bool has_other_moves(const Customer& customer, const Members& next) {
  return std::ranges::any_of(customer.moves, [&](const auto& entry) {
    const Process* seated = holder(next, entry.first);
    return !seated || *seated != entry.second.to;
  });
}

}  // namespace

void try_links_of_moves(Cell& cell, const Customer& customer) {
  if (customer.moves.empty()) return;
  const auto heir = [&](Seat seat) {
    return customer.move(seat) ? &customer.move(seat)->to : customer.seated(seat);
  };
  Members last{.gate = *heir(Seat::gate), .owner = *heir(Seat::owner)};
  if (const Process* shadow = heir(Seat::shadow)) last.shadow = *shadow;
  last.standby = choose_standby(customer, last, cell.fleet);
  for_each_link(customer, last, [&](const Process& witness, const Process& peer) {
    if (!is_in_use(customer, witness, peer)) try_link(cell, witness, peer);
  });
}

bool awaits_trials(Cell& cell, const Customer& customer, const Members& next) {
  const Fleet& fleet = cell.fleet;
  if (is_urgent(customer, fleet)) return false;
  const Process& gate = customer.running()->gate;
  const bool needs_grade =
      (next.gate != gate || next.owner != *customer.serving()) && fleet.is_clean(gate, *customer.serving());
  bool waits = false;
  for_each_link(customer, next, [&](const Process& witness, const Process& peer) {
    const bool is_graded = needs_grade && witness == next.gate && peer == next.owner;
    if ((is_in_use(customer, witness, peer) && !is_graded) || !fleet.up(witness) || !fleet.up(peer)) return;
    const bool has_time = try_link(cell, witness, peer) < kLongestTrial;
    if (fleet.is_severed(witness, peer)) {
      // Another move will replace one of its ends. A customer that has no shadow has nothing to wait for.
      waits |= has_other_moves(customer, next) && has_shadow_in_step(customer, fleet);
    } else {
      waits |=
          has_time && (!fleet.have_met(witness, peer) || (is_graded && !has_grade(fleet, witness, peer)));
    }
  });
  return waits;
}

}  // namespace perch::controller
