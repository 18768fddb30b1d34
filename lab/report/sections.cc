#include "lab/report/sections.h"

#include <set>

#include "lab/report/figures.h"

namespace perch::lab {
namespace {

Report names_of(const Nodes& nodes) {
  Report names = Report::array();
  for (const NodeName node : nodes) names.push_back(to_string(node));
  return names;
}

Report drains_of(const StepLog& log) {
  Report drains = Report::array();
  for (const DrainLog& drain : log.drains) {
    drains.push_back({{"nodes", names_of(drain.nodes)},
                      {"at_s", rounded_s(drain.span.from)},
                      {"drain_s", rounded_s(drain.span.length())},
                      {"customers", drain.customers.size()}});
  }
  return drains;
}

void take_worst_site(Report& report) {
  for (const Report& site : Report(report["sites"])) {
    for (const char* key : {"pps_offered", "pps_delivered"}) report[key] = std::min(report[key], site[key]);
    for (const char* key : {"delay_p50_us", "delay_p99_us", "delay_p999_us"}) {
      report[key] = std::max(report[key], site[key]);
    }
  }
}

class Sections {
 public:
  Sections(const Plan& plan, const Evidence& evidence, const std::vector<Story>& stories)
      : plan_(plan), evidence_(evidence), history_(evidence.history), stories_(stories) {}

  [[nodiscard]] Report whole() const {
    Report report = of({});
    report["median_stall_ms"] = rounded_ms(median_stall({}));
    report["steps"] = Report::array();
    for (uint32_t step = 0; step < history_.steps.size(); ++step) report["steps"].push_back(of_step(step));
    report["groups"] = of_groups();
    report["bystanders"] = of_bystanders();
    add_sites(std::nullopt, report);
    report["lab"] = of_lab();
    return report;
  }

 private:
  [[nodiscard]] Report of(const Scope& scope) const { return figures_of(scope, plan_, evidence_, stories_); }

  [[nodiscard]] Report of_step(uint32_t step) const {
    constexpr std::array kOutcomes{"not_reached", "done", "refused", "failed"};
    const StepLog& log = history_.steps[step];
    Report report{{"step", plan_.scenario().steps[step].text},
                  {"outcome", kOutcomes[static_cast<size_t>(log.outcome)]},
                  {"reason", log.reason},
                  {"at_s", rounded_s(log.span.from)},
                  {"took_s", log.outcome == StepLog::Outcome::not_reached ? 0 : rounded_s(log.span.length())},
                  {"nodes", names_of(log.sides.empty() ? Nodes{} : log.sides[0])},
                  {"customers_touched", log.touched.size()}};
    report.update(of({.step = step}));
    if (!log.drains.empty()) report["drains"] = drains_of(log);
    add_sites(step, report);
    return report;
  }

  [[nodiscard]] Report of_groups() const {
    const std::vector<Group>& groups = plan_.scenario().groups;
    Report report = Report::object();
    for (uint32_t group = 0; group < groups.size(); ++group) {
      const auto is_member = [=](const CustomerPlan& customer) { return customer.name.group == group; };
      report[groups[group].name] = of({.has = is_member});
    }
    return report;
  }

  [[nodiscard]] Report of_bystanders() const {
    std::set<CustomerIndex> touched;
    for (const StepLog& step : history_.steps) touched.insert(step.touched.begin(), step.touched.end());
    const auto stood_by = [&](const CustomerPlan& customer) {
      return !touched.contains(customer.index) && stories_[customer.index].recoveries.empty();
    };
    return of({.has = stood_by, .splits_groups = true});
  }

  void add_sites(std::optional<uint32_t> step, Report& report) const {
    const uint32_t sites = plan_.scenario().fleet.sites;
    if (sites == 1) return;
    for (uint32_t site = 0; site < sites; ++site) {
      const Scope scope = Scope::of_site(site, step);
      report["sites"].push_back(of(scope));
      if (!step) report["sites"].back()["median_stall_ms"] = rounded_ms(median_stall(scope));
    }
    take_worst_site(report);
  }

  [[nodiscard]] Report of_lab() const {
    const LabFaults& lab = evidence_.peers.lab;
    Duration longest_wait{};
    for (const NodeRecord& node : evidence_.nodes) {
      if (node.usage.empty() || node.node.role == Role::controller) continue;
      longest_wait = std::max(longest_wait, node.usage.back().cpu_wait - node.usage.front().cpu_wait);
    }
    return {{"shards", plan_.shards()},
            {"load_s", rounded_s(history_.load_end)},
            {"cpu_wait_s", rounded_s(longest_wait)},
            {"receive_drops", lab.receive_drops},
            {"send_drops", lab.send_drops},
            {"load_skipped", lab.load_skipped},
            {"abridged_to_ms", rounded_ms(lab.abridged_to)},
            {"worst_lateness_ms", rounded_ms(lab.worst_lateness)}};
  }

  // The longest stall of the median customer, of those that were probed.
  [[nodiscard]] Duration median_stall(const Scope& scope) const {
    std::vector<Duration> stalls;
    for (const auto& [index, figures] : evidence_.peers.customers) {
      if (figures.probe_interval.max > Duration{} && scope.has(plan_.customer(index)))
        stalls.push_back(figures.worst_stall);
    }
    std::ranges::sort(stalls);
    return stalls.empty() ? Duration{} : stalls[stalls.size() / 2];
  }

  const Plan& plan_;
  const Evidence& evidence_;
  const History& history_;
  const std::vector<Story>& stories_;
};

}  // namespace

Report tabulate(const Plan& plan, const Evidence& evidence, const std::vector<Story>& stories) {
  return Sections(plan, evidence, stories).whole();
}

}  // namespace perch::lab
