// The part of Inbound that keeps a customer's packets in order while its gate moves; see merge.h.

#include "io/datapath/inbound.h"

namespace perch::io {

void Inbound::on_leave_ack(Time now, Customer& customer, const ownership::LeaveAck& ack) {
  if (customer.merge && ack.term == Epoch{}) customer.merge->on_answer();
  if (!ack.handed_over || ack.term <= customer.inherited_term || customer.gate.epoch() != Epoch{}) return;
  const auto old_gate = customer.gate.other_gate_of(ack.term);
  if (!old_gate) return;
  customer.inherited_term = ack.term;
  customer.inherited_at = now;
  // A gate that is being replaced for its silence would answer no question.
  if (customer.merge || fabric_.liveness(old_gate->incarnation) >= ownership::Liveness::silent) return;
  customer.merge = std::make_unique<Merge>(now, fabric_.watch(*old_gate));
  customer.inspect_frames(now);
  merging_.push_back(&customer);
}

Time Inbound::merge(Time now) {
  Time next = kNever;
  std::erase_if(merging_, [&](Customer* customer) {
    Merge& merge = *customer->merge;
    if (merge.is_over(now) || fabric_.liveness(merge.old_gate().incarnation) >= ownership::Liveness::down) {
      dispatcher_.let_go(*customer, merge.take_all());
      customer->merge.reset();
      return true;
    }
    dispatcher_.let_go(*customer, merge.take_passed());
    if (merge.take_question(now)) fabric_.send(merge.old_gate(), customer->id, ownership::LeaveRequest{});
    next = std::min(next, merge.next_deadline());
    return false;
  });
  return next;
}

void Inbound::on_question(Time now, Customer& customer, const ownership::Process& new_gate) {
  if (!customer.question) {
    questioned_.push_back(&customer);
  } else if (customer.question->new_gate->incarnation() == new_gate.incarnation) {
    return;
  }
  customer.question = {fabric_.watch(new_gate), now};
}

void Inbound::answer_questions(absl::FunctionRef<Time(CustomerId)> drained_at) {
  std::erase_if(questioned_, [&](Customer* customer) {
    const bool has_frames = !customer->backlog.empty() || !customer->punted.empty() ||
                            (customer->merge && customer->merge->bytes() != 0);
    // What a node holds as the gate is for nobody else.
    if (!customer->is_gate() && (has_frames || drained_at(customer->id) < customer->question->read_at))
      return false;
    fabric_.send(customer->question->new_gate->peer(), customer->id, ownership::LeaveAck{});
    customer->question.reset();
    return true;
  });
}

}  // namespace perch::io
