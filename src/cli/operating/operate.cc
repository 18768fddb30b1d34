// Commands that move customers and take nodes in and out of service.

#include <fmt/ranges.h>

#include "cli/commands.h"
#include "cli/operating/draining.h"
#include "cli/output.h"
#include "cli/progress.h"
#include "cli/sites/fleet.h"
#include "cli/sites/locate.h"

namespace perch::cli {
namespace {

void show_drains(Progress& progress, const Json& drains, std::string_view nodes) {
  uint64_t total = 0;
  uint64_t remaining = 0;
  for (const Json& drain : drains) {
    total += drain.value("total", uint64_t{0});
    remaining += drain.value("remaining", uint64_t{0});
  }
  progress.show(total - std::min(total, remaining), total,
                fmt::format("draining {}{}", nodes, count_in(drains, "blocked") != 0 ? " (blocked)" : ""));
}

// The nodes on the command line that are in one site.
struct Nodes {
  std::vector<std::string> names;
  std::string prefix;  // "site-3/", unless the site goes without saying

  [[nodiscard]] std::string listed() const {
    return fmt::format("{}{}", prefix, fmt::join(names, " " + prefix));
  }
  [[nodiscard]] std::string request() const { return Json{{"nodes", names}}.dump(); }
};

// Leaves what --json is to print in `result`, even if it then fails.
using Operation = std::function<void(Client&, const Nodes&, Json& result)>;

// Appends each of a site's lists to the list of that name.
void gather(Json& all, Json& result, const std::string& site) {
  for (const auto& [key, list] : result.items()) {
    if (!all.contains(key)) all[key] = Json::array();
    for (Json& item : list) {
      item.is_object() ? void(item["site"] = site) : void(item = site + "/" + item.get<std::string>());
      all[key].push_back(std::move(item));
    }
  }
}

// In all their sites at once.
void operate(const Arguments& arguments, const Operation& operation) {
  std::vector<security::SiteContext> sites;
  std::map<std::string, Nodes> nodes;
  std::map<std::string, Json> results;
  bool is_one_sites_answer = !is_fleet(arguments.api);
  for (const std::string& given : arguments.nodes) {
    Target target = arguments.api;
    std::string name = given;
    locate_node(target, name, Intent::change);
    const security::SiteContext site = chosen_site(target);
    if (results.try_emplace(site.name).second) sites.push_back(site);
    nodes[site.name].names.push_back(name);
    if (name != given || whole_fleet(target)) nodes[site.name].prefix = site.name + "/";
    is_one_sites_answer &= name == given;
  }
  const Answers answers = in_each(sites, [&](Client& client) {
    operation(client, nodes.at(client.site().name), results.at(client.site().name));
    return Json();
  });
  Json all;
  for (auto& [site, result] : results) {
    if (result.is_null()) continue;
    is_one_sites_answer ? all.swap(result) : gather(all, result, site);
  }
  if (arguments.json && !all.is_null()) is_one_sites_answer ? print_change(arguments, all) : print_json(all);
  if (answers.missing.empty()) return;
  if (sites.size() == 1) throw answers.missing.front().second;
  const bool in_doubt = std::ranges::any_of(
      answers.missing, [](const auto& entry) { return entry.second.cause == Cause::outcome_unknown; });
  give_up(in_doubt ? Cause::outcome_unknown : Cause::failed, "in {} of {} sites{}", answers.missing.size(),
          sites.size(), answers.excuses());
}

void report_dry_run(const Arguments& arguments, const Nodes& nodes, const Json& drains) {
  if (const std::string blocked = blockers(drains); !blocked.empty() || count_in(drains, "blocked") != 0)
    give_up(Cause::failed, "the drain would be blocked; nothing was changed{}", blocked);
  if (arguments.json) return;
  for (const Json& drain : drains)
    fmt::print("{}{} can be drained; {} customers would move\n", nodes.prefix, text_at(drain, "node"),
               text_at(drain, "remaining"));
  if (drains.at(0).contains("moved_aside"))
    fmt::print("Room is short: {} copies on other hosts would move to make it\n",
               text_at(drains.at(0), "moved_aside"));
}

void drain_site(const Arguments& arguments, Client& client, const Nodes& nodes, Json& result) {
  Progress progress(arguments.timeout_s);
  const Json request{{"nodes", nodes.names}, {"unprotected", arguments.unprotected}};
  result = client.post("/v1/drain", request.dump(), arguments.dry_run);
  for (const Json& shortage : result.value("short", Json::array()))
    fmt::print(stderr, "warning: without {}, {}\n", nodes.listed(), text_at(shortage, "message"));
  Json& drains = result.at("drains");
  if (arguments.dry_run) return report_dry_run(arguments, nodes, drains);

  const bool in_time = wait_for_drains(client, progress, nodes.names, drains,
                                       [&] { show_drains(progress, drains, nodes.listed()); });
  const char* options = arguments.unprotected ? " --unprotected" : "";
  if (!in_time || count_in(drains, "done") != drains.size()) {
    give_up(
        Cause::failed,
        "{0} is NOT safe to switch off: the drain {1}{2}\n"
        "It goes on as far as it can. `perch drain {0}{3}` waits again; `perch undrain {0}` calls it off.",
        nodes.listed(), in_time ? "is blocked" : fmt::format("is not done after {} s", arguments.timeout_s),
        blockers(drains) + lost_sessions(drains), options);
  }
  const std::string lost = lost_sessions(drains);
  if (!lost.empty() && !arguments.allow_lost_sessions) {
    give_up(Cause::failed,
            "{0} is drained, but customers that were on it have lost sessions{1}\n"
            "`perch show peers CUSTOMER` says why. If their own routers are at fault, go on with "
            "`perch drain {0}{2} --allow-lost-sessions`; otherwise `perch undrain {0}`.",
            nodes.listed(), lost, options);
  }
  if (!lost.empty()) fmt::print(stderr, "customers have lost sessions{}\n", lost);
  const std::string doubts = untested(drains);
  if (!doubts.empty()) fmt::print(stderr, "untested{}\n", doubts);
  if (arguments.json) return;
  for (const std::string& node : nodes.names)
    fmt::print("{}{} is drained{} ({:.1f} s)\n", nodes.prefix, node,
               lost.empty() && doubts.empty() ? " and safe to switch off" : "",
               to_seconds(progress.elapsed()));
}

}  // namespace

void drain(const Arguments& arguments) {
  operate(arguments, std::bind_front(drain_site, std::cref(arguments)));
}

void undrain(const Arguments& arguments) {
  operate(arguments, [&](Client& client, const Nodes& nodes, Json& result) {
    result = client.post("/v1/undrain", nodes.request());
    if (arguments.json) return;
    for (const std::string& node : nodes.names)
      fmt::print("{}{} may take customers again\n", nodes.prefix, node);
  });
}

void refill(const Arguments& arguments) {
  operate(arguments, [&](Client& client, const Nodes& nodes, Json& result) {
    Progress progress(arguments.timeout_s);
    refill_hosts(client, progress, nodes.names, [&] { progress.show(0, 0, "refilling " + nodes.listed()); });
    for (const std::string& name : nodes.names) {
      const Json host = client.get(node_path(name));
      result["nodes"].push_back(host);
      if (arguments.json) continue;
      fmt::print("{}{} has {} owners and {} shadows\n", nodes.prefix, name, text_at(host, "owners"),
                 text_at(host, "shadows"));
    }
  });
}

void fence(const Arguments& arguments) {
  operate(arguments, [&](Client& client, const Nodes& nodes, Json& result) {
    result = client.post("/v1/fence", nodes.request());
    if (arguments.json) return;
    for (const std::string node : result.at("fenced")) fmt::print("{}{} is fenced\n", nodes.prefix, node);
  });
}

void pardon(const Arguments& arguments) {
  const Json answer = Client(arguments.api).post(customer_path(arguments.customer) + "/pardon", "{}");
  print_change(arguments, answer, arguments.customer + " may share hosts again");
}

void move(const Arguments& arguments) {
  Client client(arguments.api);
  Progress progress(arguments.timeout_s);
  const std::string path = customer_path(arguments.customer);
  std::string node = arguments.node;
  if (Target there = arguments.api; take_site(there, node) && chosen_site(there).name != client.site().name)
    give_up(Cause::bad_input, "{} cannot leave {}, where its circuits end", arguments.customer,
            client.site().name);
  const Json request = node.empty() ? Json::object() : Json{{"to", node}};
  const Json answer = client.post(path + "/move", request.dump());
  const std::string to = answer.at("to");

  Json customer;
  const bool in_time = progress.wait([&] {
    customer = client.get(path, {{"config", "false"}});
    if (!customer.contains("move")) return true;
    progress.show(
        0, 0,
        fmt::format("moving {} to {}: {}, {} copied", arguments.customer, to, text_at(customer, "move/phase"),
                    format_bytes(customer["move"].value("bytes_copied", uint64_t{0}))));
    return false;
  });
  const std::string why = customer.contains("problem") ? text_at(customer, "problem") : "see `perch events`";
  if (text_at(customer, "owner") != to && text_at(customer, "gate") != to) {
    give_up(Cause::failed, "{} {} to {}: {}", arguments.customer,
            in_time ? "did not move" : "is still moving", to, why);
  }
  print_change(arguments, answer,
               answer.at("from") == to
                   ? fmt::format("{} is on {} already", arguments.customer, to)
                   : fmt::format("{} moved from {} to {} ({:.1f} s)", arguments.customer,
                                 text_at(answer, "from"), to, to_seconds(progress.elapsed())));
}

}  // namespace perch::cli
