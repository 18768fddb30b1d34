// Why a route or a packet goes where it does.

#include <numeric>
#include <thread>

#include "cli/commands.h"
#include "cli/output.h"
#include "cli/seeing/interrupt.h"
#include "config/circuit_key_text.h"

namespace perch::cli {
namespace {

std::string attributes_of(const Json& route) {
  std::string text;
  for (const char* key : {"as_path", "origin", "local_pref", "med", "communities"}) {
    const std::string value = text_at(route, key);
    if (value != "-") text += fmt::format("{}{} {}", text.empty() ? "" : ", ", key, value);
  }
  return text;
}

std::string describe_hop(const Json& hop) {
  std::string text = text_at(hop, hop.contains("address") ? "address" : "kind");
  if (hop.contains("circuit")) text += " on " + text_at(hop, "circuit");
  if (hop.contains("label")) text += " over the backbone, label " + text_at(hop, "label");
  return text;
}

void print_path(const Json& path) {
  fmt::print("\n{}{}: {}{}{}\n", text_at(path, "status"), path.at("stale") ? ", stale" : "",
             text_at(path, "protocol"), path.contains("peer") ? " from " + text_at(path, "peer") : "",
             path.contains("rd") ? ", RD " + text_at(path, "rd") : "");
  const auto line = [](const char* title, const std::string& text) {
    fmt::print("  {:<14}{}\n", title, text);
  };
  line("why", text_at(path, "reason"));
  line("next hop", describe_hop(path.at("next_hop")));
  if (path.contains("bgp_next_hop")) line("BGP next hop", text_at(path, "bgp_next_hop"));
  if (path.value("distance", 1) != 1) line("distance", text_at(path, "distance"));
  if (path.contains("rpki")) line("RPKI", text_at(path, "rpki"));
  if (!path.contains("peer")) return;
  line("received", attributes_of(path.at("received")));
  line("import terms", text_at(path, "terms"));
  if (attributes_of(path) != attributes_of(path.at("received"))) line("imported", attributes_of(path));
}

void print_echo(uint64_t number, const Json& echo) {
  std::string text = text_at(echo, "outcome");
  if (echo.contains("from")) {
    text = fmt::format("{} from {}, ttl {}, {:.3f} ms", text_at(echo, "icmp"), text_at(echo, "from"),
                       text_at(echo, "ttl"), echo.at("time_ms").get<double>());
  }
  if (echo.contains("mtu")) text += ", MTU " + text_at(echo, "mtu");
  if (text == "unresolved") text = "the next hop does not answer ARP or neighbour discovery";
  if (text == "moved") text = "not known, as the sandbox moved meanwhile";
  fmt::print("{}: {}\n", number, text);
  std::fflush(stdout);
}

void print_summary(size_t sent, const std::vector<double>& times_ms) {
  fmt::print("{} sent, {} answered", sent, times_ms.size());
  if (!times_ms.empty()) {
    fmt::print("; least {:.3f} ms, mean {:.3f} ms, most {:.3f} ms", std::ranges::min(times_ms),
               std::reduce(times_ms.begin(), times_ms.end()) / static_cast<double>(times_ms.size()),
               std::ranges::max(times_ms));
  }
  fmt::print("\n");
}

// Joins the lists of all the answer's pages.
Json look(const Arguments& arguments, const char* what) {
  Client client(arguments.api);
  const std::string path = fmt::format("{}/show/{}", customer_path(arguments.customer), what);
  Query query = arguments.filters;
  Json answer = client.get(path, query);
  while (answer.contains("next")) {
    query["after"] = answer["next"];
    answer.erase("next");
    const Json page = client.get(path, query);
    for (const auto& [key, value] : page.items()) {
      if (value.is_array()) answer[key].insert(answer[key].end(), value.begin(), value.end());
    }
    if (page.contains("next")) answer["next"] = page["next"];
  }
  return answer;
}

// Of a frame that a trace would send.
std::string marks_of(const Json& sent) {
  std::string text = sent.contains("vlan") ? ", " + config::describe(config::circuit_key_in(sent)) : "";
  if (sent.value("dscp", 0) != 0) text += ", DSCP " + text_at(sent, "dscp");
  if (sent.value("tunnel_dscp", 0) != 0) text += ", tunnel DSCP " + text_at(sent, "tunnel_dscp");
  if (sent.value("label_class", 0) != 0) text += ", label class " + text_at(sent, "label_class");
  return text;
}

}  // namespace

void explain(const Arguments& arguments) {
  const Json answer = look(arguments, "explain");
  if (arguments.json) return print_json(answer);
  fmt::print("{}{}\n", text_at(answer, "prefix"), answer.at("paths").empty() ? " is not in the table" : "");
  for (const Json& path : answer.at("paths")) print_path(path);
  fmt::print("\n");
  const auto advertised = [](const Json& peer) {
    return text_at(peer, "advertised") + (peer.at("in_step") ? "" : " (catching up)");
  };
  const auto sent = [](const Json& peer) { return peer.at("advertised") ? attributes_of(peer) : "-"; };
  Json rows = Json::array();
  for (const Json& peer : answer.at("peers")) {
    rows.push_back(peer);
    if (peer.contains("public_copy")) rows.emplace_back(peer).update(peer.at("public_copy"));
  }
  Table(
      {{"PEER", "peer"}, {"ROLE", "role"}, {"ADVERTISED", advertised}, {"WHY", "reason"}, {"AS-SENT", sent}})
      .print(rows);
}

void trace(const Arguments& arguments) {
  const Json answer = look(arguments, "trace");
  if (arguments.json) return print_json(answer);
  const auto result = [](const Json& step) -> std::string { return step.at("passed") ? "pass" : "drop"; };
  Table({{"STEP", "step"}, {"RESULT", result}, {"DETAIL", "detail"}}).print(answer.at("steps"));
  fmt::print("\n{}{}\n", text_at(answer, "verdict"),
             answer.contains("reason") ? ": " + text_at(answer, "reason") : "");
  for (const Json& sent : answer.at("sent")) {
    fmt::print("  on {}: {} > {}, {} bytes, ttl {}, {}{}\n", text_at(sent, "circuit"),
               text_at(sent, "source"), text_at(sent, "destination"), text_at(sent, "size"),
               text_at(sent, "ttl"),
               sent.contains("icmp")
                   ? "ICMP " + text_at(sent, "icmp")
                   : fmt::format("to {} by switch {}", text_at(sent, "mac"), text_at(sent, "switch")),
               marks_of(sent));
  }
}

void ping(const Arguments& arguments) {
  const Interrupt interrupt;
  Client client(arguments.api);
  Json echoes = Json::array();
  std::vector<double> times_ms;
  while (!interrupt.raised()) {
    const auto next_at = std::chrono::steady_clock::now() + from_seconds(arguments.interval_s);
    const Json& echo =
        echoes.emplace_back(client.ask(customer_path(arguments.customer) + "/ping", arguments.filters));
    if (echo.at("outcome") == "reply") times_ms.push_back(echo.at("time_ms"));
    if (!arguments.json) print_echo(echoes.size(), echo);
    if (echoes.size() == arguments.count) break;
    std::this_thread::sleep_until(next_at);
  }
  arguments.json ? print_json({{"echoes", echoes}}) : print_summary(echoes.size(), times_ms);
  if (times_ms.empty())
    give_up(Cause::failed, "no reply from {}; try `perch trace`", arguments.filters.at("to"));
}

}  // namespace perch::cli
