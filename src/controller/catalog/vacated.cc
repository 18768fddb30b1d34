#include "controller/catalog/vacated.h"

#include "config/text.h"
#include "controller/catalog/claims.h"

namespace perch::controller {
namespace {

using config::kLongestHold;
using config::kStaleRouteLifetime;

// As archived. So many always fit into the room that config/size.h leaves in a backup.
constexpr size_t kMaxHoldBytes = 256 << 10;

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

std::string doubt_about(const std::string& what, std::chrono::seconds held_for) {
  return fmt::format(
      "{} may have been another customer's in the writes that etcd has lost, and an I/O node that would know "
      "has ended; it is free {} s after all I/O nodes have reported or are fenced",
      what, held_for.count());
}

bool may_be_running(const Customer& customer, const Fleet& fleet) {
  bool may = false;
  if (!customer.record.term) return may;
  customer.record.term->for_each_term([&](const Members& members) {
    members.for_each_host([&](const Process& host) {
      may |= !fleet.certainly_gone(host) && (!fleet.up(host) || customer.replica(host) != nullptr);
    });
  });
  return may;
}

// The route targets that may have passed on in the lost writes. A dated hold is of a change that etcd knows,
// which was checked against every customer that has a term.
class UndatedHolds {
 public:
  struct Conflict {
    CustomerId holder{};
    std::string message;
  };

  explicit UndatedHolds(const std::map<CustomerId, VacatedRecord>& records) {
    for (const auto& [id, record] : records) {
      if (id == Vacated::kUnknown || record.revision != Revision{}) continue;
      for (const config::SharedTarget& use : record.targets)
        holds_[use.target].push_back({id, &record.customer, &use.with});
    }
  }

  [[nodiscard]] std::vector<Conflict> against(const config::Customer& customer) const {
    std::vector<Conflict> conflicts;
    for (const config::SharedTarget& use : config::targets_used_by(customer)) {
      const auto found = holds_.find(use.target);
      if (found == holds_.end()) continue;
      for (const auto& [id, name, with] : found->second) {
        const bool is_named = config::names_customer(*with, customer.name);
        if (*name == customer.name || (is_named && config::names_customer(use.with, *name))) continue;
        conflicts.push_back(
            {id,
             fmt::format("{} was used by customer {}, and {} does not name {} for it in vpn.shared_targets",
                         config::to_string(use.target), *name, is_named ? customer.name : *name,
                         is_named ? *name : customer.name)});
      }
    }
    return conflicts;
  }

 private:
  struct Hold {
    CustomerId id{};
    const std::string* name = nullptr;
    const std::vector<std::string>* with = nullptr;
  };

  std::map<config::ExtendedCommunity, std::vector<Hold>> holds_;
};

}  // namespace

Vacated::Vacated(Cell& cell, std::map<CustomerId, VacatedRecord> records)
    : cell_(cell), records_(std::move(records)) {
  for (const auto& [id, record] : records_) add_to_indexes(id);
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
  for (const Vni vni : record.vnis) by_vni_.emplace(vni, id);
}

void Vacated::note(const Customer& customer, const config::Customer* next, Revision revision) {
  if (!customer.record.term && !cell_.era.is_gathering) return;
  std::set<Vni> vnis;
  for (const config::Circuit& circuit : customer.config().circuits) {
    if (!next || std::ranges::count(next->circuits, circuit.vni, &config::Circuit::vni) == 0)
      vnis.insert(circuit.vni);
  }
  const std::vector<config::SharedTarget> targets = targets_given_up(customer.config(), next);
  if (next && vnis.empty() && targets.empty()) return;

  VacatedRecord& record = records_[customer.id];
  record.customer = customer.name();
  record.tenant = customer.config().tenant;
  // One that may have been held back from these targets must not take them back at once.
  const bool may_be_held = !customer.record.term || (cell_.predates_era(customer) &&
                                                     (cell_.era.is_gathering || !customer.held_back.empty()));
  const bool holds_undated = record.revision == Revision{} && !record.targets.empty();
  record.revision = may_be_held || holds_undated ? Revision{} : revision;
  record.vnis.merge(vnis);
  for (const config::SharedTarget& use : targets) {
    std::erase_if(record.targets, [&](const auto& earlier) { return earlier.target == use.target; });
    record.targets.push_back(use);
  }
  let_go_at_.erase(customer.id);
  if (!next) {
    record.address = customer.config().identity.address;
    record.label = customer.config().identity.label;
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

Result<> Vacated::check(const config::Customer& customer, CustomerId id) const {
  auto candidates = find(by_address_, customer.identity.address);
  for (const config::Circuit& circuit : customer.circuits) candidates.merge(find(by_vni_, circuit.vni));
  for (const auto& entry : candidates) {
    const VacatedRecord& record = *entry.second;
    if (entry.first == id || record.gates.empty()) continue;
    const auto held = [&](const std::string& what) {
      return fail("{} was customer {}'s, and {} has not yet confirmed letting it go", what, record.customer,
                  record.gates.front().node);
    };
    if (record.address == customer.identity.address) return held(to_string(*record.address));
    for (const config::Circuit& circuit : customer.circuits) {
      if (record.vnis.contains(circuit.vni)) return held(fmt::format("VNI {}", raw(circuit.vni)));
    }
  }
  return Ok{};
}

TargetUsers Vacated::former_users(Revision since) const {
  TargetUsers former;
  for (const auto& [id, record] : records_) {
    if (id != kUnknown && (record.revision >= since || record.revision == Revision{}))
      former.add(record.customer, record.tenant_or_name(), record.targets);
  }
  return former;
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
  const UndatedHolds undated(records_);
  const Targets known = known_targets();
  const auto obstacle_to = [&](const Customer& heir) -> std::string {
    if (const auto free = check(heir.config(), heir.id); !free) return free.error().message;
    if (const auto problem = check_label(heir.config())) return problem->message;
    if (heir.record.term) {
      const auto conflicts = undated.against(heir.config());
      return conflicts.empty() ? "" : conflicts.front().message;
    }
    const std::array edits{CustomerEdit{nullptr, &heir.config()}};
    auto conflict = former.check_as_former(edits);
    // It ran with these targets beside all that had been given up until then.
    if (conflict && heir.id > cell_.era.last_earlier_id &&
        returns_at_once(heir.config(), heir.stored->revision))
      conflict = former_users(heir.stored->revision).check_as_former(edits);
    if (conflict) return conflict->problem.message;
    if (heir.id <= cell_.era.last_earlier_id) return "";
    const std::string doubt = doubt_about_label(heir);
    return doubt.empty() ? doubt_about_targets(heir.config(), known) : doubt;
  };
  std::erase_if(heirs_, [&](CustomerId id) {
    Customer* heir = cell_.find(id);
    if (!heir) return true;
    cell_.to_plan.insert(id);
    return (heir->held_back = may_be_held_back(*heir) ? obstacle_to(*heir) : "").empty();
  });
  for (const CustomerId id : deadlocked_heirs())
    cell_.find(id)->held_back +=
        "; they have exchanged targets, so if both run, take it off one of them for a while";
}

// A held-back customer that runs does not let go of what the lost writes gave it. These are the ones that
// both wait for such a customer and are waited for.
std::vector<CustomerId> Vacated::deadlocked_heirs() const {
  if (heirs_.empty()) return {};
  const UndatedHolds undated(records_);
  std::set<std::pair<CustomerId, CustomerId>> waits;
  for (const CustomerId id : heirs_) {
    const Customer* heir = cell_.find(id);
    if (!heir || heir->deleted || !cell_.predates_era(*heir)) continue;
    for (const UndatedHolds::Conflict& conflict : undated.against(heir->config()))
      waits.emplace(id, conflict.holder);
  }
  for (;;) {
    std::set<CustomerId> waiting;
    std::set<CustomerId> awaited;
    for (const auto& [heir, holder] : waits) {
      waiting.insert(heir);
      awaited.insert(holder);
    }
    const auto will_end = [&](const auto& wait) {
      return !awaited.contains(wait.first) || !waiting.contains(wait.second);
    };
    if (std::erase_if(waits, will_end) == 0) return {waiting.begin(), waiting.end()};
  }
}

std::vector<Process> Vacated::hosts_to_fence(const Customer& heir) const {
  if (!heir.record.term) return {};
  const Fleet& fleet = cell_.fleet;
  std::vector<Process> hosts;
  bool is_running = false;
  heir.record.term->for_each_term([&](const Members& members) {
    members.for_each_host([&](const Process& host) {
      if (fleet.certainly_gone(host)) return;
      if (fleet.may_be_off(host, cell_.now())) {
        hosts.push_back(host);
      } else {
        is_running |= !fleet.up(host) || heir.replica(host) != nullptr;
      }
    });
  });
  return is_running ? std::vector<Process>() : hosts;
}

std::optional<TargetConflict> Vacated::check_targets(std::span<const CustomerEdit> edits) const {
  auto conflict = former_users().check_as_former(edits);
  if (conflict) {
    conflict->problem.message += fmt::format(
        "; it is free {} s after that customer's sandbox has let it go, when no reflector has its routes",
        kStaleRouteLifetime.count());
  }
  return conflict;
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

std::vector<config::Hold> Vacated::holds() const {
  std::vector<config::Hold> holds;
  if (holds_unknown()) holds.push_back({raw(kUnknown), "unknown"});
  size_t bytes = 0;
  for (const auto& [id, record] : records_) {
    if (id == kUnknown) continue;
    config::Hold hold{raw(id), record.customer, record.address, record.label, record.targets};
    if ((bytes += save(hold).size()) > kMaxHoldBytes) break;
    if (hold.label || !hold.targets.empty()) holds.push_back(std::move(hold));
  }
  return holds;
}

// Nobody knows how much of their time has passed, so it starts again.
void Vacated::restore(const std::vector<config::Hold>& holds) {
  for (const config::Hold& hold : holds) {
    const CustomerId id{hold.id};
    if (id == kUnknown) {
      hold_unknown();
      continue;
    }
    records_[id] = {
        .customer = hold.name, .address = hold.address, .targets = hold.targets, .label = hold.label};
    add_to_indexes(id);
    cell_.ledger.put(keys::vacated(id), records_[id]);
  }
}

// Its time starts when the era has gathered, since the gates may be serving it until then.
void Vacated::hold_lost(config::Hold claim) {
  const CustomerId id{claim.id};
  const Customer* customer = cell_.find(id);
  const bool is_stored = customer && !customer->deleted;
  if (is_stored) {
    const std::vector<config::SharedTarget> kept = config::targets_used_by(customer->config());
    std::erase_if(claim.targets, [&](const config::SharedTarget& use) {
      return std::ranges::binary_search(kept, use.target, {}, &config::SharedTarget::target);
    });
    if (claim.targets.empty()) return;
  }
  VacatedRecord& record = records_[id];
  if (record.customer.empty()) record.customer = is_stored ? customer->name() : claim.name;
  record.revision = {};
  if (!is_stored && !record.label && claim.address && claim.label) {
    record.address = claim.address;
    record.label = claim.label;
  }
  std::set<config::ExtendedCommunity> held;
  for (const config::SharedTarget& use : record.targets) held.insert(use.target);
  for (config::SharedTarget& use : claim.targets) {
    if (held.insert(use.target).second) record.targets.push_back(std::move(use));
  }
  let_go_at_.erase(id);
  add_to_indexes(id);
  cell_.ledger.put(keys::vacated(id), record);
}

void Vacated::hold_unknown() {
  let_go_at_.erase(kUnknown);
  cell_.ledger.put(keys::vacated(kUnknown), records_[kUnknown] = {.targets = {{}}, .label = config::Label{}});
  hold_back_heirs();
}

// Those whose last user is known, and whose consent is checked. Needed only while unknown ones are held.
Vacated::Targets Vacated::known_targets() const {
  Targets known;
  if (!holds_unknown()) return known;
  const auto add = [&](const std::vector<config::SharedTarget>& uses) {
    for (const config::SharedTarget& use : uses) known.insert(use.target);
  };
  for (const auto& [id, record] : records_) {
    if (id != kUnknown) add(record.targets);
  }
  for (const auto& [id, customer] : cell_.customers) {
    if (customer.deleted) continue;
    const bool is_older = id <= cell_.era.last_earlier_id;
    if (is_older || customer.record.term) add(config::targets_used_by(customer.config()));
    if (!is_older && customer.stored->own_target == own_target(id, *cell_.site))
      known.insert(customer.stored->own_target);
  }
  return known;
}

std::string Vacated::doubt_about_targets(const config::Customer& customer, const Targets& known) const {
  if (!holds_unknown() || records_.at(kUnknown).targets.empty()) return "";
  for (const config::SharedTarget& use : config::targets_used_by(customer)) {
    if (!known.contains(use.target)) return doubt_about(config::to_string(use.target), kStaleRouteLifetime);
  }
  return "";
}

std::string Vacated::doubt_about_label(const Customer& customer) const {
  const config::Identity& identity = customer.config().identity;
  const auto was_its_own = [&](const auto& entry) {
    return entry.second->address == identity.address && entry.second->label == identity.label;
  };
  if (!holds_unknown() || identity.label == own_label(customer.id, *cell_.site) ||
      std::ranges::any_of(find(by_address_, identity.address), was_its_own))
    return "";
  return doubt_about(fmt::format("label {} at {}", raw(*identity.label), *identity.address), kLongestHold);
}

std::optional<config::Problem> Vacated::check_unknown(const Customer& customer,
                                                      const config::Customer& next) const {
  const bool will_wait = customer.id > cell_.era.last_earlier_id && !customer.held_back.empty();
  if (!holds_unknown() || will_wait || targets_given_up(next, &customer.config()).empty())
    return std::nullopt;
  std::string doubt = doubt_about_targets(next, known_targets());
  return doubt.empty() ? std::nullopt : std::optional(config::Problem{"vpn", std::move(doubt)});
}

const Process* Vacated::awaited_gate() const {
  for (const auto& [id, record] : records_) {
    if (!record.gates.empty()) return &record.gates.front();
  }
  return nullptr;
}

std::optional<config::Problem> Vacated::check_label(const config::Customer& customer) const {
  for (const auto& entry : find(by_address_, customer.identity.address)) {
    const VacatedRecord& record = *entry.second;
    if (record.address != customer.identity.address || record.label != customer.identity.label ||
        record.customer == customer.name)
      continue;
    return config::Problem{
        "identity.label",
        fmt::format(
            "{} at {} was customer {}'s, whose packets may still be sent there; give another, or wait "
            "until {} s after that customer's sandbox has let it go",
            raw(*record.label), *record.address, record.customer, kLongestHold.count())};
  }
  return std::nullopt;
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

std::vector<Vacated::Deletion> Vacated::deletions_not_in_effect() const {
  std::vector<Deletion> deletions;
  for (const auto& entry : records_) {
    const VacatedRecord& record = entry.second;
    if (!record.address || record.gates.empty()) continue;
    Deletion deletion{record.customer, record.revision};
    if (const auto found = dismissals_.find(entry.first); found != dismissals_.end()) {
      const auto has_let_go = [&](const Process& host) {
        return has_heard(host, entry.first, record.revision);
      };
      if (std::ranges::all_of(found->second.hosts, has_let_go)) continue;
      deletion.at = found->second.at;
    }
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
                             (customer->held_back.empty() || may_be_running(*customer, cell_.fleet));
  if (may_have_them && !customer->held_back.empty()) let_go_at_.erase(id);  // it may have only seemed down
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
      for (const Vni vni : record.vnis) by_vni_.erase({vni, id});
      record.vnis.clear();
      dismissals_.erase(id);
    }
    const Duration age = let_go_for(id, record);
    if (age >= kStaleRouteLifetime) has_changed |= !std::exchange(record.targets, {}).empty();
    if (!record.gates.empty() || !record.targets.empty() || (record.label && age < kLongestHold)) {
      has_freed |= has_changed;
      if (has_changed) cell_.ledger.put(keys::vacated(id), record);
      ++it;
      continue;
    }
    cell_.ledger.erase(keys::vacated(id));
    let_go_at_.erase(id);
    by_address_.erase({record.address, id});
    by_name_.erase({record.customer, id});
    it = records_.erase(it);
    has_freed = true;
  }
  if (has_freed) review_heirs();
}

}  // namespace perch::controller
