#include "io/report.h"

#include "io/tables/table_receiver.h"

namespace perch::io {
namespace {

proto::GateReport::State reported_state(const Customer& customer) {
  if (customer.state == Customer::State::dropped) return proto::GateReport::STATE_DROPPED;
  if (customer.gate.epoch() != Epoch{}) return proto::GateReport::STATE_OPEN;
  return customer.steering == ownership::Steering::Kind::relay ? proto::GateReport::STATE_RELAYING
                                                               : proto::GateReport::STATE_WAITING;
}

std::set<uint32_t> untested_switches(const Customer& customer) {
  std::set<uint32_t> switches;
  if (!customer.is_gate()) return switches;
  for (const wire::Port port : customer.untested_ports) {
    const Circuit* circuit = customer.attachment.find_circuit(port.vni);
    if (circuit != nullptr && circuit->find_switch(port.via) != nullptr) switches.insert(port.via.value);
  }
  return switches;
}

}  // namespace

proto::GateReport report_of(const Customer& customer) {
  proto::GateReport report;
  report.set_customer(raw(customer.id));
  report.set_state(reported_state(customer));
  report.set_epoch(raw(customer.gate.epoch()));
  report.set_term_epoch(raw(customer.gate.latest_term()));
  report.set_assigned_revision(raw(customer.attachment.revision()));
  report.set_keeps_removed_circuit(!customer.removed_circuits.empty());
  report.set_failover_us(static_cast<uint32_t>(std::min<Duration>(customer.gate.last_failover(), 1h) / 1us));
  report.set_was_handed_over(customer.gate.was_handed_over());
  report.set_recovering(customer.gate.is_recovering());
  report.set_noted_revision(raw(customer.gate.noted_revision()));
  report.set_awaits_expiry(customer.gate.awaits_expiry());
  report.set_pledged_term(raw(customer.gate.pledged_term()));
  report.set_lacks_pledge(customer.gate.lacks_pledge());
  report.set_unheeding_switch(customer.unheeding_switch.value);
  if (const auto its_switch = customer.bypass ? customer.bypass->bypassing_switch() : std::nullopt)
    report.set_bypassing_switch(its_switch->value);
  for (const uint32_t address : untested_switches(customer)) report.add_untested_switches(address);
  report.set_mac_sequence(customer.mac_sequence.value);
  report.set_mac_sequence_floor(customer.mac_sequence.floor);
  report.set_rival_vtep(customer.rival_vtep.value);
  report.set_has_ready_shadow(customer.gate.has_ready_shadow());
  report.set_pause_us(static_cast<uint32_t>(customer.gate.last_pause() / 1us));
  for (std::string& node : customer.gate.waiting_for()) report.add_waiting_for(std::move(node));
  for (const Incarnation host : customer.gate.leaderless_hosts()) report.add_leaderless(raw(host));
  customer.crashes.for_each_crashed([&](Incarnation host) { report.add_crashed(raw(host)); });
  report.set_is_stuck_on_owner(customer.crashes.has_stuck_host());
  report.set_hangs_a_host(customer.crashes.hangs_a_host());
  report.set_table(TableReceiver::state_of(customer));
  report.set_has_last_routes(customer.table.is_overlaid);
  customer.counter_transfer.report_state(report);
  return report;
}

}  // namespace perch::io
