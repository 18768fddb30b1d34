#include "lab/scenario/parse_steps.h"

#include <algorithm>

#include <fmt/format.h>

#include "lab/scenario/parse_names.h"

namespace perch::lab {
namespace {

using Kind = Selector::Kind;

constexpr uint64_t kMaxCount = 1'000'000;

// Reads the part of a step that says what to do, and words it for people.
class ActionParser {
 public:
  ActionParser(const Fields& step, const Scenario& scenario) : step_(step), scenario_(scenario) {}

  Action parse(std::string_view verb, const Value& value) {
    text_ = verb;
    if (verb == "drain") return step::Drain{carriers(value)};
    if (verb == "undrain") return step::Undrain{carriers(value)};
    if (verb == "move") return move(value);
    if (verb == "patch_all") return patch_all(value);
    if (verb == "fence") return step::Fence{daemons(value)};
    if (verb == "provision") return provision(value);
    if (verb == "kill") return kill(value);
    if (verb == "pause") return step::Pause{nodes(value)};
    if (verb == "partition") return partition(value);
    if (verb == "loss") return share_of_nodes<step::Loss>(value);
    if (verb == "slow") return share_of_nodes<step::Slow>(value);
    if (verb == "flap") return flap(value);
    return flood(value);
  }

  [[nodiscard]] const std::string& text() const { return text_; }

 private:
  void say(std::string_view words) { text_ += fmt::format(" {}", words); }

  Selectors side(const Value& value) {
    Selectors selectors;
    for (const Value& item : value.items()) {
      if (!selectors.empty()) text_ += ",";
      selectors.push_back(parse_selector(item, scenario_));
      say(item.text());
    }
    if (selectors.empty()) value.reject("expected at least one node");
    return selectors;
  }

  Selectors nodes(const Value& value) {
    Selectors selectors = side(value);
    if (std::ranges::count(selectors, Kind::others, &Selector::kind) > 0) {
      value.reject("'others' belongs in a partition");
    }
    return selectors;
  }

  Selectors daemons(const Value& value) {
    Selectors selectors = nodes(value);
    for (const Selector& selector : selectors) {
      if (!is_perchd(selector.node.role))
        value.reject(fmt::format("'{}' is not part of Perch", selector.text));
    }
    return selectors;
  }

  Selectors carriers(const Value& value) {
    Selectors selectors = daemons(value);
    for (const Selector& selector : selectors) {
      if (selector.node.role == Role::controller) {
        value.reject(fmt::format("'{}' is neither a host nor an I/O node", selector.text));
      }
    }
    return selectors;
  }

  CustomerName customer(const Fields& fields) {
    const Value& value = fields.required("customer");
    say(value.text());
    return parse_customer(value, scenario_);
  }

  step::Move move(const Value& value) {
    const Fields fields(value, {"customer", "to"});
    step::Move move{customer(fields)};
    if (const Value* to = fields.find("to")) {
      say("to");
      const Selectors targets = carriers(*to);
      if (targets.size() != 1) to->reject("expected one node");
      move.to = targets.front();
      if (!move.to->text.starts_with("site-")) move.to->node.site = move.customer.site;
      if (move.to->node.site != move.customer.site) to->reject("a customer stays in its site");
    }
    return move;
  }

  step::PatchAll patch_all(const Value& value) {
    const Fields fields(value, {"at_once", "roles", "by", "reboot_s"});
    step::PatchAll patch;
    fields.read("at_once", patch.at_once, 1, kMaxCount);
    if (const Value* reboot = fields.find("reboot_s")) patch.reboot = reboot->seconds();
    if (const Value* by = fields.find("by")) {
      if (by->text() != "rack") by->reject("expected 'rack'");
      patch.by_rack = true;
      patch.roles = {Role::host, Role::io, Role::controller};
    }
    if (const Value* roles = fields.find("roles")) {
      patch.roles.clear();
      for (const Value& role : roles->items()) patch.roles.push_back(parse_perchd_role(role));
    }
    say(fmt::format("{}{} at once", patch.by_rack ? "by rack, " : "", patch.at_once));
    return patch;
  }

  step::Provision provision(const Value& value) {
    const Fields fields(value, {"group", "add", "remove"});
    const Value& group = fields.required("group");
    step::Provision provision{parse_group_reference(group, scenario_)};
    fields.read("add", provision.add, 0, kMaxCount);
    fields.read("remove", provision.remove, 0, kMaxCount);
    if (!fields.find("add") && !fields.find("remove")) value.reject("expected 'add' or 'remove'");
    say(fmt::format("{} +{} -{}", group.text(), provision.add, provision.remove));
    return provision;
  }

  step::Kill kill(const Value& value) {
    const Value* disk = step_.find("disk");
    return {nodes(value), disk ? disk->choice<Disk>({"kept", "empty", "old"}) : Disk::kept};
  }

  step::Partition partition(const Value& value) {
    step::Partition partition;
    for (const Value& item : value.items()) {
      if (!partition.sides.empty()) say("|");
      partition.sides.push_back(side(item));
    }
    if (partition.sides.size() < 2) value.reject("expected two sides or more, as in [[host-0], [others]]");
    step_.read("one_way", partition.one_way);
    step_.read("reject", partition.reject);
    return partition;
  }

  template <class Fault>
  Fault share_of_nodes(const Value& value) {
    const Fields fields(value, {"nodes", "percent"});
    Fault fault{nodes(fields.required("nodes")), fields.required("percent").number(0, 100)};
    say(fmt::format("{}%", fault.percent));
    return fault;
  }

  step::Flap flap(const Value& value) {
    const Fields fields(value, {"customer", "share", "away_s"});
    step::Flap flap{customer(fields)};
    if (const Value* away = fields.find("away_s")) flap.away = away->seconds();
    fields.read("share", flap.share, 0, 1);
    return flap;
  }

  step::Flood flood(const Value& value) {
    const Fields fields(value, {"customer", "pps", "kind"});
    step::Flood flood{customer(fields), fields.required("pps").integer(1, 1'000'000'000)};
    if (const Value* kind = fields.find("kind")) {
      flood.kind = kind->choice<FloodKind>({"data", "bgp", "heavy", "storm", "queries", "garbage", "spoof"});
      say("with " + kind->text());
    }
    return flood;
  }

  const Fields& step_;
  const Scenario& scenario_;
  std::string text_;
};

struct Verb {
  std::string_view name;
  std::vector<std::string_view> own_keys;
};

const std::vector<Verb> kVerbs{
    {"drain"},
    {"undrain"},
    {"move"},
    {"patch_all"},
    {"fence"},
    {"provision"},
    {"flap"},
    {"flood", {"for_s"}},
    {"kill", {"for_s", "disk"}},
    {"pause", {"for_s"}},
    {"loss", {"for_s"}},
    {"slow", {"for_s"}},
    {"partition", {"for_s", "one_way", "reject"}},
};

const Verb& verb_of(const Value& step) {
  std::vector<std::string_view> names;
  for (const Verb& verb : kVerbs) {
    for (const auto& [key, value] : step.entries()) {
      if (key == verb.name) return verb;
    }
    names.push_back(verb.name);
  }
  names.insert(names.end(), {"at_s", "when", "may_be_refused", "for_s", "disk", "one_way", "reject"});
  const Fields known(step, names);
  step.reject("the step does not say what to do");
}

Step parse_step(const Value& value, const Scenario& scenario) {
  const Verb& verb = verb_of(value);
  std::vector<std::string_view> keys{"at_s", verb.name, "when", "may_be_refused"};
  keys.insert(keys.end(), verb.own_keys.begin(), verb.own_keys.end());
  const Fields fields(value, keys);

  Step step{.at = fields.required("at_s").seconds()};
  if (const Value* when = fields.find("when")) step.when = when->choice<When>({"now", "copying", "handover"});
  if (const Value* lasts = fields.find("for_s")) step.lasts = lasts->seconds();
  fields.read("may_be_refused", step.may_be_refused);
  ActionParser parser(fields, scenario);
  step.action = parser.parse(verb.name, fields.required(verb.name));
  step.text = parser.text();
  return step;
}

}  // namespace

void parse_steps(const Value& steps, Scenario& scenario) {
  // Any step may name a customer that another adds.
  for (const Value& value : steps.items()) {
    if (verb_of(value).name != "provision") continue;
    const auto provision = std::get<step::Provision>(parse_step(value, scenario).action);
    scenario.groups[provision.group].provisioned += provision.add;
  }
  for (const Value& value : steps.items()) scenario.steps.push_back(parse_step(value, scenario));
}

}  // namespace perch::lab
