#include "cli/operating/patch_report.h"

#include <fmt/ranges.h>

namespace perch::cli {
namespace {

constexpr size_t kMaxNamesShown = 10;

std::string resets_text(const PatchReport::Resets& resets) {
  if (resets.empty()) return "none";
  uint64_t total = 0;
  std::vector<std::string> names;
  for (const auto& [customer, count] : resets) {
    total += count;
    if (names.size() < kMaxNamesShown) names.push_back(customer);
  }
  if (resets.size() > names.size()) names.push_back(fmt::format("and {} more", resets.size() - names.size()));
  return fmt::format("{} ({})", total, fmt::join(names, ", "));
}

}  // namespace

Json report_json(const PatchReport& report) {
  return {{"site", report.site},
          {"waves", report.waves},
          {"customers", report.customers},
          {"moves", report.moves},
          {"longest_pause_s", report.longest_pause_s},
          {"resets_by_routers", report.resets_by_routers},
          {"resets_by_operators", report.resets_by_operators},
          {"other_resets", report.other_resets}};
}

std::string report_text(const PatchReport& report) {
  const std::string pause =
      report.longest_paused.empty()
          ? "none"
          : fmt::format("{:.1f} ms ({})", 1000 * report.longest_pause_s, report.longest_paused);
  return fmt::format(
      "{}: {} waves; {} moves of the owners and gates of {} customers\n"
      "  longest handover: {}\n"
      "  sessions reset by their own routers: {}\n"
      "  sessions reset by operators: {}\n"
      "  other session resets: {}\n",
      report.site, report.waves, report.moves, report.customers, pause, resets_text(report.resets_by_routers),
      resets_text(report.resets_by_operators), resets_text(report.other_resets));
}

}  // namespace perch::cli
