#include "ownership/lease.h"

#include "ownership/link_lease.h"

namespace perch::ownership {
namespace {

// A term after `running` names an I/O node other than its gate and `other`, or has started.
bool has_other_successor(const Term& latest, const Members& running, Incarnation other) {
  bool has_other = latest.oldest().epoch > running.epoch;
  latest.for_each_term([&](const Members& term) {
    term.for_each_io_node([&](const Process& node) {
      const bool is_other = node.incarnation != running.gate.incarnation && node.incarnation != other;
      has_other = has_other || (term.epoch > running.epoch && is_other);
    });
  });
  return has_other;
}

}  // namespace

void HeldGrants::on_grant(const Process& from, const LeaseGrant& grant) {
  for (Grant& held : grants_) {
    if (held.term == grant.term && held.grantor.node == from.incarnation)
      held.grantor.generation = std::max(held.grantor.generation, grant.generation);
  }
}

void HeldGrants::on_assign(const Term& term, const Members* running, const wire::LeaseRenewal& leaders) {
  leaders_generation_ = leaders.generation;
  if (running != nullptr) review_leaders_grant(term, *running, leaders.until);
}

void HeldGrants::on_start(const Term& latest, const Members& running) {
  leader_with_standby_ = leader_with_shadow_ = {};
  review_leaders_grant(latest, running, Time{});
}

void HeldGrants::review_leaders_grant(const Term& latest, const Members& running, Time renewed_until) {
  const auto review = [&](Grantor& leader, Incarnation partner) {
    if (leader.not_after != kNever) return;
    if (has_other_successor(latest, running, partner)) {
      leader.not_after = renewed_until;
    } else {
      leader.generation = leaders_generation_;
    }
  };
  review(leader_with_standby_, running.standby ? running.standby->incarnation : Incarnation{});
  review(leader_with_shadow_, Incarnation{});
}

Time HeldGrants::poll(Time now, const SignalPort& port, std::initializer_list<const Members*> terms) {
  std::erase_if(grants_, [&](const Grant& grant) {
    return std::ranges::none_of(
        terms, [&](const Members* term) { return term != nullptr && term->epoch == grant.term; });
  });
  Time next = kNever;
  for (const Members* term : terms) {
    if (term == nullptr) continue;
    const auto visit = [&](const Process& member) {
      next = std::min(next, ask(now, port, term->epoch, member));
    };
    term->for_each_host(visit);
    if (term->standby) visit(*term->standby);
  }
  return next;
}

Time HeldGrants::ask(Time now, const SignalPort& port, Epoch term, const Process& member) {
  auto grant = std::ranges::find_if(grants_, [&](const Grant& each) {
    return each.term == term && each.grantor.node == member.incarnation;
  });
  if (grant == grants_.end()) grant = grants_.insert(grant, {term, {member.incarnation}});

  const uint32_t renewed = std::max(port.leases->renewal_from(member.incarnation).generation, 1u);
  if (grant->grantor.generation >= renewed || port.liveness(member) >= Liveness::silent) {
    grant->asked_since = kNever;
    return kNever;
  }
  if (grant->asked_since == kNever) grant->asked_since = grant->ask_at = now;
  if (now >= grant->ask_at) {
    // The repeats slow down, as a member that has revoked its grant never answers.
    grant->ask_at = now + std::clamp(now - grant->asked_since, port.stretched(kRepeatUrgent), kRepeatSlowly);
    port.send(member, LeaseRequest{term});
  }
  return grant->ask_at;
}

Grantor HeldGrants::grantor(Epoch term, const std::optional<Process>& member) const {
  for (const Grant& grant : grants_) {
    if (member && grant.term == term && grant.grantor.node == member->incarnation) return grant.grantor;
  }
  return {};
}

Lease HeldGrants::lease(const Members& running, Epoch epoch) const {
  Lease lease;
  const auto allow = [&lease](const Grantor& one, const Grantor& other) {
    if (one.generation != 0 && other.generation != 0) lease.pairs.emplace_back(one, other);
  };
  const Grantor owner = grantor(running.epoch, running.owner);
  const Grantor shadow = grantor(running.epoch, running.shadow);
  const Grantor standby = grantor(running.epoch, running.standby);

  // After a promotion the shadow's word alone ends the term (rule 6).
  const bool is_promoted = epoch != running.epoch;
  if (!is_promoted) allow(owner, owner);
  if (is_promoted || !running.standby) {
    allow(shadow, shadow);
  } else {
    // Without the shadow, it takes the owner, the standby and a new term (rule 8).
    allow(shadow, standby);
    allow(shadow, leader_with_shadow_);
  }
  // Whatever the hosts say, the next gate is the standby or is named by the leader (rule 12).
  allow(running.standby ? standby : leader_with_standby_, leader_with_standby_);
  return lease;
}

}  // namespace perch::ownership
