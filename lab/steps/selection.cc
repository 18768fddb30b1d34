#include "lab/steps/selection.h"

#include "base/random.h"

namespace perch::lab {
namespace {

using Kind = Selector::Kind;

// "any" is another node than those named, and "others" is what remains after both.
enum class Round : uint8_t { named, any, others };

Round round_of(const Selector& selector) {
  if (selector.kind == Kind::any) return Round::any;
  return selector.kind == Kind::others ? Round::others : Round::named;
}

class Selection {
 public:
  Selection(const Desk& desk, uint32_t step)
      : desk_(desk),
        fleet_(desk.layout.fleet()),
        action_(desk.scenario().steps[step].action),
        random_{mix(desk.scenario().seed + mix(step + 1))} {}

  Result<std::vector<Nodes>> resolve() {
    const std::vector<Selectors> selectors = selectors_of(action_);
    std::vector<Nodes> sides(selectors.size());
    for (const Round round : {Round::named, Round::any, Round::others}) {
      for (size_t side = 0; side < sides.size(); ++side) {
        for (const Selector& selector : selectors[side]) {
          if (round != round_of(selector)) continue;
          const Nodes nodes = nodes_for(selector);
          if (nodes.empty() && selector.kind != Kind::others) return fail("no node is {}", selector.text);
          std::ranges::copy_if(nodes, std::back_inserter(sides[side]),
                               [&](NodeName node) { return fits(node.role) && taken_.insert(node).second; });
        }
      }
    }
    return sides;
  }

 private:
  template <class... Ts>
  [[nodiscard]] bool is() const {
    return (std::holds_alternative<Ts>(action_) || ...);
  }

  [[nodiscard]] bool fits(Role role) const {
    return !is<step::Drain, step::Undrain, step::Move>() || role == Role::host || role == Role::io;
  }

  Nodes nodes_for(const Selector& selector) {
    if (const std::optional<Nodes> fixed = fixed_nodes(fleet_, selector, is<step::Partition>()))
      return *fixed;
    if (selector.kind == Kind::leader) return leader(selector.node.site);
    if (selector.kind == Kind::any) return any(selector.node.site, selector.node.role);
    return carriers(selector);
  }

  [[nodiscard]] Nodes leader(uint32_t site) const {
    const std::optional<NodeName> leader = desk_.observer.leader(site);
    return leader && !desk_.is_down(*leader) ? Nodes{*leader} : Nodes{};
  }

  [[nodiscard]] Placement placement_of(CustomerName customer) const {
    return desk_.observer.placement(desk_.plan.index_of(customer)).value_or(Placement{});
  }

  [[nodiscard]] Nodes carriers(const Selector& selector) const {
    const Placement placement = placement_of(selector.customer);
    Nodes nodes = selector.kind == Kind::backup_of ? placement.holders : Nodes{};
    const std::optional<NodeName> chief = selector.kind == Kind::host_of ? placement.owner
                                          : selector.kind == Kind::io_of ? placement.gate
                                                                         : placement.shadow;
    if (chief) nodes.push_back(*chief);
    return nodes;
  }

  // Whether the step would mean anything for this node.
  [[nodiscard]] bool is_apt(NodeName node) const {
    if (is<step::Undrain>()) return desk_.is_drained(node);
    if (is<step::Fence>()) return desk_.is_down(node);
    if (const auto* move = std::get_if<step::Move>(&action_)) {
      const Placement placement = placement_of(move->customer);
      if (placement.owner == node || placement.gate == node) return false;
    }
    return !desk_.is_down(node) && !desk_.is_drained(node);
  }

  Nodes any(uint32_t site, Role role) {
    Nodes candidates;
    for (NodeName node{site, role}; node.number < count_of(fleet_, role); ++node.number) {
      if (!taken_.contains(node)) candidates.push_back(node);
    }
    const auto apt = [&](NodeName node) { return is_apt(node); };
    if (std::ranges::any_of(candidates, apt)) std::erase_if(candidates, std::not_fn(apt));
    if (candidates.empty()) return {};
    return {candidates[random_.below(candidates.size())]};
  }

  const Desk& desk_;
  const FleetSpec& fleet_;
  const Action& action_;
  Random random_;
  std::set<NodeName> taken_;
};

}  // namespace

Result<std::vector<Nodes>> select_nodes(const Desk& desk, uint32_t step) {
  return Selection(desk, step).resolve();
}

std::optional<uint32_t> site_of(const Step& step) {
  std::set<uint32_t> sites;
  for (const Selectors& side : selectors_of(step.action)) {
    for (const Selector& selector : side) {
      if (selector.kind != Kind::others) sites.insert(selector.node.site);
    }
  }
  return sites.size() == 1 ? std::optional(*sites.begin()) : std::nullopt;
}

}  // namespace perch::lab
