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
  uint64_t routes = 0;    // the sum of the peers' tallies
  uint64_t backlogs = 0;  // the sum of their backlogs' sizes, and of their early prefixes

  // These do not affect behaviour.
  RenderCache renderings;
  std::vector<CopyProgress*> copies;

  void note_change(MapName map, const Prefix& prefix, bool existed, bool exists) {
    for (CopyProgress* copy : copies) copy->note(map, prefix, existed, exists);
  }

  bool dismantle();
};

}  // namespace perch::routing
