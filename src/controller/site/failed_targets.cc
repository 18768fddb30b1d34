#include "controller/site/failed_targets.h"

#include <algorithm>

#include <fmt/core.h>

#include "base/ids.h"

namespace perch::controller {
namespace {

constexpr Duration kHopelessAfter = 1min;
constexpr Duration kRemembered = 10min;  // after the customer's last failure, to any node

std::string blame_bfd(Duration limit, const std::string& node) {
  return fmt::format("its BFD timers allow a handover {:.3g} ms, and none to {} has ended in that time",
                     to_seconds(limit) * 1000, node);
}

}  // namespace

void FailedTargets::add(Time now, const std::string& node, Kind kind, Duration bfd_limit) {
  Failures& failures = failures_.try_emplace(node, Failures{now}).first->second;
  failures.last_at = now;
  failures.weight += raw(kind);
  failures.last_kind = kind;
  failures.bfd_limit = bfd_limit;
}

// All at once, or a long round of tries would begin again before it had reached the last node.
void FailedTargets::forget_old(Time now) {
  const auto is_old = [now](const auto& entry) { return now - entry.second.last_at >= kRemembered; };
  if (std::ranges::all_of(failures_, is_old)) failures_.clear();
}

int FailedTargets::turns(const std::string& node) const {
  const auto found = failures_.find(node);
  return found == failures_.end() ? 0 : found->second.weight / raw(Kind::copy);
}

std::optional<std::string> FailedTargets::obstacle(const std::string& node) const {
  const auto found = failures_.find(node);
  if (turns(node) < 2 || found->second.last_at - found->second.first_at < kHopelessAfter) return std::nullopt;
  if (found->second.bfd_limit != Duration{}) return blame_bfd(found->second.bfd_limit, node);
  return fmt::format("its {} to {} keep failing, and no other node does better; see `perch events`",
                     found->second.last_kind == Kind::copy ? "copies" : "handovers", node);
}

std::optional<std::string> FailedTargets::obstacle_of_bfd(Time now) const {
  for (const auto& [node, failures] : failures_) {
    if (failures.bfd_limit != Duration{} && now - failures.first_at >= kHopelessAfter)
      return blame_bfd(failures.bfd_limit, node);
  }
  return std::nullopt;
}

}  // namespace perch::controller
