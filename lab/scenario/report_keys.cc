#include "lab/scenario/report_keys.h"

#include <algorithm>

#include <absl/strings/str_split.h>
#include <fmt/format.h>

namespace perch::lab {
namespace {

bool is_figure(std::string_view key) {
  for (const Role role : {Role::controller, Role::io, Role::host}) {
    for (const std::string_view by_role : {"cpu_s", "busiest_cores", "peak_mb"}) {
      if (key == fmt::format("{}.{}", by_role, to_string(role))) return true;
    }
  }
  return std::ranges::count(figure_keys(), key) > 0;
}

}  // namespace

const std::vector<std::string>& figure_keys() {
  static const std::vector<std::string> keys = absl::StrSplit(
      "drain_s patch_all_s recovery_s worst_loss_window_ms worst_gap_ms worst_stall_ms probe_interval_ms "
      "probe_interval_max_ms packets_sent packets_lost packets_duplicated packets_reordered "
      "packets_misdelivered packets_corrupted packets_late packets_detoured packets_apart packets_apart_lost "
      "flood_sent pps_offered pps_delivered delay_p50_us delay_p99_us delay_p999_us routes_churned "
      "route_delay_p99_ms route_delay_max_ms session_resets backbone_updates customer_updates "
      "backbone_withdrawals backbone_peak_per_s wrong_routes stale_accepted late_frames longest_stale_s "
      "config_acked config_lost config_delay_max_ms moves moves_failed bytes_copied customers converge_s "
      "start_sessions_s start_resets start_hold_expiries routes_total bytes_per_route crossing_sent "
      "crossing_lost mesh_expiries mesh_withdrawals loss_percent excess_stall_ms repairs gate_failovers "
      "false_health_s copies_diverged",
      ' ');
  return keys;
}

bool is_report_key(const Scenario& scenario, std::string_view key) {
  std::vector<std::string> scopes{"", "bystanders."};
  for (size_t i = 0; i < scenario.steps.size(); ++i) scopes.push_back(fmt::format("steps.{}.", i));
  for (uint32_t i = 0; i < scenario.fleet.sites && scenario.fleet.sites > 1; ++i) {
    scopes.push_back(fmt::format("sites.{}.", i));
    for (size_t step = 0; step < scenario.steps.size(); ++step)
      scopes.push_back(fmt::format("steps.{}.sites.{}.", step, i));
  }
  for (const Group& group : scenario.groups) scopes.push_back(fmt::format("groups.{}.", group.name));
  return std::ranges::any_of(scopes, [&](const std::string& scope) {
    return key.starts_with(scope) && is_figure(key.substr(scope.size()));
  });
}

}  // namespace perch::lab
