#include "cli/operating/draining.h"

#include <fmt/ranges.h>

#include "base/retention.h"
#include "cli/output.h"
#include "config/borders.h"

namespace perch::cli {
namespace {

// Those of `nodes`, in that order.
Json drains_of(const Json& answer, const std::vector<std::string>& nodes) {
  const Json& all = answer.at("drains");
  Json drains = Json::array();
  for (const std::string& node : nodes) {
    const auto found =
        std::find_if(all.begin(), all.end(), [&](const Json& drain) { return drain.at("node") == node; });
    if (found == all.end()) give_up(Cause::failed, "{} was undrained meanwhile; do not switch it off", node);
    drains.push_back(*found);
  }
  return drains;
}

}  // namespace

size_t count_in(const Json& drains, std::string_view state) {
  return std::count_if(drains.begin(), drains.end(),
                       [&](const Json& drain) { return drain.at("state") == state; });
}

// An earlier build refuses a border that is telling another site of a lost customer's routes. Those have gone
// when the leader tries that host again, which is as long after the refusal as any stale route lasts.
Duration patience_with(const Json& drains) {
  for (const Json& drain : drains) {
    for (const Json& blocked : drain.value("blocked", Json::array())) {
      if (config::is_border_name(text_at(blocked, "customer")) &&
          text_at(blocked, "reason").find("lacks field") != std::string::npos)
        return retention::kPromise + 6 * kBlockedForGood;
    }
  }
  return kBlockedForGood;
}

std::string blockers(const Json& drains) {
  std::string text;
  for (const Json& drain : drains) {
    for (const Json& blocked : drain.value("blocked", Json::array())) {
      const std::string customer = text_at(blocked, "customer");
      text += fmt::format("\n  {}: {}{}", text_at(drain, "node"), customer == "-" ? "" : customer + ": ",
                          text_at(blocked, "reason"));
    }
  }
  return text;
}

std::string lost_sessions(const Json& drains) {
  std::string text;
  for (const Json& drain : drains) {
    for (const Json& lost : drain.value("lost_sessions", Json::array())) {
      text += fmt::format("\n  {}: {} had {} sessions before the drain, and has {}", text_at(drain, "node"),
                          text_at(lost, "customer"), text_at(lost, "before"), text_at(lost, "now"));
    }
  }
  return text;
}

std::string untested(const Json& drains) {
  std::string text;
  for (const Json& drain : drains) {
    for (const Json& each : drain.value("untested", Json::array())) {
      text += fmt::format("\n  {}: {} ({})", text_at(drain, "node"), text_at(each, "message"),
                          fmt::join(each.at("customers").get<std::vector<std::string>>(), " "));
    }
  }
  return text;
}

Json begin_drains(Client& client, const Json& request, bool dry_run) {
  return drains_of(client.post("/v1/drain", request.dump(), dry_run), request.at("nodes"));
}

bool wait_for_drains(Client& client, Progress& progress, const std::vector<std::string>& nodes, Json& drains,
                     const std::function<void()>& on_news) {
  const Duration began = progress.elapsed();
  Duration last_hope = began;
  return progress.wait([&] {
    drains = drains_of(client.get("/v1/drains"), nodes);
    on_news();
    if (count_in(drains, "draining") != 0) last_hope = progress.elapsed();
    return count_in(drains, "done") == drains.size() ||
           progress.elapsed() >= std::max(last_hope + kBlockedForGood, began + patience_with(drains));
  });
}

void refill_hosts(Client& client, Progress& progress, const std::vector<std::string>& hosts,
                  const std::function<void()>& on_news) {
  client.post("/v1/refill", Json{{"nodes", hosts}}.dump());
  const bool in_time = progress.wait([&] {
    on_news();
    const Json nodes = client.get("/v1/nodes").at("nodes");
    return std::none_of(nodes.begin(), nodes.end(), [&](const Json& node) {
      return node.contains("refilling") && std::ranges::count(hosts, text_at(node, "name")) != 0;
    });
  });
  if (!in_time) give_up(Cause::failed, "the refill is not done in time, and goes on; see `perch nodes`");
}

}  // namespace perch::cli
