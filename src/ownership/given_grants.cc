#include "ownership/given_grants.h"

#include "ownership/link_lease.h"

namespace perch::ownership {

// The term need not be in hand: a grant binds only whoever gives it.
bool GivenGrants::on_request(const SignalPort& port, const Process& gate, const LeaseRequest& request) {
  if (request.term < started_) return false;
  Grant& grant = grants_.try_emplace(request.term, Grant{gate.incarnation}).first->second;
  if (grant.ends_at != kNever || grant.gate != gate.incarnation) return false;
  grant.generation = port.leases->lease_generation(gate.incarnation);
  port.send(gate, LeaseGrant{request.term, grant.generation});
  return true;
}

Time GivenGrants::revoke(const SignalPort& port, Epoch term) {
  if (term < started_) return {};
  Grant& grant = grants_[term];
  if (grant.ends_at == kNever)
    grant.ends_at = grant.generation == 0 ? Time{} : port.leases->revoke_leases(grant.gate, grant.generation);
  return grant.ends_at;
}

Duration GivenGrants::revoke_for(Time now, const SignalPort& port, Epoch term, const Process& receiver) {
  const auto found = grants_.find(term);
  if (found != grants_.end() && found->second.gate == receiver.incarnation) return {};
  return std::max(revoke(port, term), now) - now;
}

void GivenGrants::note_end(Epoch term, Time ends_at) {
  if (term < started_) return;
  Time& known = grants_[term].ends_at;
  if (known == kNever) known = ends_at;
}

void GivenGrants::forget_below(Epoch started) {
  started_ = std::max(started_, started);
  grants_.erase(grants_.begin(), grants_.lower_bound(started_));
}

}  // namespace perch::ownership
