// `perch incidents`.

#include <fmt/ranges.h>

#include "cli/commands.h"
#include "cli/output.h"
#include "cli/sites/fleet.h"

namespace perch::cli {
namespace {

void print_incident(const Json& incident) {
  const Json& customers = incident.at("customers");
  std::vector<std::string> causes;
  for (const Json& cause : incident.at("causes")) causes.push_back(text_at({{"cause", cause}}, "cause"));
  fmt::print("{}{}, {} ago: {}\n", incident.contains("site") ? text_at(incident, "site") + ", " : "",
             format_time(incident.at("unix_ms")), format_duration(incident.at("age_s")),
             fmt::join(causes, "; "));
  Table({{"CUSTOMER", "customer"},
         {"EFFECT", "effect"},
         short_duration("OUTAGE", "outage_s"),
         {"SESSIONS-LOST", "sessions_lost"}})
      .print(customers);
  fmt::print("\n");
}

}  // namespace

void incidents(const Arguments& arguments) {
  Answers answers = get_each(arguments.api, "/v1/incidents");
  answers.read_each([](const std::string& /*site*/, const Json& answer) {
    for (const Json& each : answer.at("incidents")) {
      std::ignore = std::tuple(each.at("age_s").get<double>(), each.at("unix_ms").get<int64_t>(),
                               &each.at("causes"), &each.at("customers"));
    }
  });
  Json all = answers.join("incidents");
  std::ranges::stable_sort(all.get_ref<Json::array_t&>(), std::greater{},
                           [](const Json& incident) { return incident.at("age_s").get<double>(); });
  if (arguments.json) {
    print_json({{"incidents", std::move(all)}, {"unreachable", answers.unreachable()}});
  } else {
    std::ranges::for_each(all, print_incident);
    if (all.empty() && answers.unreachable().empty())
      fmt::print("no fault that a customer felt is on record\n");
  }
  answers.insist_on_all();
}

}  // namespace perch::cli
