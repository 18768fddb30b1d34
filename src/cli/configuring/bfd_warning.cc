#include "cli/configuring/bfd_warning.h"

#include <fmt/ranges.h>

#include "config/bfd_timers.h"
#include "ownership/timing.h"

namespace perch::cli {

void warn_of_fast_bfd(const ConfigFile& file) {
  constexpr size_t kMostNamed = 5;
  std::vector<std::string> names;
  for (const config::Customer& customer : file.document.customers) {
    if (config::bfd_silence(customer) < ownership::kShortestBfdSilence) names.push_back(customer.name);
  }
  if (const auto& site = file.document.site) {
    for (const config::NeighbourTemplate& each : site->shared.neighbour_templates) {
      if (config::bfd_silence(config::Customer{.neighbours = {{.bfd = each.bfd}}}) <
          ownership::kShortestBfdSilence)
        names.push_back("template " + each.name);
    }
  }
  if (names.empty()) return;
  const size_t unnamed = names.size() - std::min(names.size(), kMostNamed);
  names.resize(names.size() - unnamed);
  fmt::print(
      stderr,
      "warning: {}: the BFD timers of {}{} are too fast to outlast the failure of a host or an I/O node.\n"
      "A failover needs (multiplier - 1) x interval_ms to be {} ms or more, as in 3 x 100 ms.\n",
      file.name, fmt::join(names, ", "), unnamed == 0 ? "" : fmt::format(" and {} more", unnamed),
      ownership::kShortestBfdSilence / 1ms);
}

}  // namespace perch::cli
