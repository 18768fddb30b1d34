#include "controller/site/stall_claims.h"

#include "ownership/timing.h"

namespace perch::controller {

void StallClaims::on_report(const Node& gate, const proto::Report& report) {
  for (const proto::GateStall& stall : report.stalls()) {
    const Time to = cell_.now() - std::min<Duration>(stall.ended_ms_ago() * 1ms, 24h);
    const Claim claim{gate.process(), to - std::min<Duration>(stall.for_ms() * 1ms, 24h), to,
                      stall.was_cut_off()};
    for (const uint32_t id : stall.customers()) {
      if (settle(CustomerId{id}, claim)) continue;
      Claim& kept = waiting_.try_emplace(CustomerId{id}, claim).first->second;
      if (kept.to - kept.from < claim.to - claim.from) kept = claim;
    }
  }
}

void StallClaims::tick() {
  std::erase_if(waiting_, [this](const auto& entry) { return settle(entry.first, entry.second); });
}

bool StallClaims::settle(CustomerId id, const Claim& claim) {
  const Customer* customer = cell_.find(id);
  if (customer == nullptr || customer->deleted) return true;
  if (cell_.fleet.warming(cell_.now())) return false;
  const Members* running = customer->running();
  if (running == nullptr || running->gate != claim.gate) return true;
  // It would have told us of a failover that came much before the stall's end.
  const auto has_reported = [&](const Process* member) {
    const Node* node = member != nullptr ? cell_.fleet.running(*member) : nullptr;
    return node != nullptr && node->reported_after >= claim.to - 2 * ownership::kReportInterval;
  };
  if (running->standby && !has_reported(&*running->standby) && !has_reported(customer->serving()))
    return false;
  cell_.incidents.note_stall(claim.from, claim.to,
                             {.customer = customer->name(),
                              .cause = claim.gate.node + (claim.was_cut_off ? " was cut off" : " stalled")});
  return true;
}

}  // namespace perch::controller
