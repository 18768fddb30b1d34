#include "lab/report/promises.h"

#include <set>

namespace perch::lab {
namespace {

constexpr Duration kLongestLossInMove = 50ms;  // promise 3
constexpr Duration kLongestStale = 120s;       // promise 4

// What a gate may have checked but not yet sent when it was paused, and how soon it must send that.
constexpr uint64_t kDatagramsInBatch = 64;
constexpr uint64_t kFramesInBundle = 128;
constexpr Duration kWakingUp = 500ms;

class PromiseChecks {
 public:
  PromiseChecks(const Plan& plan, const Evidence& evidence, const std::vector<Story>& stories,
                Violations& violations)
      : plan_(plan),
        evidence_(evidence),
        history_(evidence.history),
        stories_(stories),
        violations_(violations) {}

  void run() {
    for (const auto& [customer, figures] : evidence_.peers.customers) {
      check_config(customer, figures);
      check_one_owner(customer, figures);
      check_forwarding(customer, figures);
      check_routes(customer, figures);
    }
    check_acknowledgements();
    check_copies();
    check_flooders();
    check_sessions();
    check_late_frames();
  }

 private:
  using Kind = Incident::Kind;

  // For a counter that must be zero, with its first incident as the example.
  void forbid(std::string_view promise, CustomerIndex customer, uint64_t count, std::string_view what,
              Kind kind) {
    if (count == 0) return;
    const auto& incidents = evidence_.peers.incidents;
    const auto first = std::ranges::find_if(incidents, [&](const Incident& incident) {
      return incident.customer == customer && incident.kind == kind;
    });
    if (first == incidents.end())
      return violations_.add(promise, customer, {}, fmt::format("{}: {}", what, count));
    violations_.add(promise, customer, first->at,
                    fmt::format("{}: {}; the first: {}", what, count, first->evidence));
  }

  [[nodiscard]] bool fault_holds(Fault::Kind kind, Duration moment) const {
    return std::ranges::any_of(
        history_.faults, [&](const Fault& fault) { return fault.kind == kind && fault.span.holds(moment); });
  }

  [[nodiscard]] bool dead_at_end(NodeName node) const {
    return std::ranges::any_of(history_.faults, [&](const Fault& fault) {
      return fault.stops_nodes() && fault.span.holds(history_.end) && fault.names(node);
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

  void check_config(CustomerIndex customer, const Figures& figures) {
    if (is_stranded(customer)) return;
    forbid("config", customer, figures.config_lost, "acknowledged changes not in effect", Kind::config_lost);
    for (const auto& [version, acknowledged] : stories_[customer].changes_skipped) {
      violations_.add(
          "config", customer, acknowledged,
          fmt::format("config version {} was acknowledged, and never in effect before the next replaced it",
                      version));
    }
  }

  void check_acknowledgements() {
    for (const BadRevision& bad : history_.bad_revisions) {
      violations_.add("config", bad.customer, bad.at,
                      fmt::format("its change was acknowledged as revision {}, {}", bad.revision,
                                  bad.repeated ? "and so was another" : "after a higher one had been"));
    }
    for (const CoveredChange& change : history_.never_stored) {
      violations_.add(
          "config", change.customer, change.replaced,
          fmt::format("config version {} was acknowledged, but the next change found another stored",
                      change.version));
    }
  }

  // Each leaves a customer without a shadow that could resume its sessions.
  void check_copies() {
    const uint64_t diverged = sum_of(history_.totals.back()).copies_diverged;
    if (diverged == 0) return;
    violations_.add("crashes", {}, {}, fmt::format("copies that diverged from their owner: {}", diverged));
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
    violations_.add(
        "one_owner", {}, {},
        fmt::format("during floods, {} packets were misdelivered and there were {} signs of a second owner",
                    figures.packets_misdelivered, figures.stale_accepted));
  }

  void check_forwarding(CustomerIndex customer, const Figures& figures) {
    const Story& story = stories_[customer];
    forbid("forwarding", customer, figures.packets_corrupted, "packets corrupted", Kind::corrupted);
    for (const PlannedMove& move : story.moves) {
      if (!move.lost || move.lost->length() <= kLongestLossInMove) continue;
      return violations_.add("moves", customer, move.lost->from,
                             fmt::format("lost {} packets over {:.0f} ms around a move", move.packets_lost,
                                         to_millis(move.lost->length())));
    }
    check_other_losses(customer, story.other_losses);
  }

  void check_other_losses(CustomerIndex customer, const std::vector<LossRun>& runs) {
    if (runs.empty()) return;
    uint64_t packets = 0;
    Span span{runs.front().first, runs.front().last};
    for (const LossRun& run : runs) {
      packets += run.packets;
      span = {std::min(span.from, run.first), std::max(span.until, run.last)};
    }
    const LabFaults& lab = evidence_.peers.lab;
    violations_.add(
        fault_holds(Fault::Kind::partition, span.from) ? "partitions" : "forwarding", customer, span.from,
        fmt::format("lost {} packets over {:.0f} ms that no fault or move accounts for{}", packets,
                    to_millis(span.length()),
                    lab.receive_drops + lab.send_drops > 0 ? " (the lab's own sockets dropped some)" : ""));
  }

  void check_routes(CustomerIndex customer, const Figures& figures) {
    if (figures.longest_stale > kLongestStale) {
      violations_.add("crashes", customer, {},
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
      if (reset.kind != Kind::session_reset || story.is_reset_excused(reset.at, reset.peer) ||
          !named.insert(reset.customer).second)
        continue;
      if (story.is_failing_over(reset.at)) {
        violations_.add(
            "crashes", reset.customer, reset.at,
            "a session was reset at a failover, though the API had called it protected: " + reset.evidence);
        continue;
      }
      const std::string_view promise = story.is_moving(reset.at)                       ? "moves"
                                       : fault_holds(Fault::Kind::partition, reset.at) ? "partitions"
                                                                                       : "sessions";
      violations_.add(promise, reset.customer, reset.at, "a session was reset: " + reset.evidence);
    }
    for (const Outage& outage : evidence_.peers.outages) {
      if (outage.until || vpn_is_stranded(outage.customer)) continue;
      violations_.add("crashes", outage.customer, outage.from, "its sessions and routes never came back");
    }
  }

  void check_late_frames() {
    std::vector<Span> wakings;
    for (const Fault& fault : history_.faults) {
      if (fault.kind != Fault::Kind::pause || fault.span.until > history_.end) continue;
      wakings.insert(wakings.end(), std::ranges::count(fault.sides[0], Role::io, &NodeName::role),
                     {fault.span.until - kWakingUp, fault.span.until + kWakingUp});
    }
    std::ranges::sort(wakings, {}, &Span::from);
    const auto is_waking = [&](Duration moment) {
      return std::ranges::any_of(wakings, [&](Span span) { return span.holds(moment); });
    };
    for (const Incident& frame : evidence_.peers.incidents) {
      if (frame.kind != Kind::late_frame || is_waking(frame.at)) continue;
      return violations_.add("one_owner", frame.customer, frame.at,
                             "with no paused gate waking, " + frame.evidence);
    }

    const bool bundled = plan_.scenario().load.framing == LoadFraming::bundled;
    std::vector<uint64_t> room(wakings.size(), kDatagramsInBatch * (bundled ? kFramesInBundle : 1));
    for (auto [at, frames] : evidence_.peers.late_frames) {
      for (size_t i = 0; i < wakings.size(); ++i) {
        const uint64_t taken = wakings[i].holds(at) ? std::min(frames, room[i]) : 0;
        room[i] -= taken;
        frames -= taken;
      }
      if (frames == 0) continue;
      return violations_.add(
          "one_owner", {}, at,
          fmt::format("{} frames came from replaced gates beyond one batch for each that woke", frames));
    }
  }

  const Plan& plan_;
  const Evidence& evidence_;
  const History& history_;
  const std::vector<Story>& stories_;
  Violations& violations_;
};

}  // namespace

void check_promises(const Plan& plan, const Evidence& evidence, const std::vector<Story>& stories,
                    Violations& violations) {
  PromiseChecks(plan, evidence, stories, violations).run();
}

}  // namespace perch::lab
