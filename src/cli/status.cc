// Views of a whole site.

#include <fmt/ranges.h>

#include "cli/commands.h"
#include "cli/output.h"

namespace perch::cli {
namespace {

void print_counts(const Json& status) {
  for (const auto& [title, key] : {std::pair{"Controllers", "controllers"},
                                   {"Hosts", "hosts"},
                                   {"I/O nodes", "io_nodes"},
                                   {"Customers", "customers"}}) {
    if (!status.contains(key)) continue;
    const Json& count = status[key];
    std::string line = fmt::format("{}/{} ready", text_at(count, "ready"), text_at(count, "desired"));
    if (key == std::string_view("controllers")) line += ", leader " + text_at(status, "leader");
    if (key == std::string_view("customers")) {
      line +=
          fmt::format(", {} protected, {} with their config in effect, {} moving",
                      text_at(count, "protected"), text_at(count, "in_effect"), text_at(status, "moving"));
    }
    fmt::print("  {:<12} {}\n", title, line);
  }
  if (status.contains("routes")) fmt::print("  {:<12} {}\n", "Routes", text_at(status, "routes"));
  if (status.contains("revision"))
    fmt::print("  {:<12} revision {}\n", "Config", text_at(status, "revision"));
}

void print_problem(const Json& problem) {
  fmt::print("  - {}\n", text_at(problem, "message"));
  if (const auto names = problem.value("customers", std::vector<std::string>()); !names.empty()) {
    const size_t count = problem.value("count", names.size());
    fmt::print("    customers: {}{}\n", fmt::join(names, " "),
               count > names.size() ? fmt::format(" and {} more", count - names.size()) : "");
  }
  if (const std::string command = text_at(problem, "command"); command != "-")
    fmt::print("    next: {}\n", command);
}

Column bytes_column(std::string title, const char* key) {
  return {std::move(title),
          [key](const Json& row) { return row.contains(key) ? format_bytes(row[key]) : "-"; }};
}

void print_list(const Arguments& arguments, const char* name, const Query& query,
                std::vector<Column> columns) {
  const Json answer = Client(arguments.api).get(fmt::format("/v1/{}", name), query);
  arguments.json ? print_json(answer) : Table(std::move(columns)).print(answer.at(name));
}

}  // namespace

void status(const Arguments& arguments) {
  const Json status = Client(arguments.api).status();
  const std::string verdict = status.at("verdict");
  if (arguments.json) {
    print_json(status);
  } else {
    const std::string site = text_at(status, "site");
    fmt::print("Site{}: {}\n\n", site == "-" ? "" : " " + site, coloured(verdict));
    print_counts(status);
    const Json problems = status.value("problems", Json::array());
    if (!problems.empty()) fmt::print("\nProblems\n");
    for (const Json& problem : problems) print_problem(problem);
  }
  if (verdict == "down") give_up(Cause::failed, "some customers are not served");
  if (verdict == "no_leader")
    give_up(Cause::failed,
            "no controller leads; customers keep routing, but a majority must be up for any change");
}

void nodes(const Arguments& arguments) {
  const auto role = [](const Json& node) {
    return node.value("leader", false) ? "leader" : text_at(node, "role");
  };
  const auto formats = [](const Json& node) {
    const std::string oldest = text_at(node, "oldest_format");
    return node.contains("newest_format") ? oldest + "-" + text_at(node, "newest_format") : oldest;
  };
  print_list(arguments, "nodes", {},
             {{"NAME", "name"},
              {"ROLE", role},
              {"STATE", "state"},
              {"RACK", "rack"},
              {"ADDRESS", "address"},
              {"OWNERS", "owners"},
              {"SHADOWS", "shadows"},
              {"GATES", "gates"},
              {"ROUTES", "routes"},
              {"PPS", "packets_per_s"},
              bytes_column("PLANNED", "memory_planned_bytes"),
              bytes_column("MEMORY", "memory_bytes"),
              {"FORMATS", formats},
              {"DRAIN", "drain/state"}});
}

void get_customers(const Arguments& arguments) {
  const auto sessions = [](const Json& row) {
    return text_at(row, "established") + "/" + text_at(row, "sessions");
  };
  print_list(arguments, "customers", arguments.filters,
             {{"NAME", "name"},
              {"STATE", "state"},
              {"PROTECTED", "protected"},
              {"GATE", "gate"},
              {"OWNER", "owner"},
              {"SHADOW", "shadow"},
              {"SESSIONS", sessions},
              {"ROUTES", "routes"},
              {"STORED", "revision"},
              {"IN-EFFECT", "revision_in_effect"},
              {"MOVING-TO", "move/to"},
              {"PROBLEM", "problem"}});
}

}  // namespace perch::cli
