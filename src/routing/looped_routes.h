#pragma once

#include <map>

#include "routing/paths.h"

namespace perch::routing {

// How many of each peer's routes are filtered as an AS loop. This follows from the routes, and is not saved.
class LoopedRoutes {
 public:
  // The path has gained so many routes; or lost them, if negative.
  void count(const Paths& paths, PathId path, Family family, int routes) {
    if (paths[path].verdict.kind != Verdict::Kind::as_loop) return;
    const Source& source = paths.source_of(path);
    const auto place = counts_.try_emplace({source.peer, family, source.generation}).first;
    place->second += routes;
    if (place->second == 0) counts_.erase(place);
  }

  [[nodiscard]] uint32_t of(PeerId peer, Family family, uint32_t first_generation) const {
    int64_t routes = 0;
    const auto end = counts_.upper_bound({peer, family, UINT32_MAX});
    for (auto each = counts_.lower_bound({peer, family, first_generation}); each != end; ++each)
      routes += each->second;
    return static_cast<uint32_t>(routes);
  }

 private:
  std::map<std::tuple<PeerId, Family, uint32_t>, int64_t> counts_;  // the last is the generation
};

}  // namespace perch::routing
