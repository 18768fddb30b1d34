#include "lab/report/figures.h"

#include <set>

namespace perch::lab {
namespace {

constexpr double kBytesPerMb = 1 << 20;

// Rounded up, so that no loss reads as none.
double loss_percent(const Figures& figures) {
  if (figures.packets_sent == 0) return 0;
  return std::ceil(1e8 * figures.packets_lost / figures.packets_sent) / 1e6;
}

void add_packets(const Figures& figures, Report& report) {
  report["worst_gap_ms"] = rounded_ms(figures.worst_gap);
  report["worst_stall_ms"] = rounded_ms(figures.worst_stall);
  report["excess_stall_ms"] = rounded_ms(figures.excess_stall);
  report["probe_interval_ms"] = rounded_ms(figures.probe_interval.quantile(0.99));
  report["probe_interval_max_ms"] = rounded_ms(figures.probe_interval.max);
  report["packets_sent"] = figures.packets_sent;
  report["packets_lost"] = figures.packets_lost;
  report["loss_percent"] = loss_percent(figures);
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
  report["crossing_lost"] = figures.crossing_sent - std::min(figures.crossing_sent, figures.crossing_arrived);
}

void add_routes(const Figures& figures, Report& report) {
  report["routes_churned"] = figures.routes_churned;
  report["route_delay_p99_ms"] = rounded_ms(figures.route_delay.quantile(0.99));
  report["route_delay_max_ms"] = rounded_ms(figures.route_delay.max);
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
  report["longest_stale_s"] = rounded_s(figures.longest_stale);
  report["config_acked"] = figures.config_acked;
  report["config_lost"] = figures.config_lost;
  report["config_delay_max_ms"] = rounded_ms(figures.config_delay_max);
}

// The first window of the scope, and one past its last.
std::pair<size_t, size_t> windows_of(const Scope& scope, const History& history) {
  if (!scope.step) return {0, history.windows.size()};
  const std::optional<uint32_t> window = history.steps[*scope.step].window;
  return window ? std::pair(*window, *window + 1) : std::pair(0u, 0u);
}

class Tally {
 public:
  Tally(const Scope& scope, const Plan& plan, const Evidence& evidence, const std::vector<Story>& stories)
      : scope_(scope), plan_(plan), evidence_(evidence), history_(evidence.history), stories_(stories) {
    std::tie(first_window_, end_window_) = windows_of(scope, history_);
    span_ = {start_of(first_window_), start_of(end_window_)};
    for (const CustomerPlan& customer : plan.customers()) {
      if (scope.has(customer)) members_.push_back(customer.index);
    }
  }

  [[nodiscard]] Report report() const {
    const Figures figures = scope_.step ? seen_in_step() : seen_of_members();
    Report report;
    report["drain_s"] = rounded_s(longest_drain());
    report["patch_all_s"] = rounded_s(longest_patching());
    report["recovery_s"] = rounded_s(longest_recovery());
    report["worst_loss_window_ms"] = rounded_ms(worst_loss_window());
    report["false_health_s"] = rounded_s(longest_false_health());
    add_packets(figures, report);
    add_rates(figures, report);
    add_routes(figures, report);
    add_moves(report);
    add_size(report);
    for (const Role role : {Role::controller, Role::io, Role::host}) add_usage(role, report);
    return report;
  }

 private:
  [[nodiscard]] Duration start_of(size_t window) const {
    return window < history_.windows.size() ? history_.windows[window] : history_.end;
  }
  [[nodiscard]] bool has(CustomerIndex customer) const { return scope_.has(plan_.customer(customer)); }
  [[nodiscard]] bool has_everyone() const { return members_.size() == plan_.customers().size(); }
  [[nodiscard]] bool has_step(uint32_t step) const {
    return scope_.step.value_or(step) == step && history_.steps[step].window;
  }
  [[nodiscard]] bool has(const DrainLog& drain) const {
    if (drain.customers.empty()) return scope_.has_node(drain.nodes.front());
    return std::ranges::any_of(drain.customers, [&](CustomerIndex customer) { return has(customer); });
  }

  [[nodiscard]] Figures seen_in_step() const {
    const Record& peers = evidence_.peers;
    if (first_window_ >= std::min(end_window_, peers.windows.size())) return {};
    if (!scope_.site) return peers.windows[first_window_];
    const auto found = peers.site_windows.find({first_window_, *scope_.site});
    return found == peers.site_windows.end() ? Figures{} : found->second;
  }

  [[nodiscard]] Figures seen_of_members() const {
    const Record& peers = evidence_.peers;
    Figures figures;
    for (const auto& [customer, its] : peers.customers) {
      if (has(customer)) figures.merge(its);
    }
    if (scope_.splits_groups && peers.lab.records_pooled > 0) {
      const Figures all = peers.total();
      for (const auto histogram : kHistograms) (figures.*histogram).buckets = (all.*histogram).buckets;
    }
    for (const CustomerIndex customer : history_.not_stored) {
      const auto seen = peers.customers.find(customer);
      const bool counted = seen != peers.customers.end() && seen->second.config_lost > 0;
      figures.config_lost += has(customer) && !counted;
    }
    figures.config_lost += covered_changes();
    return figures;
  }

  // Lost, though a later change to the customer is in effect.
  [[nodiscard]] size_t covered_changes() const {
    std::set<std::pair<CustomerIndex, ConfigVersion>> lost;
    for (const CoveredChange& change : history_.never_stored) {
      if (has(change.customer)) lost.emplace(change.customer, change.version);
    }
    for (const CustomerIndex customer : members_) {
      for (const auto& [version, acknowledged] : stories_[customer].changes_skipped)
        lost.emplace(customer, version);
    }
    return lost.size();
  }

  [[nodiscard]] Duration longest_drain() const {
    Duration longest{};
    for (uint32_t step = 0; step < history_.steps.size(); ++step) {
      for (const DrainLog& drain : history_.steps[step].drains) {
        if (has_step(step) && has(drain)) longest = std::max(longest, drain.span.length());
      }
    }
    return longest;
  }

  [[nodiscard]] Duration longest_patching() const {
    Duration longest{};
    for (uint32_t step = 0; step < history_.steps.size(); ++step) {
      if (!has_step(step) || !std::holds_alternative<step::PatchAll>(plan_.scenario().steps[step].action))
        continue;
      const StepLog& log = history_.steps[step];
      longest = std::max(longest, scope_.site ? log.patched_in.at(*scope_.site) : log.span.length());
    }
    return longest;
  }

  [[nodiscard]] Duration longest_recovery() const {
    Duration longest{};
    for (const CustomerIndex customer : members_) {
      for (const auto& [fault, took] : stories_[customer].recoveries) {
        if (!scope_.step || history_.steps[*scope_.step].fault == fault) longest = std::max(longest, took);
      }
    }
    return longest;
  }

  [[nodiscard]] Duration worst_loss_window() const {
    Duration worst{};
    for (const CustomerIndex customer : members_) {
      for (const PlannedMove& move : stories_[customer].moves) {
        if (move.lost && span_.meets(*move.lost)) worst = std::max(worst, move.lost->length());
      }
    }
    return worst;
  }

  // Gaps that overlap are one stretch, whichever customers of the site had them.
  [[nodiscard]] Duration longest_false_health() const {
    std::map<uint32_t, std::vector<Span>> gaps;  // by site
    for (const LossRun& gap : evidence_.peers.gaps) {
      if (has(gap.customer)) gaps[plan_.customer(gap.customer).name.site].push_back({gap.first, gap.last});
    }
    Duration longest{};
    for (uint32_t site = 0; site < history_.healthy.size(); ++site) {
      for (const Span gap : united(gaps[site])) {
        for (const Span healthy : history_.healthy[site])
          longest = std::max(longest, gap.within(healthy).within(span_).length());
      }
    }
    return longest;
  }

  void add_rates(const Figures& figures, Report& report) const {
    std::set<uint32_t> sites;
    for (const CustomerIndex customer : members_) sites.insert(plan_.customer(customer).name.site);
    const Load& load = plan_.scenario().load;
    const double loaded =
        load.full_seconds(std::min(span_.until, history_.load_end)) - load.full_seconds(span_.from);
    const double site_seconds = loaded * sites.size();
    const auto rate = [&](uint64_t count) {
      return site_seconds > 0 ? std::llround(count / site_seconds) : 0;
    };
    report["pps_offered"] = rate(figures.load_offered);
    report["pps_delivered"] = rate(figures.load_delivered);
    report["delay_p50_us"] = rounded_us(figures.delay.quantile(0.5));
    report["delay_p99_us"] = rounded_us(figures.delay.quantile(0.99));
    report["delay_p999_us"] = rounded_us(figures.delay.quantile(0.999));
  }

  // The API's totals are for whole sites; for fewer customers, only the moves can be counted from where they
  // were seen.
  void add_moves(Report& report) const {
    const MoveTotals before = sum_of(history_.totals[first_window_], scope_.site);
    const MoveTotals after = sum_of(history_.totals[end_window_], scope_.site);
    uint64_t seen = 0;
    for (const CustomerIndex customer : members_) seen += stories_[customer].relocations;
    for (const auto& [name, counter] : kMoveCounters) report[name] = after.*counter - before.*counter;
    if (!scope_.site && !has_everyone()) report["moves"] = seen;
  }

  void add_size(Report& report) const {
    uint64_t planned = 0;
    for (const CustomerIndex index : members_) {
      if (!plan_.customer(index).provisioned) planned += plan_.customer(index).routes;
    }
    double growth = 0;
    for (const NodeRecord& node : evidence_.nodes) {
      if ((node.node.role != Role::host && node.node.role != Role::io) || node.usage.empty() ||
          !scope_.has_node(node.node))
        continue;
      growth += static_cast<double>(node.usage[0].resident_bytes) - static_cast<double>(node.empty_bytes);
    }
    report["customers"] = members_.size();
    report["converge_s"] = rounded_s(history_.converge);
    report["start_sessions_s"] = rounded_s(history_.cold_start.sessions_up);
    report["start_resets"] = history_.cold_start.resets;
    report["start_hold_expiries"] = history_.cold_start.hold_expiries;
    report["routes_total"] = has_everyone() ? history_.routes_total : planned;
    const uint64_t routes = scope_.site ? planned : history_.routes_total;
    report["bytes_per_route"] = routes == 0 ? 0 : rounded(growth / routes);
  }

  void add_usage(Role role, Report& report) const {
    Duration cpu{};
    Duration busiest{};
    uint64_t peak_bytes = 0;
    std::map<NodeName, Duration> by_node;  // one whose part was restarted has several records
    for (const NodeRecord& node : evidence_.nodes) {
      if (node.node.role != role || node.usage.empty() || !scope_.has_node(node.node)) continue;
      const auto usage_at = [&](size_t window) {
        return node.usage[std::min(window, node.usage.size() - 1)];
      };
      const Duration used = usage_at(end_window_).cpu - usage_at(first_window_).cpu;
      cpu += used;
      busiest = std::max(busiest, by_node[node.node] += used);
      peak_bytes = std::max(peak_bytes, usage_at(end_window_).peak_bytes);
    }
    const std::string name(to_string(role));
    const double length_s = to_seconds(span_.length());
    report["cpu_s"][name] = rounded_s(cpu);
    report["busiest_cores"][name] = length_s > 0 ? rounded(to_seconds(busiest) / length_s) : 0;
    report["peak_mb"][name] = rounded(peak_bytes / kBytesPerMb);
  }

  const Scope& scope_;
  const Plan& plan_;
  const Evidence& evidence_;
  const History& history_;
  const std::vector<Story>& stories_;
  size_t first_window_ = 0;
  size_t end_window_ = 0;
  Span span_;
  Customers members_;
};

}  // namespace

Report figures_of(const Scope& scope, const Plan& plan, const Evidence& evidence,
                  const std::vector<Story>& stories) {
  return Tally(scope, plan, evidence, stories).report();
}

}  // namespace perch::lab
