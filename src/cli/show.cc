// Views of one customer's sandbox.

#include "cli/commands.h"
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
    arguments.json ? void(all.insert(all.end(), rows.begin(), rows.end()))
                   : table.print(list ? flattened(rows, list) : rows);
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

}  // namespace

void show_peers(const Arguments& arguments) {
  const auto since = [](const Json& peer) { return format_duration(peer.at("since_s")); };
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
        {"LAST-ERROR", "last_error"}});
}

void show_routes(const Arguments& arguments) {
  const auto status = [](const Json& path) {
    return text_at(path, "status") + (path.value("stale", false) ? ",stale" : "");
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
  const Json last = show(arguments, "circuits",
                         {{"NAME", "name"},
                          {"VNI", "vni"},
                          {"ADDRESSES", "addresses"},
                          {"MTU", "mtu"},
                          {"RX-PACKETS", "received_packets"},
                          {"RX-BYTES", "received_bytes"},
                          {"TX-PACKETS", "sent_packets"},
                          {"TX-BYTES", "sent_bytes"},
                          {"DROPS", "drops"}});
  if (!arguments.json)
    fmt::print("\nforwarded: {}\ndropped: {}\n", text_at(last, "forwarded_packets"), text_at(last, "drops"));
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

}  // namespace perch::cli
