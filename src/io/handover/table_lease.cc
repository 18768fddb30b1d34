#include "io/handover/table_lease.h"

namespace perch::io {

void Grantors::on_heard(const node::Link& peer) {
  // Zero is the leader's number, and no peer may speak for it.
  if (peer.incarnation() != Incarnation{}) renew(peer.incarnation(), peer.renewal());
}

void Grantors::on_lead(Time now, const proto::Lead& lead) {
  const Time until = std::min(Time{lead.lease_until_ns() * 1ns}, now + ownership::kLeadersLease);
  leaders_.until = std::max(leaders_.until, until);
  ran_at_ = {};
  poll(now);
}

ownership::LeadersLeases Grantors::leaders_leases(Time now, const proto::Assign& order) const {
  ownership::LeadersLeases leases{leaders_};
  for (const proto::Assign::Lease& lease : order.leases())
    leases.of_earlier_gates.emplace_back(Incarnation{lease.incarnation()}, now + lease.left_ms() * 1ms);
  return leases;
}

void Grantors::poll(Time now) {
  if (now < ran_at_ + ownership::kHeartbeat) return;
  ran_at_ = now;
  renew(Incarnation{}, leaders_renewal());
}

// The leader's long lease is passed on a piece at a time. A kernel program that outlives this process then
// stops as soon under that lease as under any other, and the next gate need not wait longer.
wire::LeaseRenewal Grantors::leaders_renewal() const {
  return {leaders_.generation, std::min(leaders_.until, ran_at_ + ownership::kLongestLease)};
}

void Grantors::renew(Incarnation node, const wire::LeaseRenewal& renewal) {
  for (auto slot = slots_.lower_bound({node, renewal.generation, Time::min()});
       slot != slots_.end() && slot->first <= ownership::Grantor{node, renewal.generation, kNever}; ++slot) {
    fib_.extend(slot->second.number, std::min(renewal.until, slot->first.not_after));
  }
}

fib::Grantor Grantors::acquire(const ownership::Grantor& grantor) {
  auto slot = slots_.find(grantor);
  if (slot == slots_.end()) {
    const auto lock = deputy_->lock();
    slot = slots_.emplace(grantor, Slot{fib_.add_grantor()}).first;
    renew(grantor.node,
          grantor.node == Incarnation{} ? leaders_renewal() : links_.renewal_from(grantor.node));
  }
  ++slot->second.users;
  return slot->second.number;
}

void Grantors::release(const ownership::Grantor& grantor) {
  const auto slot = slots_.find(grantor);
  if (--slot->second.users != 0) return;
  const auto lock = deputy_->lock();
  fib_.remove_grantor(slot->second.number);
  slots_.erase(slot);
}

void TableLease::set_lease(const ownership::Lease& lease) {
  slots_ = {.deadline = lease.deadline};
  for (size_t i = 0; const auto& [one, other] : lease.pairs)
    slots_.grants.at(i++) = {grantors_.acquire(one), grantors_.acquire(other)};
  if (vrf_) vrf_->set_lease(slots_);
  if (!lease_.pairs.empty()) grantors_.flush_();
  for (const auto& [one, other] : lease_.pairs) {
    grantors_.release(one);
    grantors_.release(other);
  }
  lease_ = lease;
}

void TableLease::follow_vrf(ownership::GateFsm& gate) {
  gate.attach(vrf_ ? this : nullptr);
  if (vrf_) vrf_->set_lease(slots_);
}

}  // namespace perch::io
