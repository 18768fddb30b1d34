#include "controller/catalog/eras.h"

#include <spdlog/spdlog.h>

#include "controller/site/dispatch.h"

namespace perch::controller {

Eras::Eras(Cell& cell, Catalog& catalog, uint64_t generation, const Stored& stored)
    : cell_(cell), catalog_(catalog), generation_(generation), was_blank_(cell.is_blank()) {
  if (const uint64_t era = generation / kGenerationsPerEra; era > cell.era.number) {
    begin(era);
  } else if (stored.history_lost) {
    end(era);
  }
}

void Eras::end(uint64_t latest_era) {
  const uint64_t next = std::max(latest_era, cell_.era.number) + 1;
  if (next > kLastEra || cell_.ledger.is_resigning()) return;
  spdlog::warn("event=etcd_history_lost next_era={}", next);
  cell_.ledger.resign({.generation = next * kGenerationsPerEra});
}

void Eras::begin(uint64_t era) {
  catalog_.skip_to(Revision{era * kRevisionsPerEra},
                   id_after_eras(catalog_.last_id(), era - cell_.era.number));
  cell_.era = {.number = era, .last_earlier_id = catalog_.last_id()};
  for (const auto& [name, node] : cell_.fleet.nodes()) {
    if (node.record.role == Role::io) cell_.era.awaited_gates.push_back(node.process());
  }
  cell_.ledger.put(keys::kEra, cell_.era);
  cell_.ledger.erase(keys::kHistoryLost);
  cell_.log({.kind = "era",
             .message = fmt::format("etcd has lost writes; the config goes on from revision {}",
                                    raw(catalog_.revision()))});
}

void Eras::check(const proto::Hello& hello) {
  if (hello.generation() > generation_) end(hello.generation() / kGenerationsPerEra);
}

void Eras::check_backup(Revision based_on) {
  if (based_on > catalog_.revision()) end(raw(based_on) / kRevisionsPerEra);
}

void Eras::check(const Node& node, const proto::Report& report) {
  for (const proto::ReplicaReport& replica : report.replicas())
    check_customer(CustomerId{replica.customer()}, Revision{replica.assigned_revision()},
                   Epoch{replica.term_epoch()});
  for (const proto::GateReport& gate : report.gates()) {
    const CustomerId id{gate.customer()};
    check_customer(id, Revision{gate.assigned_revision()}, Epoch{gate.term_epoch()});
    if (gate.has_term() && node.record.role == Role::io)
      take_term(node, id, ownership::from_proto(gate.term()));
  }
}

void Eras::check_customer(CustomerId id, Revision revision, Epoch term) {
  if (revision == Revision{} || id > kMaxCustomerId) return;  // the node holds nothing
  const bool is_new_id = id > catalog_.last_id();
  if (is_new_id) catalog_.skip_to(catalog_.revision(), id);
  const Customer* customer = cell_.find(id);
  const bool is_new_term = customer && term >= cell_.era.first_epoch_of(id) &&
                           (!customer->latest() || term > customer->latest()->epoch);
  if (is_new_id || is_new_term || revision > catalog_.revision()) end(raw(revision) / kRevisionsPerEra);
}

// A term of an earlier era. Its customer may yet come back by a restore.
void Eras::take_term(const Node& gate, CustomerId id, Term term) {
  if (term.members.epoch >= cell_.era.first_epoch_of(id)) return;
  std::vector<Process>& awaited = cell_.era.awaited_gates;
  if (cell_.is_blank() && std::ranges::count(awaited, gate.process()) == 0) awaited.push_back(gate.process());
  if (Term& known = cell_.reported_terms[id]; term.members.epoch > known.members.epoch)
    known = std::move(term);
  if (cell_.find(id)) restore_terms();
}

void Eras::restore_terms() {
  for (auto& [id, term] : std::exchange(cell_.reported_terms, {})) {
    Customer* customer = cell_.find(id);
    if (!customer || customer->deleted ||
        (customer->latest() && customer->latest()->epoch >= term.members.epoch))
      continue;
    customer->record.term = std::move(term);
    customer->record.planned = false;
    customer->moves.clear();
    cell_.save(*customer);
    cell_.to_plan.insert(id);
  }
}

void Eras::poll() {
  if (cell_.is_blank()) return;
  restore_terms();
  if (std::exchange(was_blank_, false)) {
    for (auto& [name, node] : cell_.fleet.nodes()) {
      std::erase_if(node.strays, [this](CustomerId id) { return cell_.find(id) != nullptr; });
      for (const CustomerId id : node.strays) send_deletion(cell_, node, id);
    }
  }
  // A customer that the config lacks must leave its gate before another can be given its VNIs.
  const auto has_settled = [this](const Process& gate) {
    return cell_.fleet.proven_gone(gate) ||
           (cell_.fleet.up(gate) && cell_.fleet.running(gate)->strays.empty());
  };
  if (std::erase_if(cell_.era.awaited_gates, has_settled) > 0) cell_.ledger.put(keys::kEra, cell_.era);
}

}  // namespace perch::controller
