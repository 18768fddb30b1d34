#pragma once

// What a customer does about a link between its members that loses packets or flaps, and about a path to a
// switch that does. A seat moves only to where the path is known to be better. So when all links are lossy,
// as in a congested site, nothing moves.

#include "controller/site/customer.h"

namespace perch::controller {

struct Cell;

// The member that should take the seat over: the standby for the gate, or the shadow for the owner. Neither
// needs a copy, and their links are measured all the time.
const Process* better_linked(const Customer& customer, Seat seat, const Fleet& fleet);

// Its link to the gate is lossy, and that is not the gate's doing.
bool has_lossy_shadow(const Customer& customer, const Fleet& fleet);

// Whether `node` has shown that it reaches the customer's switches, as far as `gate` has. Where the gate's
// own path falters, a node is no worse for being in doubt, until it is known to have lost that switch.
bool has_paths_of_gate(const Customer& customer, const Node& node, const Node* gate);

// Why `node` would serve the customer worse than `gate` does, by its paths to the switches, if it would.
std::optional<std::string> worse_paths(const Customer& customer, const Node& node, const Node* gate);

// The gate reaches all the customer's switches, and the leader has found none of those paths lossy.
bool has_sound_paths(const Customer& customer, const Node& gate);

// A switch to which the gate's path is clean, and the target's is not by its own word. It takes the leader
// many probes to confirm that, and a move of the gate waits meanwhile.
std::optional<Ipv4Address> doubted_switch(const Cell& cell, const Customer& customer, const Node& target);

}  // namespace perch::controller
