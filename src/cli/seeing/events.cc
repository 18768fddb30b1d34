#include <mutex>
#include <thread>

#include "cli/commands.h"
#include "cli/output.h"
#include "cli/sites/fleet.h"
#include "cli/sites/locate.h"

namespace perch::cli {
namespace {

Table event_table(bool with_site) {
  const auto age = [](const Json& event) { return format_duration(event.at("age_s")); };
  const auto time = [](const Json& event) { return format_time(event.at("unix_ms")); };
  std::vector<Column> columns{{"AGE", age},
                              {"TIME", time},
                              {"KIND", "kind"},
                              {"CUSTOMER", "customer"},
                              short_duration("TOOK", "duration_s"),
                              short_duration("PAUSE", "pause_s"),
                              {"BY", "by"},
                              {"CAUSE", "cause"},
                              {"MESSAGE", "message"}};
  if (with_site) columns.insert(columns.begin() + 1, {"SITE", "site"});
  return Table(std::move(columns));
}

Json wait_for_events(Client& client, const Query& query) {
  for (bool said = false;; std::this_thread::sleep_for(1s)) {
    try {
      Json page = client.get("/v1/events", query);
      if (said) fmt::print(stderr, "{} answers again\n", client.site().name);
      return page;
    } catch (const Failure& failure) {
      if (failure.cause != Cause::refused) throw;
      if (!std::exchange(said, true))
        fmt::print(stderr, "{}: no controller answers; still trying\n", client.site().name);
    }
  }
}

// Until `print` returns false.
void follow(Client& client, Query query, Json page, const std::function<bool(Json&)>& print) {
  while (print(page.at("events"))) {
    query["after"] = page.at("last").dump();
    query.erase("limit");
    query.erase("skip");
    query["wait_s"] = "5";
    query["generation"] = page.at("generation").dump();
    page = wait_for_events(client, query);
  }
}

void follow(const Arguments& arguments) {
  const bool fleet = is_fleet(arguments.api);
  Table table = event_table(fleet);
  std::mutex printing;
  const auto follow_site = [&](Client& client) {
    const Query& query = arguments.filters;
    follow(client, query, fleet ? wait_for_events(client, query) : client.get("/v1/events", query),
           [&](Json& events) {
             const std::scoped_lock lock(printing);
             for (Json& event : events) {
               if (fleet) event["site"] = client.site().name;
               if (arguments.json) fmt::print("{}\n", event.dump());
             }
             if (!arguments.json && !events.empty()) table.print(events);
             return std::fflush(stdout) == 0 && std::ferror(stdout) == 0;
           });
    return Json();
  };
  if (Client only(chosen_sites(arguments.api).front()); !fleet) return void(follow_site(only));
  in_each(chosen_sites(arguments.api), [&](Client& client) {
    try {
      return follow_site(client);
    } catch (const Failure& failure) {
      fmt::print(stderr, "{} is left out: {}\n", client.site().name,
                 failure.message);  // the others may never end
      throw;
    }
  }).insist_on_all();
}

// Ages need no common clock.
void print_fleet_events(const Arguments& arguments) {
  Answers answers = get_each(arguments.api, "/v1/events", arguments.filters);
  Json events = answers.join("events");
  std::ranges::stable_sort(events.get_ref<Json::array_t&>(), std::greater{},
                           [](const Json& event) { return event.at("age_s").get<double>(); });
  arguments.json ? print_json({{"events", std::move(events)}, {"unreachable", answers.unreachable()}})
                 : event_table(/*with_site=*/true).print(events);
  answers.insist_on_all();
}

}  // namespace

void events(const Arguments& given) {
  Arguments arguments = given;
  if (arguments.filters.contains("customer")) take_site(arguments.api, arguments.filters["customer"]);
  if (arguments.within_s != 0)
    arguments.filters["within_s"] = fmt::format("{:.0f}", std::ceil(arguments.within_s));
  if (arguments.wait) return follow(arguments);
  if (is_fleet(arguments.api)) return print_fleet_events(arguments);
  const Json answer = Client(arguments.api).get("/v1/events", arguments.filters);
  arguments.json ? print_json(answer) : event_table(/*with_site=*/false).print(answer.at("events"));
  if (arguments.json || answer.at("earlier") == 0) return;
  std::fflush(stdout);
  fmt::print(stderr, "there are {} earlier ones; narrow the list, or go back with --skip\n",
             text_at(answer, "earlier"));
}

}  // namespace perch::cli
