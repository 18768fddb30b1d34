#include "controller/planning/moves.h"

#include <boost/describe/enum.hpp>
#include <boost/describe/enum_to_string.hpp>

#include "controller/planning/balance.h"
#include "controller/planning/border_hosts.h"
#include "controller/planning/headroom.h"
#include "controller/planning/refills.h"
#include "controller/planning/repair.h"
#include "controller/planning/standby.h"
#include "controller/site/better_paths.h"

namespace perch::controller {
namespace {

// Overload must not set off a chain of copies, so a copy that lags is given much longer than one that stands.
constexpr Duration kCopyStalled = 15s;
constexpr Duration kCopyLagging = 60s;
constexpr Duration kShunFor = 10s;
constexpr Duration kCutRemembered = 10min;  // nobody tests a link that no term uses

// For a whole copy, however it gets on: this, and a second for each megabyte.
constexpr Duration kCopyOverdue = 1min;

// A smaller table is copied in about the time of a handover, so there is nothing to prepare.
constexpr int64_t kWorthPreparingBytes = 4 << 20;
constexpr std::string_view kPrepare = "prepare";  // the `cause` of such a move

BOOST_DEFINE_FIXED_ENUM_CLASS(Reason, uint8_t, none, requested, drain, unprotected, crowded, preferred, racks,
                              idle_gate, refill, load, room, standby, lost_path, lossy_path, lossy_link,
                              lagging, cut_link, unreached, other_border, prepare)

// As of the host's latest figures, since it may have gone on while we did not hear.
bool is_stalled(const Customer& customer, const Node* node, Time since) {
  if (!node || customer.in_step(node->process())) return false;
  const Process& host = node->process();
  const Link* link = customer.link(host);
  const Time progress_at = link ? std::max(since, link->progress_at) : since;
  return node->figures_after > progress_at + (customer.has_copy(host) ? kCopyLagging : kCopyStalled);
}

// A finished copy is given up only if it stops gaining on the owner.
bool is_overdue(const Customer& customer, const Node* node, Time since) {
  return node && !customer.has_copy(node->process()) &&
         node->figures_after > since + kCopyOverdue + (customer.footprint() >> 20) * 1s;
}

// Once those that are leaving have left, with the customer, which is discharged.
int64_t planned_memory(const Node& host, const Customer& customer) {
  return host.usage.memory - host.usage.leaving + customer.footprint();
}

// A shadow must take whatever its owner learns, so only we can keep it from bursting its host.
bool would_burst(const Node& host, const Customer& customer) {
  return planned_memory(host, customer) >
         (host.full ? capacity(host) : static_cast<int64_t>(host.record.memory_bytes));
}

// A shadow that is making a new copy is judged by the progress of that.
void note_lag(Customer& customer, Fleet& fleet, Time now) {
  const Process& owner = *customer.serving();
  const Process& gate = customer.running()->gate;
  const Process* shadow = sound_shadow(customer, fleet);
  const proto::ReplicaReport* at_owner = customer.owner_report();
  const bool is_behind = shadow && at_owner && !at_owner->shadow_has_all() && customer.has_copy(*shadow);
  if (shadow) {
    // If the gate misses either of them too, a host has stalled.
    const bool is_cut = fleet.cut(owner, *shadow) && !fleet.cut(gate, *shadow) && !fleet.cut(gate, owner);
    customer.shadow_lag.note_link(now, shadow->incarnation, is_cut);
  }
  customer.shadow_lag.note(now, shadow ? shadow->incarnation : Incarnation{}, is_behind);
  if (!is_behind || !customer.shadow_lag.is_lasting()) return;
  fleet.find(owner.node)->outran[shadow->node] = now;
  fleet.find(shadow->node)->lagged_at = now;
}

// A move that had not begun is no failure.
std::optional<Event> drop_move(Customer& customer, Seat seat, std::string_view cause, Time now) {
  const Move move = std::move(customer.moves.extract(seat).mapped());
  if (move.phase == Phase::queued) return std::nullopt;
  return Event{"move_failed",
               customer.name(),
               seat,
               fmt::format("{} to {}: {}", to_string(seat), move.to.node, cause),
               move.from,
               move.to.node,
               std::string(move.cause),
               now - move.began_at};
}

void log_failure(Cell& cell, const Event& failure) {
  if (failure.seat != Seat::shadow) ++cell.totals.moves_failed;
  cell.log(failure);
}

class Review {
 public:
  Review(Customer& customer, const Fleet& fleet, Time now, Waits waits)
      : fleet_(fleet),
        customer_(customer),
        now_(now),
        may_wait_(waits == Waits::kept),
        owner_(*customer.serving()),
        shadow_(sound_shadow(customer, fleet)),
        gate_(customer.running()->gate) {}

  MoveOutcome run() && {
    customer_.awaits_target = false;
    std::erase_if(customer_.shunned, [this](const auto& entry) { return entry.second <= now_; });
    std::erase_if(customer_.cut_from_standby, [this](const auto& entry) { return entry.second <= now_; });
    customer_.failed_targets.forget_old(now_);
    for (const Process* seated : {&owner_, &gate_}) customer_.failed_targets.forget(seated->node);
    const std::string& requested = customer_.record.move_to;
    const bool is_met = requested == owner_.node || requested == gate_.node;
    if (is_met || (!requested.empty() && !fleet_.find(requested))) end_request();
    // The gate before the shadow: where either would mend the racks, it needs no copy.
    for (const Seat seat : {Seat::owner, Seat::gate, Seat::shadow}) review(seat);
    return std::move(outcome_);
  }

 private:
  void review(Seat seat) {
    Reason reason = reason_for(seat);
    if (customer_.move(seat)) {
      if (reason == Reason::none || !serves(reason, seat, customer_.move(seat)->to)) {
        customer_.moves.erase(seat);
      } else if (const auto fault = fault_of(seat)) {
        if (auto failure = drop_move(customer_, seat, *fault, now_)) outcome_.failures.push_back(*failure);
        if (reason == Reason::requested) return end_request();
        if (reason == Reason::lagging) customer_.shadow_lag.wait_again();
      } else {
        return keep_up(customer_.moves.at(seat), reason);
      }
      reason = reason_for(seat);  // it may have rested on the move that has just ended
    }
    if (reason == Reason::none) return;
    begin(seat, reason);
    // NodeWatch says when these two may have become possible.
    if (!customer_.move(seat) && reason != Reason::racks && reason != Reason::idle_gate)
      customer_.awaits_target = true;
  }

  // A copy that was made ahead is not late while it waits, and serves the first real reason that comes.
  void keep_up(Move& move, Reason reason) const {
    if (move.cause != kPrepare) return;
    if (customer_.in_step(move.to)) move.since = move.began_at = now_;
    move.cause = boost::describe::enum_to_string(reason, "");
  }

  // ---- Why

  [[nodiscard]] Reason reason_for(Seat seat) const {
    if (customer_.relieved && seat != *customer_.relieved) return Reason::none;
    const Node* requested = fleet_.find(customer_.record.move_to);
    if (requested && seat == (requested->record.role == Role::io ? Seat::gate : Seat::owner)) {
      return Reason::requested;
    }
    if (relief(seat)) return Reason::lossy_link;
    if (errand(seat)) return must_leave(*present()[seat], seat) ? Reason::drain : Reason::room;
    if (seat == Seat::shadow) return reason_for_shadow();
    if (must_leave(seat == Seat::gate ? gate_ : owner_, seat)) return Reason::drain;
    if (customer_.relieved) return Reason::unreached;
    if (seat == Seat::gate) return reason_for_gate();
    const std::string& preferred = customer_.config().preferred_host;
    const bool away = !preferred.empty() && !customer_.record.left_preferred && owner_.node != preferred;
    if (away && can_go_to_preferred_host()) return Reason::preferred;
    // A sandbox that was started with no room has been refusing its tables.
    const proto::ReplicaReport* report = customer_.owner_report();
    const bool pinched = report && (report->established() < report->sessions() || customer_.move(seat));
    if (pinched && owner_.node != preferred && !can_take_tables(owner_)) return Reason::crowded;
    if (owner_.node != preferred && spoils_standby(Seat::owner)) return Reason::standby;
    if (owner_.node != preferred && should_swap_for_lag()) return Reason::lagging;
    if (is_beside_other_border(Seat::owner)) return Reason::other_border;
    if (is_asked_to_relieve(Seat::owner)) return Reason::load;
    if (should_prepare(Seat::owner)) return Reason::prepare;
    return refill_target(Seat::owner) ? Reason::refill : Reason::none;
  }

  [[nodiscard]] bool outruns_its_shadows(const Process& host) const {
    const auto is_recent = [&](const auto& entry) {
      return now_ < entry.second + ShadowLag::kHostSuspectFor;
    };
    return std::ranges::count_if(fleet_.running(host)->outran, is_recent) > 1;
  }

  // Not where load explains the lag, as a handover would only add a pause to that.
  [[nodiscard]] bool should_swap_for_lag() const {
    const ShadowLag& lag = customer_.shadow_lag;
    if (!lag.is_too_long() || !is_quiet_but_for(Seat::owner) || !fleet_.up(*shadow_)) return false;
    const auto is_busy = [&](const Process& host) {
      return fleet_.running(host)->overloaded || fleet_.running(host)->short_of_cpu;
    };
    return (customer_.move(Seat::owner) || (lag.may_swap(now_) && customer_.in_step(*shadow_))) &&
           outruns_its_shadows(owner_) && !outruns_its_shadows(*shadow_) && !is_busy(owner_) &&
           !is_busy(*shadow_) && check_named(customer_, *fleet_.running(*shadow_), fleet_);
  }

  // The member that is to have the seat because of a lossy link.
  [[nodiscard]] const Process* relief(Seat seat) const {
    const Process* better = better_linked(customer_, seat, fleet_);
    return better && !must_leave(*better, seat) && check_named(customer_, *fleet_.running(*better), fleet_)
               ? better
               : nullptr;
  }

  // A preference that cannot be met must not hide the weaker reasons.
  [[nodiscard]] bool can_go_to_preferred_host() const {
    const Node* host = fleet_.find(customer_.config().preferred_host);
    if (!host || host->record.role != Role::host) return false;
    const Move* move = customer_.move(Seat::owner);
    return (move && move->to.node == host->name()) || target_for(Seat::owner, Reason::preferred);
  }

  // A shadow that is lost waits for no turn.
  [[nodiscard]] const Errand* errand(Seat seat) const {
    return present()[seat] ? customer_.errand(seat) : nullptr;
  }

  [[nodiscard]] bool is_asked_to_relieve(Seat seat) const {
    return customer_.relieves == present()[seat]->node && is_quiet_but_for(seat);
  }

  [[nodiscard]] bool should_prepare(Seat seat) const {
    const Node* host = fleet_.running(*present()[seat]);
    return host && host->wave == Wave::preparing && is_quiet_but_for(seat) &&
           customer_.footprint() >= kWorthPreparingBytes;
  }

  // A host that is being refilled, and should have the seat. A move that is under way keeps to its target.
  [[nodiscard]] const Node* refill_target(Seat seat) const {
    const bool pinned = seat == Seat::owner && owner_.node == customer_.config().preferred_host;
    if (pinned || customer_.is_border() || !is_quiet_but_for(seat) || !customer_.in_step(*shadow_))
      return nullptr;
    const Move* move = customer_.move(seat);
    for (const Node* host : hosts_short_of(seat, *present()[seat], fleet_.running(gate_)->group, fleet_)) {
      Company after = present();
      after[seat] = &host->process();
      if (*after.owner == *after.shadow && seat == Seat::owner) after.shadow = &owner_;  // they swap
      const bool usable = host->process() != owner_ && !customer_.shunned.contains(host->name()) &&
                          check_fit(customer_,
                                    {.seat = seat,
                                     .company = {.gate = &gate_},
                                     .must_be_no_worse = true,
                                     .may_be_overloaded = false},
                                    *host, fleet_) &&
                          !fleet_.cut(owner_, host->process()) &&
                          !customer_.shadow_lag.has_left(host->process().incarnation, now_);
      const bool wanted =
          move ? move->to == host->process() : !would_overload(customer_, seat, *host, fleet_);
      if (usable && wanted && rack_risk(after, fleet_) <= rack_risk(present(), fleet_)) return host;
    }
    return nullptr;
  }

  [[nodiscard]] bool must_leave(const Process& process, Seat seat) const {
    const Node* node = fleet_.find(process.node);
    return node && (node->draining() || (seat != Seat::gate && !customer_.belongs(*node, seat)));
  }

  [[nodiscard]] bool has_lost_a_switch(const Process& io_node) const {
    const Node* node = fleet_.running(io_node);
    return node && node->paths.lost_switch_of(customer_.config());
  }

  // The gate has lost a switch, and not only on this customer's word. Even a drained node is better.
  [[nodiscard]] bool may_use_drained(Seat seat) const {
    return seat == Seat::gate && has_lost_a_switch(gate_) &&
           fleet_.running(gate_)->paths.lost.has_one_for_all_customers();
  }

  [[nodiscard]] bool has_poor_path(const Process& io_node) const {
    const Node* node = fleet_.running(io_node);
    return node && node->paths.poor.used_by(customer_.config());
  }

  [[nodiscard]] Reason reason_for_gate() const {
    if (has_lost_a_switch(gate_)) return Reason::lost_path;
    if (has_poor_path(gate_)) return Reason::lossy_path;
    if (gate_past_a_cut()) return Reason::cut_link;
    if (gate_.node == customer_.record.chosen_gate) return Reason::none;
    if (!customer_.mac_moves.allows_optional_move(now_)) return Reason::none;
    if (racks_could_improve(Seat::gate)) return Reason::racks;
    if (is_beside_other_border(Seat::gate)) return Reason::other_border;
    if (is_asked_to_relieve(Seat::gate)) return Reason::load;
    const Node* idle = is_quiet_but_for(Seat::gate) ? idle_gate(gate_, owner_, fleet_) : nullptr;
    return idle && !would_overload(customer_, Seat::gate, *idle, fleet_) ? Reason::idle_gate : Reason::none;
  }

  [[nodiscard]] Reason reason_for_shadow() const {
    const Move* owner_move = customer_.move(Seat::owner);
    if (shadow_ && owner_move && owner_move->to == *shadow_) return Reason::none;  // they will swap
    if (!shadow_ || customer_.divergences.recur_on(shadow_->node)) return Reason::unprotected;
    if (must_leave(*shadow_, Seat::shadow)) return Reason::drain;
    const Node* node = fleet_.running(*shadow_);
    if (node && node->up) {
      if (customer_.link(*shadow_) && is_stalled(customer_, node, node->up_since)) {
        return Reason::unprotected;
      }
      if (!has_room(*shadow_)) return Reason::crowded;
    }
    if (has_lossy_shadow(customer_, fleet_)) return Reason::lossy_path;
    if (spoils_standby(Seat::shadow)) return Reason::standby;
    if (customer_.shadow_lag.is_too_long() || customer_.shadow_lag.is_flapping()) return Reason::lagging;
    if (is_asked_to_relieve(Seat::shadow)) return Reason::load;
    if (should_prepare(Seat::shadow)) return Reason::prepare;
    if (refill_target(Seat::shadow)) return Reason::refill;
    if (is_beside_other_border(Seat::shadow)) return Reason::other_border;
    return racks_could_improve(Seat::shadow) ? Reason::racks : Reason::none;
  }

  // An owner that was moved by request stays where it was put.
  [[nodiscard]] bool is_beside_other_border(Seat seat) const {
    return customer_.is_border() && is_quiet_but_for(seat) &&
           !(seat == Seat::owner && customer_.record.left_preferred) &&
           meets_other_border(customer_, fleet_.running(*present()[seat]));
  }

  // The only I/O node that can be the standby has long been cut off from this host.
  [[nodiscard]] bool spoils_standby(Seat seat) const {
    const Process* standby = is_quiet_but_for(seat) ? lasting_standby(customer_, fleet_) : nullptr;
    if (!standby) return false;
    const Process& host = seat == Seat::owner ? owner_ : *shadow_;
    return std::min(fleet_.silence(*standby, host), fleet_.silence(host, *standby)) >= kSettled &&
           !needs_new_standby(customer_, fleet_);
  }

  // The I/O node that should be the gate, because this one's cut links keep protection from the customer.
  [[nodiscard]] const Process* gate_past_a_cut() const {
    if (fleet_.running(gate_)->silences.empty()) return nullptr;
    return shadow_ ? way_out() : gate_that_allows_a_shadow();
  }

  [[nodiscard]] const Process* gate_that_allows_a_shadow() const {
    const auto allows_a_shadow = [&](const Process& gate) {
      return static_cast<bool>(
          choose(customer_, {.seat = Seat::shadow, .company = {.owner = &owner_, .gate = &gate}}, fleet_));
    };
    const auto is_missed = [&](const auto& entry) {
      return entry.second.record.role == Role::host && fleet_.is_severed(gate_, entry.second.process());
    };
    if (std::ranges::none_of(fleet_.nodes(), is_missed) || allows_a_shadow(gate_)) return nullptr;
    for (const auto& [name, node] : fleet_.nodes()) {
      if (node.record.role == Role::io && check_named(customer_, node, fleet_) &&
          allows_a_shadow(node.process()))
        return &node.process();
    }
    return nullptr;
  }

  // The gate reaches no undrained I/O node, but some of those reach each other. Its drained standby is the
  // only way to them.
  [[nodiscard]] const Process* way_out() const {
    const std::optional<Process>& standby = customer_.running()->standby;
    if (!standby || !fleet_.draining(*standby) || !has_ready_standby(customer_, fleet_)) return nullptr;
    std::vector<const Process*> others;
    for (const auto& [name, node] : fleet_.nodes()) {
      if (node.record.role != Role::io || !node.in_service() || node.process() == gate_) continue;
      if (!fleet_.is_severed(gate_, node.process())) return nullptr;
      others.push_back(&node.process());
    }
    for (const Process* one : others) {
      for (const Process* other : others) {
        if (one != other && !fleet_.cut(*standby, *one) && !fleet_.cut(*one, *other)) return &*standby;
      }
    }
    return nullptr;
  }

  [[nodiscard]] bool has_room(const Process& host) const {
    const Node* node = fleet_.running(host);
    return !node || planned_memory(*node, customer_) <= capacity(*node);
  }

  [[nodiscard]] bool can_take_tables(const Process& host) const {
    const Node* node = fleet_.running(host);
    return has_room(host) && !(node && node->full);
  }

  [[nodiscard]] Company present() const { return {&owner_, shadow_, &gate_}; }

  // Mere improvements wait until the customer is protected and nothing else is to move.
  [[nodiscard]] bool is_quiet_but_for(Seat seat) const {
    return shadow_ && !fleet_.draining(*shadow_) && customer_.moves.size() == customer_.moves.count(seat);
  }

  [[nodiscard]] bool racks_could_improve(Seat seat) const {
    const int risk = is_quiet_but_for(seat) ? rack_risk(present(), fleet_) : 0;
    if (risk == 0 || seat != Seat::gate) return risk > 0;
    // A risk that no gate can lower must not hide the gate's weaker reasons.
    return std::ranges::any_of(fleet_.nodes(), [&](const auto& entry) {
      const Node& node = entry.second;
      return node.record.role == Role::io && node.in_service() &&
             rack_risk({&owner_, shadow_, &node.process()}, fleet_) < risk;
    });
  }

  [[nodiscard]] const std::string* named_target(Reason reason) const {
    if (reason == Reason::requested) return &customer_.record.move_to;
    if (reason == Reason::idle_gate) return &idle_gate(gate_, owner_, fleet_)->name();
    return reason == Reason::preferred ? &customer_.config().preferred_host : nullptr;
  }

  // Whether moving the seat to `target` would answer the reason.
  [[nodiscard]] bool serves(Reason reason, Seat seat, const Process& target) const {
    if (reason == Reason::cut_link) return target == *gate_past_a_cut();
    if (reason == Reason::lagging && seat == Seat::owner) return target == *shadow_;
    const Move* owner_move = customer_.move(Seat::owner);
    const bool taken =
        seat == Seat::shadow && ((shadow_ && target == *shadow_) || (owner_move && owner_move->to == target));
    if (target == owner_ || target == gate_ || taken) return false;
    if (must_leave(target, seat) && !may_use_drained(seat)) return false;
    Company after = present();
    after[seat] = &target;
    if (reason == Reason::lossy_link) return relief(seat) && target == *relief(seat);
    if (reason == Reason::lossy_path)
      return !has_poor_path(target) && !fleet_.is_lossy(target, seat == Seat::gate ? owner_ : gate_);
    if (reason == Reason::standby && fleet_.cut(*lasting_standby(customer_, fleet_), target)) return false;
    const bool is_improvement = reason == Reason::racks || reason == Reason::other_border ||
                                reason == Reason::load || reason == Reason::standby;
    if (is_improvement && customer_.cut_from_standby.contains(target.node)) return false;
    const bool joins_borders = meets_other_border(customer_, fleet_.running(target));
    if (joins_borders && (reason == Reason::idle_gate || reason == Reason::load)) return false;
    if (reason == Reason::other_border) {
      const int added_risk = rack_risk(after, fleet_) - rack_risk(present(), fleet_);
      return target != *shadow_ && (added_risk < 0 || (added_risk == 0 && !joins_borders));
    }
    if (reason == Reason::prepare) {
      const Node* node = fleet_.running(target);
      return node && node->favoured && target != *shadow_ &&
             rack_risk(after, fleet_) <= rack_risk(present(), fleet_);
    }
    // The shadow then leaves the gate's rack by itself.
    if (reason == Reason::load && seat == Seat::gate)
      return grave_part_of(rack_risk(after, fleet_)) <= grave_part_of(rack_risk(present(), fleet_));
    if (reason == Reason::idle_gate || reason == Reason::load || reason == Reason::standby)
      return rack_risk(after, fleet_) <= rack_risk(present(), fleet_);
    if (const std::string* name = named_target(reason)) return target.node == *name;
    if (reason == Reason::crowded && seat == Seat::owner) return can_take_tables(target);
    if (reason != Reason::racks) return true;
    // When a rack comes back, it is the third rack for everyone. Its gate takes its share, and shadows the
    // rest.
    const bool shadow_could_mend = rack_risk({.owner = &owner_, .gate = &gate_}, fleet_) == 0;
    if (seat == Seat::gate && shadow_could_mend && has_enough(target)) return false;
    return rack_risk(after, fleet_) < rack_risk(present(), fleet_);
  }

  // Of customers, or of packets. Otherwise it would be given back what it has just been relieved of.
  [[nodiscard]] bool has_enough(const Process& gate) const {
    const Node* node = fleet_.running(gate);
    const int64_t share = std::max(LoadSpread::of(Seat::gate, fleet_).mean, kHarmlessLoad);
    return has_its_share(gate, fleet_) || (node && (node->usage.load + customer_.load(Role::io) > share ||
                                                    would_exceed_capacity(customer_, *node, nullptr)));
  }

  [[nodiscard]] std::optional<std::string> fault_of(Seat seat) {
    const Move& move = *customer_.move(seat);
    if (fleet_.gone(move.to)) return "it is gone";
    if (fleet_.unheard_for(move.to, now_) >= kHostLost) return "it is silent";
    if (has_lost_a_switch(move.to)) return "it cannot reach one of the switches";
    if (const Node* target = fleet_.running(move.to); target && !(shadow_ && move.to == *shadow_)) {
      if (auto fault = fault_of_links(customer_, vacancy_for(customer_, seat, fleet_), *target, fleet_))
        return fault;
    }
    if (move.phase != Phase::copying) return std::nullopt;
    if (customer_.divergences.recur_on(move.to.node)) {
      customer_.failed_targets.add(now_, move.to.node, FailedTargets::Kind::copy);
      return "its copy keeps diverging";
    }
    if (!is_stalled(customer_, fleet_.running(move.to), move.since)) return slowness_of(seat);
    customer_.shunned[move.to.node] = now_ + kShunFor;
    customer_.failed_targets.add(now_, move.to.node, FailedTargets::Kind::copy);
    return "its copy did not catch up";
  }

  // The first copy that is too slow makes way for one to another host. If that is as slow, the fault is not
  // the target's, and to begin once more would only keep it from ever ending.
  [[nodiscard]] std::optional<std::string> slowness_of(Seat seat) {
    Move& move = customer_.moves.at(seat);
    move.is_overdue = seat != Seat::gate && is_overdue(customer_, fleet_.running(move.to), move.since);
    if (!move.is_overdue || move.to.node == customer_.record.move_to ||
        std::exchange(customer_.had_slow_copy, true))
      return std::nullopt;
    customer_.failed_targets.add(now_, move.to.node, FailedTargets::Kind::copy);
    return "its copy is too slow";
  }

  // ---- Where to

  void begin(Seat seat, Reason reason) {
    if (may_wait_ && seat == Seat::shadow && awaits_blame(customer_, fleet_, customer_.promoted_at, now_))
      return;
    const bool is_for_drain = reason == Reason::drain || reason == Reason::room;
    if (may_wait_ && seat == Seat::gate && is_for_drain && awaits_mac_moves(customer_, fleet_, now_)) return;
    if (reason != Reason::requested && errand(seat)) return begin_errand(seat, reason);
    if (reason == Reason::standby) customer_.cut_from_standby[present()[seat]->node] = now_ + kCutRemembered;
    const auto target = target_for(seat, reason);
    if (may_wait_ && fleet_.gathering(now_) && !(target && customer_.replica(*target))) return;
    if (!target) return on_no_target(seat, reason, target.error().message);
    // A host that still has a copy is asked for no room, but it may be the one that was just given up.
    if (reason == Reason::unprotected && would_burst(*fleet_.running(*target), customer_))
      return on_no_target(seat, reason, "no host has room for its shadow");
    const bool optional = reason == Reason::prepare || reason == Reason::racks ||
                          reason == Reason::other_border || reason == Reason::crowded ||
                          reason == Reason::idle_gate || reason == Reason::load ||
                          reason == Reason::standby || reason == Reason::lossy_path;
    if (optional && (now_ - fleet_.running(*target)->up_since < kSettled || !serves(reason, seat, *target)))
      return;
    // Or the seat would go back and forth.
    if (optional && reason != Reason::crowded && customer_.shadow_lag.has_left(target->incarnation, now_))
      return;
    if (reason == Reason::lagging)
      seat == Seat::owner ? customer_.shadow_lag.note_swap(now_) : customer_.shadow_lag.note_try();
    queue(seat, *target, reason);
  }

  // In the customer's own group, if that will do.
  [[nodiscard]] Result<Process> lighter_node(Seat seat) const {
    Vacancy vacancy = vacancy_for(customer_, seat, fleet_);
    const Node* from = fleet_.find(present()[seat]->node);
    const Node* primary = seat == Seat::shadow ? fleet_.running(owner_) : nullptr;
    for (const bool ignores_groups : {false, true}) {
      vacancy.ignores_groups = ignores_groups;
      auto target = choose(customer_, vacancy, fleet_);
      if (!target) return target;
      const Node& to = *fleet_.running(*target);
      if (from && BorderHosts(fleet_)
                      .is_relieved(customer_, seat, *from, to)
                      .value_or(evens_load(customer_, *from, to, primary)))
        return target;
    }
    return fail("no node has less load");
  }

  void begin_errand(Seat seat, Reason reason) {
    const Node* target = fleet_.running(errand(seat)->to);
    if (errand(seat)->is_due && target &&
        check_fit(customer_, vacancy_for(customer_, seat, fleet_), *target, fleet_))
      queue(seat, target->process(), reason);
  }

  void queue(Seat seat, const Process& target, Reason reason) {
    const Process* from = present()[seat];
    customer_.moves[seat] = {.from = from ? from->node : "",
                             .to = target,
                             .since = now_,
                             .began_at = now_,
                             .cause = boost::describe::enum_to_string(reason, "")};
  }

  [[nodiscard]] Result<Process> target_for(Seat seat, Reason reason) const {
    if (reason == Reason::lossy_link) return *relief(seat);
    if (reason == Reason::cut_link) return *gate_past_a_cut();
    if (reason == Reason::load) return lighter_node(seat);
    if (reason == Reason::lagging && seat == Seat::owner) return *shadow_;
    if (reason == Reason::refill) {
      const Node* host = refill_target(seat);
      return host ? Result<Process>(host->process()) : fail("no host is to be refilled");
    }
    if (const std::string* name = named_target(reason)) {
      const Node* node = fleet_.find(*name);
      if (!node || (reason == Reason::preferred && customer_.shunned.contains(*name)))
        return fail("no {}", *name);
      const auto fit = check_named(customer_, *node, fleet_);
      return fit ? Result<Process>(node->process()) : fit.error();
    }
    Vacancy vacancy = vacancy_for(customer_, seat, fleet_);
    vacancy.may_be_overloaded |= reason == Reason::lost_path;
    // The standby has been asked already.
    if (customer_.relieved && customer_.relief_since)
      vacancy.excluded.push_back(customer_.running()->standby->node);
    if (reason == Reason::standby) {
      for (const auto& [name, until] : customer_.cut_from_standby) vacancy.excluded.push_back(name);
      const Process& standby = *lasting_standby(customer_, fleet_);
      for (const auto& [name, node] : fleet_.nodes()) {
        if (fleet_.cut(standby, node.process())) vacancy.excluded.push_back(name);
      }
    } else if (seat == Seat::owner) {
      return choose_or_swap(customer_, fleet_);
    }
    if (seat == Seat::shadow && !shadow_ && customer_.standing_shadow()) {
      std::erase(vacancy.excluded, customer_.standing_shadow()->node);  // it may have restarted
    }
    if (reason == Reason::lagging) {
      for (const auto& [name, node] : fleet_.nodes()) {
        if (now_ < node.lagged_at + ShadowLag::kHostSuspectFor) vacancy.excluded.push_back(name);
      }
    }
    auto target = choose(customer_, vacancy, fleet_);
    if (target || !may_use_drained(seat)) return target;
    vacancy.may_use_drained = true;
    return choose(customer_, vacancy, fleet_);
  }

  void on_no_target(Seat seat, Reason reason, const std::string& obstacle) {
    const bool must_go = reason == Reason::crowded && seat == Seat::shadow &&
                         would_burst(*fleet_.running(*shadow_), customer_);
    if (reason == Reason::drain || reason == Reason::unprotected || reason == Reason::lost_path ||
        reason == Reason::unreached || must_go) {
      if (customer_.obstacle.empty()) customer_.obstacle = obstacle;
      outcome_.obstacles[seat] = obstacle;
    } else if (reason == Reason::requested) {
      outcome_.failures.push_back({"move_failed", customer_.name(), seat, obstacle});
      end_request();
    }
  }

  void end_request() { customer_.record.move_to.clear(); }

  const Fleet& fleet_;
  Customer& customer_;
  Time now_;
  bool may_wait_;
  const Process& owner_;
  const Process* shadow_;
  const Process& gate_;
  MoveOutcome outcome_;
};

// A replacement can publish only the routes that it has learned again, and a node of another build may be
// unable to pass the last ones on. A gate that forwards by them then stays, if it can and is of any use.
bool would_lose_last_routes(const Cell& cell, const Customer& customer, const Process& next_gate) {
  const Fleet& fleet = cell.fleet;
  const auto has_our_build = [&](const Process* process) {
    const Node* node = process != nullptr ? fleet.running(*process) : nullptr;
    return node != nullptr && node->build == cell.build;
  };
  if (std::ranges::all_of(std::array{customer.serving(), &customer.running()->gate, &next_gate},
                          has_our_build))
    return false;
  const auto has_them = [&](const Process& io_node) {
    const proto::GateReport* report = customer.gate_report(io_node);
    return report != nullptr && report->has_last_routes();
  };
  const Node* gate = fleet.running(customer.running()->gate);
  return gate != nullptr && has_them(gate->process()) && !has_them(next_gate) && gate->up && !gate->leaving &&
         gate->mark() != DrainMark::allow_unprotected && !gate->paths.lost_switch_of(customer.config());
}

// EVPN leaves flood a new customer's frames until its gate has announced it (io/handover/evpn_routes.cc), and
// a move would pass them twice. This leaves them a second for the route.
bool is_flooded_by_leaves(const Cell& cell, const Customer& customer) {
  constexpr Duration kFirstRouteTakes = 3s;
  const Process& gate = customer.running()->gate;
  const proto::GateReport* report = customer.gate_report(gate);
  if (!cell.site || !cell.site->evpn || report == nullptr || report->epoch() == 0 || !cell.fleet.up(gate))
    return false;
  const Epoch first = std::max(ownership::kFirstEpoch, customer.mac_moves.floor());
  return report->mac_sequence() == 0 ||
         (Epoch{report->mac_sequence()} <= first && cell.now() < customer.revised_at + kFirstRouteTakes);
}

// A shadow calls itself in step however far it lags, until it hears that it is a target. A term that named it
// too soon could not start, and would hold up every other move and a new standby.
bool may_lag_unseen(const Customer& customer, const Move& move, const Fleet& fleet) {
  const Process* shadow = customer.standing_shadow();
  const proto::ReplicaReport* at_owner = customer.owner_report();
  return shadow && *shadow == move.to && at_owner && !at_owner->shadow_has_all() &&
         fleet.running(move.to)->reported_after <= move.since;
}

const Process* ready_target(const Cell& cell, const Customer& customer, Seat seat) {
  const Move* move = customer.move(seat);
  if (!move || move->phase != Phase::copying || move->cause == kPrepare || !cell.fleet.up(move->to))
    return nullptr;
  if (!cell.fleet.running(move->to)->paths.has_passed_for(customer.config())) return nullptr;
  if (seat == Seat::gate && doubted_switch(cell, customer, *cell.fleet.running(move->to))) return nullptr;
  if (seat == Seat::gate && would_lose_last_routes(cell, customer, move->to)) return nullptr;
  if (seat == Seat::gate && is_flooded_by_leaves(cell, customer)) return nullptr;
  if (may_lag_unseen(customer, *move, cell.fleet)) return nullptr;
  return seat == Seat::gate || customer.in_step(move->to) ? &move->to : nullptr;
}

// A shadow that is replaced is released, and a copy that it was sending would begin again.
bool is_shadow_a_source(const Customer& customer, const Fleet& fleet) {
  const Move* move = customer.move(Seat::owner);
  const Process* shadow = customer.standing_shadow();
  return move && move->phase == Phase::copying && has_shadow_in_step(customer, fleet) &&
         move->source == *shadow && !customer.has_copy(move->to);
}

// A border's copy is of the moment when it began, which the next owner's journal may not reach back to.
bool needs_owners_tail(const Customer& customer, const Fleet& fleet) {
  const Move* move = customer.move(Seat::shadow);
  return customer.is_border() && move && move->phase == Phase::copying && !move->is_overdue &&
         !customer.in_step(move->to) && customer.failed_targets.empty() &&
         has_shadow_in_step(customer, fleet);
}

// When nothing can replace the term's second host, it is still let go if it protects nothing, if it has no
// room, or if the operator has allowed that.
bool should_drop_second_host(const Customer& customer, const Fleet& fleet) {
  const Members& members = *customer.running();
  if (!members.shadow || !customer.moves.empty() || customer.obstacle.empty()) return false;
  const Process& second = *customer.serving() == members.owner ? *members.shadow : members.owner;
  const Node* node = fleet.find(second.node);
  if (node && (node->mark() == DrainMark::allow_unprotected || would_burst(*node, customer))) return true;
  const bool useless = fleet.gone(second) || fleet.silence(members.gate, second) >= kHostLost;
  return useless || (!customer.standing_shadow() && fleet.draining(second));
}

}  // namespace

bool may_move(const Customer& customer, const Fleet& fleet) {
  return !customer.stuck_since && customer.serving() && fleet.up(*customer.serving()) &&
         fleet.up(customer.running()->gate);
}

const Process* sound_shadow(const Customer& customer, const Fleet& fleet) {
  const Process* shadow = customer.standing_shadow();
  if (!shadow || fleet.gone(*shadow) || share_a_host(*customer.serving(), *shadow)) return nullptr;
  if (lacks_leader(customer, *shadow, fleet)) return nullptr;  // it could not be sent the next term
  // A shadow that we hear, and that misses nothing, has only been late in learning whom to follow.
  const Process& owner = *customer.serving();
  const bool believes_owner = !fleet.up(*shadow) || fleet.silence(*shadow, owner) > 0s;
  const Duration silence = std::max(fleet.silence(customer.running()->gate, *shadow),
                                    believes_owner ? fleet.silence(owner, *shadow) : 0s);
  return silence < kHostLost ? shadow : nullptr;
}

bool awaits_mac_moves(const Customer& customer, const Fleet& fleet, Time now) {
  if (customer.mac_moves.allows_drain(now) || customer.running() == nullptr) return false;
  const Node* gate = fleet.running(customer.running()->gate);
  return gate != nullptr && gate->up && gate->mark() != DrainMark::allow_unprotected &&
         !gate->paths.lost_switch_of(customer.config());
}

bool has_lost_a_host(const Customer& customer, const Fleet& fleet) {
  return customer.running()->shadow && !sound_shadow(customer, fleet);
}

MoveOutcome plan_moves(Customer& customer, const Fleet& fleet, Time now, Waits waits) {
  return Review(customer, fleet, now, waits).run();
}

void review_moves(Cell& cell, Customer& customer) {
  const Time now = cell.now();
  const bool had_request = !customer.record.move_to.empty();
  note_lag(customer, cell.fleet, now);
  const MoveOutcome outcome = plan_moves(customer, cell.fleet, now, Waits::kept);
  for (const Event& failure : outcome.failures) log_failure(cell, failure);
  if (had_request && customer.record.move_to.empty()) cell.save(customer);
}

bool is_moving(const Customer& customer) {
  return std::ranges::any_of(customer.moves, [&](const auto& entry) {
    const Move& move = entry.second;
    return move.cause != kPrepare || move.phase == Phase::queued || !customer.in_step(move.to);
  });
}

bool awaits_rest_of_rack(const Cell& cell, const Customer& customer) {
  const Fleet& fleet = cell.fleet;
  const Node* first = customer.moves.empty() ? nullptr : fleet.find(customer.moves.begin()->second.from);
  if (!first || !first->draining() || !customer.errands.empty()) return false;
  const auto leaves_with_rack = [&](const Node* node) {
    return node && node->rack() == first->rack() && node->draining() &&
           node->mark() != DrainMark::allow_unprotected;
  };
  bool is_copying = false;
  for (const auto& [seat, move] : customer.moves) {
    if (!leaves_with_rack(fleet.find(move.from)) || move.is_overdue || !customer.failed_targets.empty())
      return false;
    is_copying |= seat != Seat::gate && !ready_target(cell, customer, seat);
  }
  if (!is_copying || !has_shadow_in_step(customer, fleet) || !has_ready_standby(customer, fleet))
    return false;
  const Node* standby = fleet.running(*customer.running()->standby);
  const NodePaths& paths = fleet.running(customer.running()->gate)->paths;
  if ((standby->draining() && !leaves_with_rack(standby)) || paths.lost_switch_of(customer.config()) ||
      paths.has_lossy_path())
    return false;
  return std::ranges::all_of(fleet.nodes(), [&](const auto& entry) {
    return entry.second.rack() != first->rack() || entry.second.draining();
  });
}

std::optional<Members> members_after_moves(const Cell& cell, const Customer& customer) {
  const Process* owner =
      needs_owners_tail(customer, cell.fleet) ? nullptr : ready_target(cell, customer, Seat::owner);
  const Process* shadow =
      is_shadow_a_source(customer, cell.fleet) ? nullptr : ready_target(cell, customer, Seat::shadow);
  const Process* gate = ready_target(cell, customer, Seat::gate);
  return members_with(customer, {owner, shadow, gate}, cell.fleet);
}

std::optional<Members> members_with(const Customer& customer, const Company& ready, const Fleet& fleet) {
  auto [owner, shadow, gate] = ready;
  Members next{.gate = gate ? *gate : customer.running()->gate,
               .owner = owner ? *owner : *customer.serving()};
  if (!owner && !shadow && !gate) {
    return should_drop_second_host(customer, fleet) ? std::optional(next) : std::nullopt;
  }
  if (!shadow) shadow = sound_shadow(customer, fleet);
  // An owner that hands over is the best shadow there is, until a better one is in step.
  if (owner && (!shadow || share_a_host(*shadow, *owner) || fleet.is_severed(*shadow, *owner)))
    shadow = customer.relieved == Seat::owner ? nullptr : customer.serving();
  if (shadow) next.shadow = *shadow;
  return next;
}

Members present_members(const Customer& customer, const Fleet& fleet) {
  const Process* shadow = sound_shadow(customer, fleet);
  return {.gate = customer.running()->gate,
          .owner = *customer.serving(),
          .shadow = shadow ? std::optional(*shadow) : std::nullopt};
}

void fail_move(Cell& cell, Customer& customer, Seat seat, std::string_view cause) {
  if (const auto failure = drop_move(customer, seat, cause, cell.now())) log_failure(cell, *failure);
}

Result<> check_named(const Customer& customer, const Node& node, const Fleet& fleet) {
  if (node.record.role == Role::io)
    return check_fit(customer, vacancy_for(customer, Seat::gate, fleet), node, fleet);
  return check_fit(
      customer,
      {.company = {.gate = &customer.running()->gate}, .must_be_no_worse = true, .may_be_overloaded = false},
      node, fleet);
}

Result<Process> choose_or_swap(const Customer& customer, const Fleet& fleet) {
  const Vacancy vacancy = vacancy_for(customer, Seat::owner, fleet);
  auto owner = choose(customer, vacancy, fleet);
  const Process* shadow = sound_shadow(customer, fleet);
  if (!shadow || customer.divergences.recur_on(shadow->node)) return owner;
  // The shadow is a target too, once the others have had their turn. It cannot spare a copy that is only
  // slow.
  const FailedTargets& failed = customer.failed_targets;
  if (owner && (customer.had_slow_copy || failed.turns(owner->node) <= failed.turns(shadow->node)))
    return owner;
  if (!fleet.up(*shadow) || fleet.draining(*shadow)) return owner;
  if (const Node& host = *fleet.running(*shadow); !vacancy.may_be_overloaded) {
    const std::optional<Overload> overload = overload_by(customer, host, fleet);
    if (overload && !owner) return fail("no other host will do: {}", overload->describe(host));
    if (overload || host.overloaded) return owner;
  }
  const Process& gate = customer.running()->gate;
  return fleet.is_lossy(gate, *shadow) && fleet.is_clean(gate, *customer.serving()) ? owner : *shadow;
}

Vacancy vacancy_for(const Customer& customer, Seat seat, const Fleet& fleet) {
  Vacancy vacancy{.seat = seat,
                  .company = {customer.serving(), customer.standing_shadow(), &customer.running()->gate},
                  .must_be_no_worse = true};
  for (const Seat each : kSeats) {
    if (const Process* now = vacancy.company[each]) vacancy.excluded.push_back(now->node);
    if (const Move* move = customer.move(each); move && each != seat) vacancy.company[each] = &move->to;
  }
  // A shadow brings no packets. And a node that goes whatever happens leaves no choice.
  const Node* from = vacancy.company[seat] ? fleet.find(vacancy.company[seat]->node) : nullptr;
  vacancy.may_be_overloaded = seat == Seat::shadow || (from && from->mark() == DrainMark::allow_unprotected);
  for (const auto& [name, until] : customer.shunned) vacancy.excluded.push_back(name);
  return vacancy;
}

}  // namespace perch::controller
