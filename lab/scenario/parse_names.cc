#include "lab/scenario/parse_names.h"

#include <algorithm>

#include <absl/strings/numbers.h>
#include <fmt/format.h>

namespace perch::lab {
namespace {

using Kind = Selector::Kind;

bool consume(std::string& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.erase(0, prefix.size());
  return true;
}

uint32_t number_below(const Value& value, const std::string& digits, uint32_t count, std::string_view what) {
  uint32_t number = 0;
  if (!absl::SimpleAtoi(digits, &number) || number >= count) {
    value.reject(fmt::format("'{}' names no {}: there are {}, numbered from 0", value.text(), what, count));
  }
  return number;
}

// Takes "site-3/" off the front, if it is there.
uint32_t consume_site(const Value& value, std::string& text, const Scenario& scenario, uint32_t otherwise) {
  const size_t slash = text.find('/');
  if (slash == std::string::npos || !text.starts_with("site-")) return otherwise;
  const uint32_t site = number_below(value, text.substr(5, slash - 5), scenario.fleet.sites, "site");
  text.erase(0, slash + 1);
  return site;
}

uint32_t group_named(const Value& value, const std::string& name, const Scenario& scenario) {
  const auto found = std::ranges::find(scenario.groups, name, &Group::name);
  if (found == scenario.groups.end()) value.reject(fmt::format("there is no group named '{}'", name));
  return found - scenario.groups.begin();
}

CustomerName customer_named(const Value& value, std::string text, const Scenario& scenario, uint32_t site) {
  site = consume_site(value, text, scenario, site);
  const size_t dash = text.rfind('-');
  if (dash == std::string::npos) value.reject("a customer is named <group>-<number>");
  const uint32_t index = group_named(value, text.substr(0, dash), scenario);
  const Group& group = scenario.groups[index];
  return {site, index,
          number_below(value, text.substr(dash + 1), group.count + group.provisioned, "customer")};
}

NodeName node_named(const Value& value, const std::string& text, const Scenario& scenario, uint32_t site) {
  const std::optional<NodeName> node = parse_local_name(text, site);
  if (!node) {
    value.reject(fmt::format(
        "'{}' is not a node: write controller-N, io-N, host-N, reflector-N, customers, leader, any:ROLE, "
        "host-of:CUSTOMER, io-of:CUSTOMER, backup-of:CUSTOMER, rack-N or site-N",
        value.text()));
  }
  number_below(value, std::to_string(node->number), count_of(scenario.fleet, node->role),
               to_string(node->role));
  return *node;
}

Role perchd_role(const Value& value, const std::string& text) {
  for (const Role role : {Role::controller, Role::io, Role::host}) {
    if (text == to_string(role)) return role;
  }
  value.reject(fmt::format("expected host, io or controller, not '{}'", text));
}

}  // namespace

Selector parse_selector(const Value& value, const Scenario& scenario) {
  std::string text = value.text();
  const uint32_t site = consume_site(value, text, scenario, 0);
  const auto make = [&](Kind kind, NodeName node) { return Selector{kind, node, {}, value.text()}; };
  const auto carrier = [&](Kind kind, Role role) {
    const CustomerName customer = customer_named(value, text, scenario, site);
    return Selector{kind, {customer.site, role}, customer, value.text()};
  };

  if (text == "others") return make(Kind::others, {});
  if (text == "leader") return make(Kind::leader, {site, Role::controller});
  if (consume(text, "any:")) return make(Kind::any, {site, perchd_role(value, text)});
  if (consume(text, "host-of:")) return carrier(Kind::host_of, Role::host);
  if (consume(text, "io-of:")) return carrier(Kind::io_of, Role::io);
  if (consume(text, "backup-of:")) return carrier(Kind::backup_of, Role::host);
  if (consume(text, "site-"))
    return make(Kind::site, {number_below(value, text, scenario.fleet.sites, "site")});
  if (consume(text, "rack-")) {
    return make(Kind::rack,
                {site, Role::host, number_below(value, text, rack_count(scenario.fleet), "rack")});
  }
  return make(Kind::node, node_named(value, text, scenario, site));
}

NodeName parse_host(const Value& value, const Scenario& scenario) {
  const Selector selector = parse_selector(value, scenario);
  if (selector.kind != Kind::node || selector.node.role != Role::host) value.reject("expected host-N");
  return selector.node;
}

CustomerName parse_customer(const Value& value, const Scenario& scenario) {
  return customer_named(value, value.text(), scenario, 0);
}

uint32_t parse_group_reference(const Value& value, const Scenario& scenario) {
  return group_named(value, value.text(), scenario);
}

Role parse_perchd_role(const Value& value) { return perchd_role(value, value.text()); }

}  // namespace perch::lab
