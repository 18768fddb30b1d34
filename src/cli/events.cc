#include <thread>

#include "cli/commands.h"
#include "cli/output.h"

namespace perch::cli {
namespace {

Column milliseconds(const char* title, const char* key) {
  return {title, [key](const Json& event) -> std::string {
            if (!event.contains(key)) return "-";
            const double seconds = event.at(key);
            return seconds < 1 ? fmt::format("{:.1f}ms", seconds * 1000) : fmt::format("{:.1f}s", seconds);
          }};
}

Table event_table() {
  const auto age = [](const Json& event) { return format_duration(event.at("age_s")); };
  return Table({{"AGE", age},
                {"KIND", "kind"},
                {"CUSTOMER", "customer"},
                milliseconds("TOOK", "duration_s"),
                milliseconds("PAUSE", "pause_s"),
                {"CAUSE", "cause"},
                {"MESSAGE", "message"}});
}

Json wait_for_events(Client& client, const Query& query) {
  for (;; std::this_thread::sleep_for(1s)) {
    try {
      return client.get("/v1/events", query);
    } catch (const Failure& failure) {
      if (failure.cause != Cause::refused) throw;
      fmt::print(stderr, "no controller answers; still trying\n");
    }
  }
}

// Each leader numbers its events from 1.
void follow(Client& client, Query query, bool as_json) {
  Table table = event_table();
  for (Json page = client.get("/v1/events", query);;) {
    for (const Json& event : as_json ? page.at("events") : Json::array()) fmt::print("{}\n", event.dump());
    if (!as_json && !page.at("events").empty()) table.print(page.at("events"));
    if (std::fflush(stdout) != 0) return;
    query["after"] = page.at("last").dump();
    query["wait_s"] = "5";
    const Json generation = page.at("generation");
    page = wait_for_events(client, query);
    if (page.at("generation") == generation) continue;
    query["after"] = "0";
    page = wait_for_events(client, query);
  }
}

}  // namespace

void events(const Arguments& arguments) {
  Client client(arguments.api);
  if (arguments.wait) return follow(client, arguments.filters, arguments.json);
  const Json answer = client.get("/v1/events", arguments.filters);
  arguments.json ? print_json(answer) : event_table().print(answer.at("events"));
}

}  // namespace perch::cli
