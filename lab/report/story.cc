#include "lab/report/story.h"

#include <algorithm>
#include <cmath>

#include "lab/report/failover.h"

namespace perch::lab {
namespace {

constexpr Duration kLongestLossOfAnAsbr = 1500ms;  // with BFD at 3 x 300 ms

// The API is polled, and hears from the nodes only so often: a change may be this much older than its
// sighting.
constexpr Duration kSightingLag = 250ms;

// Troubles that follow each other within this are one.
constexpr Duration kSlack = 1s;

// Packets that were sent this long before a fault may still have been waiting in the node that it hit.
constexpr Duration kInFlight = 250ms;

// Several times what a shadow or a standby gate should take, for the sake of busy machines.
constexpr Duration kLongestFailover = 2s;

constexpr double kSigmas = 5;

constexpr Duration kLongestRecovery = 120s;  // promise 4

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

bool any_holds(const std::vector<Span>& spans, Duration moment) {
  return std::ranges::any_of(spans, [&](Span span) { return span.holds(moment); });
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
  void add_gap(const LossRun& gap) { gaps_.push_back(gap); }
  void add(const Figures& figures) {
    packets_per_s_ = figures.packets_sent / std::max(1.0, scenario_.load.full_seconds(history_.load_end));
  }
  void add(const CoveredChange& change) { skipped_.push_back(change); }

  // For a border, which has no packets. Its peers may notice a fault as late as their hold time.
  std::vector<Span> reset_excuses(PeerIndex its_reflector) {
    for (uint32_t fault = 0; fault < history_.faults.size(); ++fault) follow_fault(fault);
    std::ranges::copy(story_.backbone_reset_excuses.at(its_reflector),
                      std::back_inserter(story_.reset_excuses));
    for (Span& excuse : story_.reset_excuses) excuse.until += customer_.slowest_notice();
    return story_.reset_excuses;
  }

  Story tell() {
    for (uint32_t fault = 0; fault < history_.faults.size(); ++fault) follow_fault(fault);
    find_floods();
    std::ranges::sort(story_.excuses, {}, [](const Excuse& excuse) { return excuse.span.from; });
    find_moves();
    for (const LossRun& run : losses_) place(run);
    for (const CoveredChange& change : skipped_) judge(change);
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

  // A site that has lost all but one of its I/O nodes for good has no standby gate to give.
  [[nodiscard]] Duration as_protected_as_can_be_from(Span span, const Placement& placement) const {
    if (placement.is_protected) return span.from;
    if (!placement.shadow_in_step || !placement.gate) return span.until;
    std::vector<Duration> lost_at;  // of each I/O node
    for (NodeName node{placement.gate->site, Role::io}; node.number < scenario_.fleet.io_nodes;
         ++node.number) {
      const auto loss = std::ranges::find_if(history_.faults, [&](const Fault& fault) {
        return fault.stops_nodes() && fault.names(node) && fault.span.until >= history_.end;
      });
      lost_at.push_back(loss == history_.faults.end() ? span.until : loss->span.from);
    }
    if (lost_at.size() < 2) return span.from;
    std::ranges::sort(lost_at);
    return std::clamp(lost_at[lost_at.size() - 2], span.from, span.until);
  }

  // By the word of its peers or of the API.
  [[nodiscard]] std::vector<Span> known_unwell(bool protection_too) const {
    std::vector<Span> spans = outages_;
    for (const auto& [span, placement] : stays_) {
      const Duration well_from = !placement.serving ? span.until
                                 : protection_too   ? as_protected_as_can_be_from(span, placement)
                                                    : span.from;
      if (!placement.serving || well_from > span.from) spans.push_back({span.from, well_from});
    }
    return spans;
  }

  // When it was not known to be well.
  [[nodiscard]] std::vector<Span> unwell(bool protection_too) const {
    std::vector<Span> spans = known_unwell(protection_too);
    std::ranges::copy(out_of_sight(), std::back_inserter(spans));
    return spans;
  }

  // While the controllers cannot say, its packets show whether it is served.
  [[nodiscard]] std::vector<Span> not_served() const {
    std::vector<Span> spans = known_unwell(false);
    for (const Span unseen : out_of_sight()) {
      for (const std::vector<LossRun>* runs : {&losses_, &gaps_}) {
        for (const LossRun& run : *runs) {
          if (unseen.meets({run.first, run.last})) spans.push_back(unseen.within({run.first, run.last}));
        }
      }
    }
    return spans;
  }

  // A session may outlive what broke it by up to its hold time.
  [[nodiscard]] Duration end_of_trouble(Duration from, const std::vector<Span>& exposed,
                                        std::vector<Span> spans) const {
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
    const Duration recovered =
        fault.leaves_nodes_working()
            ? recovered_from_loss(fault)
            : end_of_trouble(exposed.front().from, exposed, unwell(scenario_.fleet.hosts > 1));
    story_.recoveries[number] = recovered - fault.span.from;

    excuse(fault);
  }

  void excuse(const Fault& fault) {
    // The shadow may be about to become the owner, or have done so unseen.
    const bool roles_in_doubt = was_moving(fault.span.from) || follows_unseen_failover(fault);
    const std::vector<Span> hit = exposure(fault, roles_in_doubt ? Harm::backup : Harm::service);
    if (hit.empty()) return;
    Span span{hit.front().from - kInFlight, hit.back().until + kSlack};
    if (fault.kind == Fault::Kind::slow) return story_.excuses.push_back({span});

    span.until = std::max(span.until, end_of_trouble(hit.front().from, hit, not_served()) + kSlack);
    span.until = std::min(span.until, latest_recovery(fault));
    const bool is_lossy = fault.kind == Fault::Kind::loss;
    const Excuse whole{.span = span, .most_packets = is_lossy ? most_dropped(fault, span) : UINT64_MAX};
    const Span failover{span.from, std::min(span.until, fault.span.from + kLongestFailover)};
    if (hit.front().from == fault.span.from && must_fail_over(fault)) {
      story_.failovers.push_back({span.from, span.until + customer_.slowest_notice()});
      return story_.excuses.push_back(is_lossy ? whole : Excuse{failover});
    }
    for (PeerIndex reflector = 0; reflector < kReflectors; ++reflector) {
      if (!takes_only(fault, {customer_.name.site, Role::reflector, reflector})) continue;
      story_.backbone_reset_excuses.at(reflector).push_back(span);
      // An ASBR that stops forwards nothing, and BFD must find that out.
      const Span unnoticed{span.from, hit.front().from + kLongestLossOfAnAsbr};
      if (fault.stops_nodes() && customer_.behind_asbrs) story_.excuses.push_back({unnoticed, Direction::up});
      if (fault.stops_nodes()) return;
      // A fault of its link takes its switch too. The lab goes on sending by that, but Perch has another.
      if (is_lossy) return story_.excuses.push_back(whole);
      story_.excuses.push_back({span, Direction::down});
      // As a PE it answers no probes, so it is in use for as long as its session lasts.
      const Duration given_up =
          customer_.behind_asbrs ? unnoticed.until : hit.front().from + customer_.slowest_notice();
      return story_.excuses.push_back({span.within({span.from, given_up}), Direction::up});
    }
    story_.excuses.push_back(whole);
    story_.reset_excuses.push_back(span);
    // A customer that has lost sessions lacks their routes, too.
    for (const Span outage : is_lossy ? outages_ : std::vector<Span>{}) {
      if (outage.meets(span))
        story_.excuses.push_back(
            {span.within({outage.from - customer_.slowest_notice(), outage.until + kSlack})});
    }
  }

  // By the lossy links that a packet can cross, and one failover.
  [[nodiscard]] uint64_t most_dropped(const Fault& fault, Span span) const {
    const auto crossings = [&](Role role, int count) {
      return std::ranges::count(fault.sides[0], role, &NodeName::role) > 0 ? count : 0;
    };
    const int links = crossings(Role::io, 4) + crossings(Role::host, 2) + crossings(Role::customers, 2) +
                      crossings(Role::reflector, 1);
    const double share = 1 - std::pow(1 - fault.lost_ppm / 1e6, links);
    const double seconds =
        share * to_seconds(span.within({0s, history_.end}).length()) + to_seconds(kLongestFailover);
    const double packets = seconds * packets_per_s_;
    return static_cast<uint64_t>(packets + kSigmas * std::sqrt(packets));
  }

  [[nodiscard]] bool takes_only(Fault fault, NodeName node) const {
    for (Nodes& side : fault.sides) std::erase(side, node);
    return exposure(fault, Harm::backup).empty();
  }

  // Counted from the first moment after the fault at which none is in force.
  [[nodiscard]] Duration latest_recovery(const Fault& fault) const {
    std::vector<Span> spans;
    for (const Fault& any : history_.faults) spans.push_back(any.span.within({0s, history_.end}));
    return end_of_chain(fault.span.from, spans) + kLongestRecovery;
  }

  // From when the API's last word on the customer may have been out of date.
  [[nodiscard]] Duration last_known(Duration moment) const {
    for (const Span unseen : united(out_of_sight())) {
      if (unseen.holds(moment)) return unseen.from - kSlack;
    }
    return moment - kSlack;
  }

  [[nodiscard]] std::vector<Placement> placements_in(Span span) const {
    std::vector<Placement> placements;
    for (const Stay& stay : stays_) {
      if (stay.span.meets(span)) placements.push_back(stay.placement);
    }
    return placements;
  }

  [[nodiscard]] bool follows_unseen_failover(const Fault& fault) const {
    const Duration began = fault.span.from;
    const std::vector<Placement> placements = placements_in({began, began});
    return !placements.empty() && std::ranges::any_of(history_.faults, [&](const Fault& other) {
      return &other != &fault && other.span.meets({last_known(began), began}) &&
             other.harm(customer_.name.site, placements.front()) == Harm::service;
    });
  }

  // Slow nodes report late, so the API's word on one that keeps losing its protection says little.
  [[nodiscard]] bool was_steadily_protected(Duration moment) const {
    return std::ranges::all_of(placements_in({moment - kSlack, moment}), &Placement::is_protected);
  }

  [[nodiscard]] bool must_fail_over(const Fault& fault) const {
    const Duration began = fault.span.from;
    const std::vector<Placement> placements = placements_in({began, began + kSightingLag});
    if (placements.empty() || !placements.front().serving || !placements.front().is_protected) return false;
    // A lossy node may be given up at any moment.
    const Span due{last_known(began), fault.kind == Fault::Kind::loss
                                          ? std::max(fault.span.until, began + kLongestFailover)
                                          : began + kLongestFailover};
    const auto interferes = [&](const Fault& other) {
      return &other != &fault && (other.kind != Fault::Kind::slow || !was_steadily_protected(began)) &&
             other.span.meets(due) && strikes_any(other, customer_.name.site, placements);
    };
    return takes_one_replaceable_node(fault, customer_.name.site, placements) &&
           std::ranges::none_of(history_.faults, interferes);
  }

  // When config may have been unable to reach its owner, or the effect to reach its reflectors.
  [[nodiscard]] std::vector<Span> config_held_up() const {
    std::vector<Span> spans = unwell(false);
    for (const Excuse& excuse : story_.excuses) spans.push_back(excuse.span);
    for (const Fault& fault : history_.faults) {
      const Duration until = fault.kind == Fault::Kind::kill ? fault.span.from : fault.span.until;
      if (fault.reaches(customer_.name.site))
        spans.push_back({fault.span.from, std::min(until, history_.end) + kLongestConfigDelay});
    }
    return united(spans);
  }

  void judge(const CoveredChange& change) {
    Duration clear_from = change.acknowledged;
    for (const Span span : config_held_up()) {
      if (span.from < clear_from + kLongestConfigDelay) clear_from = std::max(clear_from, span.until);
    }
    if (clear_from + kLongestConfigDelay <= change.replaced)
      story_.changes_skipped[change.version] = change.acknowledged;
  }

  void find_floods() {
    for (size_t number = 0; number < history_.steps.size(); ++number) {
      const Step& step = scenario_.steps[number];
      const StepLog& log = history_.steps[number];
      const auto* flood = std::get_if<step::Flood>(&step.action);
      if (flood == nullptr || flood->customer != customer_.name || !log.window) continue;
      const Span span{log.span.from - kInFlight, (step.lasts ? log.span.until : history_.load_end) + kSlack};
      story_.excuses.push_back({span});
      story_.reset_excuses.push_back(span);
    }
  }

  // A move may be over between two polls, so every change of term counts as one too. A promotion is none.
  void find_moves() {
    std::vector<Span> spans = history_.moving[customer_.index];
    for (size_t i = 1; i < stays_.size(); ++i) {
      const Placement& before = stays_[i - 1].placement;
      const auto& [span, after] = stays_[i];
      const bool relocated =
          before.owner && before.gate && (after.owner != before.owner || after.gate != before.gate);
      const bool promoted = after.epoch == before.epoch + 1 && after.epoch % 2 == 1;
      if (promoted) continue;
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

  static void shorten(LossRun& run, Excuse& excuse) {
    const Span span = excuse.span;
    if (run.first > run.last || excuse.direction.value_or(run.direction) != run.direction ||
        !(span.holds(run.first) || span.holds(run.last)) || run.packets > excuse.most_packets)
      return;
    if (excuse.most_packets != UINT64_MAX) excuse.most_packets -= run.packets;
    if (span.holds(run.first)) run.first = span.until;
    if (span.holds(run.last)) run.last = span.from;
  }

  // What an excuse without a bound covers takes nothing from those that have one.
  void place(LossRun run) {
    for (const bool is_bounded : {false, true}) {
      for (Excuse& excuse : story_.excuses) {
        if ((excuse.most_packets != UINT64_MAX) == is_bounded) shorten(run, excuse);
      }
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
  std::vector<LossRun> gaps_;
  std::vector<CoveredChange> skipped_;
  double packets_per_s_ = 0;
  Story story_;
};

}  // namespace

bool Story::is_excused(Duration moment) const {
  return std::ranges::any_of(excuses, [&](const Excuse& excuse) { return excuse.span.holds(moment); });
}

bool Story::is_reset_excused(Duration moment, std::optional<PeerIndex> peer) const {
  if (peer == kBetweenSites) return any_holds(joined_reset_excuses, moment);
  if (peer >= kBetweenNumbers) return any_holds(second_session_excuses.at(*peer - kBetweenNumbers), moment);
  return any_holds(reset_excuses, moment) ||
         (peer && is_reflector(*peer) && any_holds(backbone_reset_excuses.at(*peer), moment));
}

bool Story::is_failing_over(Duration moment) const { return any_holds(failovers, moment); }

bool Story::is_moving(Duration moment) const {
  return std::ranges::any_of(moves, [&](const PlannedMove& move) { return move.span.holds(moment); });
}

std::vector<Story> tell_stories(const Plan& plan, const Evidence& evidence) {
  std::vector<Teller> tellers;
  for (const CustomerPlan& customer : plan.customers())
    tellers.emplace_back(customer, plan.scenario(), evidence.history);
  for (const auto& [customer, figures] : evidence.peers.customers) tellers[customer].add(figures);
  for (const Outage& outage : evidence.peers.outages) tellers[outage.customer].add(outage);
  for (const LossRun& run : evidence.peers.losses) tellers[run.customer].add(run);
  for (const LossRun& gap : evidence.peers.gaps) tellers[gap.customer].add_gap(gap);
  for (const CoveredChange& change : evidence.peers.skipped_changes) tellers[change.customer].add(change);

  std::vector<Story> stories;
  for (Teller& teller : tellers) stories.push_back(teller.tell());
  std::vector<Span> of_any_border;
  // A border is held to the same rules as a customer. No fault of its excuses a lost packet.
  for (uint32_t site = 0; site < plan.scenario().fleet.sites; ++site) {
    for (uint32_t index = 0; index < plan.borders(); ++index) {
      const PeerIndex number = index % kBorders;
      const CustomerPlan border{
          .index = plan.border_index(site, index), .name = {.site = site}, .hold_s = plan.scenario().hold_s};
      const auto excuses_toward = [&](PeerIndex reflector) {
        return Teller(border, plan.scenario(), evidence.history).reset_excuses(reflector);
      };
      const std::vector<Span> excuses = excuses_toward(number), toward_other = excuses_toward(1 - number);
      std::ranges::copy(excuses, std::back_inserter(of_any_border));
      for (const CustomerPlan& customer : plan.customers_in(site)) {
        if (customer.border(number) != index) continue;
        Story& story = stories[customer.index];
        std::ranges::copy(excuses, std::back_inserter(story.backbone_reset_excuses.at(number)));
        story.second_session_excuses.at(1 - number) = toward_other;
      }
    }
  }
  for (Story& story : stories) story.joined_reset_excuses = of_any_border;
  return stories;
}

}  // namespace perch::lab
