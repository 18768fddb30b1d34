#pragma once

// The inside of a Table, shared by the files that implement it.

#include <map>

#include "routing/change_log.h"
#include "routing/feeds.h"
#include "routing/ledger.h"
#include "routing/render_cache.h"
#include "routing/table.h"

namespace perch::routing {

// Names one of the maps that are copied piecemeal: the routes, a peer's backlog, or its early prefixes.
struct MapName {
  PeerId peer = kNoPeer;
  bool early = false;

  auto operator<=>(const MapName&) const = default;
};
inline constexpr MapName kRoutes;

// How far a copy has got with each map.
class CopyProgress {
 public:
  struct Map {
    std::optional<Prefix> next = Prefix{};  // nothing once the walk has ended
    PrefixMap changed;                      // since they were sent
  };

  Map& operator[](MapName name) { return maps_[name]; }
  [[nodiscard]] bool has_begun(MapName name) const { return maps_.contains(name); }
  void note(MapName name, const Prefix& prefix, bool existed, bool exists);

  // Each change runs up a debt of more bytes than it takes to send, and chunks pay it off.
  [[nodiscard]] bool is_in_debt() const;
  void pay(size_t bytes) { debt_bytes_ -= std::min(debt_bytes_, bytes); }

 private:
  std::map<MapName, Map> maps_;
  size_t debt_bytes_ = 0;
};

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
