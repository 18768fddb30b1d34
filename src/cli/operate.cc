// Commands that move customers and take nodes in and out of service.

#include <fmt/ranges.h>

#include "cli/commands.h"
#include "cli/output.h"
#include "cli/progress.h"

namespace perch::cli {
namespace {

// A drain can look blocked for a moment, as while a new leader waits for the hosts' reports.
constexpr Duration kBlockedForGood = 5s;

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

size_t count_in(const Json& drains, std::string_view state) {
  return std::count_if(drains.begin(), drains.end(),
                       [&](const Json& drain) { return drain.at("state") == state; });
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
  const Json request{{"nodes", arguments.nodes}, {"unprotected", arguments.unprotected}};
  Json drains = drains_of(client.post("/v1/drain", request.dump(), arguments.dry_run), arguments.nodes);
  if (arguments.dry_run) return report_dry_run(arguments, drains);

  Duration last_hope = progress.elapsed();
  const bool in_time = progress.wait([&] {
    drains = drains_of(client.get("/v1/drains"), arguments.nodes);
    show_drains(progress, drains, names(arguments));
    if (count_in(drains, "draining") != 0) last_hope = progress.elapsed();
    return count_in(drains, "done") == drains.size() || progress.elapsed() >= last_hope + kBlockedForGood;
  });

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
