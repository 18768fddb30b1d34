// How a site is, or a fleet.

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include "cli/commands.h"
#include "cli/configuring/collisions.h"
#include "cli/output.h"
#include "cli/sites/fleet.h"

namespace perch::cli {
namespace {

void print_counts(const Json& status) {
  for (const auto& [title, key] : {std::pair{"Controllers", "controllers"},
                                   {"Hosts", "hosts"},
                                   {"I/O nodes", "io_nodes"},
                                   {"Switches", "switches"},
                                   {"Borders", "borders"},
                                   {"Customers", "customers"}}) {
    if (!status.contains(key)) continue;
    const Json& count = status[key];
    std::string line = fmt::format("{}/{} ready", text_at(count, "ready"), text_at(count, "desired"));
    if (key == std::string_view("controllers")) line += ", leader " + text_at(status, "leader");
    if (key == std::string_view("borders") && status.contains("border_pairs")) {
      const Json& pairs = status["border_pairs"];
      if (pairs.at("needed") > pairs.at("configured"))
        line += fmt::format(", but their routes need {} pairs; raise site.borders.pairs",
                            text_at(pairs, "needed"));
    }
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
  if (status.contains("lacks")) fmt::print("  {:<12} {}\n", "Lacks", text_at(status, "lacks"));
  for (const Json& each : status.value("untested", Json::array())) {
    const auto names = each.value("customers", std::vector<std::string>());
    fmt::print("  {:<12} {}{}\n", "Untested", text_at(each, "message"),
               names.empty() ? "" : fmt::format(" ({})", fmt::join(names, " ")));
  }
}

void print_problem(const Json& problem, const std::string& site_option = "") {
  fmt::print("  - {}\n", text_at(problem, "message"));
  if (const auto names = problem.value("customers", std::vector<std::string>()); !names.empty()) {
    const size_t count = problem.value("count", names.size());
    fmt::print("    customers: {}{}\n", fmt::join(names, " "),
               count > names.size() ? fmt::format(" and {} more", count - names.size()) : "");
  }
  if (const std::string command = text_at(problem, "command"); command != "-")
    fmt::print("    next: {}\n", absl::StrReplaceAll(command, {{"perch ", "perch " + site_option}}));
}

void print_patch(const Json& status, const std::string& lead) {
  if (status.contains("patch"))
    fmt::print(
        "{}{} by {} ({})\n", lead,
        status.at("patch").contains("is_silent") ? "claimed by a patch that has stopped," : "being patched",
        text_at(status, "patch/by"), text_at(status, "patch/note"));
}

// For people. Programs are told `down` whether or not the leader can see the customers that it misses.
std::string verdict_in_words(const Json& status) {
  const Json count = status.value("customers", Json::object());
  const int unknown = count.value("unknown", 0);
  const bool is_unknown = unknown > 0 && count.value("ready", 0) + unknown == count.value("desired", 0);
  return is_unknown ? "unknown" : status.at("verdict").get<std::string>();
}

// ---- Several sites

Json totals_of(const Answers& answers) {
  Json totals{{"routes", 0}, {"moving", 0}};
  const auto add = [](Json& sum, const Json& number) {
    sum = (sum.is_null() ? 0 : sum.get<uint64_t>()) + number.get<uint64_t>();
  };
  for (const auto& [site, status] : answers.given) {
    for (const char* key : {"routes", "moving"}) add(totals[key], status.at(key));
    for (const char* group : {"controllers", "hosts", "io_nodes", "customers"}) {
      for (const auto& [key, number] : status.at(group).items()) add(totals[group][key], number);
    }
  }
  return totals;
}

Json leaders_status(Client& client) {
  Json status = client.get("/v1/status");
  if (status.at("verdict") == "no_leader")
    give_up(Cause::refused, "no leader: {}", status.at("problems").at(0).value("message", ""));
  status["site"] = client.site().name;
  return status;
}

// The sites that need attention come first.
Json fleet_status(const Answers& answers) {
  constexpr std::array<std::string_view, 5> kWorstFirst{"down", "unreachable", "unknown", "degraded",
                                                        "healthy"};
  Json::array_t sites;
  for (const auto& [site, status] : answers.given) sites.push_back(status);
  for (const auto& [site, failure] : answers.missing) {
    const Json problem{{"kind", "unreachable"}, {"message", failure.message}};
    sites.push_back({{"site", site}, {"verdict", "unreachable"}, {"problems", Json::array({problem})}});
  }
  std::ranges::stable_sort(
      sites, {}, [&](const Json& site) { return std::ranges::find(kWorstFirst, text_at(site, "verdict")); });
  const auto collisions = find_collisions({answers.given.begin(), answers.given.end()});
  std::string verdict = sites.front().at("verdict");
  if (verdict == "unreachable" || verdict == "unknown") verdict = "incomplete";
  if (verdict == "healthy" && !collisions.empty()) verdict = "degraded";
  return {{"verdict", verdict},
          {"totals", totals_of(answers)},
          {"collisions", collisions},
          {"unreachable", answers.unreachable()},
          {"sites", sites}};
}

void print_sites(const Json& fleet) {
  const auto share = [](const char* title, const std::string& group) {
    return Column(title, [group](const Json& row) {
      return row.contains(group) ? text_at(row, group + "/ready") + "/" + text_at(row, group + "/desired")
                                 : "-";
    });
  };
  Json rows = fleet.at("sites");
  rows.emplace_back(fleet.at("totals"))["site"] = fleet.at("unreachable").empty() ? "all" : "the rest";
  Table({{"SITE", "site"},
         {"STATE", "verdict"},
         share("CONTROLLERS", "controllers"),
         share("HOSTS", "hosts"),
         share("IO-NODES", "io_nodes"),
         share("CUSTOMERS", "customers"),
         {"PROTECTED", "customers/protected"},
         {"ROUTES", "routes"},
         {"MOVING", "moving"},
         {"REVISION", "revision"}})
      .print(rows);
}

void print_problems_of(const Json& site) {
  constexpr size_t kMostOfOneSite = 5;
  const std::string name = site.at("site");
  const Json& problems = site.at("problems");
  for (size_t i = 0; i < std::min(problems.size(), kMostOfOneSite); ++i) {
    Json problem = problems[i];
    problem["message"] = name + ": " + text_at(problem, "message");
    print_problem(problem, "--site " + name + " ");
  }
  if (problems.size() > kMostOfOneSite)
    fmt::print("  - {0}: and {1} more; see `perch --site {0} status`\n", name,
               problems.size() - kMostOfOneSite);
}

void print_fleet(const Json& fleet) {
  const Json& sites = fleet.at("sites");
  const auto healthy =
      std::ranges::count_if(sites, [](const Json& site) { return site.at("verdict") == "healthy"; });
  fmt::print("Fleet: {}; {} of {} sites are healthy\n\n", coloured(fleet.at("verdict")), healthy,
             sites.size());
  print_sites(fleet);
  for (const Json& site : sites) print_patch(site, text_at(site, "site") + " is ");
  if (fleet.at("verdict") != "healthy") fmt::print("\nProblems\n");
  for (const std::string collision : fleet.at("collisions"))
    print_problem({{"message", collision}, {"command", "perch check"}});
  for (const Json& site : sites) print_problems_of(site);
}

void show_fleet(const Arguments& arguments) {
  Answers answers = ask_each(arguments.api, leaders_status);
  if (!arguments.json) {
    for (auto& [site, status] : answers.given) status["verdict"] = verdict_in_words(status);
  }
  const Json fleet = fleet_status(answers);
  arguments.json ? print_json(fleet) : print_fleet(fleet);
  if (fleet.at("verdict") == "down") give_up(Cause::failed, "some customers are not served");
  if (!answers.missing.empty())
    give_up(Cause::failed, "nothing is known of {} of {} sites", answers.missing.size(),
            fleet.at("sites").size());
  if (fleet.at("verdict") == "incomplete")
    give_up(Cause::failed, "it is not known whether some customers are served");
}

}  // namespace

void status(const Arguments& arguments) {
  if (is_fleet(arguments.api)) return show_fleet(arguments);
  const Json status = Client(arguments.api).status();
  const std::string verdict = verdict_in_words(status);
  if (arguments.json) {
    print_json(status);
  } else {
    const std::string site = text_at(status, "site");
    fmt::print("Site{}: {}\n\n", site == "-" ? "" : " " + site, coloured(verdict));
    print_counts(status);
    print_patch(status, "  It is ");
    const Json problems = status.value("problems", Json::array());
    if (!problems.empty()) fmt::print("\nProblems\n");
    for (const Json& problem : problems) print_problem(problem, site_option(arguments.api));
  }
  if (verdict == "down") give_up(Cause::failed, "some customers are not served");
  if (verdict == "unknown") give_up(Cause::failed, "it is not known whether some customers are served");
  if (verdict == "no_leader")
    give_up(Cause::failed,
            "no controller leads; customers keep routing, but a majority must be up for any change");
}

}  // namespace perch::cli
