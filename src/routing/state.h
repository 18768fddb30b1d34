#pragma once

// The inside of a Table, shared by the files that implement it.

#include <map>

#include "routing/change_log.h"
#include "routing/peer.h"
#include "routing/render_cache.h"
#include "routing/table.h"

namespace perch::routing {

// Names one of the maps that are copied piecemeal: a peer's backlog, or the routes.
using MapName = PeerId;
inline constexpr MapName kRoutes = kNoPeer;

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

 private:
  std::map<MapName, Map> maps_;
};

// A walk that goes once round the table from wherever it stood when it was last asked for.
struct Upkeep {
  Prefix position;
  Prefix end;
  bool wraps = true;  // it has yet to pass the end of the table
  bool thorough =
      false;  // it has more to do than flush, so it cannot stop once the last flushed route is gone
};

struct LocalRouteName {
  Prefix prefix;
  config::RouteDistinguisher number;

  auto operator<=>(const LocalRouteName&) const = default;
};

// The state that is small enough to be saved in one step.
struct Ledger {
  std::vector<Peer> peers;  // by PeerId
  std::vector<std::pair<std::string, Policy>> policies;
  std::vector<LocalRouteName> local_routes;  // sorted
  uint8_t max_paths = 1;
  std::optional<Upkeep> upkeep;
  bool untidy = false;  // the log or a backlog may hold what nobody will read

  // Spelled out, as clang 14 cannot count the fields of an aggregate that cannot be copied.
  template <class Archive>
  void fields(Archive& a) {
    a(peers, policies, local_routes, max_paths, upkeep, untidy);
  }

  void for_each_policy(auto&& action) {
    for (auto& [name, policy] : policies) action(policy);
    for (Peer& peer : peers) {
      action(peer.rules.policy);
      for (Stretch& stretch : peer.out.stretches) action(stretch.view.policy);
      if (peer.out.waiting) action(peer.out.waiting->view.policy);
    }
  }
};

struct TableState : Ledger {
  PrefixMap entries;
  Paths paths;
  ChangeLog log;
  uint64_t routes = 0;    // the sum of the peers' tallies
  uint64_t backlogs = 0;  // the sum of their backlogs' sizes

  // These do not affect behaviour.
  RenderCache renderings;
  std::vector<CopyProgress*> copies;

  Peer& peer(PeerId id) { return peers[raw(id)]; }

  void note_change(MapName map, const Prefix& prefix, bool existed, bool exists) {
    for (CopyProgress* copy : copies) copy->note(map, prefix, existed, exists);
  }

  bool dismantle();
};

}  // namespace perch::routing
