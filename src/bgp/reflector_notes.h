#pragma once

// The large communities that a reflector adds to a sandbox's routes, by the config that Perch prints for it.
// They have AS 0, which nobody else may use (RFC 7607), and 64 bits that the reflector cannot set or match in
// their own form:
//
// - one of the sandbox's marks, which FRR and GoBGP lose when they remove a route target;
// - the sandbox's RD, by which the route is also sent to any stranger that has the same one.
//
// A sandbox sends none, and keeps none. See journal/bugs/new-export-target-withdraws-all-routes.md.

#include "routing/attributes.h"

namespace perch::bgp {

constexpr config::LargeCommunity reflector_note(uint64_t bits) {
  return {0, static_cast<uint32_t>(bits >> 32), static_cast<uint32_t>(bits)};
}

constexpr bool is_reflector_note(const config::LargeCommunity& community) { return community.global == 0; }

void remove_reflector_notes(routing::Attributes& attributes);

// The same, but those that stand for marks become marks again.
void restore_marks(routing::Attributes& attributes);

}  // namespace perch::bgp
