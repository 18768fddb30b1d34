#include "controller/site/counter_relay.h"

#include "controller/site/dispatch.h"
#include "controller/store/election.h"
#include "node/counts.h"

namespace perch::controller {
namespace {

void send_to(Cell& cell, const Link& link, const proto::EarlierCounts& order) {
  const Node* node = cell.fleet.running(link.process);
  if (node == nullptr) return;
  proto::FromController message;
  *message.mutable_earlier_counts() = order;
  send(cell, node->stream, message);
}

void pass_on(Cell& cell, const Customer& customer, const Link& gate) {
  proto::EarlierCounts order;
  order.set_customer(raw(customer.id));
  order.set_before_term(gate.gate->counts_from_term());
  bool may_get_more = cell.fleet.warming(cell.now()) || !gate.gate->are_earlier_counts_overdue();
  for (const auto& [name, link] : customer.links) {
    if (!link.gate) continue;
    order.mutable_counts()->MergeFrom(link.gate->final_counts());
    may_get_more |= &link != &gate && link.gate->counts_to_term() != 0 && cell.fleet.up(link.process);
  }
  if (order.counts().empty() && may_get_more) return;
  std::sort(order.mutable_counts()->begin(), order.mutable_counts()->end(),
            [](const proto::Counts& a, const proto::Counts& b) { return a.last_term() > b.last_term(); });
  order.set_are_others_lost(!may_get_more);
  // A successor may have shown higher ones, and a counter that falls is billed again from zero.
  const bool surely_leads = cell.now() < cell.ledger.confirmed_at() + Election::kTakeover;
  if (!may_get_more && customer.last_read_counts && surely_leads)
    order.set_last_read(*customer.last_read_counts);
  if (!may_get_more && customer.copy_of_counts.first != Epoch{} && surely_leads)
    order.set_copy(customer.copy_of_counts.second);
  if (!may_get_more && customer.record.unkept_counts_from != Epoch{} && surely_leads) {
    order.set_unkept(customer.record.unkept_counts);
    // An era begins when etcd has lost writes.
    order.set_unkept_from_term(
        raw(std::max(customer.record.unkept_counts_from, cell.era.first_epoch_of(customer.id))));
  }
  send_to(cell, gate, order);
}

// Readings can overtake each other.
std::string higher_of(const std::string& stored, const std::string& read) {
  proto::Counts counts;
  proto::Counts other;
  if (stored.empty() || !counts.ParseFromString(stored) || !other.ParseFromString(read)) return read;
  node::raise(counts, other);
  return counts.SerializeAsString();
}

void forget(Cell& cell, const Customer& customer, const Link& former_gate, uint32_t below) {
  const auto is_spent = [below](const proto::Counts& counts) { return counts.last_term() < below; };
  if (!former_gate.gate || std::ranges::none_of(former_gate.gate->final_counts(), is_spent)) return;
  proto::EarlierCounts order;
  order.set_customer(raw(customer.id));
  order.set_forget_below(below);
  send_to(cell, former_gate, order);
}

}  // namespace

const Link* counting_gate(const Customer& customer) {
  const Link* link = customer.running() != nullptr ? customer.link(customer.running()->gate) : nullptr;
  const bool counts = link != nullptr && link->gate &&
                      Epoch{link->gate->counts_to_term()} >= ownership::term_of(customer.active);
  return counts ? link : nullptr;
}

bool note_read_counts(Cell& cell, Customer& customer, const std::string& node, const std::string& counts,
                      bool is_unkept) {
  if (customer.deleted || customer.running() == nullptr || customer.running()->gate.node != node)
    return false;
  customer.last_read_counts = counts;
  std::string& stored = customer.record.unkept_counts;
  if (is_unkept || !stored.empty()) {
    stored = is_unkept ? higher_of(stored, counts) : "";
    cell.save(customer);
  }
  return true;
}

void relay_counters(Cell& cell, const Customer& customer) {
  const Link* gate = counting_gate(customer);
  if (gate != nullptr && gate->gate->lacks_earlier_counts()) pass_on(cell, customer, *gate);
  // A drain must not wait for a gate that may never come.
  const bool has_no_gate = !cell.fleet.warming(cell.now()) &&
                           (customer.keeps_crashing() ||
                            (customer.running() != nullptr && !cell.fleet.up(customer.running()->gate)));
  for (const auto& [name, link] : customer.links) {
    if (gate != nullptr && !gate->gate->lacks_earlier_counts()) {
      forget(cell, customer, link, gate->gate->counts_to_term());
    } else if (has_no_gate && link.released) {
      forget(cell, customer, link, raw(link.released_below));
    }
  }
}

}  // namespace perch::controller
