#include "controller/api/rpki_problems.h"

#include <fmt/ranges.h>

namespace perch::controller {

void add_rpki_problems(const Cell& cell, Json& problems) {
  for (const bool has_data : {false, true}) {
    std::vector<std::string> hosts;
    std::string_view cause;
    for (const auto& [name, node] : cell.fleet.nodes()) {
      if (node.rpki_problem.empty() || node.has_rpki_data != has_data || state_of(node, cell.fleet) != "up")
        continue;
      hosts.push_back(name);
      cause = node.rpki_problem;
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
