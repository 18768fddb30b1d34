#include "lab/report/verdict.h"

#include <set>

#include "lab/operator/terminal.h"

namespace perch::lab {
namespace {

constexpr size_t kMostViolationsShown = 5;  // of each promise

std::string describe(const Report& violation) {
  const Report& customer = violation["customer"];
  const std::string who = customer.is_null() ? ""
                                             : fmt::format("{} at {:.2f} s: ", customer.get<std::string>(),
                                                           violation["at_s"].get<double>());
  return fmt::format("{}: {}{}", violation["promise"].get<std::string>(), who,
                     violation["evidence"].get<std::string>());
}

}  // namespace

void print_summary(const Report& report) {
  if (!report.contains("packets_sent")) return;
  const auto count = [&](const char* key) { return grouped(report[key].get<uint64_t>()); };
  const auto value = [&](const char* key) { return report[key].get<double>(); };
  const auto by_role = [&](const char* key, const char* role) { return report[key][role].get<double>(); };

  say("");
  say("  packets   {} sent, {} lost, {} duplicated, {} reordered, {} misdelivered", count("packets_sent"),
      count("packets_lost"), count("packets_duplicated"), count("packets_reordered"),
      count("packets_misdelivered"));
  say("  worst     loss window {:.1f} ms, gap {:.1f} ms, stall {:.1f} ms (probed every {:.1f} ms)",
      value("worst_loss_window_ms"), value("worst_gap_ms"), value("worst_stall_ms"),
      value("probe_interval_ms"));
  say("  load      {} of {} packets/s delivered; delay {} us median, {} us at 99%", count("pps_delivered"),
      count("pps_offered"), count("delay_p50_us"), count("delay_p99_us"));
  say("  sessions  {} resets; unexplained updates: {} to the backbone, {} to customers",
      count("session_resets"), count("backbone_updates"), count("customer_updates"));
  say("  routes    {} held, {} wrong; churn took {:.1f} ms at 99%, {:.1f} ms at worst", count("routes_total"),
      count("wrong_routes"), value("route_delay_p99_ms"), value("route_delay_max_ms"));
  say("  config    {} changes acknowledged, {} lost, in effect within {:.0f} ms", count("config_acked"),
      count("config_lost"), value("config_delay_max_ms"));
  say("  moves     {} made, {} failed, {:.1f} MB copied{}", count("moves"), count("moves_failed"),
      value("bytes_copied") / 1e6,
      value("drain_s") > 0 ? fmt::format("; longest drain {:.2f} s", value("drain_s")) : "");
  if (value("recovery_s") > 0) {
    say("  faults    recovered in {:.1f} s; routes were stale for up to {:.1f} s", value("recovery_s"),
        value("longest_stale_s"));
  }
  say("  cost      {:.0f} bytes a route; largest host {:.0f} MB; CPU: hosts {:.1f} s, I/O {:.1f} s, "
      "controllers {:.1f} s",
      value("bytes_per_route"), by_role("peak_mb", "host"), by_role("cpu_s", "host"), by_role("cpu_s", "io"),
      by_role("cpu_s", "controller"));
  const Report& lab = report["lab"];
  if (const auto drops = lab["receive_drops"].get<uint64_t>() + lab["send_drops"].get<uint64_t>();
      drops > 0) {
    say("  lab       dropped {} datagrams itself, and was up to {:.0f} ms late", grouped(drops),
        lab["worst_lateness_ms"].get<double>());
  }
  if (const double wait = lab["cpu_wait_s"], load = lab["load_s"]; wait > load / 10) {
    say("  machine   too busy for good figures: a node waited for a core for {:.1f} of {:.1f} s", wait, load);
  }
  say("");
}

void print_verdict(const Report& report) {
  const auto name = report["name"].get<std::string>();
  const Report& violations = report["violations"];
  if (violations.empty()) return say("PASSED {}: every promise and every expectation held.", name);

  std::set<std::string> promises;
  std::map<std::string, size_t> shown;
  for (const Report& violation : violations) {
    promises.insert(violation["promise"].get<std::string>());
    if (violations.size() > 1 && ++shown[violation["promise"]] <= kMostViolationsShown)
      say("  {}", describe(violation));
  }
  say("FAILED {}: {}{}", name, describe(violations.front()),
      violations.size() > 1
          ? fmt::format(" (and {} more: {})", violations.size() - 1, fmt::join(promises, ", "))
          : "");
}

}  // namespace perch::lab
