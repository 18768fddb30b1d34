#pragma once

// How a scenario names nodes and customers.

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace perch::lab {

// The last two are played by the lab itself. `customers` is all of a site's customer routers.
enum class Role : uint8_t { controller, io, host, reflector, customers };

// Written "host-1", or "site-3/host-1" outside site 0.
struct NodeName {
  uint32_t site = 0;
  Role role = Role::host;
  uint32_t number = 0;

  auto operator<=>(const NodeName&) const = default;
};

// Written "branch-7", or "site-3/branch-7" outside site 0.
struct CustomerName {
  uint32_t site = 0;
  uint32_t group = 0;  // indexes Scenario::groups
  uint32_t number = 0;

  auto operator<=>(const CustomerName&) const = default;
};

// Stands for some nodes, which may be known only when its step fires.
struct Selector {
  enum class Kind : uint8_t { node, leader, any, host_of, io_of, backup_of, rack, site, others };

  Kind kind = Kind::node;
  NodeName node;          // always its site; its role for `any`; its number for `rack`
  CustomerName customer;  // for the three "-of" kinds
  std::string text;       // as written
};

constexpr bool is_perchd(Role role) { return role <= Role::host; }

std::string_view to_string(Role role);
std::string local_name(NodeName node);  // without the site, as its controllers know it
std::string to_string(NodeName node);
std::optional<NodeName> parse_local_name(std::string_view text, uint32_t site);

}  // namespace perch::lab
