#pragma once

// Keeps the change log bounded.
//
// A change stays in the log until every peer has read it. When the log outgrows its bound, the peers that
// have not read the oldest change note its prefixes in backlogs of their own instead. A backlog has one entry
// for a prefix however often it changes, so a slow peer costs no more than its table and holds up nobody.

#include "routing/state.h"

namespace perch::routing {

// A backlog's values, which must not be zero though the peer may have seen no path.
inline uint64_t backlog_value(PathId seen) { return uint64_t{1} << 32 | raw(seen); }
inline PathId backlog_path(uint64_t value) { return PathId{static_cast<uint32_t>(value)}; }

void publish(TableState& table, Change change);

inline bool has_idle_backlog(const Peer& peer) { return !peer.out.active() && !peer.backlog.empty(); }

// Split horizon: to a peer, its own path is no path.
PathId seen_by(const TableState& table, PeerId peer, PathId path);

// False if the change is sure to mean nothing to the peer.
bool concerns(const TableState& table, PeerId peer, const Change& change);

// Moves the peer's cursor past one change, noting it in the backlog.
void spill(TableState& table, PeerId peer);

// The same for one prefix of a change, which the peer is then to be sent later.
void defer(TableState& table, PeerId peer, const Prefix& prefix, const Change& change);

// It is over three quarters of its bound.
bool is_log_nearly_full(const TableState& table);
// The log is over its bound, and there was no time yet to move enough of it to backlogs.
bool is_log_full(const TableState& table);

// Removes the prefix from the peer's backlog, and gives the path that it last saw.
std::optional<Held<PathId>> take_from_backlog(TableState& table, PeerId peer, const Prefix& prefix);

// Each frees a slice of what nobody will read, and sets `untidy` if more is left.
void trim_log(TableState& table);
void drop_idle_backlogs(TableState& table);
// Moves a slice of what is over the log's bound to backlogs, and sets `untidy` if more is left.
void evict_excess(TableState& table);

}  // namespace perch::routing
