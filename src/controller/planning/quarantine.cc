#include "controller/planning/quarantine.h"

#include "base/random.h"
#include "ownership/solo.h"

namespace perch::controller {
namespace {

constexpr size_t kSolosEach = 2;  // an owner and a shadow

bool is_available(const Node* host, const Fleet& fleet) {
  return host != nullptr && fleet.up(host->process()) && !host->draining();
}

bool may_have_lost_solos(const Cell& cell) { return cell.is_blank() || cell.era.is_gathering; }

bool was_given(const Customer& customer, const std::string& host, Incarnation process) {
  const auto latest = customer.given_to.find(host);
  bool found = latest != customer.given_to.end() && latest->second == process;
  if (customer.record.term) {
    for_each_member(*customer.record.term, [&](const Process& member) {
      found |= member.node == host && member.incarnation == process;
    });
  }
  return found;
}

}  // namespace

void Quarantine::on_crash(const proto::Crash& crash, const std::string& host) {
  Customer* customer = cell_.find(CustomerId{crash.customer()});
  if (customer == nullptr || customer->strikes() >= kStrikesUntilQuarantine) return;
  if (!was_given(*customer, host, Incarnation{crash.incarnation()})) return;
  if (!customer->record.crashes.insert(Incarnation{crash.incarnation()}).second) return;
  cell_.log({customer->strikes() >= kStrikesUntilQuarantine ? "quarantined" : "crashed_host",
             customer->name(), std::nullopt, host + " crashed while it worked for this customer"});
  cell_.save(*customer);
  cell_.to_plan.insert(customer->id);
}

void Quarantine::on_report(const proto::GateReport& report) {
  for (const uint64_t incarnation : report.crashed()) {
    const Customer* customer = cell_.find(CustomerId{report.customer()});
    if (customer == nullptr || !customer->record.term) return;
    std::string host;
    for_each_member(*customer->record.term, [&](const Process& member) {
      if (member.incarnation == Incarnation{incarnation}) host = member.node;
    });
    proto::Crash crash;
    crash.set_incarnation(incarnation);
    crash.set_customer(report.customer());
    on_crash(crash, host);
  }
}

void Quarantine::pardon(Customer& customer) {
  if (customer.strikes() == 0) return;
  customer.record.pardoned = customer.record.crashes.size();
  cell_.log({"pardoned", customer.name()});
  cell_.save(customer);
  cell_.to_plan.insert(customer.id);
}

void Quarantine::restore(const std::map<CustomerId, TermRecord>& of_backup) {
  for (const auto& [id, record] : of_backup) {
    Customer* customer = cell_.find(id);
    if (customer == nullptr || record.pardoned >= record.crashes.size()) continue;
    customer->record.crashes = record.crashes;
    customer->record.pardoned = record.pardoned;
    cell_.save(*customer);
  }
}

void Quarantine::tick() {
  wanted_.emplace();
  for (auto& [name, node] : cell_.fleet.nodes()) {
    if (node.is_solo()) keep(node);
  }
  for (const CustomerId id : cell_.isolated) {
    const Customer& customer = cell_.customers.at(id);
    if (customer.deleted) continue;
    keep_unknown_solos(customer);
    if (customer.strikes() > 0) add_solos(customer);
  }
  forget_ended_solos();
}

void Quarantine::forget_ended_solos() {
  std::vector<std::string> ended;
  for (const auto& [name, node] : cell_.fleet.nodes()) {
    if (!node.is_solo() || !node.customers.empty()) continue;
    // One that outlives its order must not be there to be preferred, should its customer crash a host.
    const bool is_unwanted = !may_have_lost_solos(cell_) && !is_wanted(name, node.record.solo_for);
    if (is_unwanted || cell_.fleet.gone(node.process())) ended.push_back(name);
  }
  for (const std::string& name : ended) {
    cell_.ledger.erase(keys::node(name));
    cell_.fleet.remove(name);
  }
}

// A solo stays while it holds its customer, or could.
void Quarantine::keep(Node& solo) {
  const std::string host_name(ownership::host_of(solo.name()));
  const Node* host = cell_.fleet.find(host_name);
  drains_.mark(solo, host != nullptr ? host->mark() : DrainMark::keep_protection);

  const Customer* customer = cell_.find(solo.record.solo_for);
  bool in_use = !solo.customers.empty() || solo.strays.contains(solo.record.solo_for);
  if (customer != nullptr && customer->record.term) {
    for_each_member(*customer->record.term,
                    [&](const Process& member) { in_use |= member == solo.process(); });
  }
  const bool useful = customer != nullptr && customer->strikes() > 0 && is_available(host, cell_.fleet);
  if (in_use || useful) (*wanted_)[host_name].insert(solo.record.solo_for);
}

// A term that came back from its gate may name a solo that etcd has lost, and that has yet to call again.
void Quarantine::keep_unknown_solos(const Customer& customer) {
  if (!customer.record.term) return;
  for_each_member(*customer.record.term, [&](const Process& member) {
    const std::string_view host = ownership::host_of(member.node);
    if (host != member.node && !cell_.fleet.find(member.node) && !cell_.fleet.gone(member))
      (*wanted_)[std::string(host)].insert(customer.id);
  });
}

void Quarantine::add_solos(const Customer& customer) {
  std::vector<const Node*> hosts;
  for (const auto& [name, node] : cell_.fleet.nodes()) {
    if (node.record.role == Role::host && !node.is_solo() && is_available(&node, cell_.fleet))
      hosts.push_back(&node);
  }
  // Those that have one already; then an order that does not change while a solo is starting.
  std::ranges::sort(hosts, {}, [&](const Node* host) {
    return std::pair(!(*wanted_)[host->name()].contains(customer.id),
                     mix(raw(host->process().incarnation) + raw(customer.id)));
  });
  hosts.resize(std::min(hosts.size(), kSolosEach));
  for (const Node* host : hosts) (*wanted_)[host->name()].insert(customer.id);
}

bool Quarantine::is_wanted(const std::string& solo, CustomerId id) const {
  const std::string host(ownership::host_of(solo));
  return wanted_ && wanted_->contains(host) && wanted_->at(host).contains(id);
}

bool Quarantine::may_join(const Process& solo, CustomerId id) const {
  if (is_wanted(solo.node, id)) return true;
  const Customer* customer = cell_.find(id);
  if (customer && customer->in_any_term(solo)) return true;
  // A customer without strikes is given to no solo.
  return may_have_lost_solos(cell_) && (!customer || customer->strikes() == 0);
}

void Quarantine::add_orders(const std::string& host, proto::Lead& lead) const {
  if (!wanted_ || may_have_lost_solos(cell_)) return;
  proto::Solos& solos = *lead.mutable_solos();
  if (const auto found = wanted_->find(host); found != wanted_->end()) {
    for (const CustomerId id : found->second) solos.add_customers(raw(id));
  }
}

}  // namespace perch::controller
