#include "controller/site/cell.h"

#include <spdlog/spdlog.h>

#include "config/shared.h"
#include "controller/site/leases.h"
#include "controller/site/usage.h"
#include "ownership/solo.h"

namespace perch::controller {
namespace {

Customer::Committed snapshot(const Cell& cell, const Customer& customer) {
  return {cell.revision_of(customer), cell.site, customer.stored, customer.record.term,
          customer.record.started};
}

// Takes up the handover that an earlier leader committed.
void resume_moves(Customer& customer, Time now) {
  if (!customer.pending() || !customer.record.planned || !customer.running()) return;
  for (const Seat seat : kSeats) {
    const Process* from = seat == Seat::owner ? customer.serving() : holder(*customer.running(), seat);
    const Process* to = holder(*customer.latest(), seat);
    if (!to || (from && *from == *to)) continue;
    customer.moves[seat] = {
        .from = from ? from->node : "", .to = *to, .phase = Phase::handover, .since = now, .began_at = now};
  }
}

void note_isolation(Cell& cell, const Customer& customer) {
  bool is_isolated = customer.strikes() > 0;
  if (customer.record.term) {
    for_each_member(*customer.record.term, [&](const Process& member) {
      is_isolated |= ownership::host_of(member.node) != member.node;
    });
  }
  if (is_isolated) {
    cell.isolated.insert(customer.id);
  } else {
    cell.isolated.erase(customer.id);
  }
}

}  // namespace

Cell::Cell(runtime::Network& network, Ledger& ledger, const Stored& stored)
    : network(network),
      ledger(ledger),
      fleet(stored.nodes, stored.fenced, network.now()),
      totals(stored.totals),
      site(stored.catalog.site ? std::make_shared<config::Site>(*stored.catalog.site) : nullptr),
      site_revision(stored.catalog.site_revision),
      tenant_names(std::make_shared<config::TenantNames>(stored.catalog.tenant_names)),
      committed{stored.catalog.revision, site},
      era(stored.era) {
  switches.set_site(site.get());
  for (const auto& [id, record] : stored.customers) {
    const auto filled = std::make_shared<CustomerRecord>(record);
    if (site) config::fill_templates(filled->config, site->shared);
    Customer& customer =
        customers[id] = {.id = id, .stored = filled, .format = format_needed(filled->config)};
    if (const auto found = stored.terms.find(id); found != stored.terms.end())
      customer.record = found->second;
    customer.active = std::max(customer.record.started, customer.record.proposed_over);
    customer.committed = snapshot(*this, customer);
    customer.revised_at = now();
    resume_moves(customer, now());
    recharge(customer, fleet);
    switches.set_customer(id, customer.config());
    index_for(customer.name())[customer.name()] = id;
    to_plan.insert(id);
    unsettle(customer);
    note_isolation(*this, customer);
  }
}

Customer* Cell::find(CustomerId id) {
  const auto found = customers.find(id);
  return found == customers.end() ? nullptr : &found->second;
}

Customer* Cell::find(const std::string& name) {
  const auto& index = index_for(name);
  const auto found = index.find(name);
  return found == index.end() ? nullptr : find(found->second);
}

Revision Cell::revision_of(const Customer& customer) const {
  return std::max(site_revision, customer.stored->revision);
}

bool Cell::predates_era(const Customer& customer) const {
  const std::optional<Term>& term = customer.committed.term ? customer.committed.term : customer.record.term;
  return term && term->members.epoch < era.first_epoch_of(customer.id) &&
         customer.revision_in_effect() < Revision{era.number * kRevisionsPerEra};
}

void Cell::unsettle(Customer& customer) {
  if (customer.rest == Rest::unsettled) return;
  customer.rest = Rest::unsettled;
  unsettled.insert(customer.id);
}

void Cell::unsettle_all() {
  for (auto& [id, customer] : customers) unsettle(customer);
}

void Cell::save(Customer& customer) {
  if (customer.deleted) return;  // its nodes report on it until that is committed
  ledger.put(keys::term(customer.id), customer.record);
  publish(customer);
}

void Cell::log(Event event) {
  ledger.then([line = log_line(event)](Outcome outcome) {
    if (outcome == Outcome::committed) spdlog::info("{}", line);
  });
  incidents.note(now(), event);
  events.add(now(), std::move(event));
}

void Cell::publish(Customer& customer) {
  note_isolation(*this, customer);
  unsettle(customer);
  ledger.then([this, id = customer.id, committed = snapshot(*this, customer)](Outcome outcome) {
    Customer* current = find(id);
    if (outcome != Outcome::committed || !current) return;
    if (committed.revision != current->committed.revision) current->revised_at = now();
    current->committed = committed;
    suspend_leases(*this, *current);
    to_dispatch.insert(id);
  });
}

}  // namespace perch::controller
