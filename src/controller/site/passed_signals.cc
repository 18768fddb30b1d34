#include "controller/site/passed_signals.h"

#include "controller/site/dispatch.h"

namespace perch::controller {
namespace {

// Signals are repeated, and must not crowd out the receiver's orders.
constexpr size_t kMaxBacklogBytes = 64 << 10;

const Node* find_member(const Customer& customer, const Fleet& fleet, Incarnation wanted) {
  const Node* found = nullptr;
  const auto examine = [&](const Process& member) {
    if (member.incarnation == wanted) found = fleet.running(member);
  };
  customer.record.term->for_each_term([&](const Members& members) {
    members.for_each_host(examine);
    members.for_each_io_node(examine);
  });
  return found;
}

}  // namespace

void pass_signals_on(Cell& cell, const Node& from, const proto::Report& report) {
  for (const proto::PassedSignal& signal : report.signals()) {
    const Customer* customer = cell.find(CustomerId{signal.customer()});
    // A term that works is not given up for one whose gate cannot even reach it.
    if (customer == nullptr || !customer->record.term || is_served(*customer, cell.fleet)) continue;
    const Node* to = find_member(*customer, cell.fleet, Incarnation{signal.peer().incarnation()});
    if (to == nullptr || to == &from ||
        find_member(*customer, cell.fleet, from.process().incarnation) == nullptr)
      continue;
    if (!to->up || to->stream == runtime::StreamId{} || cell.network.backlog(to->stream) >= kMaxBacklogBytes)
      continue;
    proto::FromController message;
    proto::PassedSignal& passed = *message.mutable_signal() = signal;
    ownership::to_proto(from.process(), *passed.mutable_peer());
    passed.set_is_from_host(from.record.role != Role::io);
    send(cell, to->stream, message);
  }
}

}  // namespace perch::controller
