// Lists of things, of one site or of several.

#include "cli/commands.h"
#include "cli/configuring/collisions.h"
#include "cli/output.h"
#include "cli/sites/fleet.h"
#include "cli/sites/locate.h"

namespace perch::cli {
namespace {

Column name_column() {
  return {"NAME", [](const Json& row) { return full_name(row, "name"); }};
}

Column bytes_column(std::string title, const char* key) {
  return {std::move(title),
          [key](const Json& row) { return row.contains(key) ? format_bytes(row[key]) : "-"; }};
}

// Returns the number of rows.
size_t print_list(const Arguments& arguments, const char* name, std::vector<Column> columns) {
  const std::string path = fmt::format("/v1/{}", name);
  Answers answers;
  Json list;
  if (is_fleet(arguments.api)) {
    answers = get_each(arguments.api, path, arguments.filters);
    list[name] = answers.join(name);
    list["unreachable"] = answers.unreachable();
  } else {
    list = Client(arguments.api).get(path, arguments.filters);
  }
  arguments.json ? print_json(list) : Table(std::move(columns)).print(list.at(name));
  answers.insist_on_all();
  return list.at(name).size();
}

std::string sessions_up(const Json& row) {
  return text_at(row, "established") + "/" + text_at(row, "sessions");
}

std::string state_of(const Json& customer) {
  const std::string state = text_at(customer, "state");
  return state == "serving" && customer.contains("is_disabled") ? "disabled" : state;
}

size_t print_customers(const Arguments& arguments) {
  return print_list(arguments, "customers",
                    {name_column(),
                     {"STATE", state_of},
                     {"PROTECTED", "protected"},
                     {"GATE", "gate"},
                     {"STANDBY", "standby"},
                     {"OWNER", "owner"},
                     {"SHADOW", "shadow"},
                     {"SESSIONS", sessions_up},
                     {"ROUTES", "routes"},
                     {"FORWARDING", "forwarding"},
                     {"STORED", "revision"},
                     {"IN-EFFECT", "revision_in_effect"},
                     {"MOVING-TO", "move/to"},
                     {"PROBLEM", "problem"}});
}

}  // namespace

void get_borders(const Arguments& arguments) {
  print_list(arguments, "borders",
             {name_column(),
              {"ADDRESS", "address"},
              {"STATE", "state"},
              {"PROTECTED", "protected"},
              {"GATE", "gate"},
              {"OWNER", "owner"},
              {"SHADOW", "shadow"},
              {"PEERS", sessions_up},
              {"CLIENTS", "clients"},
              {"ROUTES", "routes"},
              bytes_column("MEMORY", "memory_bytes"),
              {"MOVING-TO", "move/to"},
              {"PROBLEM", "problem"}});
}

void nodes(const Arguments& arguments) {
  const auto role = [](const Json& node) {
    return node.value("leader", false) ? "leader" : text_at(node, "role");
  };
  const auto formats = [](const Json& node) {
    const std::string oldest = text_at(node, "oldest_format");
    return node.contains("newest_format") ? oldest + "-" + text_at(node, "newest_format") : oldest;
  };
  const auto evpn = [](const Json& node) { return node.contains("evpn") ? sessions_up(node["evpn"]) : "-"; };
  const auto fast_path = [](const Json& node) {
    const std::string hook = text_at(node, "fast_path");
    return node.contains("fast_path_reason") ? fmt::format("{} ({})", hook, text_at(node, "fast_path_reason"))
                                             : hook;
  };
  print_list(arguments, "nodes",
             {name_column(),
              {"ROLE", role},
              {"STATE", "state"},
              {"RACK", "rack"},
              {"ADDRESS", "address"},
              {"OWNERS", "owners"},
              {"SHADOWS", "shadows"},
              {"GATES", "gates"},
              {"STANDBYS", "standbys"},
              {"ROUTES", "routes"},
              {"PPS", "packets_per_s"},
              bytes_column("PLANNED", "memory_planned_bytes"),
              bytes_column("MEMORY", "memory_bytes"),
              bytes_column("TABLES", "table_bytes"),
              {"EVPN", evpn},
              {"BUILD", "build"},
              {"FORMATS", formats},
              {"DRAIN", "drain/state"},
              {"FAST-PATH", fast_path},
              {"BORDERS", "borders"},
              {"CPU%", "cpu_percent"}});
}

void get_customers(const Arguments& arguments) {
  Arguments located = arguments;
  if (located.filters.contains("node")) locate_node(located.api, located.filters["node"], Intent::look);
  print_customers(located);
}

void find(const Arguments& arguments) {
  const size_t found = print_customers(arguments);
  bool is_complete = true;
  for (const auto& [site, is_old] : ask_each(arguments.api, is_led_by_release_0_2).given) {
    if (is_old == false) continue;
    is_complete = false;
    std::fflush(stdout);
    fmt::print(stderr,
               "the leader of {} is of a release that finds only names, VNIs and circuits' addresses\n",
               site);
  }
  if (found == 0)
    give_up(Cause::failed, "{}", is_complete ? "no customer matches" : "nothing was found by that");
}

void list_tokens(const Arguments& arguments) {
  print_list(
      arguments, "tokens",
      {name_column(), {"ROLE", "role"}, {"CUSTOMER", "customer"}, {"STATE", "state"}, expiry_column()});
}

void check(const Arguments& arguments) {
  Answers answers = get_each(arguments.api, "/v1/identities");
  Identities fleet;
  for (auto& [site, identities] : answers.given) fleet.emplace(site, std::move(identities));
  std::set<std::string> collisions = find_collisions(fleet);
  const std::vector<SharedTarget> shared = find_shared_targets(fleet);
  for (const SharedTarget& each : shared) {
    if (each.is_one_vpn()) continue;
    collisions.insert(
        fmt::format("{} is shared by {}; if they are meant to be one VPN, have them name each other in "
                    "vpn.shared_targets",
                    each.target, each.holders()));
  }
  if (arguments.json) {
    Json targets = Json::array();
    for (const SharedTarget& each : shared)
      targets.push_back({{"target", each.target}, {"customers", each.names_by_site()}});
    print_json(
        {{"collisions", collisions}, {"shared_targets", targets}, {"unreachable", answers.unreachable()}});
  } else {
    for (const SharedTarget& each : shared) fmt::print("{} spans {}\n", each.target, each.holders());
    for (const std::string& collision : collisions) fmt::print("collision: {}\n", collision);
    if (fleet.size() == 1) fmt::print("{} has no other site to be compared with\n", fleet.begin()->first);
    if (fleet.size() > 1 && collisions.empty())
      fmt::print("nothing collides between {} sites\n", fleet.size());
  }
  if (!collisions.empty()) give_up(Cause::failed, "collisions: {}{}", collisions.size(), answers.excuses());
  answers.insist_on_all();
}

}  // namespace perch::cli
