#include "lab/report/judge.h"

#include <cmath>
#include <numeric>
#include <set>

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

namespace perch::lab {
namespace {

constexpr Duration kLongestLossInMove = 50ms;  // promise 3
constexpr Duration kLongestStale = 120s;       // promise 4
constexpr double kLeastLoadOffered = 0.98;
constexpr double kSigmas = 5;

// What a gate may have checked but not yet sent when it was paused, and how soon after waking that must be
// out.
constexpr uint64_t kDatagramsInBatch = 64;
constexpr uint64_t kFramesInBundle = 128;
constexpr Duration kWakingUp = 500ms;

constexpr size_t kMostEntriesOfAKind = 20;

class Judge {
 public:
  Judge(const Plan& plan, const Evidence& evidence, const std::vector<Story>& stories, const Report& figures)
      : plan_(plan), evidence_(evidence), history_(evidence.history), stories_(stories), figures_(figures) {}

  Report violations() {
    check_run();
    if (!history_.reached_zero) return violations_;
    for (const auto& [customer, figures] : evidence_.peers.customers) {
      check_config(customer, figures);
      check_one_owner(customer, figures);
      check_forwarding(customer, figures);
      check_routes(customer, figures);
    }
    check_flooders();
    check_sessions();
    check_late_frames();
    check_memory();
    check_load();
    check_expectations();
    return violations_;
  }

 private:
  using Kind = Incident::Kind;

  void add(std::string_view promise, std::optional<CustomerIndex> customer, std::optional<Duration> at,
           const std::string& evidence) {
    if (customer && ++entries_[promise] > kMostEntriesOfAKind) return;
    violations_.push_back({{"promise", promise},
                           {"customer", customer ? Report(full_name(plan_.customer(*customer))) : Report()},
                           {"at_s", std::round(to_millis(at.value_or(history_.end))) / 1000},
                           {"evidence", evidence}});
  }

  // For a counter that must be zero, with its first incident as the example.
  void forbid(std::string_view promise, CustomerIndex customer, uint64_t count, std::string_view what,
              Kind kind) {
    if (count == 0) return;
    const auto& incidents = evidence_.peers.incidents;
    const auto first = std::ranges::find_if(incidents, [&](const Incident& incident) {
      return incident.customer == customer && incident.kind == kind;
    });
    if (first == incidents.end()) return add(promise, customer, {}, fmt::format("{}: {}", what, count));
    add(promise, customer, first->at, fmt::format("{}: {}; the first: {}", what, count, first->evidence));
  }

  [[nodiscard]] bool fault_holds(Fault::Kind kind, Duration moment) const {
    return std::ranges::any_of(history_.faults,
                               [&](const Fault& f) { return f.kind == kind && f.span.holds(moment); });
  }

  [[nodiscard]] bool dead_at_end(NodeName node) const {
    return std::ranges::any_of(history_.faults, [&](const Fault& f) {
      return f.kind <= Fault::Kind::pause && f.span.holds(history_.end) && f.names(node);
    });
  }

  [[nodiscard]] uint32_t alive_at_end(uint32_t site, Role role) const {
    uint32_t alive = 0;
    for (uint32_t n = 0; n < count_of(plan_.scenario().fleet, role); ++n)
      alive += !dead_at_end({site, role, n});
    return alive;
  }

  // Nodes were killed for good, and nothing that Perch could do would serve this customer again.
  [[nodiscard]] bool is_stranded(CustomerIndex customer) const {
    const uint32_t site = plan_.customer(customer).name.site;
    const bool no_quorum = 2 * alive_at_end(site, Role::controller) <= plan_.scenario().fleet.controllers;
    return alive_at_end(site, Role::host) == 0 || alive_at_end(site, Role::io) == 0 ||
           alive_at_end(site, Role::customers) == 0 || alive_at_end(site, Role::reflector) < kReflectors ||
           (no_quorum && stories_[customer].is_excused(history_.end));
  }

  [[nodiscard]] bool vpn_is_stranded(CustomerIndex customer) const {
    return std::ranges::any_of(plan_.customer(customer).vpn,
                               [&](CustomerIndex member) { return is_stranded(member); });
  }

  void check_run() {
    if (!history_.broken_off.empty()) add("run", {}, {}, history_.broken_off);
    for (const Trouble& trouble : evidence_.troubles) add("run", {}, trouble.at, trouble.text);
    for (size_t step = 0; step < history_.steps.size(); ++step) {
      const StepLog& log = history_.steps[step];
      if (log.outcome != StepLog::Outcome::failed) continue;
      add("steps", {}, log.span.until,
          fmt::format("step {} ({}): {}", step, plan_.scenario().steps[step].text, log.reason));
    }
    for (const CustomerIndex customer : history_.not_stored) {
      add("config", customer, {}, "the controllers no longer hold its last acknowledged config");
    }
  }

  void check_config(CustomerIndex customer, const Figures& figures) {
    if (is_stranded(customer)) return;
    forbid("config", customer, figures.config_lost, "acknowledged changes not in effect", Kind::config_lost);
  }

  void check_one_owner(CustomerIndex customer, const Figures& figures) {
    forbid("one_owner", customer, figures.packets_misdelivered, "packets misdelivered", Kind::misdelivered);
    forbid("one_owner", customer, figures.stale_accepted, "signs of a second owner", Kind::stale_accepted);
    forbid("one_owner", customer, figures.packets_duplicated, "packets duplicated", Kind::duplicated);
  }

  // A flood excuses what its customer suffers, but not what it does to others.
  void check_flooders() {
    const Figures& figures = evidence_.peers.flooding;
    if (figures.packets_misdelivered + figures.stale_accepted == 0) return;
    add("one_owner", {}, {},
        fmt::format("during floods, {} packets were misdelivered and there were {} signs of a second owner",
                    figures.packets_misdelivered, figures.stale_accepted));
  }

  void check_forwarding(CustomerIndex customer, const Figures& figures) {
    const Story& story = stories_[customer];
    forbid("forwarding", customer, figures.packets_corrupted, "packets corrupted", Kind::corrupted);
    for (const PlannedMove& move : story.moves) {
      if (!move.lost || move.lost->length() <= kLongestLossInMove) continue;
      return add("moves", customer, move.lost->from,
                 fmt::format("lost {} packets over {:.0f} ms around a move", move.packets_lost,
                             to_millis(move.lost->length())));
    }

    // Outside moves and faults, forwarding is held to what a move may cost.
    const auto worst = std::ranges::max_element(story.other_losses, {}, &LossRun::longest);
    if (worst == story.other_losses.end()) return;
    const Duration gap = std::max(worst->longest(), story.excuses.empty() ? figures.worst_gap : Duration{});
    if (gap <= kLongestLossInMove) return;
    add(fault_holds(Fault::Kind::partition, worst->first) ? "partitions" : "forwarding", customer,
        worst->first,
        fmt::format("lost packets for {:.0f} ms, though no fault had hit its gate, its owner or its peers",
                    to_millis(gap)));
  }

  void check_routes(CustomerIndex customer, const Figures& figures) {
    if (figures.longest_stale > kLongestStale) {
      add("crashes", customer, {},
          fmt::format("a reflector held its routes for {:.1f} s after their session fell silent",
                      to_seconds(figures.longest_stale)));
    }
    if (vpn_is_stranded(customer)) return;
    forbid("routes", customer, figures.wrong_routes, "wrong routes at the end", Kind::wrong_route);
  }

  void check_sessions() {
    std::set<CustomerIndex> named;
    for (const Incident& reset : evidence_.peers.incidents) {
      const Story& story = stories_[reset.customer];
      if (reset.kind != Kind::session_reset || story.is_excused(reset.at) ||
          !named.insert(reset.customer).second)
        continue;
      const std::string_view promise = story.is_moving(reset.at)                       ? "moves"
                                       : fault_holds(Fault::Kind::partition, reset.at) ? "partitions"
                                                                                       : "sessions";
      add(promise, reset.customer, reset.at, "a session was reset: " + reset.evidence);
    }
    for (const Outage& outage : evidence_.peers.outages) {
      if (outage.until || vpn_is_stranded(outage.customer)) continue;
      add("crashes", outage.customer, outage.from, "its sessions and routes never came back");
    }
  }

  void check_late_frames() {
    std::vector<Span> wakings;
    for (const Fault& fault : history_.faults) {
      if (fault.kind != Fault::Kind::pause || fault.span.until > history_.end) continue;
      wakings.insert(wakings.end(), std::ranges::count(fault.sides[0], Role::io, &NodeName::role),
                     {fault.span.until - kWakingUp, fault.span.until + kWakingUp});
    }
    const bool bundled = plan_.scenario().load.framing == LoadFraming::bundled;
    const uint64_t allowed = wakings.size() * kDatagramsInBatch * (bundled ? kFramesInBundle : 1);
    const uint64_t late = figures_["late_frames"];
    for (const Incident& frame : evidence_.peers.incidents) {
      if (frame.kind != Kind::late_frame) continue;
      if (late <= allowed && std::ranges::any_of(wakings, [&](Span span) { return span.holds(frame.at); }))
        continue;
      return add("one_owner", frame.customer, frame.at,
                 fmt::format("{} frames came from replaced gates, more than one batch for each pause: {}",
                             late, frame.evidence));
    }
  }

  void check_memory() {
    const uint32_t limit_mb = plan_.scenario().fleet.host_memory_mb;
    for (const NodeRecord& node : evidence_.nodes) {
      const uint64_t peak = node.usage.empty() ? 0 : node.usage.back().peak_bytes;
      if (node.node.role != Role::host || peak <= uint64_t{limit_mb} << 20) continue;
      add("memory", {}, {},
          fmt::format("{} peaked at {} MB and was given {}", to_string(node.node), peak >> 20, limit_mb));
    }
  }

  void check_load() {
    const bool senders_were_down = std::ranges::any_of(history_.faults, [](const Fault& fault) {
      return fault.kind <= Fault::Kind::pause &&
             std::ranges::count(fault.sides[0], Role::customers, &NodeName::role) > 0;
    });
    const double seconds = plan_.scenario().load.full_seconds(history_.load_end);
    std::vector<double> packets(plan_.scenario().fleet.sites);
    if (senders_were_down || seconds * packets.size() < 1) return;
    for (const auto& [customer, figures] : evidence_.peers.customers)
      packets[plan_.customer(customer).name.site] += figures.load_offered;

    // Each packet's site is drawn by lot, so one site may also fall short by chance; their mean may not.
    const uint64_t wanted = plan_.scenario().load.pps;
    const double due = wanted * seconds;
    const double least = std::ranges::min(packets);
    const double mean = std::reduce(packets.begin(), packets.end()) / packets.size();
    if (mean >= kLeastLoadOffered * due &&
        least >= std::min(kLeastLoadOffered * due, due - kSigmas * std::sqrt(due)))
      return;
    add("load", {}, {},
        fmt::format("the lab offered only {} of {} packets a second", std::round(least / seconds), wanted));
  }

  void check_expectations() {
    for (const auto& [key, limit, at_least] : plan_.scenario().expectations) {
      const double value = figures_.at(Report::json_pointer("/" + absl::StrReplaceAll(key, {{".", "/"}})));
      if (at_least ? value >= limit : value <= limit) continue;
      add("expect", {}, {},
          fmt::format("{} is {}, and should be at {} {}", key, value, at_least ? "least" : "most", limit));
    }
  }

  const Plan& plan_;
  const Evidence& evidence_;
  const History& history_;
  const std::vector<Story>& stories_;
  const Report& figures_;
  Report violations_ = Report::array();
  std::map<std::string_view, size_t> entries_;
};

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
  std::vector<Story> stories;
  Report figures = Report::object();
  if (evidence.history.reached_zero) {
    stories = tell_stories(plan, evidence);
    figures = tabulate(plan, evidence, stories);
  }
  const Report violations = Judge(plan, evidence, stories, figures).violations();
  Report report{{"name", plan.scenario().name},
                {"seed", plan.scenario().seed},
                {"ok", violations.empty()},
                {"violations", violations}};
  report.update(figures);

  report["incidents"] = incidents_of(plan, evidence.peers);
  return report;
}

}  // namespace perch::lab
