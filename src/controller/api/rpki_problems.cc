#include "controller/api/rpki_problems.h"

#include <fmt/ranges.h>

namespace perch::controller {

void add_rpki_problems(const Cell& cell, Json& problems) {
  constexpr Duration kUsualLoad = 30s;
  const bool has_caches = cell.site && !cell.site->rpki_caches.empty();
  for (const bool has_data : {false, true}) {
    std::vector<std::string> hosts;
    std::string_view cause = "it is still loading";
    for (const auto& [name, node] : cell.fleet.nodes()) {
      const bool is_late = has_caches && node.record.role == Role::host && !node.has_rpki_data &&
                           cell.now() >= node.up_since + kUsualLoad;
      if ((node.rpki_problem.empty() && !is_late) || node.has_rpki_data != has_data ||
          state_of(node, cell.fleet) != "up")
        continue;
      hosts.push_back(name);
      if (!node.rpki_problem.empty()) cause = node.rpki_problem;
    }
    if (hosts.empty()) continue;
    const char* effect = has_data
                             ? "origins are validated by the last data until that expires"
                             : "there is no data, so routes keep their verdicts and new ones are unverified";
    problems.push_back(
        {{"kind", has_data ? "rpki_caches_lost" : "no_rpki_data"},
         {"message", fmt::format("no RPKI cache serves {} ({}); {}", fmt::join(hosts, ", "), cause, effect)},
         {"nodes", hosts},
         {"customers", Json::array()},
         {"count", 0}});
  }
}

}  // namespace perch::controller
