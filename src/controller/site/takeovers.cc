#include "controller/site/takeovers.h"

#include "controller/site/outages.h"

namespace perch::controller {
namespace {

// `report` is the new gate's. The old gate's word on its paths may not have come yet.
std::string_view why_it_left(const Process& gate, const Customer& customer, const proto::GateReport* report,
                             const Fleet& fleet) {
  const NodePaths* paths = fleet.up(gate) ? &fleet.running(gate)->paths : nullptr;
  const auto is_lossy = [](const auto& entry) { return entry.second.grade() >= proto::GRADE_FLAPPING; };
  if (paths != nullptr && std::ranges::any_of(paths->reported, is_lossy)) return "loses packets to a switch";
  if (paths != nullptr && !paths->has_passed_for(customer.config())) return "cannot reach a switch";
  if (report != nullptr && report->was_handed_over() && paths != nullptr)
    return "has a worse path to a switch than its standby";
  if (fleet.gone(gate)) return "is gone";
  return customer.relieved == Seat::gate && fleet.is_heard(gate) ? "does not reach the controllers"
                                                                 : "fell silent";
}

// A gate counts from the first fault, if its customer has yet to recover from that.
// `may_be_recovering` is what the caller knows of that beside the owner's report.
Duration time_without_service(const Cell& cell, const Customer& customer, const proto::GateReport* report,
                              bool may_be_recovering) {
  if (report == nullptr) return {};
  const Duration measured = report->failover_us() * 1us;
  if (!may_be_recovering && !customer.recovering()) return measured;
  return std::min(measured, cell.now() - last_served_at(cell, customer).value_or(cell.now()));
}

std::string describe(const std::string& from, const std::string& to, Epoch epoch) {
  return fmt::format("{} takes over from {} at epoch {}", to, from, raw(epoch));
}

}  // namespace

void recall_promotion(Cell& cell, const Event& earlier) {
  Customer* customer = earlier.kind == "promoted" ? cell.find(earlier.customer) : nullptr;
  if (customer != nullptr && earlier.message == describe(earlier.from, earlier.to, customer->active))
    customer->promotion_told = customer->active;
}

void tell_of_promotion(Cell& cell, Customer& customer, const proto::GateReport& report) {
  const Epoch epoch{report.epoch()};
  const Members* members = customer.record.term ? customer.record.term->find(epoch) : nullptr;
  if (!members || !members->shadow || epoch == members->epoch || epoch <= customer.promotion_told) return;
  customer.promotion_told = epoch;
  const std::string& from = members->owner.node;
  const std::string& to = members->shadow->node;
  const std::string cause = cell.fleet.gone(members->owner) ? from + " is gone"
                            : cell.fleet.is_lossy(members->owner, members->gate)
                                ? from + " loses packets to " + members->gate.node
                                : from + " fell silent";
  cell.log({"promoted", customer.name(), Seat::owner, describe(from, to, epoch), from, to, cause,
            report.failover_us() * 1us});
  cell.incidents.note_failover(cell.now(), loss_of(customer, members->owner, cause),
                               time_without_service(cell, customer, &report, report.recovering()));
}

void tell_of_failover(Cell& cell, Customer& customer, bool may_wait) {
  if (!customer.untold_failover) return;
  const auto [from, to, epoch] = *customer.untold_failover;
  const proto::GateReport* report = customer.gate_report(to);
  if (report != nullptr && Epoch{report->epoch()} < epoch) report = nullptr;
  if (report == nullptr && may_wait && cell.fleet.up(to) && customer.active == epoch) return;
  customer.untold_failover.reset();
  const std::string cause = fmt::format("{} {}", from.node, why_it_left(from, customer, report, cell.fleet));
  cell.log({"failed_over", customer.name(), Seat::gate, describe(from.node, to.node, epoch), from.node,
            to.node, cause});
  // A standby has its figure from the owner, and calls every customer recovering until that has answered it.
  const bool is_owner_heard =
      customer.active == epoch && customer.owner_report() != nullptr && cell.fleet.up(*customer.serving());
  const bool may_be_recovering = report != nullptr && report->recovering() && !is_owner_heard;
  cell.incidents.note_failover(cell.now(), loss_of(customer, from, cause),
                               time_without_service(cell, customer, report, may_be_recovering));
}

}  // namespace perch::controller
