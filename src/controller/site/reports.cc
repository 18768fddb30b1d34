#include "controller/site/reports.h"

#include "config/size.h"
#include "controller/site/counter_relay.h"
#include "controller/site/dispatch.h"
#include "controller/site/takeovers.h"
#include "controller/site/usage.h"
#include "ownership/promotion_proof.h"

namespace perch::controller {
namespace {

constexpr uint32_t kHoldThatOutlastsWaitsS = 9;  // the leader's for stalled hosts, and a gate's after a crash

using Replica = proto::ReplicaReport;
using Gate = proto::GateReport;

constexpr size_t kMostStrays = 2 * config::kMaxCustomers;  // a node that names more has invented them

class Intake {
 public:
  Intake(Cell& cell, Node& node, bool complete) : cell_(cell), node_(node), complete_(complete) {}

  // Whatever we told this node before, or it us, may have been lost.
  void start_afresh() {
    for (const CustomerId id : node_.customers) {
      Customer& customer = cell_.customers.at(id);
      customer.links.erase(node_.name());
      cell_.unsettle(customer);
    }
    cell_.replan_customers_of(node_);
    node_.strays.clear();
  }

  // A new leader would otherwise plan some customers while it took the others for idle.
  void measure_all() {
    for (const CustomerId id : std::vector(node_.customers.begin(), node_.customers.end())) {
      Customer& customer = cell_.customers.at(id);
      measure_traffic(customer, cell_.now());
      recharge(customer, cell_.fleet);
    }
  }

  void take(const Replica& report) {
    if (cell_.is_blank() && report.has_border()) note_border(CustomerId{report.customer()}, report.border());
    Customer* customer = admit(report.customer(), report.state() == Replica::STATE_DROPPED);
    if (!customer) return;
    cell_.unsettle(*customer);
    Link& link = link_of(*customer);
    const Replica before = link.replica.value_or(Replica{});
    const bool changed =
        !link.replica || before.state() != report.state() || before.epoch() != report.epoch();
    if (changed || before.bytes_copied() != report.bytes_copied()) link.progress_at = cell_.now();
    if (changed || before.recovering() != report.recovering() || report.has_left_term() ||
        before.pledged_term() != report.pledged_term() ||
        before.revision_in_effect() != report.revision_in_effect()) {
      cell_.to_plan.insert(customer->id);
    }
    // A first report, as after a reconnection, counts those of long ago too.
    if (link.replica && report.divergences() > before.divergences() && customer->serving() &&
        is_entitled(*customer)) {
      customer->divergences.add(cell_.now(), node_.name(), customer->serving()->incarnation,
                                printable(report.refusal()));
      cell_.to_plan.insert(customer->id);
    }
    if (report.bytes_copied() < before.bytes_copied()) {  // it has begun another copy
      count_bytes(cell_, link);
      link.bytes_counted = 0;
    }
    if (complete_ && customer->in_any_term(link.process)) link.bytes_counted = report.bytes_copied();
    const bool is_first = !link.replica;
    link.replica = report;
    if (!is_entitled(*customer)) forget_figures(*link.replica);
    // Its size may have been a guess, by which others would be planned before its own turn came.
    if (is_first) recharge(*customer, cell_.fleet);
    const Epoch epoch{report.epoch()};
    if (report.state() != Replica::STATE_SERVING || !has_seat(*customer, Seat::owner, epoch)) return;
    if (epoch > customer->active && is_credible(*customer, report)) note_epoch(*customer, epoch);
    if (epoch != customer->active) return;
    if (report.session_states().neighbours_up() > 0 && !std::exchange(customer->record.had_router, true))
      cell_.save(*customer);
    const uint32_t hold_s = report.session_states().shortest_hold_s();
    const uint32_t short_hold_s = hold_s < kHoldThatOutlastsWaitsS ? hold_s : 0;
    if (std::exchange(customer->short_hold_s, short_hold_s) != short_hold_s)
      cell_.to_plan.insert(customer->id);
    Time& lacking_since = customer->lacks_reflector_since;
    lacking_since =
        report.session_states().reflectors_down().empty() ? kNever : std::min(lacking_since, cell_.now());
    // An owner that has restarted the sessions takes a while to have its config in effect again.
    customer->revision_at_owner =
        std::min(std::max(customer->revision_at_owner, Revision{report.revision_in_effect()}),
                 Revision{report.assigned_revision()});
  }

  void take(const Gate& report) {
    Customer* customer = admit(report.customer(), report.state() == Gate::STATE_DROPPED);
    if (!customer) return;
    cell_.unsettle(*customer);
    Link& link = link_of(*customer);
    if (!link.gate || link.gate->state() != report.state() || link.gate->epoch() != report.epoch() ||
        report.lacks_pledge() || link.gate->leaderless_size() != report.leaderless_size()) {
      cell_.to_plan.insert(customer->id);
    }
    // Its last report may have been made between the two terms.
    const bool has_handed_over = link.gate && report.state() == Gate::STATE_OPEN &&
                                 link.gate->epoch() < report.epoch() &&
                                 Epoch{report.epoch()} == ownership::term_of(customer->active);
    if (has_handed_over) cell_.events.add_pause(customer->name(), report.pause_us() * 1us);
    link.gate = report;
    // Some member has lied to it. Only an Assign puts that right.
    if (Revision{report.noted_revision()} > customer->committed.revision) {
      link.orders.reset();
      cell_.to_plan.insert(customer->id);
    }
    const Epoch epoch{report.epoch()};
    if (report.state() != Gate::STATE_OPEN || !has_seat(*customer, Seat::gate, epoch)) return;
    customer->mac_moves.note(cell_.now(), std::min(report.mac_sequence(), raw(epoch)));
    note_epoch(*customer, epoch);
    if (epoch == customer->active && customer->mac_moves.raise_floor(report.mac_sequence_floor(), cell_.era))
      cell_.to_plan.insert(customer->id);
    if (ownership::term_of(epoch) == ownership::term_of(customer->active))
      customer->revision_at_gate = Revision{report.assigned_revision()};
    if (epoch == customer->active) cell_.bypasses.on_gate_report(*customer, report);
    if (epoch == customer->active && report.has_fault_ms_ago())
      customer->healthy_at =
          std::max(customer->healthy_at, node_.reported_after - report.fault_ms_ago() * 1ms);
    tell_of_failover(cell_, *customer);
    tell_of_promotion(cell_, *customer, report);
  }

  void take(const proto::Figures& figures) {
    Customer* customer = cell_.find(CustomerId{figures.customer()});
    if (customer == nullptr || customer->link(node_.process()) == nullptr) return;
    Link& link = customer->links.at(node_.name());
    if (link.gate) link.gate->set_packets_per_s(figures.packets_per_s());
    if (link.replica && is_entitled(*customer)) {
      link.replica->set_packets_per_s(figures.packets_per_s());
      link.replica->set_routes(figures.routes());
      link.replica->set_repeated_routes(figures.repeated_routes());
      link.replica->set_memory_bytes(figures.memory_bytes());
      link.replica->set_cpu_us_per_s(figures.cpu_us_per_s());
    }
    measure_traffic(*customer, node_.heard_at);
    recharge(*customer, cell_.fleet);
  }

  void take(const proto::SessionEvents& events) {
    const Customer* customer = cell_.find(CustomerId{events.customer()});
    if (customer == nullptr || customer->deleted || !is_entitled(*customer)) return;
    for (const SessionEvent& each : cell_.events.take_report(cell_.now(), *customer, events))
      cell_.incidents.note_if_lost_sessions(each);
  }

 private:
  // One that has been made anew has the higher id.
  void note_border(CustomerId id, const Replica::Border& border) {
    MacAddress mac;
    if (id > kMaxCustomerId || border.mac().size() != mac.octets.size()) return;
    std::ranges::copy(border.mac(), mac.octets.begin());
    for (size_t index = 0; index < config::kMostPairs * config::kBorderIds.size(); ++index) {
      if (config::Borders::name_at(index) != border.name() || cell_.reported_borders[index].id > id) continue;
      cell_.reported_borders[index] = {
          id,
          {Ipv4Address{border.address()}, mac, config::RouteDistinguisher{border.rd()},
           config::Label{border.label()}}};
    }
  }

  // The customer, if it exists and the node still holds it.
  Customer* admit(uint32_t number, bool dropped) {
    const CustomerId id{number};
    Customer* customer = cell_.find(id);
    if (!customer && dropped) node_.strays.erase(id);
    if (!customer && node_.strays.size() >= kMostStrays) return nullptr;
    if (!customer && !dropped && node_.strays.insert(id).second && cell_.deletes_strays)
      send_deletion(cell_, node_, id);
    if (!customer || !dropped) return customer;
    if (auto link = customer->links.extract(node_.name())) count_bytes(cell_, link.mapped());
    cell_.to_plan.insert(id);
    return nullptr;
  }

  [[nodiscard]] bool has_seat(const Customer& customer, Seat seat, Epoch epoch) const {
    const auto members = customer.record.term ? customer.record.term->resolve(epoch) : std::nullopt;
    if (!members) return false;
    const Process* seated = seat == Seat::gate ? &members->gate : members->host_at(epoch);
    return seated != nullptr && seated->incarnation == node_.process().incarnation;
  }

  // A false claim of a promotion would depose the owner. A gate that is up reports its promotions itself,
  // which spares the leader a signature check for each customer of a failed host.
  [[nodiscard]] bool is_credible(const Customer& customer, const Replica& serving) const {
    const Epoch epoch{serving.epoch()};
    if (epoch == ownership::term_of(epoch)) return true;
    const Process gate = customer.record.term->resolve(epoch)->gate;
    if (cell_.fleet.up(gate) || cell_.fleet.warming(cell_.now())) return false;
    return ownership::verify_promotion(cell_.credentials, gate, customer.id, epoch,
                                       bytes_of(serving.promotion_proof()));
  }

  [[nodiscard]] bool is_entitled(const Customer& customer) const {
    const Incarnation host = node_.process().incarnation;
    return (customer.record.term && customer.record.term->has_host(host)) ||
           std::ranges::any_of(customer.moves,
                               [host](auto& entry) { return entry.second.to.incarnation == host; });
  }

  // A copy that nobody has asked for is kept track of, but says nothing of the customer's size.
  static void forget_figures(Replica& report) {
    report.clear_memory_bytes();
    report.clear_routes();
    report.clear_repeated_routes();
  }

  Link& link_of(Customer& customer) {
    Link& link = customer.links[node_.name()];
    link.process = node_.process();
    const bool is_first_report = !link.replica && !link.gate;
    if (is_first_report && !node_.customers.contains(customer.id)) recharge(customer, cell_.fleet);
    return link;
  }

  // The standby has taken over, so its term is recorded like any that the leader has made.
  void note_failover(Customer& customer, Epoch epoch) {
    std::optional<Term>& term = customer.record.term;
    if (epoch <= customer.active || !term || !term->adopt_standby_term(epoch)) return;
    if (term->members.epoch == ownership::term_of(epoch)) {
      customer.record.planned = true;
      customer.record.proposed_over = epoch;
    }
    ++cell_.totals.gate_failovers;
    cell_.save(customer);
    const Members& parent = *term->find_parent(epoch);
    tell_of_failover(cell_, customer, /*may_wait=*/false);
    customer.untold_failover = {parent.gate, *parent.standby, epoch};
    cell_.to_plan.insert(customer.id);
  }

  void note_epoch(Customer& customer, Epoch epoch) {
    note_failover(customer, epoch);
    const Members* members = customer.record.term ? customer.record.term->find(epoch) : nullptr;
    if (epoch <= customer.active || !members || !members->host_at(epoch)) return;
    customer.active = epoch;
    customer.active_since = cell_.now();
    // A standby may have missed a change, and may be out of our hearing.
    const Gate* at_gate = customer.gate_report(members->gate);
    customer.revision_at_gate =
        std::min(customer.revision_at_gate, Revision{at_gate ? at_gate->assigned_revision() : 0});
    // Every copy is now an epoch behind, through no fault of its own.
    for (auto& [name, link] : customer.links) link.progress_at = cell_.now();
    if (epoch == members->epoch) return;
    customer.promoted_at = cell_.now();
  }

  Cell& cell_;
  Node& node_;
  bool complete_;
};

bool shares_a_term(const Cell& cell, const Node& host, Incarnation other) {
  return std::ranges::any_of(host.customers, [&](CustomerId id) {
    const std::optional<Term>& term = cell.customers.at(id).record.term;
    if (!term || !term->has_host(host.process().incarnation)) return false;
    bool found = false;
    for_each_member(*term, [&](const Process& member) { found |= member.incarnation == other; });
    return found;
  });
}

// The host's count is stored with the total, so that a change of leader neither loses nor repeats any.
void count_divergences(Cell& cell, Node& host, const proto::Report& report) {
  if (report.copies_diverged() <= host.record.copies_diverged) return;
  const uint64_t added = report.copies_diverged() - host.record.copies_diverged;
  cell.totals.copies_diverged += added;
  cell.diverged_at = cell.now();
  host.record.copies_diverged += added;
  cell.save(host);
  const Customer* customer = cell.find(CustomerId{report.last_diverged()});
  cell.log(
      {.kind = "diverged",
       .customer = customer ? customer->name() : "",
       .message = fmt::format("the copy on {} no longer matched its owner, and is made again{}", host.name(),
                              added > 1 ? fmt::format(" (and {} more there)", added - 1) : "")});
}

// A node that still holds a deleted customer may need the others' word in order to take leave of the peers.
void answer_dropped(Cell& cell, const Node& node, const proto::Report& report) {
  if (report.dropped().empty() || !cell.deletes_strays || cell.era.is_gathering ||
      cell.fleet.warming(cell.now()))
    return;
  std::vector<uint32_t> deleted(report.dropped().begin(), report.dropped().end());
  std::erase_if(deleted, [&](uint32_t id) { return cell.customers.contains(CustomerId{id}); });
  if (deleted.empty()) return;
  for (const auto& entry : cell.fleet.nodes()) {
    const std::set<CustomerId>& held = entry.second.strays;
    if (!held.empty()) std::erase_if(deleted, [&](uint32_t id) { return held.contains(CustomerId{id}); });
  }
  proto::FromController message;
  message.mutable_forget()->mutable_customers()->Assign(deleted.begin(), deleted.end());
  send(cell, node.stream, message);
}

}  // namespace

void count_bytes(Cell& cell, Link& link) {
  if (!link.replica) return;
  cell.totals.bytes_copied += link.replica->bytes_copied() - link.bytes_counted;
  link.bytes_counted = link.replica->bytes_copied();
}

void take_report(Cell& cell, Node& node, const proto::Report& report) {
  Intake intake(cell, node, report.complete());
  if (!node.up) cell.replan_customers_of(node);
  cell.fleet.heard(node, report, cell.now(), [&](Incarnation subject) {
    return node.record.role == Role::io || shares_a_term(cell, node, subject);
  });
  count_divergences(cell, node, report);
  node.table_bytes = report.table_bytes();
  node.paths.fast_path_fault = printable(report.fast_path_fault());
  node.table_capacity_bytes = report.table_capacity_bytes();
  if (report.complete()) intake.start_afresh();
  if (node.record.role == Role::io) {
    cell.bypasses.on_stray_frames(node, report.stray_frames());
    for (const Gate& gate : report.gates()) {
      intake.take(gate);
      if (const Customer* customer = cell.find(CustomerId{gate.customer()})) relay_counters(cell, *customer);
    }
    for (const proto::GatePause& pause : report.pauses()) {
      cell.pauses.add({CustomerId{pause.customer()}, pause.for_us() * 1us,
                       cell.now() - std::min<Duration>(pause.ended_ms_ago() * 1ms, 24h)});
    }
    for (const proto::Vtep::MacMoves& moves : report.vtep().mac_moves()) {
      if (Customer* customer = cell.find(CustomerId{moves.customer()}))
        customer->mac_moves.recall(cell.now(), {moves.ms_ago().begin(), moves.ms_ago().end()});
    }
  } else {
    for (const Replica& replica : report.replicas()) intake.take(replica);
    for (const proto::SessionEvents& events : report.session_events()) intake.take(events);
  }
  for (const proto::Figures& figures : report.figures()) intake.take(figures);
  answer_dropped(cell, node, report);
  if (report.complete()) intake.measure_all();
}

void reread_reports(Cell& cell, Customer& customer) {
  for (const auto& [name, link] : customer.links) {
    if (!cell.fleet.up(link.process)) continue;
    Intake intake(cell, *cell.fleet.find(name), /*complete=*/false);
    if (link.replica) intake.take(Replica(*link.replica));
    if (!link.gate) continue;
    Gate gate = *link.gate;
    gate.clear_fault_ms_ago();  // it counts from when the report was written
    intake.take(gate);
  }
  relay_counters(cell, customer);
}

}  // namespace perch::controller
