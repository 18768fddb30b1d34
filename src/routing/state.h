#pragma once

// The inside of a Table, shared by the files that implement it.

#include "routing/change_log.h"
#include "routing/copy_progress.h"
#include "routing/feeds.h"
#include "routing/ledger.h"
#include "routing/render_cache.h"
#include "routing/table.h"

namespace perch::routing {

struct TableState : Ledger {
  PrefixMap entries;
  Paths paths;
  ChangeLog log;
  Feeds feeds;
  bool feeds_by_attributes = true;
  uint64_t routes = 0;              // the sum of the peers' tallies
  uint64_t backbone_routes = 0;     // of those
  uint64_t backlogs = 0;            // the sum of their backlogs' sizes, and of their early prefixes
  uint64_t pinned_by_backlogs = 0;  // the most that their paths can take
  RemotePes remote_pes;

  Cost spent = 0;                        // by this copy, so only differences may affect behaviour
  OriginValidator* validator = nullptr;  // while it is lent

  // These do not affect behaviour.
  size_t backlog_bytes = 0;  // allocated for backlogs and early prefixes
  size_t policy_bytes = 0;   // allocated for the policies and prefix lists that are in use
  RenderCache renderings;
  std::vector<CopyProgress*> copies;
  FibLog* fib_log = nullptr;

  void note_change(MapName map, const Prefix& prefix, bool existed, bool exists) {
    for (CopyProgress* copy : copies) copy->note(map, prefix, existed, exists);
  }

  // The next hop has gained so many paths, and so many accepted ones; or lost them, if negative.
  // Returns whether it has lost its last accepted one, and so must be withdrawn from `known_pes`.
  [[nodiscard]] bool count_next_hop(const Via& via, int64_t received, int64_t accepted);
  void count_policies();
  bool dismantle();
};

}  // namespace perch::routing
