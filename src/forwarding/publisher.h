#pragma once

// Turns one copy of a sandbox into the updates that keep one gate's table equal to it: a walk of the whole
// table if need be, and then the entries that the FibLog names. It changes nothing in the sandbox, and keeps
// no route.
//
// Every entry is read as it is at the time. So a gate that has applied all updates up to cursor() has each
// entry as it was at that place in the log, or newer.

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "fib/update.h"
#include "forwarding/fib_source.h"
#include "routing/fib_reader.h"

namespace perch::forwarding {

// In a FibLog, it has every route sent again. Unlike a gap it keeps the withdrawals before it, so the gate's
// table is not replaced, and keeps the routes from before a restart.
inline constexpr Prefix kEveryRoute{{}, UINT8_MAX};

class Publisher {
 public:
  // For an empty table, or an overlay. An overlay leaves out the prefixes that have a static route with BFD,
  // or by a next hop that has not answered, until the sandbox knows which of those work.
  // Its walk also leaves out floating routes, unless the gate can itself keep them off its last routes.
  explicit Publisher(const FibSource& source, bool is_overlay = false, bool gate_heeds_awaited = false);
  // For a table that has all changes before `cursor`, and no group defined.
  explicit Publisher(uint64_t cursor, bool is_overlay = false) : cursor_(cursor), is_overlay_(is_overlay) {}

  // The log no longer has what it needs. Nothing more may be taken.
  [[nodiscard]] bool has_gap(const FibSource& source) const { return cursor_ < source.log.begin(); }
  [[nodiscard]] bool has_updates(const FibSource& source) const;

  // The next update, of about so many bytes when encoded. Its groups are numbered from one, and are only ever
  // released all together.
  [[nodiscard]] fib::Update take(const FibSource& source, size_t bytes);

  [[nodiscard]] bool is_walking() const { return walk_.has_value(); }
  [[nodiscard]] uint64_t cursor() const { return cursor_; }

 private:
  class Slice;

  [[nodiscard]] bool owes_awaited(const FibSource& source) const;

  uint64_t cursor_;
  bool is_overlay_ = false;
  bool walk_skips_floating_ = false;
  absl::btree_set<Prefix> skipped_floating_;  // for which the gate may still have a last route
  std::vector<routing::FibKey> unsent_;       // the neighbours and PEs that there were when the walk began
  std::optional<Prefix> walk_;                // the next route
  Prefix resend_from_;                        // the next route, while the cursor is at kEveryRoute
  absl::flat_hash_map<routing::FibEntry::Id, fib::GroupId> groups_;
  std::optional<bool> allows_transit_;   // as last sent
  std::optional<fib::Awaited> awaited_;  // likewise
};

}  // namespace perch::forwarding
