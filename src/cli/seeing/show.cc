// Views of one customer's sandbox.

#include "base/address.h"
#include "cli/commands.h"
#include "cli/failure.h"
#include "cli/output.h"

namespace perch::cli {
namespace {

constexpr uint64_t kPageRows = 500;

// One row for each item of the rows' lists under `key`, with its prefix added.
Json flattened(const Json& rows, const char* key) {
  Json flat = Json::array();
  for (const Json& row : rows) {
    for (const Json& item : row.at(key)) flat.emplace_back(item)["prefix"] = row.at("prefix");
  }
  return flat;
}

// A route whose paths span two pages becomes one row again.
void append_rows(Json& all, const Json& rows) {
  for (const Json& row : rows) {
    if (!all.empty() && row.contains("paths") && row.at("prefix") == all.back().at("prefix")) {
      Json& paths = all.back().at("paths");
      paths.insert(paths.end(), row.at("paths").begin(), row.at("paths").end());
    } else {
      all.push_back(row);
    }
  }
}

// Prints the pages as they come, and returns the last.
Json show(const Arguments& arguments, const char* what, std::vector<Column> columns,
          const char* list = nullptr) {
  Client client(arguments.api);
  Table table(std::move(columns));
  Query query = arguments.filters;
  Json all = Json::array();
  Json page;
  uint64_t left = arguments.limit == 0 ? UINT64_MAX : arguments.limit;
  do {
    if (page.contains("next")) query["after"] = page["next"];
    query["limit"] = std::to_string(std::min(left, kPageRows));
    page = client.get(fmt::format("{}/show/{}", customer_path(arguments.customer), what), query);
    const Json& rows = page.at(what);
    left -= std::min<uint64_t>(left, rows.size());
    arguments.json ? append_rows(all, rows) : table.print(list ? flattened(rows, list) : rows);
  } while (page.contains("next") && left != 0);

  if (arguments.json) {
    page[what] = std::move(all);
    print_json(page);
  } else if (page.contains("next")) {
    std::fflush(stdout);
    fmt::print(stderr, "there is more; go on with --after {}\n", text_at(page, "next"));
  }
  return page;
}

void print_tree(const Json& object, size_t indent = 0) {
  for (const auto& [key, value] : object.items()) {
    const bool nested = value.is_object() && !value.empty();
    fmt::print("{:{}}{}:{}\n", "", indent, key, nested ? "" : " " + text_at(object, key));
    if (nested) print_tree(value, indent + 2);
  }
}

}  // namespace

void show_peer(const Arguments& arguments) {
  const auto address = IpAddress::parse(arguments.peer);
  if (!address) give_up(Cause::bad_input, "'{}' is not an address", arguments.peer);
  // There may be two, as a customer's router may have the address of a reflector.
  const Json found =
      Client(arguments.api)
          .get(customer_path(arguments.customer) + "/show/peers", {{"peer", to_string(*address)}})
          .at("peers");
  if (found.empty())
    give_up(Cause::failed, "{0} has no peer {1}; try `perch show peers {0}`", arguments.customer,
            arguments.peer);
  if (arguments.json) return print_json({{"peers", found}});
  for (const Json& peer : found) print_tree(peer);
}

void show_peers(const Arguments& arguments) {
  const auto since = [](const Json& peer) {
    return peer.contains("since_s") ? format_duration(peer.at("since_s")) : "-";
  };
  const auto bfd = [](const Json& peer) { return text_at(peer.value("bfd", Json::object()), "state"); };
  const auto last_error = [](const Json& peer) {
    if (peer.contains("why_down") && peer.at("why_down") != peer.value("last_error", ""))
      return text_at(peer, "why_down");
    if (!peer.contains("last_error_age_s")) return text_at(peer, "last_error");
    return fmt::format("{} ({} ago)", text_at(peer, "last_error"),
                       format_duration(peer.at("last_error_age_s")));
  };
  show(arguments, "peers",
       {{"PEER", "peer"},
        {"ROLE", "role"},
        {"AS", "asn"},
        {"STATE", "state"},
        {"UP/DOWN", since},
        {"RECEIVED", "received"},
        {"ACCEPTED", "accepted"},
        {"STALE", "stale"},
        {"ADVERTISED", "advertised"},
        {"RESETS", "resets"},
        {"BFD", bfd},
        {"RESET-BY", "last_reset/by"},
        {"LAST-ERROR", last_error}});
}

void show_history(const Arguments& arguments) {
  const auto age = [](const Json& change) { return format_duration(change.at("age_s")); };
  const auto time = [](const Json& change) {
    return format_time(
        (std::chrono::system_clock::now().time_since_epoch() - from_seconds(change.at("age_s"))) / 1ms);
  };
  show(
      arguments, "history",
      {{"AGE", age}, {"TIME", time}, {"PEER", "peer"}, {"KIND", "kind"}, {"BY", "by"}, {"REASON", "reason"}});
}

void show_routes(const Arguments& arguments) {
  if (const auto view = arguments.filters.find("view");
      view != arguments.filters.end() && view->second == "advertised") {
    show(arguments, "routes",
         {{"PREFIX", "prefix"},
          {"LOCAL-PREF", "local_pref"},
          {"MED", "med"},
          {"AS-PATH", "as_path"},
          {"COMMUNITIES", "communities"},
          {"RD", "rd"},
          {"WHY", "reason"}},
         "paths");
    return;
  }
  const auto status = [](const Json& path) {
    return text_at(path, "status") + (path.value("stale", false) ? ",stale" : "") +
           (path.contains("rpki") ? ",rpki:" + text_at(path, "rpki") : "");
  };
  const auto from = [](const Json& path) {
    return text_at(path, path.contains("peer") ? "peer" : "protocol");
  };
  const auto next_hop = [](const Json& path) {
    const Json hop = path.value("next_hop", Json::object());
    return text_at(hop, hop.contains("address") ? "address" : hop.contains("circuit") ? "circuit" : "kind");
  };
  show(arguments, "routes",
       {{"PREFIX", "prefix"},
        {"STATUS", status},
        {"FROM", from},
        {"NEXT-HOP", next_hop},
        {"LOCAL-PREF", "local_pref"},
        {"MED", "med"},
        {"AS-PATH", "as_path"},
        {"COMMUNITIES", "communities"},
        {"WHY", "reason"}},
       "paths");
}

void show_fib(const Arguments& arguments) {
  show(arguments, "fib",
       {{"PREFIX", "prefix"},
        {"KIND", "kind"},
        {"NEXT-HOP", "address"},
        {"CIRCUIT", "circuit"},
        {"LABEL", "label"}},
       "next_hops");
}

void show_circuits(const Arguments& arguments) {
  const auto name = [](const Json& circuit) {
    return text_at(circuit, "name") + (circuit.contains("disabled") ? " (disabled)" : "");
  };
  const Json last = show(arguments, "circuits",
                         {{"NAME", name},
                          {"VNI", "vni"},
                          {"VLAN", "vlan"},
                          {"INNER-VLAN", "inner_vlan"},
                          {"ADDRESSES", "addresses"},
                          {"MTU", "mtu"},
                          {"ACL-IN", "acl_in"},
                          {"ACL-OUT", "acl_out"},
                          {"URPF", "urpf"},
                          {"RATE-KBPS", "rate_kbps"},
                          {"RATE-OUT-KBPS", "rate_out_kbps"},
                          {"PRIORITY-KBPS", "priority/rate_kbps"},
                          {"RX-PACKETS", "received_packets"},
                          {"RX-BYTES", "received_bytes"},
                          {"TX-PACKETS", "sent_packets"},
                          {"TX-BYTES", "sent_bytes"},
                          {"SINCE-UNIX-MS", "discontinuity_time_ms"},
                          {"DROPS", "drops"}});
  if (!arguments.json)
    fmt::print("\nforwarded: {}\ndropped: {}\n", text_at(last, "forwarded_packets"), text_at(last, "drops"));
  if (!arguments.json && last.contains("gap_time_ms"))
    fmt::print("counts may lack packets from just before {}\n", format_time(last.at("gap_time_ms")));
}

void show_neighbours(const Arguments& arguments) {
  show(arguments, "neighbours",
       {{"ADDRESS", "address"},
        {"CIRCUIT", "circuit"},
        {"STATE", "state"},
        {"MAC", "mac"},
        {"SWITCH", "switch"},
        {"BFD", "bfd/state"}});
}

void show_bmp(const Arguments& arguments) {
  const Json answer = Client(arguments.api).get(customer_path(arguments.customer) + "/show/bmp");
  if (arguments.json) return print_json(answer);
  Table({{"COLLECTOR", "collector"},
         {"STATE", "state"},
         {"PEERS", "peers"},
         {"QUEUED-BYTES", "queued_bytes"},
         {"CONNECTIONS", "connections"},
         {"OVERRUNS", "overruns"}})
      .print(Json::array({answer}));
}

}  // namespace perch::cli
