#pragma once

// What the customers of one site noticed of a patch, over all its runs.

#include <map>

#include "cli/sites/client.h"

namespace perch::cli {

struct PatchReport {
  using Resets = std::map<std::string, uint64_t>;  // by customer

  std::string site;
  size_t waves = 0;
  size_t customers = 0;
  uint64_t moves = 0;
  uint64_t moves_before = 0;   // the site's count when the patch began
  double longest_pause_s = 0;  // of any handover
  std::string longest_paused;
  Resets resets_by_routers;
  Resets resets_by_operators;
  Resets other_resets;

  bool operator==(const PatchReport&) const = default;
};

Json report_json(const PatchReport& report);
std::string report_text(const PatchReport& report);

}  // namespace perch::cli
