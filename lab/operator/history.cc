#include "lab/operator/history.h"

#include <algorithm>

namespace perch::lab {
namespace {

bool has(const Nodes& nodes, NodeName node) { return std::ranges::find(nodes, node) != nodes.end(); }

bool strikes(const Fault& fault, const Nodes& members) {
  const auto sides_met = std::ranges::count_if(fault.sides, [&](const Nodes& side) {
    return std::ranges::any_of(members, [&](NodeName member) { return has(side, member); });
  });
  return sides_met >= (fault.kind == Fault::Kind::partition ? 2 : 1);
}

}  // namespace

std::vector<Span> united(std::vector<Span> spans) {
  std::ranges::sort(spans, {}, &Span::from);
  std::vector<Span> result;
  for (const Span span : spans) {
    if (result.empty() || result.back().until < span.from) result.push_back(span);
    result.back().until = std::max(result.back().until, span.until);
  }
  return result;
}

bool Placement::uses(NodeName node) const {
  return gate == node || owner == node || shadow == node || standby == node || has(holders, node);
}

bool Placement::uses_any(const Nodes& nodes) const {
  return std::ranges::any_of(nodes, [&](NodeName node) { return uses(node); });
}

std::optional<Fault> fault_of(const Action& action, const std::vector<Nodes>& sides) {
  if (std::holds_alternative<step::Kill>(action)) return Fault{Fault::Kind::kill, sides};
  if (std::holds_alternative<step::Pause>(action)) return Fault{Fault::Kind::pause, sides};
  if (std::holds_alternative<step::Partition>(action)) return Fault{Fault::Kind::partition, sides};
  if (const auto* loss = std::get_if<step::Loss>(&action))
    return Fault{Fault::Kind::loss, sides, {}, static_cast<uint32_t>(loss->percent * 10'000)};
  if (std::holds_alternative<step::Slow>(action)) return Fault{Fault::Kind::slow, sides};
  return std::nullopt;
}

bool Fault::names(NodeName node) const {
  return std::ranges::any_of(sides, [&](const Nodes& side) { return has(side, node); });
}

bool Fault::reaches(uint32_t site) const {
  const auto sides_met = std::ranges::count_if(
      sides, [&](const Nodes& side) { return std::ranges::find(side, site, &NodeName::site) != side.end(); });
  return sides_met >= (kind == Kind::partition ? 2 : 1);
}

MoveTotals sum_of(const std::vector<MoveTotals>& by_site, std::optional<uint32_t> site) {
  MoveTotals sum;
  for (uint32_t number = 0; number < by_site.size(); ++number) {
    if (site.value_or(number) != number) continue;
    for (const auto& [name, counter] : kMoveCounters) sum.*counter += by_site[number].*counter;
  }
  return sum;
}

Harm Fault::harm(uint32_t site, const Placement& placement) const {
  Nodes members = placement.holders;
  std::erase(members, placement.shadow);
  members.push_back({site, Role::customers});
  for (uint32_t number = 0; number < kReflectors; ++number)
    members.push_back({site, Role::reflector, number});
  if (placement.gate) members.push_back(*placement.gate);
  if (placement.owner) members.push_back(*placement.owner);
  // Every packet passes through the gate, so only a cut of one of the gate's links can lose it.
  const auto is_cut_from_gate = [&](NodeName node) { return strikes(*this, {*placement.gate, node}); };
  if (placement.gate ? std::ranges::any_of(members, is_cut_from_gate) : strikes(*this, members))
    return Harm::service;
  if (placement.shadow) members.push_back(*placement.shadow);
  if (placement.standby) members.push_back(*placement.standby);
  return strikes(*this, members) ? Harm::backup : Harm::none;
}

}  // namespace perch::lab
