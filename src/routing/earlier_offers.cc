#include "routing/earlier_offers.h"

#include "routing/best_path.h"
#include "routing/route_writer.h"
#include "routing/vpn_space.h"

namespace perch::routing {
namespace {

// Of the BGP paths, only the best competed with the static routes.
PathId earlier_best(const Paths& paths, const PathIds& all) {
  PathIds of_bgp;
  PathIds rivals;
  for (const PathId path : all) (paths.source_of(path).peer == kNoPeer ? rivals : of_bgp).push_back(path);
  if (const PathId best = choose(paths, of_bgp, 1).best; best != kNoPath) rivals.push_back(best);
  return choose(paths, rivals, 1).best;
}

// As Paths::offer_of(), for an entry with a floating route.
PathId earlier_offer(const Paths& paths, Entry entry) {
  const PathId best = earlier_best(paths, paths.paths_of(entry));
  if (!paths.source_of(best).forwarding_only) return best;
  if (paths.source_of(best).peer == kNoPeer) return kNoPath;
  PathIds fresh;
  paths.for_each_path(entry, [&](PathId path) {
    if (!paths.source_of(path).forwarding_only) fresh.push_back(path);
  });
  return earlier_best(paths, fresh);
}

}  // namespace

void correct_earlier_offers(TableState& table) {
  if (std::exchange(table.has_present_offers, true)) return;
  RouteWriter writer(table);
  for (const Prefix& prefix : table.local_prefixes) {
    const Entry entry(table.entries.get(prefix));
    if (entry.is_list() && has_floating_route(table.paths, entry))
      writer.replace_offer(prefix, earlier_offer(table.paths, entry));
  }
}

}  // namespace perch::routing
