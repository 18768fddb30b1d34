// Commands that move customers and take nodes in and out of service.

#include <fmt/ranges.h>

#include "cli/commands.h"
#include "cli/draining.h"
#include "cli/output.h"
#include "cli/progress.h"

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

void report_dry_run(const Arguments& arguments, const Json& drains) {
  if (arguments.json) print_json({{"drains", drains}});
  if (const std::string blocked = blockers(drains); !blocked.empty() || count_in(drains, "blocked") != 0)
    give_up(Cause::failed, "the drain would be blocked; nothing was changed{}", blocked);
  if (arguments.json) return;
  for (const Json& drain : drains)
    fmt::print("{} can be drained; {} customers would move\n", text_at(drain, "node"),
               text_at(drain, "remaining"));
}

std::string names(const Arguments& arguments) { return fmt::to_string(fmt::join(arguments.nodes, " ")); }

}  // namespace

void drain(const Arguments& arguments) {
  Client client(arguments.api);
  Progress progress(arguments.timeout_s);
  Json drains = begin_drains(client, {{"nodes", arguments.nodes}, {"unprotected", arguments.unprotected}},
                             arguments.dry_run);
  if (arguments.dry_run) return report_dry_run(arguments, drains);

  const bool in_time = wait_for_drains(client, progress, arguments.nodes, drains,
                                       [&] { show_drains(progress, drains, names(arguments)); });
  if (arguments.json) print_json({{"drains", drains}});
  if (!in_time || count_in(drains, "done") != drains.size()) {
    give_up(Cause::failed,
            "{0} is NOT safe to switch off: the drain {1}{2}\n"
            "It goes on as far as it can. `perch drain {0}` waits again; `perch undrain {0}` calls it off.",
            names(arguments),
            in_time ? "is blocked" : fmt::format("is not done after {} s", arguments.timeout_s),
            blockers(drains));
  }
  if (arguments.json) return;
  for (const std::string& node : arguments.nodes)
    fmt::print("{} is drained and safe to switch off ({:.1f} s)\n", node, to_seconds(progress.elapsed()));
}

void undrain(const Arguments& arguments) {
  const Json answer = Client(arguments.api).post("/v1/undrain", Json{{"nodes", arguments.nodes}}.dump());
  if (arguments.json) return print_json(answer);
  for (const std::string& node : arguments.nodes) fmt::print("{} may take customers again\n", node);
}

void refill(const Arguments& arguments) {
  Client client(arguments.api);
  Progress progress(arguments.timeout_s);
  refill_hosts(client, progress, arguments.nodes,
               [&] { progress.show(0, 0, "refilling " + names(arguments)); });
  Json hosts = Json::array();
  for (const std::string& name : arguments.nodes) hosts.push_back(client.get(node_path(name)));
  if (arguments.json) return print_json({{"nodes", hosts}});
  for (const Json& host : hosts) {
    fmt::print("{} has {} owners and {} shadows\n", text_at(host, "name"), text_at(host, "owners"),
               text_at(host, "shadows"));
  }
}

void fence(const Arguments& arguments) {
  const Json answer = Client(arguments.api).post("/v1/fence", Json{{"nodes", arguments.nodes}}.dump());
  if (arguments.json) return print_json(answer);
  for (const std::string node : answer.at("fenced")) fmt::print("{} is fenced\n", node);
}

void pardon(const Arguments& arguments) {
  const Json answer = Client(arguments.api).post(customer_path(arguments.customer) + "/pardon", "{}");
  if (arguments.json) return print_json(answer);
  fmt::print("{} may share hosts again\n", arguments.customer);
}

void move(const Arguments& arguments) {
  Client client(arguments.api);
  Progress progress(arguments.timeout_s);
  const std::string path = customer_path(arguments.customer);
  const Json request = arguments.node.empty() ? Json::object() : Json{{"to", arguments.node}};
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
  if (arguments.json) return print_json(answer);
  if (answer.at("from") == to) return fmt::print("{} is on {} already\n", arguments.customer, to);
  fmt::print("{} moved from {} to {} ({:.1f} s)\n", arguments.customer, text_at(answer, "from"), to,
             to_seconds(progress.elapsed()));
}

}  // namespace perch::cli
