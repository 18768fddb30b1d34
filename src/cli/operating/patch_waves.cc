#include "cli/operating/patch_waves.h"

#include <fmt/ranges.h>

#include "cli/output.h"

namespace perch::cli {
namespace {

using Rack = std::vector<Json>;

bool is_controller(const Json& node) { return node.at("role") == "controller"; }

// What an earlier patch has left drained goes first, as the site may have no more to spare.
std::pair<bool, bool> turn_of(const Rack& rack) {
  const auto is_leader = [](const Json& node) { return node.value("leader", false); };
  return {std::ranges::none_of(rack, is_left_drained), std::ranges::any_of(rack, is_leader)};
}

}  // namespace

std::vector<Names> rack_waves(const Site& site) {
  std::map<std::string, Rack> by_name;
  for (const Json& node : site.nodes) by_name[text_at(node, "rack")].push_back(node);
  std::vector<Rack> racks;
  racks.reserve(by_name.size());
  for (auto& [name, rack] : by_name) racks.push_back(std::move(rack));
  std::ranges::stable_sort(racks, {}, turn_of);

  std::vector<Names> waves;
  for (const Rack& rack : racks) {
    waves.emplace_back();
    bool has_controller = false;
    for (const Json& node : rack) {  // its controllers are last
      if (is_controller(node) && std::exchange(has_controller, true)) waves.emplace_back();
      waves.back().push_back(node.at("name"));
    }
  }
  return waves;
}

Names drainable(const Site& site, Names nodes) {
  for (const Json& node : site.nodes) {
    if (is_controller(node)) std::erase(nodes, text_at(node, "name"));
  }
  return nodes;
}

std::string shortages(Site& site, const Names& wave) {
  const Names nodes = drainable(site, wave);
  if (nodes.empty()) return "";
  const Json request{{"nodes", nodes}, {"for_patch", true}};
  const Json answer = site.client.post("/v1/drain", request.dump(), /*dry_run=*/true);
  const Names unrated = answer.value("unrated", Names());
  if (!unrated.empty() && !std::exchange(site.has_named_unrated, true)) {
    fmt::print(stderr, "{}: room for packets is not checked at {}, for lack of capacity_pps\n", site.name(),
               fmt::join(unrated, " "));
  }
  std::string text;
  for (const Json& shortage : answer.value("short", Json::array()))
    text += fmt::format("\n  without {}: {}", fmt::join(nodes, " "), text_at(shortage, "message"));
  return text;
}

}  // namespace perch::cli
