#include "controller/site/failed_targets.h"

#include <algorithm>

#include <fmt/core.h>

#include "base/ids.h"

namespace perch::controller {
namespace {

constexpr Duration kHopelessAfter = 1min;
constexpr Duration kRemembered = 10min;  // after the customer's last failure, to any node

}  // namespace

void FailedTargets::add(Time now, const std::string& node, Kind kind) {
  Failures& failures = failures_.try_emplace(node, Failures{now}).first->second;
  failures.last_at = now;
  failures.weight += raw(kind);
  failures.last_kind = kind;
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
  return fmt::format("its {} to {} keep failing, and no other node does better; see `perch events`",
                     found->second.last_kind == Kind::copy ? "copies" : "handovers", node);
}

}  // namespace perch::controller
