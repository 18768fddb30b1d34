#include "controller/catalog/eras.h"

#include <spdlog/spdlog.h>

#include "controller/site/dispatch.h"
#include "security/identity.h"

namespace perch::controller {
namespace {

// For nodes that nothing names to find the leader, and to name others.
constexpr Duration kGatherAtLeast = 3s;

// A machine's word begins one era, and moves the counters by this much at most. If the nodes are further
// ahead, the next of them says so.
constexpr uint64_t kMostErasOnOneWord = 8;
constexpr uint32_t kMostIdsOnOneWord = 100'000;

constexpr size_t kMostAwaited = 1024;  // beyond which nodes can name no more

// Of one I/O node. Each may become a record in etcd.
constexpr size_t kMostClaims = 50'000;
constexpr size_t kMaxClaimBytes = 256 << 10;

Process process_of(const config::IoNode& node) {
  return {node.name, Incarnation{node.incarnation}, {node.address, node.port}};
}

// The status puts the name into a command.
bool can_be_fenced(const Process& process) {
  return security::is_name(process.node) && process.incarnation != Incarnation{};
}

// Until then the I/O node may hold VNIs that the stored config gives to others, or to nobody.
bool runs_stored_config(const Cell& cell, const Node& gate) {
  return gate.strays.empty() && std::ranges::all_of(cell.customers, [&](const auto& entry) {
           const Customer& customer = entry.second;
           if (!customer.in_any_term(gate.process())) return true;
           // A gate that has dropped the customer ignores its old terms, and so reports nothing of it.
           const proto::GateReport* report = customer.gate_report(gate.process());
           return !report || (!customer.deleted && !report->keeps_removed_circuit() &&
                              Revision{report->assigned_revision()} >= cell.revision_of(customer));
         });
}

}  // namespace

Eras::Eras(Cell& cell, Catalog& catalog, uint64_t generation, Incarnation self, const Stored& stored)
    : cell_(cell),
      catalog_(catalog),
      generation_(generation),
      was_blank_(cell.is_blank()),
      gathering_since_(cell.fleet.listening_time(cell.now())) {
  cell_.deletes_strays = !was_blank_;
  for (const auto& [name, node] : cell.fleet.nodes()) {
    if (node.record.role == Role::io && !was_blank_) stored_gates_.insert(node.process().incarnation);
  }
  if (const uint64_t era = generation / kGenerationsPerEra; era > cell.era.number) {
    begin(era, self);
  } else if (stored.history_lost) {
    end_on_word_of_operator(era);
  }
}

// ---- Ending one era, and beginning the next

void Eras::end(uint64_t latest_era) {
  const uint64_t next = std::max(latest_era, cell_.era.number) + 1;
  if (next > kLastEra) return;
  spdlog::warn("event=etcd_history_lost next_era={}", next);
  cell_.save_era();
  cell_.ledger.resign({.generation = next * kGenerationsPerEra});
}

void Eras::end_on_word_of_operator(uint64_t latest_era) {
  if (cell_.ledger.is_resigning()) return;
  cell_.era.witnesses.clear();
  end(latest_era);
}

void Eras::end_on_word_of(const Process& node, uint64_t latest_era, CustomerId last_id) {
  if (cell_.ledger.is_resigning()) return;
  if (!cell_.era.witnesses.insert(node.endpoint.address).second) {
    if (doubted_.insert(node.endpoint.address).second)
      spdlog::warn("event=unknown_numbers node={} cause=\"its word has begun an era already\"", node.node);
    return;
  }
  const CustomerId most{raw(catalog_.last_id()) + kMostIdsOnOneWord};
  catalog_.skip_to(catalog_.revision(), std::min({last_id, most, kMaxCustomerId}));
  end(std::min(latest_era, cell_.era.number + kMostErasOnOneWord - 1));
}

void Eras::begin(uint64_t era, Incarnation self) {
  EraRecord& record = cell_.era;
  catalog_.skip_to(Revision{era * kRevisionsPerEra}, id_after_eras(catalog_.last_id(), era - record.number));
  record.number = era;
  record.id = raw(self) + static_cast<uint64_t>(cell_.now().time_since_epoch() / 1ns);
  record.last_earlier_id = catalog_.last_id();
  record.is_gathering = true;
  record.accounted_for.clear();
  record.named_by_witnesses = 0;
  // One that was fenced is awaited too, as it may have been started again since.
  for (auto& [name, node] : cell_.fleet.nodes()) {
    if (node.record.role == Role::io) record.await(node.process());
    node.record.is_outdated = true;
    cell_.save(node);
  }
  cell_.save_era();
  cell_.ledger.erase(keys::kHistoryLost);
  is_committed_ = false;
  cell_.ledger.then([this](Outcome outcome) { is_committed_ = outcome == Outcome::committed; });
  cell_.log({.kind = "era",
             .message = fmt::format("etcd has lost writes; the config goes on from revision {}",
                                    raw(catalog_.revision()))});
}

// ---- Noticing a loss

void Eras::check(const proto::Hello& hello) {
  const uint64_t era = hello.generation() / kGenerationsPerEra;
  if (hello.generation() > generation_ || (era == cell_.era.number && hello.era_id() != cell_.era.id))
    end_on_word_of(ownership::from_proto(hello.process()), era);
}

void Eras::end_for_backup(Revision based_on) { end_on_word_of_operator(raw(based_on) / kRevisionsPerEra); }

void Eras::check(const Node& node, const proto::Report& report) {
  CustomerId last_id{};
  Revision latest{};
  bool holds_customers = false;
  const auto check_entry = [&](const auto& entry) {
    const CustomerId id{entry.customer()};
    const Revision revision{entry.assigned_revision()};
    holds_customers |= revision != Revision{};
    if (!is_unknown(id, revision, Epoch{entry.term_epoch()})) return;
    last_id = std::max(last_id, id);
    latest = std::max(latest, revision);
  };
  std::ranges::for_each(report.replicas(), check_entry);
  std::ranges::for_each(report.gates(), check_entry);
  if (holds_customers && cell_.is_blank() && !std::exchange(cell_.era.has_lost_customers, true))
    cell_.save_era();
  if (latest != Revision{}) end_on_word_of(node.process(), raw(latest) / kRevisionsPerEra, last_id);
  if (report.complete()) take_terms(node, report);
}

bool Eras::is_unknown(CustomerId id, Revision revision, Epoch term) const {
  if (revision == Revision{} || id > kMaxCustomerId) return false;  // the node holds nothing
  const Customer* customer = cell_.find(id);
  const bool is_new_term = customer && term >= cell_.era.first_epoch_of(id) &&
                           (!customer->latest() || term > customer->latest()->epoch);
  return id > catalog_.last_id() || is_new_term || revision > catalog_.revision();
}

// ---- Gathering what was lost

// Only an I/O node's word is taken for a term. A host's can make us wait for one, and no more.
void Eras::take_terms(const Node& node, const proto::Report& report) {
  EraRecord& era = cell_.era;
  const size_t awaited = era.awaited_gates.size();
  const bool is_doubted = !cell_.is_blank() && era.witnesses.contains(node.process().endpoint.address);
  // A witness may have invented the loss, and the operator has to fence each gate that it invents. An honest
  // one names all in its first report, so one is taken for each witness, and one round of fences ends the
  // wait.
  const bool has_had_its_say = era.named_by_witnesses >= era.witnesses.size();
  bool has_named = false;
  const auto await_named = [&](const Process& gate) {
    if (!era.is_gathering || era.awaited_gates.size() >= kMostAwaited || !can_be_fenced(gate)) return;
    // The era has awaited whichever it knows, so another process of such a node must not count.
    const Node* known = cell_.fleet.find(gate.node);
    const bool is_known =
        known && known->record.role == Role::io && known->process().endpoint == gate.endpoint;
    if (is_doubted && (is_known || has_had_its_say)) return;
    has_named |= era.await(gate);
  };
  for (const proto::Process& gate : report.io_nodes()) await_named(ownership::from_proto(gate));
  if (node.record.role == Role::io && era.is_gathering) era.await(node.process());
  if (node.record.role == Role::io && era.is_gathering) {
    if (report.running_for_s() * 1s >= config::kLongestHold) old_gates_.insert(node.process().incarnation);
    if (!cell_.is_blank()) doubt_if_new(node);
  }
  for (const proto::GateReport& gate : report.gates()) {
    if (!gate.has_term() || node.record.role != Role::io) continue;
    const CustomerId id{gate.customer()};
    Term term = ownership::from_proto(gate.term());
    // On a blank site, the term's customer may yet come back by a restore.
    if (!cell_.is_blank() && term.members.epoch >= era.first_epoch_of(id)) continue;
    term.for_each_term([&](const Members& members) { members.for_each_io_node(await_named); });
    if (Term& known = cell_.reported_terms[id]; term.members.epoch > known.members.epoch)
      known = std::move(term);
  }
  if (is_doubted && has_named) ++era.named_by_witnesses;
  if (era.awaited_gates.size() != awaited) cell_.save_era();
  if (node.record.role == Role::io && era.is_gathering) take_claims(node, report);
  if (cell_.is_blank()) return;
  restore_terms();
  restore_claims();
}

// An earlier process in its place may have served customers that only the lost writes knew.
void Eras::doubt_if_new(const Node& gate) {
  const Incarnation process = gate.process().incarnation;
  if (!old_gates_.contains(process) && stored_gates_.insert(process).second)
    catalog_.vacated().hold_unknown();
}

void Eras::compare_gates_with(const config::Backup& backup) {
  for (const config::IoNode& listed : backup.io_nodes) stored_gates_.insert(Incarnation{listed.incarnation});
  for (const auto& [name, node] : cell_.fleet.nodes()) {
    if (node.record.role == Role::io) doubt_if_new(node);
  }
}

void Eras::take_claims(const Node& gate, const proto::Report& report) {
  std::vector<config::Hold>& claims = claims_[gate.name()] = {};
  for (const std::string& archived : report.claims()) {
    if (claims.size() == kMostClaims) return;
    auto claim =
        archived.size() <= kMaxClaimBytes ? load_tagged<config::Hold>(bytes_of(archived)) : std::nullopt;
    if (claim && security::is_name(claim->name)) claims.push_back(*std::move(claim));
  }
}

void Eras::restore_claims() {
  if (claims_.empty()) return;
  const LongStep step(cell_.ledger);
  for (auto& [gate, claims] : std::exchange(claims_, {})) {
    for (const config::Hold& claim : claims) {
      if (claim.id > 0 && claim.id <= raw(catalog_.last_id())) catalog_.vacated().hold_lost(claim);
    }
  }
  catalog_.vacated().hold_back_heirs();
}

void Eras::restore_terms() {
  for (auto& [id, term] : std::exchange(cell_.reported_terms, {})) {
    Customer* customer = cell_.find(id);
    if (!customer || customer->deleted || term.members.epoch >= cell_.era.first_epoch_of(id) ||
        (customer->latest() && customer->latest()->epoch >= term.members.epoch))
      continue;
    customer->record.term = std::move(term);
    customer->record.planned = false;
    customer->moves.clear();
    cell_.save(*customer);
    cell_.to_plan.insert(id);
  }
}

void Eras::delete_strays() {
  cell_.deletes_strays = true;
  for (auto& [name, node] : cell_.fleet.nodes()) {
    std::erase_if(node.strays, [this](CustomerId id) { return cell_.find(id) != nullptr; });
    for (const CustomerId id : node.strays) send_deletion(cell_, node, id);
  }
}

void Eras::tick() {
  EraRecord& era = cell_.era;
  if (!era.is_gathering || !cell_.deletes_strays) return;
  // After a restore, the nodes must also have had time to report the customers that it brought.
  if (cell_.fleet.listening_time(cell_.now()) < gathering_since_ + kGatherAtLeast) return;
  bool has_changed = false;
  for (const Process& gate : std::vector(era.awaited_gates)) {
    const Node* node = reporting_at(cell_.fleet, gate);
    if (node && runs_stored_config(cell_, *node)) has_changed |= era.account_for(gate.incarnation);
  }
  if (era.awaited_gates.empty()) {
    era.is_gathering = false;
    era.accounted_for.clear();
    has_changed = true;
    for (const auto& [id, customer] : cell_.customers) cell_.to_plan.insert(id);
  }
  if (has_changed) cell_.save_era();
}

void Eras::poll() {
  if (cell_.is_blank() || !cell_.era.is_gathering) gathering_since_ = cell_.fleet.listening_time(cell_.now());
  if (cell_.is_blank()) return;
  if (std::exchange(cell_.era.has_lost_customers, false)) cell_.save_era();
  if (std::exchange(was_blank_, false)) {
    restore_terms();
    restore_claims();
    cell_.ledger.then([this](Outcome outcome) {
      if (outcome == Outcome::committed) delete_strays();
    });
  }
}

bool hears_no_awaited_gate(const Cell& cell) {
  const auto is_reporting = [&](const Process& gate) { return reporting_at(cell.fleet, gate) != nullptr; };
  const EraRecord& era = cell.era;
  return !era.awaited_gates.empty() && era.accounted_for.empty() &&
         std::ranges::none_of(era.awaited_gates, is_reporting);
}

bool may_run_unheard(const Customer& customer, const Cell& cell) {
  const auto is_reporting = [&](const Process& gate) { return reporting_at(cell.fleet, gate) != nullptr; };
  return cell.era.is_gathering && !customer.latest() && customer.id <= cell.era.last_earlier_id &&
         !std::ranges::all_of(cell.era.awaited_gates, is_reporting);
}

const Node* reporting_at(const Fleet& fleet, const Process& process) {
  const Node* node = fleet.find(process.node);
  return node && node->process().endpoint == process.endpoint && fleet.up(node->process()) ? node : nullptr;
}

// ---- Backups

std::vector<config::IoNode> io_nodes_for_backup(const EraRecord& era,
                                                const std::map<std::string, NodeRecord>& nodes) {
  std::vector<Process> processes = era.awaited_gates;
  for (const auto& [name, node] : nodes) {
    if (node.role == Role::io && !era.awaits(node.process.incarnation)) processes.push_back(node.process);
  }
  std::vector<config::IoNode> listed;
  for (const Process& process : processes) {
    if (can_be_fenced(process))
      listed.push_back(
          {process.node, raw(process.incarnation), process.endpoint.address, process.endpoint.port});
  }
  return listed;
}

bool has_valid_io_nodes(const config::Backup& backup) {
  return backup.io_nodes.size() <= 8 * kMostAwaited &&
         std::ranges::all_of(backup.io_nodes, can_be_fenced, process_of);
}

void note_restore(Cell& cell, const config::Document& backup, CustomerId last_id) {
  EraRecord& era = cell.era;
  // Since a backup of this era was taken, no node has been forgotten but by the operator's wish.
  if (backup.based_on.value_or(0) / kRevisionsPerEra >= era.number && !cell.is_blank()) return;
  if (cell.is_blank()) era.last_earlier_id = last_id;
  for (const config::IoNode& listed : backup.backup->io_nodes) {
    const Process gate = process_of(listed);
    const Node* known = cell.fleet.find(gate.node);
    // The era has awaited whichever it knows.
    if (!known || known->process().endpoint != gate.endpoint) era.await(gate);
  }
  cell.save_era();
}

}  // namespace perch::controller
