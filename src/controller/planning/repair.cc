#include "controller/planning/repair.h"

#include "controller/planning/placement.h"

namespace perch::controller {
namespace {

using ownership::kGateCutOff;
using ownership::kGateLost;
using ownership::kOwnerLost;

// For the members to finish what they may be doing by themselves.
constexpr Duration kGrace = 1s;

// For a term to start. It doubles with each that did not, because every one lengthens the next.
constexpr Duration kPatience = 3s;
constexpr size_t kMaxDoublings = 5;

constexpr Duration kWaitForPreferred = 3s;
constexpr Duration kWaitForBlame = 2500ms;  // and yet inside the time that BIRD leaves to reconnect
constexpr Duration kWaitForRoom = 10s;
constexpr Duration kLongestStall = 4500ms;

// Silent hosts may only be stalled. But if they are dead, a replacement must have connected before any peer's
// hold timer runs out, which can be after two thirds of the hold time, or that peer drops the routes.
Duration longest_stall(const Customer& customer) {
  constexpr Duration kRestartTakes = 1500ms;
  Duration wait = kLongestStall;
  const auto allow_for = [&](uint32_t hold_s) {
    if (hold_s != 0) wait = std::min(wait, Duration{hold_s * 1s} * 2 / 3 - kRestartTakes);
  };
  const config::Customer& config = customer.config();
  allow_for(config.vpn.hold_s != 0 || !customer.committed.site ? config.vpn.hold_s
                                                               : customer.committed.site->hold_s);
  for (const config::Neighbour& neighbour : config.neighbours) allow_for(neighbour.hold_s);
  allow_for(customer.short_hold_s);
  return wait;
}

// Rule 8: the gate may be using the shadow.
bool is_pledged(const Customer& customer, const Members& members) {
  const proto::ReplicaReport* at_owner = customer.replica(members.owner);
  const proto::GateReport* at_standby = members.standby ? customer.gate_report(*members.standby) : nullptr;
  return (at_owner && Epoch{at_owner->pledged_term()} >= members.epoch) ||
         (at_standby && Epoch{at_standby->pledged_term()} >= members.epoch);
}

class Repairer {
 public:
  Repairer(const Customer& customer, const Fleet& fleet, Time now)
      : customer_(customer),
        fleet_(fleet),
        now_(now),
        latest_(customer.latest()),
        running_(customer.running()),
        serving_(customer.serving()),
        stuck_for_(customer.stuck_since ? now - *customer.stuck_since : 0s) {}

  [[nodiscard]] Repair first_term() const {
    const std::string& preferred = customer_.config().preferred_host;
    const Node* node = fleet_.find(preferred);
    const bool expected = !preferred.empty() && !(node && (node->up || node->draining()));
    if (fleet_.gathering(now_) || (expected && stuck_for_ < kWaitForPreferred)) return {};

    const auto owner = fresh_owner(nullptr);
    if (!owner) return {.obstacle = owner.error().message};
    const auto gate = new_gate({.owner = &*owner}, {});
    if (!gate) return {.obstacle = gate.error().message};
    Members members{.gate = *gate, .owner = *owner, .shadow = fresh_shadow(*owner, *gate)};
    // With few racks, the shadow may have had to go into the gate's.
    const auto better = new_gate({.owner = &*owner, .shadow = holder(members, Seat::shadow)}, {});
    if (better) members.gate = *better;
    return {.next = members};
  }

  [[nodiscard]] Repair next_term() const {
    auto gate = next_gate();
    if (!gate) return blocked(gate.error());
    // Its hosts still hear it. A move away from it that has failed is called off all the same.
    if (!fleet_.up(*gate) && customer_.relieved != Seat::gate) return {};
    const Process* keeper = surviving_owner(*gate);
    if (*gate == latest_->gate && keeper && *keeper == expected_owner() && !overdue()) return {};
    if (awaits_promotion(*gate) || awaits_failover(*gate) || awaits_stalled_host(*gate)) return {};

    auto missing = missing_witnesses(customer_, *gate, fleet_);
    if (!missing.empty() && overdue()) {
      if (const auto members = members_behind_better_witness(*gate)) return {.next = members};
      if (const auto other = better_witness_without_owner(*gate)) {
        gate = *other;
        keeper = surviving_owner(*other);
        missing.clear();
      }
    }
    if (!missing.empty() && overdue() && !is_served(customer_, fleet_) &&
        missing_witnesses(customer_, *gate, fleet_, /*by_way_of_leader=*/true).empty())
      missing.clear();
    if (!missing.empty()) return {.obstacle = "it waits for a fence", .waiting_for = std::move(missing)};
    if (keeper) {
      return {.next = Members{.gate = *gate, .owner = *keeper, .shadow = surviving_shadow(*keeper, *gate)},
              .replaces_failed = replaces_failed(*gate, *keeper)};
    }
    if (fleet_.gathering(now_) || awaits_blame(customer_, fleet_, now_ - stuck_for_, now_)) return {};
    if (may_yet_be_blamed() || hangs_a_host() || should_back_off()) return {};
    const Process fresh_gate = undrained(*gate);
    const auto owner = fresh_owner(&fresh_gate);
    if (!owner) return blocked(owner.error());
    return {.next = Members{.gate = fresh_gate, .owner = *owner, .shadow = fresh_shadow(*owner, fresh_gate)},
            .replaces_failed = true};
  }

 private:
  static Repair blocked(const Error& error) { return {.obstacle = error.message}; }

  [[nodiscard]] bool opened() const { return running_ == latest_; }
  [[nodiscard]] const Process& expected_owner() const { return opened() ? *serving_ : latest_->owner; }

  [[nodiscard]] bool replaces_failed(const Process& gate, const Process& owner) const {
    if (gate == latest_->gate && owner == expected_owner()) return false;
    return !is_served(customer_, fleet_) || gate_failed(*latest_) ||
           lost(expected_owner(), latest_->gate, kOwnerLost);
  }

  // How long `member` had had the latest term when it wrote its latest report. Time that the term spent with
  // us or with etcd is not the member's.
  [[nodiscard]] Duration has_had_term_for(const Process& member) const {
    const Link* link = customer_.link(member);
    if (!link || !link->orders || link->orders->term != latest_->epoch) return 0s;
    return fleet_.listening_time(fleet_.running(member)->reported_after) - link->term_sent_at;
  }

  // It will get to its orders, and another term would be one more of them.
  [[nodiscard]] bool is_only_slow(const Process& member) const {
    const Node* node = fleet_.running(member);
    return node && node->short_of_cpu && fleet_.is_heard(member);
  }

  [[nodiscard]] bool overdue() const {
    const size_t failed = std::max<size_t>(customer_.record.term->earlier.size(), 1) - 1;
    const Process& gate = latest_->gate;
    const Process& owner = expected_owner();
    // A slow member will not start the term if the other is dead.
    const bool is_slow = (is_only_slow(gate) || is_only_slow(owner)) && !fleet_.may_be_off(gate, now_) &&
                         !fleet_.may_be_off(owner, now_);
    const Duration patience = kPatience * (1 << (is_slow ? kMaxDoublings : std::min(failed, kMaxDoublings)));
    if (stuck_for_ <= patience) return false;
    if (fleet_.up(gate) && fleet_.up(owner))
      return std::min(has_had_term_for(gate), has_had_term_for(owner)) > patience;
    // A term that has opened needs nothing more from us, so only a member can say that it is broken.
    if (opened() && (is_served(customer_, fleet_) || !(fleet_.up(gate) || fleet_.up(owner)))) return false;
    return std::max(fleet_.unheard_for(gate, now_), fleet_.unheard_for(owner, now_)) >= kHostLost;
  }

  // ---- The gate

  // By the word of every host that could serve through it. Our own hearing counts only when none can speak.
  [[nodiscard]] bool gate_failed(const Members& members) const {
    const Process& gate = members.gate;
    if (fleet_.gone(gate)) return true;
    const bool gate_up = fleet_.up(gate);
    bool witnessed = false;
    Duration shortest = Duration::max();
    members.for_each_host([&](const Process& host) {
      const bool deposed = host == members.owner && customer_.active == ownership::promoted(members.epoch);
      if (deposed || fleet_.gone(host) || !(gate_up || fleet_.up(host))) return;
      witnessed |= fleet_.up(host);
      shortest = std::min(shortest, fleet_.silence_between(host, gate));
    });
    // A leader that was cut off hears the nodes again one by one.
    if (!witnessed) return fleet_.unheard_for(gate, now_) >= kHostLost && !fleet_.gathering(now_);
    // With the standby lost too, the members have nothing to be given time for.
    const bool has_lost_standby = members.standby && !fleet_.is_heard(*members.standby);
    return shortest >= (gate_up ? kGateCutOff : has_lost_standby ? ownership::kDownAfter : kGateLost);
  }

  [[nodiscard]] Result<Process> next_gate() const {
    const Process& gate = latest_->gate;
    const bool inherited = running_ && running_->gate == gate;
    if (!gate_failed(*latest_) && (!overdue() || (inherited && fleet_.up(gate)))) return gate;
    if (running_ && !inherited && !gate_failed(*running_)) return running_->gate;

    const auto if_up = [this](const Process* host) { return host && fleet_.up(*host) ? host : nullptr; };
    const Process* owner = if_up(&expected_owner());
    const Process* shadow = if_up(holder(*latest_, Seat::shadow));
    std::vector<std::string> excluded;
    if (fleet_.running(gate)) excluded.push_back(gate.node);
    auto other = new_gate({.owner = owner ? owner : shadow, .shadow = owner ? shadow : nullptr}, excluded);
    if (other) return other;
    // With no other gate to try, the fault may as well be the hosts'.
    if (fleet_.up(gate)) return gate;
    // A gate that reaches one host is better than none.
    for (const Process* host : {owner, shadow}) {
      if (!host || (host == shadow && !customer_.has_copy(*host))) continue;
      if (auto partial = new_gate({.owner = host}, excluded)) return partial;
    }
    return other;
  }

  [[nodiscard]] Result<Process> new_gate(const Company& hosts, std::vector<std::string> excluded) const {
    Vacancy vacancy{.seat = Seat::gate, .company = hosts, .excluded = std::move(excluded)};
    auto gate = choose(customer_, vacancy, fleet_);
    if (gate) return gate;
    vacancy.may_use_drained = latest_ != nullptr;
    if (auto drained = choose(customer_, vacancy, fleet_)) return drained;
    // Every node has lost some switch of the customer's. Part of its circuits is better than none.
    vacancy.may_lack_paths = true;
    return choose(customer_, vacancy, fleet_);
  }

  // Another I/O node may reach the members whose word this one lacks.
  [[nodiscard]] std::optional<Members> members_behind_better_witness(const Process& gate) const {
    if (!serving_ || !fleet_.up(*serving_)) return std::nullopt;
    for (std::vector<std::string> tried{gate.node};;) {
      const auto other = new_gate({.owner = serving_}, tried);
      if (!other) return std::nullopt;
      // The hosts would not leave a gate that works, so that gate would have to hand over.
      const bool is_kept_out = fleet_.cut(*other, running_->gate) && !gate_failed(*running_);
      if (!is_kept_out && missing_witnesses(customer_, *other, fleet_).empty())
        return Members{.gate = *other, .owner = *serving_, .shadow = surviving_shadow(*serving_, *other)};
      tried.push_back(other->node);
    }
  }

  // The running gate leaves for whoever asks, once it has lost its hosts.
  [[nodiscard]] std::optional<Process> better_witness_without_owner(const Process& gate) const {
    if (!serving_ || fleet_.up(*serving_) || !fleet_.up(running_->gate) ||
        fleet_.silence(running_->gate, *serving_) < kHostLost)
      return std::nullopt;
    for (std::vector<std::string> tried{gate.node};;) {
      const auto other = new_gate({}, tried);
      if (!other) return std::nullopt;
      if (missing_witnesses(customer_, *other, fleet_).empty()) return *other;
      tried.push_back(other->node);
    }
  }

  // ---- Hosts that are left

  // The gate has given the owner up, but cannot promote the shadow by itself.
  [[nodiscard]] bool lacks_pledge(const Process& gate) const {
    const proto::GateReport* report = customer_.gate_report(gate);
    return report && report->lacks_pledge() && Epoch{report->epoch()} == customer_.active;
  }

  // It has had no word from us since it lost a host that we hear. A term that it never gets cannot be shown
  // to be dead, and would keep that host from going on with another gate.
  [[nodiscard]] bool may_be_parted_from_us(const Process& gate, const Process& host) const {
    const Duration silence = fleet_.silence(gate, host);
    if (!fleet_.up(host)) return false;
    return !fleet_.up(gate) ||
           (silence > 0s && now_ - fleet_.running(gate)->reported_after + ownership::kDoubtAfter > silence);
  }

  [[nodiscard]] bool lost(const Process& host, const Process& gate, Duration limit) const {
    if (serving_ && host == *serving_ && lacks_pledge(gate) && !may_be_parted_from_us(gate, host))
      return true;
    if (fleet_.gone(host) || fleet_.silence(gate, host) >= limit) return true;
    // A gate that shares a term with the host is the better witness, until that term is overdue.
    const auto joins = [&](const Members* term) {
      return term && term->gate == gate && term->has_host(host.incarnation);
    };
    const bool vouched = joins(running_) || (joins(latest_) && !overdue());
    return !vouched && fleet_.unheard_for(host, now_) >= kHostLost;
  }

  [[nodiscard]] bool usable(const Process& host, const Process& gate) const {
    return fleet_.up(host) && !fleet_.cut(host, gate);
  }

  // The members first, those of the running term before all.
  [[nodiscard]] std::vector<const Process*> hosts_by_claim() const {
    std::vector<const Process*> hosts{serving_, customer_.standing_shadow(), &latest_->owner,
                                      holder(*latest_, Seat::shadow)};
    for (const auto& [name, link] : customer_.links) {
      if (customer_.has_copy(link.process)) hosts.push_back(&link.process);
    }
    std::erase(hosts, nullptr);
    return hosts;
  }

  [[nodiscard]] const Process* first_usable(const Process& gate, bool needs_copy, const Process& but) const {
    for (const Process* host : hosts_by_claim()) {
      if (*host != but && usable(*host, gate) && (!needs_copy || customer_.has_copy(*host))) return host;
    }
    return nullptr;
  }

  // Whether to call off a term that would take the customer from a working owner. One that may be starting at
  // this moment is let be: calling it off would only start a tug of war.
  [[nodiscard]] bool should_stay_with_serving(const Process& gate) const {
    if (opened() || !serving_ || !is_served(customer_, fleet_)) return false;
    if (!usable(*serving_, gate) && customer_.relieved != Seat::owner) return false;
    const bool promoted_since =
        *serving_ != running_->owner && customer_.active != customer_.record.proposed_over;
    return overdue() || promoted_since ||
           (fleet_.up(latest_->owner) && !customer_.has_copy(latest_->owner) && stuck_for_ > kGrace);
  }

  [[nodiscard]] const Process* surviving_owner(const Process& gate) const {
    if (should_stay_with_serving(gate)) return serving_;
    const Process& owner = expected_owner();
    const Process* successor = first_usable(gate, /*needs_copy=*/true, owner);
    if (!lost(owner, gate, successor ? kOwnerLost : kHostLost)) return &owner;
    if (successor) return successor;
    if (const Process* empty = first_usable(gate, /*needs_copy=*/false, owner)) return empty;
    // A host that is silent but not yet lost may hold the only copy.
    const auto hosts = hosts_by_claim();
    const auto found = std::ranges::find_if(hosts, [&](auto* host) { return !lost(*host, gate, kHostLost); });
    return found == hosts.end() ? nullptr : *found;
  }

  [[nodiscard]] std::optional<Process> surviving_shadow(const Process& owner, const Process& gate) const {
    const Process* shadow = holder(*latest_, Seat::shadow);
    const bool keeps_hosts = owner == latest_->owner && shadow && !overdue();
    if (keeps_hosts && !lost(*shadow, gate, kHostLost)) return *shadow;
    const Process* other = first_usable(gate, /*needs_copy=*/true, owner);
    return other ? std::optional(*other) : std::nullopt;
  }

  // The gate needs no term to replace an owner by its shadow, and is quicker.
  [[nodiscard]] bool awaits_promotion(const Process& gate) const {
    const Process* shadow = customer_.standing_shadow();
    // After a crash or a hang by this customer it takes its time; see io/handover/crash_watch.h.
    const proto::GateReport* report = customer_.gate_report(gate);
    const bool holds_back = shadow && report &&
                            (report->is_stuck_on_owner() ||
                             std::ranges::count(report->crashed(), raw(serving_->incarnation)) != 0);
    return shadow && opened() && gate == latest_->gate && (stuck_for_ < kGrace || holds_back) &&
           !lacks_pledge(gate) && customer_.has_copy(*shadow) && !lost(*shadow, gate, kOwnerLost);
  }

  // The only copies are on hosts that have not been silent for long, and the sessions live on if one wakes.
  [[nodiscard]] bool awaits_stalled_host(const Process& gate) const {
    if (!running_ || first_usable(gate, /*needs_copy=*/true, {})) return false;
    const Process& witness = fleet_.up(running_->gate) ? running_->gate : gate;
    const auto may_wake = [&](const Process* host) {
      if (!host || fleet_.gone(*host)) return false;
      const proto::ReplicaReport* report = customer_.replica(*host);
      // A border's count leaves out its sessions with the site's own sandboxes.
      if (report && report->established() == 0 && !customer_.is_border()) return false;
      const Duration silence = fleet_.silence(witness, *host);
      return silence > 0s && silence < longest_stall(customer_);
    };
    return may_wake(serving_) || may_wake(customer_.standing_shadow());
  }

  // Nor does the standby need one to replace the gate.
  [[nodiscard]] bool awaits_failover(const Process& gate) const {
    return running_ && gate != running_->gate && running_->standby && fleet_.up(*running_->standby) &&
           (fleet_.up(running_->owner) || *serving_ != running_->owner) &&
           (!running_->shadow || fleet_.up(*running_->shadow)) && stuck_for_ < kGrace;
  }

  // ---- Hosts that start from config

  // Hosts that end as they take in a change have most likely died of it, and the next two would too. On a
  // busy machine they take a while to come back and say so.
  [[nodiscard]] bool may_yet_be_blamed() const {
    const Revision at_owner = customer_.revision_at_owner;  // which a new leader may not know
    const bool was_changing = at_owner == Revision{} ? customer_.record.started == Epoch{}
                                                     : at_owner < customer_.committed.revision;
    bool is_awaited = false;
    latest_->for_each_host(
        [&](const Process& host) { is_awaited |= fleet_.gone(host) && !fleet_.certainly_gone(host); });
    return was_changing && is_awaited && customer_.strikes() < kStrikesUntilQuarantine &&
           stuck_for_ < kWaitForBlame;
  }

  // That host is not dead, and will blame the customer once it has had the CPU time. The next would hang too.
  [[nodiscard]] bool hangs_a_host() const {
    const proto::GateReport* report = customer_.gate_report(latest_->gate);
    return report && report->hangs_a_host() && fleet_.up(latest_->gate) &&
           customer_.strikes() < kStrikesUntilQuarantine;
  }

  // Terms that never start stay listed, so a customer that crashes its hosts even sooner is tried less often.
  [[nodiscard]] bool should_back_off() const {
    const size_t failed = customer_.record.term->earlier.size();
    return customer_.strikes() >= kStrikesUntilQuarantine && failed > kMaxDoublings &&
           stuck_for_ <= kPatience * static_cast<int64_t>(failed - kMaxDoublings);
  }

  // A customer that keeps crashing is never served for long enough to be moved off a gate that is drained.
  [[nodiscard]] Process undrained(const Process& gate) const {
    if (customer_.strikes() < kStrikesUntilQuarantine || !fleet_.draining(gate)) return gate;
    const auto other = choose(customer_, {.seat = Seat::gate, .excluded = {gate.node}}, fleet_);
    return other && missing_witnesses(customer_, *other, fleet_).empty() ? *other : gate;
  }

  [[nodiscard]] Result<Process> fresh_owner(const Process* gate) const {
    Vacancy vacancy{.seat = Seat::owner, .company = {.gate = gate}};
    const Node* preferred = fleet_.find(customer_.config().preferred_host);
    if (preferred && !customer_.record.left_preferred && check_fit(customer_, vacancy, *preferred, fleet_)) {
      return preferred->process();
    }
    auto owner = choose(customer_, vacancy, fleet_);
    if (owner || customer_.record.started == Epoch{}) return owner;

    // The backbone holds its routes, and only a sandbox can withdraw them.
    vacancy.may_use_drained = true;
    if (auto drained = choose(customer_, vacancy, fleet_); drained || stuck_for_ < kWaitForRoom)
      return drained;
    vacancy.may_overcommit = true;
    return choose(customer_, vacancy, fleet_);
  }

  [[nodiscard]] std::optional<Process> fresh_shadow(const Process& owner, const Process& gate) const {
    auto shadow =
        choose(customer_, {.seat = Seat::shadow, .company = {.owner = &owner, .gate = &gate}}, fleet_);
    return shadow ? std::optional(*shadow) : std::nullopt;
  }

  const Customer& customer_;
  const Fleet& fleet_;
  Time now_;
  const Members* latest_;
  const Members* running_;
  const Process* serving_;
  Duration stuck_for_;
};

}  // namespace

Repair plan_repair(const Customer& customer, const Fleet& fleet, Time now) {
  const Repairer repairer(customer, fleet, now);
  return customer.latest() ? repairer.next_term() : repairer.first_term();
}

bool are_hosts_waking(const Customer& customer, const Fleet& fleet, Time now) {
  if (!customer.standing_shadow() || !fleet.up(customer.running()->gate)) return false;
  const Process& gate = customer.running()->gate;
  // To a leader that is new, or was cut off, the gate has just come back too.
  const auto has_just_woken = [&](const Process* host) {
    if (!fleet.up(*host)) return false;
    const Time since = fleet.running(*host)->audible_since;
    return since > fleet.running(gate)->audible_since + ownership::kNodeUpFor &&
           fleet.listening_time(now) < since + kOwnerLost;
  };
  const auto is_missed = [&](const Process* host) { return fleet.cut(gate, *host); };
  const auto is_gone = [&](const Process* host) { return fleet.gone(*host); };
  const std::array hosts{customer.serving(), customer.standing_shadow()};
  return std::ranges::any_of(hosts, has_just_woken) && std::ranges::any_of(hosts, is_missed) &&
         std::ranges::none_of(hosts, is_gone);
}

std::vector<Process> missing_witnesses(const Customer& customer, const Process& gate, const Fleet& fleet,
                                       bool by_way_of_leader) {
  const Process* relieved = customer.relieved ? customer.seated(*customer.relieved) : nullptr;
  const auto answers = [&](const Process& p) {
    if (by_way_of_leader && fleet.up(p) && fleet.up(gate) && fleet.share_a_build(p, gate)) return true;
    return p == gate || ((fleet.up(p) || (relieved && p == *relieved)) && !fleet.cut(gate, p));
  };
  const auto is_out = [&](const Process& p) { return answers(p) || fleet.proven_gone(p); };
  std::vector<Process> missing;
  const auto add_if_silent = [&](const Process& p) {
    if (!is_out(p) && std::ranges::count(missing, p) == 0) missing.push_back(p);
  };
  customer.record.term->for_each_term([&](const Members& members) {
    if (is_out(members.owner) && (!members.shadow || is_out(*members.shadow))) return;
    // After a promotion the shadow speaks for both hosts, and the owner for neither.
    const bool is_promoted = customer.active == ownership::promoted(members.epoch);
    if (!is_promoted && answers(members.owner) && members.standby && answers(*members.standby) &&
        !is_pledged(customer, members))
      return;
    const bool shadow_answers = members.shadow && answers(*members.shadow);
    const bool can_veto =
        answers(members.gate) && (shadow_answers || (!is_promoted && answers(members.owner)));
    const bool misses_gate = !is_out(members.gate) && !(is_promoted && shadow_answers);
    const bool misses_standby = members.standby && !can_veto && !is_out(*members.standby);
    if (misses_gate) add_if_silent(members.gate);
    if (misses_standby) add_if_silent(*members.standby);
    if (misses_gate || misses_standby) members.for_each_host(add_if_silent);
  });
  return missing;
}

}  // namespace perch::controller
