#pragma once

// Take away first, then give. A config removes routes and PEs only with a walk of the table, and until that
// has ended, what this or a later config adds must not meet them:
//
//   a new circuit       carries no packets (Table::is_dark)
//   a new session       is sent nothing, and its router is not read (Table::awaits_revision)
//   a new export view   judges only paths that the walk has passed, and the old view sends nothing that the
//                       new one would send otherwise (exporter.cc)
//   a new import target meets only the circuits of its own config, as nothing passes from PE to PE
//                       (Table::allows_transit)
//
// The walk waits for no peer. journal/take-away-first.md has the reasons.

#include "routing/state.h"

namespace perch::routing {

// Some route or PE that a config has removed may still be there.
inline bool is_taking_away(const TableState& table) {
  return !table.unwritten_routes.empty() || (table.upkeep && table.revision_laps > 0);
}

// Of a path from the backbone that is leaving the table.
Admission admission_of(const TableState& table, const Prefix& prefix, PathId path);

// A PE with no route keeps its grace only while the config would still import the last one that it had.
void revoke_former_pes(TableState& table, const ImportRules& of_backbone);

// Every route has been through the last config.
void end_revision(TableState& table);

}  // namespace perch::routing
