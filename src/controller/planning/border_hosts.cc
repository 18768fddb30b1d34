#include "controller/planning/border_hosts.h"

#include "controller/planning/placement.h"

namespace perch::controller {
namespace {

constexpr int64_t kHalfBusyUsPerS = 500'000;

// Borders are given CPU time at the customers' expense only where that leaves these most of the hosts.
constexpr int kHostsForEachOfABorder = 4;
constexpr int kGatesForEachOfABorder = 10;

bool has_border(const Node& node) { return node.usage.reserved > 0; }

}  // namespace

BorderHosts::BorderHosts(const Fleet& fleet) {
  int spare = 0;
  int spare_gates = 0;
  for (const auto& [name, node] : fleet.nodes()) {
    if (node.record.role == Role::host && node.in_service())
      spare += has_border(node) ? 1 - kHostsForEachOfABorder : 1;
    if (node.record.role == Role::io && node.in_service())
      spare_gates += node.usage.borders > 0 ? 1 - kGatesForEachOfABorder : 1;
  }
  can_spare_hosts_ = spare >= 0;
  can_spare_gates_ = spare_gates >= 0;
}

BorderHosts::Excess BorderHosts::excess_by(const Node& host, Excess added) {
  const Usage& usage = host.usage;
  const int64_t bytes = usage.memory - usage.leaving + usage.reserved + added.bytes;
  return {std::max<int64_t>(bytes - capacity(host), 0),
          std::max<int64_t>(usage.cpu_us_per_s + added.cpu_us_per_s - kHalfBusyUsPerS, 0)};
}

BorderHosts::Excess BorderHosts::excess_of(const Node& node) const {
  if (is_kept_for_a_border(node)) return {0, node.usage.customers - node.usage.borders};
  const Excess excess = has_border(node) ? excess_by(node, {}) : Excess{};
  return {excess.bytes, can_spare_hosts_ ? excess.cpu_us_per_s : 0};
}

BorderHosts::Excess BorderHosts::excess_with(const Customer& customer, Seat seat, const Node& node) const {
  if (seat == Seat::gate) return {0, !customer.is_border() && is_kept_for_a_border(node)};
  if (!customer.is_border() && !has_border(node)) return {};
  const Excess excess =
      excess_by(node, {customer.footprint() + customer.reserved_bytes(), customer.cpu_us_per_s(seat)});
  if (customer.is_border()) return excess;
  return {excess.bytes > 0, can_spare_hosts_ && excess.cpu_us_per_s > 0};
}

std::optional<bool> BorderHosts::is_relieved(const Customer& customer, Seat seat, const Node& from,
                                             const Node& to) const {
  if (excess_with(customer, seat, to) != Excess{}) return false;
  const Excess excess = excess_with(customer, seat, from);
  if (excess == Excess{}) return std::nullopt;
  return seat == Seat::gate || excess.bytes > 0 ||
         excess_by(to, {0, customer.cpu_us_per_s(seat)}).cpu_us_per_s == 0;
}

}  // namespace perch::controller
