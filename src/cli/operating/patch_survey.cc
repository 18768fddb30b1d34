#include "cli/operating/patch_survey.h"

#include <regex>

#include <fmt/ranges.h>

#include "base/format.h"
#include "cli/operating/patch_waves.h"
#include "cli/operating/promises.h"
#include "cli/output.h"
#include "cli/sites/fleet.h"
#include "config/large_border.h"

namespace perch::cli {
namespace {

constexpr size_t kControllersToSpareOne = 3;
constexpr size_t kMostBorderPeersBeforePairs = 128;

bool is_in_rack(const Site& site, const Json& node, const std::string& rack) {
  const std::string own = node.value("rack", "");
  return !own.empty() && (rack == own || rack == site.name() + "/" + own);
}

// The racks take turns: a customer mostly moves within its rack, and would otherwise go to a host that is
// next. The leader goes last, so that the lead changes once. What an earlier patch has left drained goes
// first, as the site may have no more to spare.
Site survey(const security::SiteContext& context, const Json& nodes, const PatchArguments& options) {
  Site site{Client(context)};
  for (const Json& node : nodes) {
    const std::string name = node.at("name");
    for (const std::string& spelling : {name, site.name() + "/" + name}) {
      if (!has(options.skipped, spelling)) continue;
      site.skipped.push_back(spelling);
      site.excused.push_back(name);
    }
    const bool is_spared = is_solo(name) || has(site.excused, name);
    if (is_spared || (!options.roles.empty() && !has(options.roles, node.at("role")))) {
      site.left_out.push_back(name);
      if (!is_spared) site.of_other_roles.push_back(node);
      continue;
    }
    const bool is_chosen = options.racks.empty() || std::ranges::any_of(options.racks, [&](const auto& rack) {
                             return is_in_rack(site, node, rack);
                           });
    (is_chosen ? site.nodes : site.later).push_back(node);
    if (!is_chosen) site.left_out.push_back(name);
  }
  const auto is_controller = [](const Json& node) { return node.at("role") == "controller"; };
  if (std::ranges::any_of(site.nodes, is_controller) &&
      std::count_if(nodes.begin(), nodes.end(), is_controller) < std::ptrdiff_t{kControllersToSpareOne}) {
    give_up(Cause::failed, "site {} cannot keep a quorum without one of its controllers; give --only host,io",
            site.name());
  }
  std::map<std::pair<std::string, std::string>, int> turns;
  for (Json& node : site.nodes) node["turn"] = turns[{node.at("role"), node.value("rack", "")}]++;
  std::ranges::stable_sort(site.nodes, {}, [&](const Json& node) {
    return std::tuple(!is_left_drained(node), is_controller(node), text_at(node, "role"),
                      node.value("leader", false), node.at("turn").get<int>(), text_at(node, "rack"));
  });
  return site;
}

// Release 0.2.1 has the same name and format, but it says whether a page of events has a gap.
bool is_led_by_0_2_0(Site& site) {
  const auto has_that_name = [](const Json& node) { return text_at(node, "build").starts_with("0.2.0+"); };
  return std::ranges::any_of(site.nodes, has_that_name) &&
         !site.client.get("/v1/events?limit=1").contains("has_gap");
}

// Release 0.3.0 allowed more of them without a new format, so the site's format does not tell.
void require_few_border_peers(Site& site, const std::string& build) {
  Json peers;
  try {
    peers = site.client.get("/v1/site").value("/config/borders/peers"_json_pointer, Json::array());
  } catch (const Failure& failure) {
    if (failure.code != "not_found") throw;
  }
  if (peers.size() <= kMostBorderPeersBeforePairs) return;
  give_up(Cause::failed, "build {} takes {} borders.peers, but site {} has {}; nothing was touched", build,
          kMostBorderPeersBeforePairs, site.name(), peers.size());
}

// Returns the name of the build whose --version is given.
std::string require_compatible_build(Site& site, const std::string& version) {
  std::smatch parts;
  if (!std::regex_match(version, parts, std::regex(R"(perchd (\S+)(?: \(formats (\d\d?)-(\d\d?)\))?\s*)")))
    give_up(Cause::bad_input, "--to: give all that `perchd --version` prints, not '{}'", version);
  if (!parts[2].matched)
    give_up(Cause::failed, "build {} names no formats, so it is too old for site {}; nothing was touched",
            parts.str(1), site.name());
  const Formats spoken{Format(std::stoi(parts[2])), Format(std::stoi(parts[3]))};
  if (!parts.str(1).starts_with("0.2.") && is_led_by_0_2_0(site))
    give_up(Cause::failed,
            "site {} runs release 0.2.0, and must pass through 0.2.1 before {}; nothing was touched",
            site.name(), parts.str(1));
  const Json status = site.client.get("/v1/status");
  if (const uint32_t format = status.at("format"); !spoken.has(format)) {
    const auto is_trial = [](const Json& problem) { return problem.at("kind") == "unconfirmed"; };
    const Json problems = status.value("problems", Json::array());
    give_up(Cause::failed, "build {} speaks formats {}, but site {} is at {}{}; nothing was touched",
            parts.str(1), to_string(spoken), site.name(), format,
            std::any_of(problems.begin(), problems.end(), is_trial)
                ? ", perhaps only until its trials have ended"
                : "");
  }
  if (spoken.newest < kPairsFormat && site.client.get("/v1/whoami").contains("expires_unix_s"))
    give_up(Cause::failed, "build {} lets a token that expires do nothing; patch with another", parts.str(1));
  if (spoken.newest < kPairsFormat) require_few_border_peers(site, parts.str(1));
  return parts.str(1);
}

// A leader of 0.2.1 would move them, and a later one would block the patch half way.
void require_no_move_of_large_borders(Site& site) {
  const Json borders = site.client.get("/v1/borders").value("borders", Json::array());
  Names large;
  std::set<std::string> hosts;
  for (const Json& border : borders) {
    const uint64_t bytes = border.value("memory_bytes", uint64_t{0});
    bool would_move = false;
    for (const Json& node : site.nodes) {
      const std::string name = node.at("name");
      const bool has_seat = name == text_at(border, "owner") || name == text_at(border, "shadow");
      if (bytes < config::kLargeBorderBytes || !has_seat || text_at(node, "build") == site.build) continue;
      hosts.insert(site.name() + "/" + name);
      would_move = true;
    }
    if (would_move) large.push_back(fmt::format("{} has {} MB", text_at(border, "name"), bytes >> 20));
  }
  if (large.empty()) return;
  give_up(
      Cause::failed,
      "{}, too much to move to another build; nothing was touched. Give --skip {}, and then restart those "
      "hosts as the manual's page on releases says",
      fmt::join(large, " and "), fmt::join(hosts, ","));
}

void require_nodes_in(const std::string& rack, const std::vector<Site>& sites) {
  std::set<std::string> racks;
  for (const Site& site : sites) {
    for (const auto* nodes : {&site.nodes, &site.later}) {
      for (const Json& node : *nodes) {
        if (is_in_rack(site, node, rack)) return;
        racks.insert(text_at(node, "rack"));
      }
    }
  }
  give_up(Cause::bad_input, "--rack: no node that is to be patched is in a rack {:?}; they are in {}", rack,
          fmt::join(racks, ", "));
}

void require_runnable(std::string_view option, const std::string& pattern, const std::vector<Site>& sites) {
  std::string command;
  for (const Site& site : sites) {
    for (const Json& node : site.nodes)
      command = filled_in(pattern, placeholders_of(site, node, {text_at(node, "name")}));
  }
  cli::require_runnable(option, command);
}

}  // namespace

Placeholders placeholders_of(const Site& site, const Json& node, const Names& wave) {
  return {{"node", {node.value("name", "")}},
          {"address", {node.value("address", "")}},
          {"role", {node.value("role", "")}},
          {"rack", {node.value("rack", "")}},
          {"site", {site.name()}},
          {"nodes", wave}};
}

std::vector<Site> survey(const Arguments& arguments) {
  const auto contexts = chosen_sites(arguments.api);
  const Answers answers =
      in_each(contexts, [](Client& client) { return client.get("/v1/nodes").at("nodes"); });
  if (!answers.missing.empty() && contexts.size() == 1) throw answers.missing.front().second;
  if (!answers.missing.empty())
    give_up(Cause::refused, "nothing was touched; to leave sites out, name the others with --site{}",
            answers.excuses());
  std::vector<Site> sites;
  for (size_t i = 0; i < contexts.size(); ++i)
    sites.push_back(survey(contexts[i], answers.given[i].second, arguments.patch));
  for (const std::string& name : arguments.patch.skipped) {
    Names found_in;
    for (const Site& site : sites) {
      if (has(site.skipped, name)) found_in.push_back(site.name());
    }
    if (found_in.empty()) give_up(Cause::bad_input, "--skip: there is no node {}", name);
    if (found_in.size() > 1) {
      give_up(Cause::bad_input, "--skip: {0} each have a node {1}; say which, as in {2}/{1}",
              fmt::join(found_in, ", "), name, found_in.front());
    }
  }
  for (const std::string& rack : arguments.patch.racks) require_nodes_in(rack, sites);
  if (std::ranges::any_of(sites, [](const Site& site) { return !site.nodes.empty(); })) {
    require_runnable("--run", arguments.patch.command, sites);
    if (arguments.patch.check) require_runnable("--check", *arguments.patch.check, sites);
  } else if (!arguments.patch.resume) {
    give_up(Cause::bad_input, "--only and --skip leave no node to patch");
  }
  for (Site& site : sites) {
    if (arguments.patch.version.empty()) continue;
    site.build = require_compatible_build(site, arguments.patch.version);
    require_no_move_of_large_borders(site);
  }
  return sites;
}

void list_steps(const Arguments& arguments, std::vector<Site>& sites, const std::string& until) {
  Json steps = Json::array();
  for (Site& site : sites) {
    std::map<std::string, size_t> wave_of;
    if (arguments.patch.by_rack()) {
      for (size_t number = 1; const Names& wave : rack_waves(site)) {
        for (const std::string& name : wave) wave_of[name] = number;
        if (const std::string text = shortages(site, wave); !text.empty())
          fmt::print(stderr, "{} has no room to lose a rack in wave {}{}\n", site.name(), number, text);
        ++number;
      }
    }
    std::ranges::stable_sort(site.nodes, {}, [&](const Json& node) { return wave_of[node.at("name")]; });
    for (const Json& node : site.nodes) {
      steps.push_back({{"site", site.name()},
                       {"node", node.at("name")},
                       {"role", node.at("role")},
                       {"rack", node.value("rack", "")},
                       {"state", node.at("state")}});
      if (arguments.patch.by_rack()) steps.back()["wave"] = wave_of[node.at("name")];
    }
  }
  if (arguments.json) return print_json({{"steps", steps}, {"until", until.empty() ? Json() : Json(until)}});
  Table({{"SITE", "site"}, {"NODE", "node"}, {"ROLE", "role"}, {"RACK", "rack"}, {"STATE", "state"}})
      .print(steps);
}

}  // namespace perch::cli
