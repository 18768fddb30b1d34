#include "controller/site/leases.h"

#include "controller/store/election.h"
#include "ownership/timing.h"

namespace perch::controller {
namespace {

bool lacks_term(const Customer& customer, const Link& link) {
  return link.orders && customer.committed.term && link.orders->term < customer.committed.term->members.epoch;
}

// No other controller can have taken the lead, and named other gates.
bool surely_leads(const Cell& cell) {
  return !cell.ledger.is_resigning() && !cell.ledger.broken() &&
         ownership::with_clock_margin(cell.now() - cell.ledger.confirmed_at()) < Election::kTakeover;
}

}  // namespace

void renew_lease(Cell& cell, const std::string& io_node, runtime::StreamId stream, proto::Lead& lead) {
  Node* node = cell.fleet.find(io_node);
  if (node == nullptr || node->stream != stream) return;
  std::erase_if(node->lease.untold, [&](CustomerId id) {
    const Customer* customer = cell.find(id);
    return customer == nullptr || !customer->links.contains(io_node) ||
           !lacks_term(*customer, customer->links.at(io_node));
  });
  if (!node->lease.untold.empty() || cell.era.is_gathering || !surely_leads(cell)) return;
  lead.set_lease_until_ns(node->report_sent_at_ns + ownership::kLeadersLease / 1ns);
  node->lease.ends_at = node->lease.report_read_at + ownership::kLeadersLeaseWait;
}

void suspend_leases(Cell& cell, const Customer& customer) {
  for (const auto& [name, link] : customer.links) {
    Node* node = cell.fleet.find(name);
    if (node != nullptr && node->record.role == Role::io && lacks_term(customer, link))
      node->lease.untold.insert(customer.id);
  }
}

void add_earlier_leases(const Cell& cell, const Term& term, proto::Assign& assign) {
  for (const Members& earlier : term.earlier) {
    earlier.for_each_io_node([&](const Process& process) {
      // The last leader may have renewed every lease just before this one began.
      Time ends_at = cell.leads_since + ownership::kLeadersLeaseWait;
      if (const Node* node = cell.fleet.find(process.node)) ends_at = std::max(ends_at, node->lease.ends_at);
      if (ends_at <= cell.now()) return;
      proto::Assign::Lease& lease = *assign.add_leases();
      lease.set_incarnation(raw(process.incarnation));
      lease.set_left_ms(static_cast<uint32_t>((ends_at - cell.now()) / 1ms + 1));
    });
  }
}

}  // namespace perch::controller
