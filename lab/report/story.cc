#include "lab/report/story.h"

#include <algorithm>

namespace perch::lab {
namespace {

// The API is polled, and hears from the nodes only so often: a change may be this much older than its
// sighting.
constexpr Duration kSightingLag = 250ms;

// Troubles that follow each other within this are one.
constexpr Duration kSlack = 1s;

// Packets that were sent this long before a fault may still have been waiting in the node that it hit.
constexpr Duration kInFlight = 250ms;

struct Stay {
  Span span;
  Placement placement;
};

// The end of the chain of spans that begins at `from`, each starting within kSlack of those before it.
Duration end_of_chain(Duration from, std::vector<Span> spans) {
  std::ranges::sort(spans, {}, &Span::from);
  Duration end = from;
  for (const Span span : spans) {
    if (span.from <= end + kSlack) end = std::max(end, span.until);
  }
  return end;
}

class Teller {
 public:
  Teller(const CustomerPlan& customer, const Scenario& scenario, const History& history)
      : customer_(customer), scenario_(scenario), history_(history) {
    const std::vector<Sighting>& sightings = history.sightings[customer.index];
    for (size_t i = 0; i < sightings.size(); ++i) {
      const Duration until = i + 1 < sightings.size() ? sightings[i + 1].at : history.end;
      if (sightings[i].placement) stays_.push_back({{sightings[i].at, until}, *sightings[i].placement});
    }
  }

  void add(const Outage& outage) { outages_.push_back({outage.from, outage.until.value_or(history_.end)}); }
  void add(const LossRun& run) { losses_.push_back(run); }

  Story tell() {
    for (uint32_t fault = 0; fault < history_.faults.size(); ++fault) follow_fault(fault);
    find_floods();
    std::ranges::sort(story_.excuses, {}, &Span::from);
    find_moves();
    for (const LossRun& run : losses_) place(run);
    return story_;
  }

 private:
  [[nodiscard]] bool was_moving(Duration moment) const {
    return std::ranges::any_of(history_.moving[customer_.index], [&](Span move) {
      return move.from <= moment && moment <= move.until + kSightingLag;
    });
  }

  // While it had a part on a node that the fault had hit, at least as badly as `least`.
  [[nodiscard]] std::vector<Span> exposure(const Fault& fault, Harm least) const {
    std::vector<Span> spans;
    for (const auto& [span, placement] : stays_) {
      const Span widened{span.from - kSightingLag, span.until};
      // A node that was hit may be listed as holding an old copy long after the customer has left it.
      Placement members = placement;
      if (widened.from > fault.span.from) members.holders.clear();
      if (!widened.meets(fault.span) || fault.harm(customer_.name.site, members) < least) continue;
      spans.push_back(widened.within(fault.span));
    }
    return spans;
  }

  // The controllers had no leader, or were cut off from its gate, so what they said of it cannot be trusted.
  [[nodiscard]] std::vector<Span> out_of_sight() const {
    const uint32_t site = customer_.name.site;
    std::vector<Span> spans =
        site < history_.unanswered.size() ? history_.unanswered[site] : std::vector<Span>{};
    const auto is_controller = [&](NodeName node) {
      return node.site == site && node.role == Role::controller;
    };
    for (const Fault& fault : history_.faults) {
      for (const Nodes& side : fault.kind == Fault::Kind::partition ? fault.sides : std::vector<Nodes>{}) {
        if (2 * std::ranges::count_if(side, is_controller) <= scenario_.fleet.controllers) continue;
        for (const auto& [span, placement] : stays_) {
          if (!span.meets(fault.span) || !placement.gate || !fault.names(*placement.gate)) continue;
          if (std::ranges::count(side, *placement.gate) == 0) spans.push_back(span.within(fault.span));
        }
      }
    }
    for (Span& span : spans) span.until = std::min(span.until, history_.end);
    return spans;
  }

  // When it was not known to be well.
  [[nodiscard]] std::vector<Span> unwell(bool protection_too) const {
    std::vector<Span> spans = out_of_sight();
    spans.insert(spans.end(), outages_.begin(), outages_.end());
    for (const auto& [span, placement] : stays_) {
      if (!placement.serving || (protection_too && !placement.is_protected)) spans.push_back(span);
    }
    return spans;
  }

  // A session may outlive what broke it by up to its hold time.
  [[nodiscard]] Duration end_of_trouble(Duration from, const std::vector<Span>& exposed,
                                        bool protection_too) const {
    std::vector<Span> spans = unwell(protection_too);
    spans.insert(spans.end(), exposed.begin(), exposed.end());
    const Duration end = end_of_chain(from, spans);
    for (const Span outage : outages_) {
      if (Span{end, end + std::chrono::seconds(customer_.hold_s)}.holds(outage.from) &&
          !other_fault_in({end, outage.from})) {
        return end_of_chain(outage.from, spans);
      }
    }
    return end;
  }

  [[nodiscard]] bool other_fault_in(Span span) const {
    return std::ranges::any_of(history_.faults, [&](const Fault& fault) {
      return fault.span.from > span.from && fault.span.from <= span.until;
    });
  }

  // A lossy or slow node still works, so a customer need not leave it to have recovered.
  [[nodiscard]] Duration recovered_from_loss(const Fault& fault) const {
    const std::vector<Span> spans = unwell(scenario_.fleet.hosts > 1);
    Duration end = fault.span.from;
    for (const Span span : spans) {
      if (fault.span.holds(span.from)) end = std::max(end, end_of_chain(span.from, spans));
    }
    return end;
  }

  void follow_fault(uint32_t number) {
    const Fault& fault = history_.faults[number];
    if (!fault.reaches(customer_.name.site)) return;
    const std::vector<Span> exposed = exposure(fault, Harm::backup);
    if (exposed.empty()) return;
    const Duration recovered = fault.leaves_nodes_working()
                                   ? recovered_from_loss(fault)
                                   : end_of_trouble(exposed.front().from, exposed, scenario_.fleet.hosts > 1);
    story_.recoveries[number] = recovered - fault.span.from;

    // In a move the shadow may be about to become the owner.
    const std::vector<Span> hit = exposure(fault, was_moving(fault.span.from) ? Harm::backup : Harm::service);
    if (hit.empty()) return;
    const Duration from = hit.front().from;
    if (fault.kind == Fault::Kind::slow)
      return story_.excuses.push_back({from - kInFlight, hit.back().until + kSlack});
    story_.excuses.push_back(
        {from - kInFlight, std::max(hit.back().until, end_of_trouble(from, hit, false)) + kSlack});
    story_.reset_excuses.push_back(story_.excuses.back());
  }

  void find_floods() {
    for (size_t number = 0; number < history_.steps.size(); ++number) {
      const Step& step = scenario_.steps[number];
      const StepLog& log = history_.steps[number];
      const auto* flood = std::get_if<step::Flood>(&step.action);
      if (flood == nullptr || flood->customer != customer_.name || !log.window) continue;
      story_.excuses.push_back(
          {log.span.from - kInFlight, (step.lasts ? log.span.until : history_.load_end) + kSlack});
      story_.reset_excuses.push_back(story_.excuses.back());
    }
  }

  // A move may be over between two polls, so every change of term counts as one too.
  void find_moves() {
    std::vector<Span> spans = history_.moving[customer_.index];
    for (size_t i = 1; i < stays_.size(); ++i) {
      const Placement& before = stays_[i - 1].placement;
      const auto& [span, after] = stays_[i];
      const bool relocated =
          before.owner && before.gate && (after.owner != before.owner || after.gate != before.gate);
      if (relocated || after.epoch != before.epoch) spans.push_back({span.from - kSightingLag, span.from});
      if (relocated && !story_.is_excused(span.from)) ++story_.relocations;
    }
    std::ranges::sort(spans, {}, &Span::from);
    for (const Span span : spans) {
      if (story_.moves.empty() || story_.moves.back().span.until < span.from) {
        story_.moves.push_back({{span.from - kSightingLag, span.until}});
      }
      Duration& until = story_.moves.back().span.until;
      until = std::max(until, span.until + kSightingLag);
    }
  }

  void place(LossRun run) {
    for (const Span excuse : story_.excuses) {
      if (excuse.holds(run.first)) run.first = excuse.until;
      if (excuse.holds(run.last)) run.last = excuse.from;
    }
    if (run.first > run.last) return;
    for (PlannedMove& move : story_.moves) {
      if (!move.span.meets({run.first, run.last})) continue;
      const Span before = move.lost.value_or(Span{run.first, run.last});
      move.lost = {std::min(before.from, run.first), std::max(before.until, run.last)};
      move.packets_lost += run.packets;
      return;
    }
    story_.other_losses.push_back(run);
  }

  const CustomerPlan& customer_;
  const Scenario& scenario_;
  const History& history_;
  std::vector<Stay> stays_;
  std::vector<Span> outages_;
  std::vector<LossRun> losses_;
  Story story_;
};

}  // namespace

bool Story::is_excused(Duration moment) const {
  return std::ranges::any_of(excuses, [&](Span excuse) { return excuse.holds(moment); });
}

bool Story::is_reset_excused(Duration moment) const {
  return std::ranges::any_of(reset_excuses, [&](Span excuse) { return excuse.holds(moment); });
}

bool Story::is_moving(Duration moment) const {
  return std::ranges::any_of(moves, [&](const PlannedMove& move) { return move.span.holds(moment); });
}

std::vector<Story> tell_stories(const Plan& plan, const Evidence& evidence) {
  std::vector<Teller> tellers;
  for (const CustomerPlan& customer : plan.customers())
    tellers.emplace_back(customer, plan.scenario(), evidence.history);
  for (const Outage& outage : evidence.peers.outages) tellers[outage.customer].add(outage);
  for (const LossRun& run : evidence.peers.losses) tellers[run.customer].add(run);

  std::vector<Story> stories;
  for (Teller& teller : tellers) stories.push_back(teller.tell());
  return stories;
}

}  // namespace perch::lab
