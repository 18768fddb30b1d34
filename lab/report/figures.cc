#include "lab/report/figures.h"

#include <cmath>
#include <set>

#include <fmt/format.h>

namespace perch::lab {
namespace {

double rounded(double value) { return std::round(value * 1000) / 1000; }
double seconds(Duration span) { return rounded(to_seconds(span)); }
double millis(Duration span) { return rounded(to_millis(span)); }
double micros(Duration span) { return std::round(to_millis(span) * 1000); }

Report names_of(const Nodes& nodes) {
  Report names = Report::array();
  for (const NodeName node : nodes) names.push_back(to_string(node));
  return names;
}

// Some of the customers for the whole run, or all of them, or a site's, for one step.
struct Scope {
  std::function<bool(const CustomerPlan&)> has = [](const CustomerPlan&) { return true; };
  std::optional<uint32_t> step;
  bool splits_groups = false;
  std::optional<uint32_t> site;  // if it is just that

  static Scope of_site(uint32_t site, std::optional<uint32_t> step) {
    return {[=](const CustomerPlan& customer) { return customer.name.site == site; }, step, false, site};
  }
  [[nodiscard]] bool has_node(NodeName node) const { return site.value_or(node.site) == node.site; }
};

class Tabulator {
 public:
  Tabulator(const Plan& plan, const Evidence& evidence, const std::vector<Story>& stories)
      : plan_(plan), evidence_(evidence), history_(evidence.history), stories_(stories) {}

  Report whole() const {
    Report report = of({});
    report["median_stall_ms"] = millis(median_stall({}));
    report["steps"] = Report::array();
    for (uint32_t step = 0; step < history_.steps.size(); ++step) report["steps"].push_back(of_step(step));

    const std::vector<Group>& groups = plan_.scenario().groups;
    report["groups"] = Report::object();
    for (uint32_t group = 0; group < groups.size(); ++group) {
      report["groups"][groups[group].name] =
          of({[=](const CustomerPlan& c) { return c.name.group == group; }});
    }

    std::set<CustomerIndex> touched;
    for (const StepLog& step : history_.steps) touched.insert(step.touched.begin(), step.touched.end());
    report["bystanders"] = of({[&](const CustomerPlan& c) {
                                 return !touched.contains(c.index) && stories_[c.index].recoveries.empty();
                               },
                               std::nullopt, true});

    add_sites(std::nullopt, report);
    report["lab"] = of_lab();
    return report;
  }

 private:
  [[nodiscard]] uint32_t sites() const { return plan_.scenario().fleet.sites; }

  void add_sites(std::optional<uint32_t> step, Report& report) const {
    if (sites() == 1) return;
    for (uint32_t site = 0; site < sites(); ++site) {
      const Scope scope = Scope::of_site(site, step);
      report["sites"].push_back(of(scope));
      if (!step) report["sites"].back()["median_stall_ms"] = millis(median_stall(scope));
    }
    take_worst_site(report);
  }

  static Report drains_of(const StepLog& log) {
    Report drains = Report::array();
    for (const DrainLog& drain : log.drains) {
      drains.push_back({{"nodes", names_of(drain.nodes)},
                        {"at_s", seconds(drain.span.from)},
                        {"drain_s", seconds(drain.span.length())},
                        {"customers", drain.customers.size()}});
    }
    return drains;
  }

  static void take_worst_site(Report& report) {
    for (const Report& site : Report(report["sites"])) {
      for (const char* key : {"pps_offered", "pps_delivered"}) report[key] = std::min(report[key], site[key]);
      for (const char* key : {"delay_p50_us", "delay_p99_us", "delay_p999_us"}) {
        report[key] = std::max(report[key], site[key]);
      }
    }
  }

  [[nodiscard]] Report of_lab() const {
    const LabFaults& lab = evidence_.peers.lab;
    Duration longest_wait{};
    for (const NodeRecord& node : evidence_.nodes) {
      if (node.usage.empty() || node.node.role == Role::controller) continue;
      longest_wait = std::max(longest_wait, node.usage.back().cpu_wait - node.usage.front().cpu_wait);
    }
    return {{"shards", plan_.shards()},
            {"load_s", seconds(history_.load_end)},
            {"cpu_wait_s", seconds(longest_wait)},
            {"receive_drops", lab.receive_drops},
            {"send_drops", lab.send_drops},
            {"load_skipped", lab.load_skipped},
            {"abridged_to_ms", millis(lab.abridged_to)},
            {"worst_lateness_ms", millis(lab.worst_lateness)}};
  }

  [[nodiscard]] Report of_step(uint32_t step) const {
    constexpr std::array kOutcomes{"not_reached", "done", "refused", "failed"};
    const StepLog& log = history_.steps[step];
    Report report{{"step", plan_.scenario().steps[step].text},
                  {"outcome", kOutcomes[static_cast<size_t>(log.outcome)]},
                  {"reason", log.reason},
                  {"at_s", seconds(log.span.from)},
                  {"took_s", log.outcome == StepLog::Outcome::not_reached ? 0 : seconds(log.span.length())},
                  {"nodes", names_of(log.sides.empty() ? Nodes{} : log.sides[0])},
                  {"customers_touched", log.touched.size()}};
    report.update(of({.step = step}));
    if (!log.drains.empty()) report["drains"] = drains_of(log);
    add_sites(step, report);
    return report;
  }

  // The first window of the scope, and one past its last.
  [[nodiscard]] std::pair<size_t, size_t> windows(const Scope& scope) const {
    if (!scope.step) return {0, history_.windows.size()};
    const std::optional<uint32_t> window = history_.steps[*scope.step].window;
    return window ? std::pair(*window, *window + 1) : std::pair(0u, 0u);
  }

  [[nodiscard]] Span span(const Scope& scope) const {
    const auto [first, end] = windows(scope);
    const auto start_of = [&](size_t n) {
      return n < history_.windows.size() ? history_.windows[n] : history_.end;
    };
    return {start_of(first), start_of(end)};
  }

  [[nodiscard]] Customers members(const Scope& scope) const {
    Customers members;
    for (const CustomerPlan& customer : plan_.customers()) {
      if (scope.has(customer)) members.push_back(customer.index);
    }
    return members;
  }

  [[nodiscard]] Figures seen_by_peers(const Scope& scope) const {
    Figures figures;
    if (scope.step) {
      const auto [first, end] = windows(scope);
      if (first >= std::min(end, evidence_.peers.windows.size())) return figures;
      if (!scope.site) return evidence_.peers.windows[first];
      const auto found = evidence_.peers.site_windows.find({first, *scope.site});
      return found == evidence_.peers.site_windows.end() ? figures : found->second;
    }
    for (const auto& [customer, its] : evidence_.peers.customers) {
      if (scope.has(plan_.customer(customer))) figures.merge(its);
    }
    if (scope.splits_groups && evidence_.peers.lab.records_pooled > 0) {
      const Figures all = evidence_.peers.total();
      for (const auto histogram : kHistograms) (figures.*histogram).buckets = (all.*histogram).buckets;
    }
    for (const CustomerIndex customer : history_.not_stored) {
      const auto seen = evidence_.peers.customers.find(customer);
      const bool counted = seen != evidence_.peers.customers.end() && seen->second.config_lost > 0;
      figures.config_lost += scope.has(plan_.customer(customer)) && !counted;
    }
    return figures;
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

  [[nodiscard]] Report of(const Scope& scope) const {
    const Figures figures = seen_by_peers(scope);
    Report report;
    add_durations(scope, report);
    add_packets(figures, report);
    add_rates(scope, figures, report);
    add_routes(figures, report);
    add_moves(scope, report);
    add_size(scope, report);
    add_usage(scope, report);
    return report;
  }

  void add_durations(const Scope& scope, Report& report) const {
    Duration drain{}, patch{}, recovery{}, loss_window{};
    for (uint32_t step = 0; step < history_.steps.size(); ++step) {
      const StepLog& log = history_.steps[step];
      if (scope.step.value_or(step) != step || !log.window) continue;
      if (std::holds_alternative<step::PatchAll>(plan_.scenario().steps[step].action)) {
        patch = std::max(patch, scope.site ? log.patched_in.at(*scope.site) : log.span.length());
      }
      for (const DrainLog& one : log.drains) {
        const auto has = [&](CustomerIndex customer) { return scope.has(plan_.customer(customer)); };
        if (one.customers.empty() ? scope.has_node(one.nodes.front())
                                  : std::ranges::any_of(one.customers, has))
          drain = std::max(drain, one.span.length());
      }
    }
    for (const CustomerIndex customer : members(scope)) {
      for (const auto& [fault, took] : stories_[customer].recoveries) {
        if (!scope.step || history_.steps[*scope.step].fault == fault) recovery = std::max(recovery, took);
      }
      for (const PlannedMove& move : stories_[customer].moves) {
        if (move.lost && span(scope).meets(*move.lost))
          loss_window = std::max(loss_window, move.lost->length());
      }
    }
    report["drain_s"] = seconds(drain);
    report["patch_all_s"] = seconds(patch);
    report["recovery_s"] = seconds(recovery);
    report["worst_loss_window_ms"] = millis(loss_window);
  }

  static void add_packets(const Figures& figures, Report& report) {
    report["worst_gap_ms"] = millis(figures.worst_gap);
    report["worst_stall_ms"] = millis(figures.worst_stall);
    report["probe_interval_ms"] = millis(figures.probe_interval.quantile(0.99));
    report["probe_interval_max_ms"] = millis(figures.probe_interval.max);
    report["packets_sent"] = figures.packets_sent;
    report["packets_lost"] = figures.packets_lost;
    report["packets_duplicated"] = figures.packets_duplicated;
    report["packets_reordered"] = figures.packets_reordered;
    report["packets_misdelivered"] = figures.packets_misdelivered;
    report["packets_corrupted"] = figures.packets_corrupted;
    report["packets_late"] = figures.packets_late;
    report["packets_detoured"] = figures.packets_detoured;
    report["packets_apart"] = figures.packets_apart;
    report["packets_apart_lost"] = figures.packets_apart_lost;
    report["flood_sent"] = figures.flood_sent;
    report["crossing_sent"] = figures.crossing_sent;
    report["crossing_lost"] =
        figures.crossing_sent - std::min(figures.crossing_sent, figures.crossing_arrived);
  }

  void add_rates(const Scope& scope, const Figures& figures, Report& report) const {
    std::set<uint32_t> sites;
    for (const CustomerIndex customer : members(scope)) sites.insert(plan_.customer(customer).name.site);
    const Load& load = plan_.scenario().load;
    const double loaded = load.full_seconds(std::min(span(scope).until, history_.load_end)) -
                          load.full_seconds(span(scope).from);
    const double site_seconds = loaded * sites.size();
    const auto rate = [&](uint64_t count) {
      return site_seconds > 0 ? std::llround(count / site_seconds) : 0;
    };
    report["pps_offered"] = rate(figures.load_offered);
    report["pps_delivered"] = rate(figures.load_delivered);
    report["delay_p50_us"] = micros(figures.delay.quantile(0.5));
    report["delay_p99_us"] = micros(figures.delay.quantile(0.99));
    report["delay_p999_us"] = micros(figures.delay.quantile(0.999));
  }

  static void add_routes(const Figures& figures, Report& report) {
    report["routes_churned"] = figures.routes_churned;
    report["route_delay_p99_ms"] = millis(figures.route_delay.quantile(0.99));
    report["route_delay_max_ms"] = millis(figures.route_delay.max);
    report["session_resets"] = figures.session_resets;
    report["backbone_updates"] = figures.backbone_updates;
    report["customer_updates"] = figures.customer_updates;
    report["backbone_withdrawals"] = figures.backbone_withdrawals;
    report["backbone_peak_per_s"] = figures.backbone_peak_per_s();
    report["mesh_expiries"] = figures.mesh_expiries;
    report["mesh_withdrawals"] = figures.mesh_withdrawals;
    report["wrong_routes"] = figures.wrong_routes;
    report["stale_accepted"] = figures.stale_accepted;
    report["late_frames"] = figures.late_frames;
    report["longest_stale_s"] = seconds(figures.longest_stale);
    report["config_acked"] = figures.config_acked;
    report["config_lost"] = figures.config_lost;
    report["config_delay_max_ms"] = millis(figures.config_delay_max);
  }

  // The API's totals are for whole sites; for fewer customers, only the moves can be counted from where they
  // were seen.
  void add_moves(const Scope& scope, Report& report) const {
    const auto [first, end] = windows(scope);
    const MoveTotals before = sum_of(history_.totals[first], scope.site);
    const MoveTotals after = sum_of(history_.totals[end], scope.site);
    const Customers customers = members(scope);
    uint64_t seen = 0;
    for (const CustomerIndex customer : customers) seen += stories_[customer].relocations;
    report["moves"] =
        scope.site || customers.size() == plan_.customers().size() ? after.moves - before.moves : seen;
    report["moves_failed"] = after.moves_failed - before.moves_failed;
    report["bytes_copied"] = after.bytes_copied - before.bytes_copied;
  }

  void add_size(const Scope& scope, Report& report) const {
    const Customers customers = members(scope);
    uint64_t planned = 0;
    for (const CustomerIndex index : customers) {
      if (!plan_.customer(index).provisioned) planned += plan_.customer(index).routes;
    }
    double growth = 0;
    for (const NodeRecord& node : evidence_.nodes) {
      if (node.node.role != Role::host || node.usage.empty() || !scope.has_node(node.node)) continue;
      growth += static_cast<double>(node.usage[0].resident_bytes) - static_cast<double>(node.empty_bytes);
    }
    report["customers"] = customers.size();
    report["converge_s"] = seconds(history_.converge);
    report["start_sessions_s"] = seconds(history_.cold_start.sessions_up);
    report["start_resets"] = history_.cold_start.resets;
    report["start_hold_expiries"] = history_.cold_start.hold_expiries;
    report["routes_total"] = customers.size() == plan_.customers().size() ? history_.routes_total : planned;
    const uint64_t routes = scope.site ? planned : history_.routes_total;
    report["bytes_per_route"] = routes == 0 ? 0 : rounded(growth / routes);
  }

  void add_usage(const Scope& scope, Report& report) const {
    const auto [first, end] = windows(scope);
    for (const Role role : {Role::controller, Role::io, Role::host}) {
      Duration cpu{};
      std::map<NodeName, Duration> by_node;
      Duration busiest{};
      uint64_t peak = 0;
      for (const NodeRecord& node : evidence_.nodes) {
        if (node.node.role != role || node.usage.empty() || !scope.has_node(node.node)) continue;
        const Usage& after = node.usage[std::min(end, node.usage.size() - 1)];
        const Duration used = after.cpu - node.usage[std::min(first, node.usage.size() - 1)].cpu;
        cpu += used;
        busiest = std::max(busiest, by_node[node.node] += used);
        peak = std::max(peak, after.peak_bytes);
      }
      report["cpu_s"][std::string(to_string(role))] = seconds(cpu);
      const double length = to_seconds(span(scope).length());
      report["busiest_cores"][std::string(to_string(role))] =
          length > 0 ? rounded(to_seconds(busiest) / length) : 0;
      report["peak_mb"][std::string(to_string(role))] = rounded(peak / 1048576.0);
    }
  }

  const Plan& plan_;
  const Evidence& evidence_;
  const History& history_;
  const std::vector<Story>& stories_;
};

}  // namespace

Report tabulate(const Plan& plan, const Evidence& evidence, const std::vector<Story>& stories) {
  return Tabulator(plan, evidence, stories).whole();
}

std::string full_name(const CustomerPlan& customer) {
  return customer.name.site == 0 ? customer.local_name
                                 : fmt::format("site-{}/{}", customer.name.site, customer.local_name);
}

}  // namespace perch::lab
