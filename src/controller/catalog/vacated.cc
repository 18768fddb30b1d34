#include "controller/catalog/vacated.h"

#include "config/circuit_key_text.h"
#include "config/internet.h"
#include "controller/catalog/circuit_overlap.h"
#include "controller/catalog/claims.h"

namespace perch::controller {
namespace {

using config::kLongestHold;
using config::kStaleRouteLifetime;

// Each is a record in etcd. A backup that is older than so many deletions is of little use.
constexpr size_t kMaxRetiredLabels = 10'000;

std::vector<config::SharedTarget> targets_given_up(const config::Customer& before,
                                                   const config::Customer* next) {
  std::vector<config::SharedTarget> targets = config::targets_used_by(before);
  if (!next) return targets;
  const std::vector<config::SharedTarget> kept = config::targets_used_by(*next);
  std::erase_if(targets, [&](const config::SharedTarget& use) {
    return std::ranges::binary_search(kept, use.target, {}, &config::SharedTarget::target);
  });
  return targets;
}

config::Tenure& tenure_of(VacatedRecord& record, const std::string& tenant) {
  const auto found = std::ranges::find(record.tenures, tenant, &config::Tenure::tenant);
  return found != record.tenures.end() ? *found : record.tenures.emplace_back(config::Tenure{tenant});
}

template <class T>
void add_missing(std::vector<T>& list, const std::vector<T>& more) {
  for (const T& each : more) {
    if (std::ranges::count(list, each) == 0) list.push_back(each);
  }
}

void hold(VacatedRecord& record, const config::Customer& customer,
          const std::vector<config::SharedTarget>& targets, const config::Tenure& internet) {
  record.customer = customer.name;
  record.tenant = customer.tenant;
  for (const config::SharedTarget& use : targets) {
    const auto is_it = [&](const config::SharedTarget& earlier) { return earlier.target == use.target; };
    std::erase_if(record.targets, is_it);
    record.targets.push_back(use);
  }
  if (internet.empty()) return;
  config::Tenure& tenure = tenure_of(record, internet.tenant);
  add_missing(tenure.public_prefixes, internet.public_prefixes);
  add_missing(tenure.internet_targets, internet.internet_targets);
}

// Returns whether it had any.
bool free_public_prefixes(VacatedRecord& record) {
  bool had_any = false;
  for (config::Tenure& tenure : record.tenures) had_any |= !std::exchange(tenure.public_prefixes, {}).empty();
  std::erase_if(record.tenures, std::mem_fn(&config::Tenure::empty));
  return had_any;
}

void note_mac(Cell& cell, const VacatedRecord& record) {
  if (!record.mac) return;
  Epoch& sequence = cell.vacated_macs[*record.mac];
  sequence = std::max(sequence, record.mac_sequence);
}

bool has_only_counts(const VacatedRecord& record) {
  return record.is_retired && record.label == config::Label{} && record.tenures.empty();
}

bool is_return_of(const VacatedRecord& deleted, const config::Customer& customer) {
  return deleted.customer == customer.name && deleted.tenant_or_name() == customer.tenant_or_name() &&
         deleted.address == customer.identity.address && deleted.label == customer.identity.label;
}

}  // namespace

std::vector<config::Tenure> all_tenures_of(const VacatedRecord& record) {
  std::vector<config::Tenure> tenures = record.tenures;
  if (!record.targets.empty()) tenures.push_back({record.tenant_or_name(), record.targets});
  return tenures;
}

Vacated::Vacated(Cell& cell, std::map<CustomerId, VacatedRecord> records) : cell_(cell) {
  for (auto& [id, record] : records) add(id, std::move(record));
}

void Vacated::add(CustomerId id, VacatedRecord record) {
  if (RetiredTargets::is_key(id)) return retired_targets_.load(id, std::move(record));
  if (record.address && record.label) labels_[{record.address, record.label}].insert(id);
  note_mac(cell_, record);
  if (record.is_retired) {
    retired_by_age_.emplace(record.revision, id);
    retired_[id] = std::move(record);
  } else {
    records_[id] = std::move(record);
    add_to_indexes(id);
  }
}

// A record may since have lost the key, so the caller checks it.
template <class Key>
std::map<CustomerId, const VacatedRecord*> Vacated::find(const Index<Key>& index, const Key& key) const {
  std::map<CustomerId, const VacatedRecord*> found;
  for (auto entry = index.lower_bound({key, CustomerId{}}); entry != index.end() && entry->first == key;
       ++entry) {
    if (const auto record = records_.find(entry->second); record != records_.end())
      found[record->first] = &record->second;
  }
  return found;
}

void Vacated::add_to_indexes(CustomerId id) {
  const VacatedRecord& record = records_.at(id);
  by_address_.emplace(record.address, id);
  by_name_.emplace(record.customer, id);
  for (const Vni vni : record.vnis) by_circuit_.emplace(nesting_order(vni), id);
}

void Vacated::note(const Customer& customer, const config::Customer* next, const config::Site* next_site,
                   Revision revision) {
  // One that is older than the era may have run by a term that no node remembers.
  if (!customer.record.term && !cell_.era.is_gathering && customer.id > cell_.era.last_earlier_id) return;
  std::set<Vni> vnis;
  for (const config::Circuit& circuit : customer.config().circuits) {
    if (!next || std::ranges::count(next->circuits, circuit.vni, &config::Circuit::vni) == 0)
      vnis.insert(circuit.vni);
  }
  const std::vector<config::SharedTarget> targets = targets_given_up(customer.config(), next);
  const config::Tenure internet = internet_given_up({&customer.config(), next}, cell_.site.get(), next_site);
  if (next && vnis.empty() && targets.empty() && internet.empty()) return;

  VacatedRecord& record = records_[customer.id];
  // One that may have been held back from these targets must not take them back at once.
  const bool may_be_held = !customer.record.term;
  const bool holds_undated = record.revision == Revision{} && !all_tenures_of(record).empty();
  record.revision = may_be_held || holds_undated ? Revision{} : revision;
  record.vnis.merge(vnis);
  hold(record, customer.config(), targets, internet);
  let_go_at_.erase(customer.id);
  if (!next) {
    record.address = customer.config().identity.address;
    record.label = customer.config().identity.label;
    labels_[{record.address, record.label}].insert(customer.id);
    if (customer.latest() && cell_.site && cell_.site->evpn) {
      record.mac = customer.config().identity.mac;
      record.mac_sequence =
          std::max(customer.latest()->end(), ownership::next_term(customer.mac_moves.floor()));
      note_mac(cell_, record);
    }
    Dismissal& dismissal = dismissals_[customer.id] = {cell_.now()};
    if (const std::optional<Term>& term = customer.record.term) {
      term->for_each_term([&](const Members& members) {
        members.for_each_host([&](const Process& host) { dismissal.hosts.push_back(host); });
      });
    }
  }
  const auto add_gate = [&](const Process& gate) {
    if (std::ranges::count(record.gates, gate) == 0) record.gates.push_back(gate);
  };
  if (const std::optional<Term>& term = customer.record.term)
    term->for_each_term([&](const Members& members) { members.for_each_io_node(add_gate); });
  add_to_indexes(customer.id);
  cell_.ledger.put(keys::vacated(customer.id), record);
}

void Vacated::store(CustomerId id, const LastCountsRecord& counts) {
  auto& records = retired_.contains(id) ? retired_ : records_;
  const auto found = records.find(id);
  if (found == records.end()) return;
  if (counts.empty() && has_only_counts(found->second)) return forget_retired(id);
  found->second.last_counts = counts;
  cell_.ledger.put(keys::vacated(id), found->second);
}

Result<> Vacated::check(const config::Customer& customer, CustomerId id) const {
  const auto holds = [&](CustomerId former) {
    const auto record = records_.find(former);
    if (former == id || record == records_.end() || record->second.gates.empty()) return false;
    return !is_return_of(record->second, customer) || !have_hosts_let_go(former, record->second);
  };
  const auto held = [&](CustomerId former, const std::string& what) {
    const VacatedRecord& record = records_.at(former);
    return fail("{} was customer {}'s, and {} has not yet confirmed letting it go", what, record.customer,
                record.gates.front().node);
  };
  for (const auto& [former, record] : find(by_address_, customer.identity.address)) {
    if (holds(former) && record->address == customer.identity.address)
      return held(former, to_string(*record->address));
  }
  for (const config::Circuit& circuit : customer.circuits) {
    for (const auto& [first, last] : overlapping(circuit.vni)) {
      for (auto each = by_circuit_.lower_bound({first, {}}); each != by_circuit_.end() && each->first <= last;
           ++each) {
        if (holds(each->second)) return held(each->second, config::describe(from_nesting_order(each->first)));
      }
    }
  }
  return Ok{};
}

Result<> Vacated::check_address(const CustomerEdit& edit) const {
  const auto has_partners = [](const config::Customer* customer) {
    return customer != nullptr && (!customer->vpn.shared_targets.empty() || customer->vpn.extranet_targets);
  };
  if (!has_partners(edit.after) || has_partners(edit.before)) return Ok{};
  const std::optional<Ipv4Address>& address = edit.after->identity.address;
  for (const auto& [former, record] : find(by_address_, address)) {
    // Its targets are held for just as long.
    if (record->address != address || record->targets.empty() ||
        record->tenant_or_name() == edit.after->tenant_or_name())
      continue;
    return fail(
        "{} was customer {}'s, whose VPN takes packets from there until {} s after its sandbox has let it "
        "go; a customer with partners must wait for that, or have another identity.address",
        *address, record->customer, kStaleRouteLifetime.count());
  }
  return Ok{};
}

TargetUsers Vacated::former_users(Revision since) const {
  TargetUsers former;
  for (const auto& [id, record] : records_) {
    if (record.revision < since && record.revision != Revision{}) continue;
    for (const config::Tenure& tenure : all_tenures_of(record))
      former.add(record.customer, tenure.tenant, tenure.targets);
  }
  return former;
}

InternetHolds Vacated::internet_holds() const {
  InternetHolds holds;
  for (const auto& [id, record] : records_) {
    for (const config::Tenure& tenure : record.tenures) holds.add(record.customer, tenure);
  }
  return holds;
}

bool Vacated::may_be_held_back(const Customer& customer) const {
  return !customer.deleted && (!customer.record.term || cell_.predates_era(customer));
}

void Vacated::hold_back_heirs() {
  if (records_.empty()) return;
  for (const auto& [id, customer] : cell_.customers) {
    if (may_be_held_back(customer)) heirs_.insert(id);
  }
  review_heirs();
}

void Vacated::review_heirs() {
  if (heirs_.empty()) return;
  const LongStep step(cell_.ledger);
  const TargetUsers former = former_users();
  const InternetHolds internet = internet_holds();
  const auto obstacle_to = [&](const Customer& heir) -> std::string {
    if (const auto free = check(heir.config(), heir.id); !free) return free.error().message;
    if (const auto problem = check_label(heir.config(), /*returns=*/true)) return problem->message;
    if (heir.record.term) return "";
    const std::array edits{CustomerEdit{nullptr, &heir.config()}};
    if (const auto free = check_address(edits.front()); !free) return free.error().message;
    if (const auto problem = internet.check(edits.front())) return problem->message;
    auto conflict = former.check_as_former(edits);
    // It ran with these targets beside all that had been given up until then.
    if (conflict && heir.id > cell_.era.last_earlier_id &&
        returns_at_once(heir.config(), heir.stored->revision))
      conflict = former_users(heir.stored->revision).check_as_former(edits);
    if (conflict) return conflict->problem.message;
    return heir.id <= cell_.era.last_earlier_id ? "" : doubt_about_label(heir);
  };
  std::erase_if(heirs_, [&](CustomerId id) {
    Customer* heir = cell_.find(id);
    if (!heir) return true;
    cell_.to_plan.insert(id);
    return (heir->held_back = may_be_held_back(*heir) ? obstacle_to(*heir) : "").empty();
  });
}

bool Vacated::takes_only_its_own(const Customer& customer, const config::Customer& next) const {
  const auto own = records_.find(customer.id);
  return own != records_.end() && own->second.revision != Revision{} &&
         std::ranges::all_of(
             targets_given_up(next, &customer.config()), [&](const config::SharedTarget& use) {
               return std::ranges::count(own->second.targets, use.target, &config::SharedTarget::target) > 0;
             });
}

bool Vacated::returns_at_once(const config::Customer& customer, Revision created) const {
  const auto namesakes = find(by_name_, customer.name);
  const auto own = std::ranges::find_if(namesakes, [&](const auto& entry) {
    const VacatedRecord& record = *entry.second;
    return record.revision != Revision{} && raw(record.revision) + 1 == raw(created) && record.address &&
           record.customer == customer.name;
  });
  return own != namesakes.end() &&
         std::ranges::all_of(config::targets_used_by(customer), [&](const config::SharedTarget& use) {
           return std::ranges::count(own->second->targets, use.target, &config::SharedTarget::target) > 0;
         });
}

std::vector<config::Hold> holds_for_backup(const std::map<CustomerId, VacatedRecord>& records) {
  std::vector<config::Hold> holds;
  if (records.contains(Vacated::kUnknown)) holds.push_back({raw(Vacated::kUnknown), "unknown"});
  for (auto it = records.rbegin(); it != records.rend(); ++it) {
    const auto& [id, record] = *it;
    if (RetiredTargets::is_key(id)) holds.push_back(RetiredTargets::for_backup(id, record));
    if (id == Vacated::kUnknown || has_only_counts(record) ||
        (!record.label && all_tenures_of(record).empty()))
      continue;
    holds.push_back({raw(id), record.customer, record.address, record.label, record.targets, record.tenant,
                     record.is_retired, record.tenures});
  }
  return holds;
}

std::map<CustomerId, VacatedRecord> Vacated::stored_records() const {
  std::map<CustomerId, VacatedRecord> all = retired_;
  all.insert(records_.begin(), records_.end());
  all.insert(retired_targets_.records().begin(), retired_targets_.records().end());
  return all;
}

// Nobody knows how much of their time has passed, so it starts again.
void Vacated::restore(const std::vector<config::Hold>& holds) {
  for (const config::Hold& hold : holds) {
    const CustomerId id{hold.id};
    if (id == kUnknown) {
      hold_unknown();
      continue;
    }
    if (hold.retired && !hold.label) {
      retired_targets_.add(id, hold.name, hold.tenures);
      continue;
    }
    if (records_.contains(id) || retired_.contains(id)) continue;
    VacatedRecord record{.customer = hold.name,
                         .address = hold.address,
                         .targets = hold.targets,
                         .label = hold.label,
                         .tenant = hold.tenant,
                         .is_retired = hold.retired && hold.address && hold.label,
                         .tenures = hold.tenures};
    cell_.ledger.put(keys::vacated(id), record);
    add(id, std::move(record));
  }
}

// Its time starts when the era has gathered, since the gates may be serving it until then.
void Vacated::hold_lost(const config::Hold& claim) {
  const CustomerId id{claim.id};
  const Customer* customer = cell_.find(id);
  if ((customer && !customer->deleted) || !claim.address || !claim.label || retired_.contains(id)) return;
  VacatedRecord& record = records_[id];
  record.revision = {};
  if (!record.label) {
    record.customer = claim.name;
    record.tenant = claim.tenant;
    record.address = claim.address;
    record.label = claim.label;
    labels_[{record.address, record.label}].insert(id);
  }
  let_go_at_.erase(id);
  add_to_indexes(id);
  cell_.ledger.put(keys::vacated(id), record);
}

void Vacated::hold_unknown() {
  let_go_at_.erase(kUnknown);
  cell_.ledger.put(keys::vacated(kUnknown), records_[kUnknown] = {.label = config::Label{}});
  hold_back_heirs();
}

// A label whose last holder is known has passed check_label().
std::string Vacated::doubt_about_label(const Customer& customer) const {
  const config::Identity& identity = customer.config().identity;
  if (!holds_unknown() || identity.label == own_label(customer.id, *cell_.site) ||
      labels_.contains({identity.address, identity.label}))
    return "";
  return fmt::format(
      "label {} at {} may have been another customer's in the writes that etcd has lost, and an I/O node "
      "that would know "
      "has ended; it is free {} s after all I/O nodes have reported or are fenced",
      raw(*identity.label), *identity.address, kLongestHold.count());
}

const Process* Vacated::awaited_gate() const {
  for (const auto& [id, record] : records_) {
    if (!record.gates.empty()) return &record.gates.front();
  }
  return nullptr;
}

std::set<CustomerId> Vacated::holders_of(Ipv4Address address, config::Label label) const {
  std::set<CustomerId> holders;
  for (const config::Label each : {label, config::public_label(label)}) {
    if (const auto found = labels_.find({address, each}); found != labels_.end())
      holders.insert(found->second.begin(), found->second.end());
  }
  return holders;
}

std::optional<config::Problem> Vacated::check_label(const config::Customer& customer, bool returns) const {
  const config::Label label = customer.identity.label.value();
  for (const CustomerId id : holders_of(customer.identity.address.value(), label)) {
    const VacatedRecord& record = (retired_.contains(id) ? retired_ : records_).at(id);
    if (record.tenant_or_name() == customer.tenant_or_name() || (returns && record.is_retired)) continue;
    const std::string why_not = returns ? fmt::format(
                                              "whose packets may still be sent there; wait until {} s after "
                                              "that customer's sandbox has let it go",
                                              kLongestHold.count())
                                        : "and goes to no other tenant, who could get that customer's "
                                          "packets; give another label, or none";
    return config::Problem{"identity.label", fmt::format("{} at {} was customer {}'s, {}", raw(label),
                                                         *record.address, record.customer, why_not)};
  }
  return std::nullopt;
}

void Vacated::retire(CustomerId id, VacatedRecord record) {
  for (const CustomerId earlier : std::set(labels_.at({record.address, record.label}))) {
    if (retired_.contains(earlier)) keep_only_counts(earlier);
  }
  record.is_retired = true;
  cell_.ledger.put(keys::vacated(id), record);
  add(id, std::move(record));
  if (retired_.size() > kMaxRetiredLabels) forget_retired(retired_by_age_.begin()->second);
}

void Vacated::keep_only_counts(CustomerId id) {
  const VacatedRecord former = retired_.at(id);
  forget_retired(id);
  if (!former.last_counts.empty()) keep_counts(id, former.customer, former.revision, former.last_counts);
}

// They stay under a label that nobody can have.
void Vacated::keep_counts(CustomerId id, const std::string& customer, Revision revision,
                          const LastCountsRecord& counts) {
  VacatedRecord record{.customer = customer,
                       .revision = revision,
                       .address = Ipv4Address{},
                       .label = config::Label{},
                       .is_retired = true,
                       .last_counts = counts};
  cell_.ledger.put(keys::vacated(id), record);
  add(id, std::move(record));
}

void Vacated::forget_retired(CustomerId id) {
  const VacatedRecord record = std::move(retired_.extract(id).mapped());
  retired_by_age_.erase({record.revision, id});
  const auto holders = labels_.find({record.address, record.label});
  holders->second.erase(id);
  if (holders->second.empty()) labels_.erase(holders);
  if (record.mac && cell_.vacated_macs[*record.mac] <= record.mac_sequence)
    cell_.vacated_macs.erase(*record.mac);
  cell_.ledger.erase(keys::vacated(id));
}

bool Vacated::has_heard(const Process& gate, CustomerId id, Revision revision) const {
  if (cell_.fleet.certainly_gone(gate)) return true;
  if (!cell_.fleet.up(gate)) return false;
  const Customer* customer = cell_.find(id);
  if (!customer) return !cell_.fleet.running(gate)->strays.contains(id);
  if (revision == Revision{}) revision = cell_.revision_of(*customer);
  if (customer->deleted || customer->committed.revision < revision) return false;
  const proto::GateReport* report = customer->gate_report(gate);
  if (!report) return !customer->link(gate);
  return Revision{report->assigned_revision()} >= revision && !report->keeps_removed_circuit();
}

bool Vacated::have_hosts_let_go(CustomerId id, const VacatedRecord& record) const {
  const auto found = dismissals_.find(id);
  const auto has_let_go = [&](const Process& host) { return has_heard(host, id, record.revision); };
  return record.hosts_have_let_go ||
         (found != dismissals_.end() && std::ranges::all_of(found->second.hosts, has_let_go));
}

std::vector<Vacated::Deletion> Vacated::deletions_not_in_effect() const {
  std::vector<Deletion> deletions;
  for (const auto& entry : records_) {
    const VacatedRecord& record = entry.second;
    if (!record.address || record.gates.empty() || have_hosts_let_go(entry.first, record)) continue;
    Deletion deletion{record.customer, record.revision};
    if (const auto found = dismissals_.find(entry.first); found != dismissals_.end())
      deletion.at = found->second.at;
    for (const Process& gate : record.gates) deletion.nodes.insert(gate.node);
    deletions.push_back(std::move(deletion));
  }
  return deletions;
}

// A deleted customer sends no route once its gates have heard. Any other must be running the new config, or
// be held back and down.
Duration Vacated::let_go_for(CustomerId id, const VacatedRecord& record) {
  const Customer* customer = cell_.find(id);
  const bool is_undated = customer && customer->record.term && record.revision == Revision{};
  const Revision needed = is_undated ? cell_.revision_of(*customer) : record.revision;
  const bool may_have_them = customer && customer->revision_at_owner < needed &&
                             (customer->held_back.empty() || customer->record.term);
  if (!record.gates.empty() || cell_.era.is_gathering || may_have_them) return 0s;
  return cell_.now() - let_go_at_.try_emplace(id, cell_.now()).first->second;
}

void Vacated::tick() {
  bool has_freed = false;
  for (auto it = records_.begin(); it != records_.end();) {
    const CustomerId id = it->first;
    VacatedRecord& record = it->second;
    bool has_changed = std::erase_if(record.gates, [&](const Process& gate) {
                         return has_heard(gate, id, record.revision);
                       }) > 0;
    if (record.gates.empty()) {
      for (const Vni vni : record.vnis) by_circuit_.erase({nesting_order(vni), id});
      record.vnis.clear();
      dismissals_.erase(id);
    } else if (!record.hosts_have_let_go && have_hosts_let_go(id, record)) {
      record.hosts_have_let_go = true;
      has_changed = true;
    }
    const Duration age = let_go_for(id, record);
    if (let_go_at_.contains(id)) has_changed |= free_public_prefixes(record);
    if (age >= kStaleRouteLifetime) {
      retired_targets_.add(id, record.customer, all_tenures_of(record));
      has_changed |= !std::exchange(record.targets, {}).empty();
      has_changed |= !std::exchange(record.tenures, {}).empty();
    }
    if (!record.gates.empty() || !record.targets.empty() || !record.tenures.empty() ||
        (record.label && age < kLongestHold)) {
      has_freed |= has_changed;
      if (has_changed) cell_.ledger.put(keys::vacated(id), record);
      ++it;
      continue;
    }
    by_address_.erase({record.address, id});
    by_name_.erase({record.customer, id});
    if (record.address && record.label) {
      retire(id, std::move(record));
    } else {
      cell_.ledger.erase(keys::vacated(id));
    }
    let_go_at_.erase(id);
    it = records_.erase(it);
    has_freed = true;
  }
  if (has_freed) review_heirs();
}

}  // namespace perch::controller
