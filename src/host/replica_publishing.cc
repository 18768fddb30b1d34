// The part of a Replica that publishes the sandbox's forwarding entries while it is the owner.

#include "host/replica.h"

namespace perch::host {

void Replica::on_table_message(Time now, const node::Link& from, const fib::Message& message) {
  if (!publication_) return;
  if (bfd_->on_message(now, from.incarnation(), message, is_running() ? holding_.sandbox() : nullptr,
                       outbox_.output()))
    return;
  const auto* lookup = std::get_if<fib::Lookup>(&message.body);
  if (lookup == nullptr) return publication_->on_message(now, from.incarnation(), message);
  if (fsm_.owns(from.incarnation(), fsm_.epoch())) holding_.sandbox()->on_lookup(now, *lookup);
}

bool Replica::ask_gate(const fib::LookupRequest& request) {
  if (!publication_ || !publication_->shares_last_routes()) return false;
  publication_->ask(request);
  return true;
}

Time Replica::publish(Time now, bool hears_gate) {
  if (!publication_) {
    publication_ = std::make_unique<Publication>(
        host_.fabric, host_.table_links, host_.fabric.watch(fsm_.gate()), port_.customer, fsm_.epoch());
    publication_->set_io_nodes(gates_);
    bfd_ = std::make_unique<BfdPublisher>(host_.fabric, host_.fabric.watch(fsm_.gate()), port_.customer,
                                          fsm_.epoch());
  }
  if (sandbox()->has_journal()) write_journal(now, /*with_counters=*/false);
  const forwarding::FibSource entries = sandbox()->fib_source(now);
  const sandbox::Summary summary = sandbox()->summary();
  const Revision revision =
      entries.table.is_taking_away() ? summary.revision : sandbox()->config().outline().revision;
  const TableSource source{.entries = entries,
                           .history = holding_.fib_history(),
                           .head = holding_.journal().head(),
                           .revision = revision,
                           .is_recovering = summary.relearning,
                           .may_change_gate = !is_running() || !hears_gate};
  Cost spent = 0;
  const Time poll_at = publication_->poll(now, source, spent);
  host_.network.note_work(spent);
  if (!publication_->shares_last_routes() || !publication_->may_be_in_use())
    holding_.sandbox()->forget_gate_routes();
  holding_.fib_history().set_first_unsent(publication_->first_unsent());
  return std::min(poll_at,
                  bfd_->poll(now, gates_, *holding_.sandbox(), source.head, is_running(), outbox_.output()));
}

void Replica::stop_publishing() {
  publication_.reset();
  bfd_.reset();
  if (sandbox() != nullptr) holding_.sandbox()->forget_gate_routes();
  holding_.fib_history().set_first_unsent(UINT64_MAX);
}

}  // namespace perch::host
