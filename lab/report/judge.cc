#include "lab/report/judge.h"

#include <numeric>

#include <absl/strings/str_replace.h>

#include "lab/report/promises.h"
#include "lab/report/sections.h"

namespace perch::lab {
namespace {

constexpr double kLeastLoadOffered = 0.98;
constexpr double kSigmas = 5;

void check_run(const Plan& plan, const Evidence& evidence, Violations& violations) {
  const History& history = evidence.history;
  if (!history.broken_off.empty()) violations.add("run", {}, {}, history.broken_off);
  for (const Trouble& trouble : evidence.troubles) violations.add("run", {}, trouble.at, trouble.text);
  for (size_t step = 0; step < history.steps.size(); ++step) {
    const StepLog& log = history.steps[step];
    if (log.outcome != StepLog::Outcome::failed) continue;
    violations.add("steps", {}, log.span.until,
                   fmt::format("step {} ({}): {}", step, plan.scenario().steps[step].text, log.reason));
  }
  for (const CustomerIndex customer : history.not_stored) {
    violations.add("config", customer, {}, "the controllers no longer hold its last acknowledged config");
  }
}

void check_memory(const Plan& plan, const Evidence& evidence, Violations& violations) {
  const uint32_t limit_mb = plan.scenario().fleet.host_memory_mb;
  for (const NodeRecord& node : evidence.nodes) {
    const uint64_t peak = node.usage.empty() ? 0 : node.usage.back().peak_bytes;
    if (node.node.role != Role::host || peak <= uint64_t{limit_mb} << 20) continue;
    violations.add(
        "memory", {}, {},
        fmt::format("{} peaked at {} MB and was given {}", to_string(node.node), peak >> 20, limit_mb));
  }
}

void check_load(const Plan& plan, const Evidence& evidence, Violations& violations) {
  const History& history = evidence.history;
  const bool senders_were_down = std::ranges::any_of(history.faults, [](const Fault& fault) {
    return (fault.stops_nodes() || fault.kind == Fault::Kind::slow) &&
           std::ranges::count(fault.sides[0], Role::customers, &NodeName::role) > 0;
  });
  const double seconds = plan.scenario().load.full_seconds(history.load_end);
  std::vector<double> packets(plan.scenario().fleet.sites);
  if (senders_were_down || seconds * packets.size() < 1) return;
  for (const auto& [customer, figures] : evidence.peers.customers)
    packets[plan.customer(customer).name.site] += figures.load_offered;

  // Each packet's site is drawn by lot, so one site may also fall short by chance; their mean may not.
  const uint64_t wanted = plan.scenario().load.pps;
  const double due = wanted * seconds;
  const double least = std::ranges::min(packets);
  const double mean = std::reduce(packets.begin(), packets.end()) / packets.size();
  if (mean >= kLeastLoadOffered * due &&
      least >= std::min(kLeastLoadOffered * due, due - kSigmas * std::sqrt(due)))
    return;
  violations.add(
      "load", {}, {},
      fmt::format("the lab offered only {} of {} packets a second", std::round(least / seconds), wanted));
}

void check_expectations(const Plan& plan, const Report& figures, Violations& violations) {
  for (const auto& [key, limit, at_least] : plan.scenario().expectations) {
    const double value = figures.at(Report::json_pointer("/" + absl::StrReplaceAll(key, {{".", "/"}})));
    if (at_least ? value >= limit : value <= limit) continue;
    violations.add(
        "expect", {}, {},
        fmt::format("{} is {}, and should be at {} {}", key, value, at_least ? "least" : "most", limit));
  }
}

// Not all are broken promises, but they are the first things to look at when an expectation fails.
Report incidents_of(const Plan& plan, const Record& record) {
  Report incidents = Report::array();
  std::map<std::string_view, size_t> shown;
  const auto add = [&](std::string_view kind, CustomerIndex customer, Duration at,
                       const std::string& evidence) {
    if (++shown[kind] > kMostEntriesOfAKind) return;
    incidents.push_back({{"kind", kind},
                         {"customer", full_name(plan.customer(customer))},
                         {"at_s", to_seconds(at)},
                         {"evidence", evidence}});
  };
  for (const Incident& one : record.incidents) add(to_string(one.kind), one.customer, one.at, one.evidence);
  std::vector<LossRun> losses = record.losses;
  std::ranges::sort(losses, std::greater{}, &LossRun::packets);
  for (const LossRun& run : losses) {
    add("lost", run.customer, run.first,
        fmt::format("{} packets from the {} over {:.1f} ms", run.packets,
                    run.direction == Direction::up ? "customer" : "backbone",
                    to_millis(run.last - run.first)));
  }
  return incidents;
}

}  // namespace

Report judge(const Plan& plan, const Evidence& evidence) {
  Violations violations(plan, evidence.history.end);
  check_run(plan, evidence, violations);
  Report figures = Report::object();
  if (evidence.history.reached_zero) {
    const std::vector<Story> stories = tell_stories(plan, evidence);
    figures = tabulate(plan, evidence, stories);
    check_promises(plan, evidence, stories, violations);
    check_memory(plan, evidence, violations);
    check_load(plan, evidence, violations);
    check_expectations(plan, figures, violations);
  }
  Report report{{"name", plan.scenario().name},
                {"seed", plan.scenario().seed},
                {"ok", violations.list().empty()},
                {"violations", violations.list()}};
  report.update(figures);
  report["incidents"] = incidents_of(plan, evidence.peers);
  return report;
}

}  // namespace perch::lab
