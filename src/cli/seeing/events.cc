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

// Release 0.1.0 gives only their ages.
Json get_events(Client& client, const Query& query) {
  Json page = client.get("/v1/events", query);
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  for (Json& event : page.at("events"))
    event.emplace("unix_ms", (now - from_seconds(event.at("age_s").get<double>())) / 1ms);
  return page;
}

void tell_of_earlier(const Json& page, const std::string& where) {
  if (page.value("earlier", 0) == 0) return;
  std::fflush(stdout);
  fmt::print(stderr, "there are {} earlier ones{}; narrow the list, or go back with --skip\n",
             text_at(page, "earlier"), where);
}

Json wait_for_events(Client& client, const Query& query) {
  for (bool said = false;; std::this_thread::sleep_for(1s)) {
    try {
      Json page = get_events(client, query);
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
  for (bool had_gap = false; print(page.at("events"));) {
    query["after"] = page.at("last").dump();
    query.erase("limit");
    query.erase("skip");
    query.erase("within_s");  // which would hide what has come while the reader was slow
    query["wait_s"] = "5";
    query["generation"] = page.at("generation").dump();
    page = wait_for_events(client, query);
    // An earlier release gives a follower the latest page, not the next.
    const bool has_gap = page.value("has_gap", false) || page.value("earlier", 0) != 0;
    if (!std::exchange(had_gap, has_gap) && has_gap)
      fmt::print(stderr, "{}: events are missing here, as they came faster than they were read\n",
                 client.site().name);
  }
}

void follow(const Arguments& arguments) {
  const bool fleet = is_fleet(arguments.api);
  Table table = event_table(fleet);
  std::mutex printing;
  const auto follow_site = [&](Client& client) {
    const Query& query = arguments.filters;
    follow(client, query, fleet ? wait_for_events(client, query) : get_events(client, query),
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
    const auto leave_out = [&](const Failure& failure) {  // at once, as the others may never end
      fmt::print(stderr, "{} is left out: {}\n", client.site().name, failure.message);
    };
    try {
      return follow_site(client);
    } catch (const Failure& failure) {
      leave_out(failure);
      throw;
    } catch (const Json::exception& error) {
      leave_out(not_understood(error));
      throw;
    }
  }).insist_on_all();
}

// Ages need no common clock.
void print_fleet_events(const Arguments& arguments) {
  Answers answers =
      ask_each(arguments.api, [&](Client& client) { return get_events(client, arguments.filters); });
  Json events = answers.join("events");
  std::ranges::stable_sort(events.get_ref<Json::array_t&>(), std::greater{},
                           [](const Json& event) { return event.at("age_s").get<double>(); });
  arguments.json ? print_json({{"events", std::move(events)}, {"unreachable", answers.unreachable()}})
                 : event_table(/*with_site=*/true).print(events);
  for (const auto& [site, page] : answers.given) tell_of_earlier(page, " in " + site);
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
  Client client(arguments.api);
  const Json answer = get_events(client, arguments.filters);
  arguments.json ? print_json(answer) : event_table(/*with_site=*/false).print(answer.at("events"));
  if (!arguments.json) tell_of_earlier(answer, "");
}

}  // namespace perch::cli
