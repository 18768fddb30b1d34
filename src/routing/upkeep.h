#pragma once

// The one walk that brings stored routes into line with what has been decided about them: it flushes, tags
// LLGR_STALE, imports again and applies max_paths. Each prefix takes all of that in one step, so peers are
// never told of a state in between; only if its paths would take longer than a slice does it take several.

#include "routing/state.h"

namespace perch::routing {

// Whoever goes round and round has been everywhere once it has passed the end twice.
inline constexpr uint8_t kLapsToBeSure = 2;

// Notes that each peer is owed what has been logged so far, as a config may have caused it.
void mark_revised(TableState& table);

// The path as it would be if it came in now, and were not held back; none if it is not to be kept.
Held<PathId> import_anew(TableState& table, const Prefix& prefix, PathId id);

// Whether the walk, which must be under way, has yet to remove one of the accepted paths, or to tag it
// otherwise.
bool awaits_walk(TableState& table, const Prefix& prefix, Entry entry);

void request_flush(TableState& table);
void request_revisit(TableState& table);

void run_upkeep(TableState& table);
void run_rechecks(TableState& table);

}  // namespace perch::routing
