#pragma once

#include <map>
#include <set>

#include <absl/container/inlined_vector.h>

#include "base/archive.h"
#include "routing/aggregates.h"
#include "routing/border_pair.h"
#include "routing/known_pes.h"
#include "routing/next_hop_tracker.h"
#include "routing/paths.h"
#include "routing/peer.h"

namespace perch {
class TaggedLoader;
class TaggedSaver;
}  // namespace perch

namespace perch::routing {

// A walk that goes once round the table from wherever it stood when it was last asked for.
struct Upkeep {
  Prefix position;
  Prefix end;
  bool wraps = true;      // it has yet to pass the end of the table
  bool thorough = false;  // it has more to do than flush, so it goes on when the last flushed route is gone
  std::optional<PathName> next_path;  // at `position`, if that prefix takes several slices
};

// Walks of the prefixes whose VPN route has come or gone, for the Internet's routes inside. See vpn_space.h.
struct Rechecks {
  bool is_enabled = false;  // the table has had such routes
  std::set<Prefix> due;
  Prefix current;                  // or the last
  std::optional<Prefix> position;  // inside it

  [[nodiscard]] bool has_work() const { return position || !due.empty(); }
};

// The walk that follows a change of the RPKI data. It is apart from Upkeep, as it is no part of any revision.
struct Revalidation {
  uint64_t digest = 0;  // of the data that the table was last given
  std::optional<Prefix> position;
  bool is_outdated = false;  // the data has changed during the walk, so another must follow
};

using Policies = std::map<uint64_t, Policy>;  // by digest

// The connected and static paths of each prefix, in the order of their names.
using LocalRoutes = std::vector<std::pair<Prefix, absl::InlinedVector<Source, 1>>>;  // in order of prefix

// The import rules and export views of a ledger's peers, as they are saved: once each, however many share
// them.
struct PeerSettings {
  std::vector<Shared<ImportRules>> rules;
  std::vector<Shared<ExportView>> views;
  std::vector<uint32_t> places;  // in those two, for each peer's rules and then its stretches
};

// A release that knows no holds (border_pair.h) ends them only by importing the borders' paths anew. So a
// ledger that may have any is saved as if it were about to revisit those, and this is what it had in truth.
struct TrueUpkeep {
  std::optional<Upkeep> walk;
  std::vector<PeerId> not_revisited;
};

// The part of a table that is small enough to be saved in one step.
struct Ledger {
  std::vector<Peer> peers;  // by PeerId
  std::vector<std::pair<std::string, Policy>> policies;
  std::vector<Prefix> local_prefixes;  // that the config has routes for
  LocalRoutes unwritten_routes;        // yet to be put in the table; a prefix with none is to lose its own
  NextHopTracker next_hops;
  uint8_t max_paths = 1;
  std::optional<Upkeep> upkeep;
  uint8_t laps_owed =
      0;  // how often a walk must pass the table's end to have served the last config or revisit
  bool untidy = false;            // the log or a backlog may hold what nobody will read
  bool has_old_policies = false;  // when they were last counted
  KnownPes known_pes;
  Rechecks rechecks;
  Revalidation revalidation;
  BorderPair border_pair;
  std::vector<TrueUpkeep> true_upkeep;  // one at most, and only in a saved ledger
  bool has_doubted_origins = false;     // some may be filtered for want of the RPKI data
  bool has_had_rpki_data = false;
  bool has_present_offers = true;    // or release 0.2.1 would advertise floating routes again
  bool walk_keeps_partners = false;  // no change of which PEs' routes are imported awaits the walk
  uint8_t revision_laps = 0;         // like `laps_owed`, but for the last config alone; see revision.h
  std::vector<Vni> dark_circuits;    // in order
  Aggregates aggregates;

  Peer& peer(PeerId id) { return peers[raw(id)]; }

  // Another peer's, if one has the same.
  [[nodiscard]] Shared<ImportRules> share(ImportRules rules) const;
  [[nodiscard]] Shared<ExportView> share(ExportView view) const;

  // Those of the config, and earlier ones that a peer has yet to be taken off.
  [[nodiscard]] Policies policies_in_use();

  // All but the PeerSettings.
  template <class Archive>
  void fields(Archive& archive) {
    archive(peers, policies, local_prefixes, unwritten_routes, max_paths, upkeep, laps_owed, untidy,
            has_old_policies, known_pes, next_hops, rechecks, revalidation);
    archive.advisory(border_pair, true_upkeep, has_doubted_origins, has_had_rpki_data, has_present_offers,
                     walk_keeps_partners, revision_laps, dark_circuits);
    archive(aggregates);
  }

  // Only the digests of the policies are saved. `known` has each under its digest in the build that saved.
  void save(TaggedSaver& out);
  void load(TaggedLoader& in, const Policies& known);
};

}  // namespace perch::routing
