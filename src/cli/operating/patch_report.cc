#include "cli/operating/patch_report.h"

#include <fmt/ranges.h>

#include "base/legible.h"
#include "cli/commands.h"
#include "cli/operating/patch_log.h"
#include "cli/output.h"
#include "cli/sites/fleet.h"

namespace perch::cli {
namespace {

constexpr size_t kMaxNamesShown = 10;
constexpr size_t kMaxNamesSent = 50;
constexpr size_t kMaxReasonSent = 2000;

std::string resets_text(const PatchReport::Resets& resets) {
  if (resets.empty()) return "none";
  uint64_t total = 0;
  std::vector<std::string> names;
  for (const auto& [customer, count] : resets) {
    total += count;
    if (names.size() < kMaxNamesShown) names.push_back(legible(customer));
  }
  if (resets.size() > names.size()) names.emplace_back("and more");
  return fmt::format("{} ({})", total, fmt::join(names, ", "));
}

std::string nodes_text(const Json& report, const char* key) {
  const auto nodes = report.at(key).get<std::vector<std::string>>();
  return nodes.empty() ? "none" : legible(fmt::format("{} ({})", nodes.size(), fmt::join(nodes, " ")));
}

std::string span_text(const Json& report, const char* seconds, const char* customer) {
  if (report.at(customer) == "") return "none";
  return fmt::format("{:.1f} ms ({})", 1000 * report.at(seconds).get<double>(), text_at(report, customer));
}

Json reports_in_sites(const Arguments& arguments, Answers& answers) {
  answers = ask_each(arguments.api, [&](Client& client) {
    try {
      Json answer = client.get("/v1/patches");
      Json& patches = answer.at("patches");
      if (!arguments.earlier && !patches.empty()) patches.erase(patches.begin() + 1, patches.end());
      return answer;
    } catch (const Failure& failure) {
      if (failure.code != "not_found") throw;
      give_up(Cause::failed, "its leader's release keeps no reports; give the patch's log with --log");
    }
  });
  return answers.join("patches");
}

}  // namespace

Json report_json(const PatchReport& report) {
  const bool is_outage_worse = report.longest_outage_s > report.longest_pause_s;
  return {{"site", report.site},
          {"outcome", report.outcome},
          {"reason", report.reason},
          {"run", report.run},
          {"began_unix_ms", report.began_unix_ms},
          {"overran_s", report.overran_s},
          {"patched", report.patched},
          {"left", report.left},
          {"out_of_service", report.out_of_service},
          {"unchecked", report.unchecked},
          {"roles_left_out", report.roles_left_out},
          {"waves", report.waves},
          {"longest_wave_s", report.longest_wave_s},
          {"customers", report.customers},
          {"moves", report.moves},
          {"worst_interruption_s", std::max(report.longest_outage_s, report.longest_pause_s)},
          {"worst_interrupted", is_outage_worse ? report.longest_out : report.longest_paused},
          {"longest_pause_s", report.longest_pause_s},
          {"longest_paused", report.longest_paused},
          {"resets_by_routers", report.resets_by_routers},
          {"resets_by_operators", report.resets_by_operators},
          {"other_resets", report.other_resets}};
}

Json brief_report_json(PatchReport report) {
  report.reason = legible(report.reason, kMaxReasonSent);
  for (auto* resets : {&report.resets_by_routers, &report.resets_by_operators, &report.other_resets}) {
    uint64_t rest = 0;
    for (; resets->size() > kMaxNamesSent; resets->erase(std::prev(resets->end())))
      rest += resets->rbegin()->second;
    if (rest != 0) (*resets)["(others)"] = rest;
  }
  return report_json(report);
}

std::string report_text(const Json& report) {
  std::string outcome = text_at(report, "outcome");
  std::ranges::replace(outcome, '_', ' ');
  std::string text = fmt::format("{}: {}; run {} of the patch that began at {}\n", text_at(report, "site"),
                                 outcome, text_at(report, "run"), format_time(report.at("began_unix_ms")));
  const auto add = [&](std::string_view title, const std::string& value) {
    text += fmt::format("  {}: {}\n", title, value);
  };
  if (report.at("reason") != "") add("why", text_at(report, "reason"));
  if (report.contains("unix_ms")) add("as of", format_time(report.at("unix_ms")));
  if (report.at("overran_s") > 0) add("overran its window by", format_duration(report.at("overran_s")));
  add("patched", nodes_text(report, "patched"));
  add("left", nodes_text(report, "left"));
  if (const auto roles = report.value("roles_left_out", std::set<std::string>()); !roles.empty())
    add("roles left out", legible(fmt::to_string(fmt::join(roles, " "))));
  if (!report.at("out_of_service").empty()) add("out of service", nodes_text(report, "out_of_service"));
  if (!report.at("unchecked").empty()) add("yet to pass the soak and check", nodes_text(report, "unchecked"));
  text += fmt::format("  {} waves, of {} at most; {} moves of the owners and gates of {} customers\n",
                      text_at(report, "waves"), format_duration(report.at("longest_wave_s")),
                      text_at(report, "moves"), text_at(report, "customers"));
  add("worst interruption", span_text(report, "worst_interruption_s", "worst_interrupted"));
  add("longest handover", span_text(report, "longest_pause_s", "longest_paused"));
  add("sessions reset by their own routers", resets_text(report.at("resets_by_routers")));
  add("sessions reset by operators", resets_text(report.at("resets_by_operators")));
  add("other session resets", resets_text(report.at("other_resets")));
  return text;
}

void patch_report(const Arguments& arguments) {
  Answers answers;
  Json reports = arguments.file.empty() ? reports_in_sites(arguments, answers) : Json::array();
  if (!arguments.file.empty()) {
    for (const PatchReport& report : PatchLog::reports_in(arguments.file))
      reports.push_back(report_json(report));
  }
  if (arguments.json) {
    print_json({{"patches", reports}, {"unreachable", answers.unreachable()}});
  } else {
    for (const Json& report : reports) fmt::print("{}", report_text(report));
    if (reports.empty() && answers.missing.empty()) fmt::print("no patch is on record\n");
  }
  answers.insist_on_all();
}

}  // namespace perch::cli
