#pragma once

// How far a patch has come in one site, why it has stopped, and what the customers noticed. The figures are
// of all its runs.

#include <map>
#include <set>

#include "cli/sites/client.h"

namespace perch::cli {

struct PatchReport {
  using Resets = std::map<std::string, uint64_t>;  // by customer

  std::string site;
  std::string outcome;  // docs/patching.md lists them
  std::string reason;
  uint64_t run = 0;
  int64_t began_unix_ms = 0;  // the first run
  double overran_s = 0;       // the window of the latest
  std::vector<std::string> patched;
  std::vector<std::string> left;
  std::vector<std::string> out_of_service;  // of those
  std::vector<std::string> unchecked;       // patched, but yet to pass their soak and check
  std::set<std::string> roles_left_out;     // by --only, in every run
  size_t waves = 0;
  double longest_wave_s = 0;  // without its soak
  double longest_drain_s = 0;
  size_t customers = 0;
  uint64_t moves = 0;
  uint64_t moves_before = 0;   // the site's count, less `moves`
  double longest_pause_s = 0;  // of any handover
  std::string longest_paused;
  double longest_outage_s = 0;  // by any fault
  std::string longest_out;
  Resets resets_by_routers;
  Resets resets_by_operators;
  Resets other_resets;

  bool operator==(const PatchReport&) const = default;
};

Json report_json(const PatchReport& report);

// The same, but small enough for a request: the resets of all but the first customers are summed.
Json brief_report_json(PatchReport report);

// Of either, or of what the site has kept.
std::string report_text(const Json& report);

}  // namespace perch::cli
