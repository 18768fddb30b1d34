#pragma once

// Sends admitted frames on to whoever is to have them: the gate's own table, the owner or the next gate.
//
// While a customer *goes by its table*, its data frames never wait for a host. Only its control frames and
// those that the table punts do, in a queue of their own. Kernel programs join in once nothing
// waits here, or as soon as the customer sends more than this thread can read. Under `forwarding: host` a
// customer is *left to its owner* while that is heard and has all its routes, and goes by its table
// otherwise.
//
// Nobody waits for a keepalive, an ACK or a busy customer's small UPDATE, unless a table is on its way. Those
// are most of all control frames, and each host gets them together, on the gate's beat.
//
// A host is sent only what its socket can hold. The rest waits here, in a backlog for each customer, and the
// backlogs take turns. So a host that stalls loses nothing, and under a flood only the flooder does. A
// handover holds frames in the same way, and so does an owner that is in doubt, as what is sent to a host
// that has crashed is lost. Control frames do not wait for data.
//
// Bytes say little about the work that a long ACL makes, so that counts against the link's window too, and
// the more so in a site of many gates. The frames then wait here, and not in the host's socket ahead of
// heartbeats.
//
// No frame waits here for the gate's own time. An overloaded gate drops the data that is over the fair rate
// (fair_rate.h), and deals with the rest as ever.

#include "io/customer.h"
#include "io/datapath/table_forwarder.h"

namespace perch::io {

class Dispatcher final : private TableForwarder::Listener {
 public:
  Dispatcher(node::Fabric& fabric, const runtime::Network& network, const fib::Fib& fib, Egress& egress,
             Drops& drops)
      : fabric_(fabric), network_(network), egress_(egress), drops_(drops), tables_(fib, egress, *this) {}

  // Of the site, as each of them may be filling its window at the same host.
  void set_io_nodes(uint32_t count);

  // The frame's bytes must last until finish_group().
  void steer(Time now, Customer& customer, const Circuit& circuit, Plane plane, const wire::Frame& frame);
  // A shorter way, for a frame of which only the destination has been read. If it is in transit, and would go
  // by the table at once, finish_group() deals with it and sets `is_taken`. Call note_taken() then.
  void offer(Customer& customer, const wire::Frame& frame, bool& is_taken) {
    if (customer.goes_by_table && customer.may_use_kernel && !customer.is_left_to_owner &&
        customer.backlog.empty() && !fair_rate_.is_reached(customer.use))
      tables_.offer(customer, frame, is_taken);
  }
  void note_taken(Customer& customer) { fair_rate_.note_passed(customer.use); }
  void finish_group(Time now) { tables_.run(now); }

  static constexpr size_t kBulkBytes = 536;  // a full segment's at least
  static void note_segment_sent(Time now, Customer& customer, Bytes frame);

  void hold(Time now, Customer& customer, const wire::Frame& frame);

  // The customer's table or lease may have come or gone. Its next frame would show that too.
  void review(Customer& customer);
  void cancel_review(Customer& customer);

  // A data frame waits in the customer's Merge, and later joins its backlog.
  void withhold(Time now, Customer& customer, const wire::Frame& frame);
  void let_go(Customer& customer, Backlog frames);

  // A table that outlives its hosts is of no use to a sender that cannot resolve its gateway. So while that
  // is in force and no owner is heard, the gate answers ARP and ND. Any other frame is ignored.
  void answer_for_absent_owner(Time now, Customer& customer, const Circuit& circuit,
                               const wire::Frame& frame);

  // For a frame that this node has made up, and that no circuit has received.
  void send_prompt(Time now, Customer& customer, const wire::Frame& frame);

  // Whether a handover could go on holding the customer's frames, with room to spare for those that arrive
  // before it ends.
  [[nodiscard]] bool can_hold(const Customer& customer) const;

  // Ends a round: sends waiting frames on their way, as far as they may go. Returns when to call it again.
  Time poll(Time now);

  // Whether frames have waited for this node's time noticeably, since that was last taken.
  [[nodiscard]] bool has_been_late() const { return has_been_late_; }
  bool take_lateness() { return std::exchange(has_been_late_, false); }

  [[nodiscard]] bool refers_to(const Customer& customer) const {
    return !customer.backlog.empty() || !customer.punted.empty() || customer.awaits_review;
  }

  void measure(Metrics& metrics) const;

 private:
  void on_punted(Time now, Customer& customer, const wire::Frame& frame) override;
  void on_sender_moved(Time now, Customer& customer, const wire::Frame& frame) override;
  void choose_path(Time now, Customer& customer);
  void punt(Time now, Customer& customer, Plane plane, const wire::Frame& frame);
  void release_punted(Time now);
  void finish_reviews(Time now);
  Time drained_at();
  void readmit(Customer& customer, const Backlog::Block& frames, auto visit);
  bool takes_data(Time now, const Customer& customer);
  void pass_on(Time now, Customer& customer, Plane plane, const wire::Frame& frame);
  void send_punted(Time now, Customer& customer, Plane plane, const wire::Frame& frame);
  void send(const Customer& customer, const wire::Frame& frame, bool is_hurried = true);
  void note_stall(Time now);
  Time release(Time now);
  size_t release_block(Time now, Customer& customer);
  void drop(Drop reason) { drops_.count(reason); }

  node::Fabric& fabric_;
  const runtime::Network& network_;
  Egress& egress_;
  Drops& drops_;

  TableForwarder tables_;
  std::vector<Customer*> punting_;    // those with punted frames that wait
  std::vector<Customer*> in_review_;  // those whose path may be about to change
  std::optional<Time> drained_at_;    // as of this round, once asked

  runtime::Load load_;  // as of the last round
  FairRate fair_rate_;
  bool has_been_late_ = false;
  Time ran_at_{};
  Time woke_at_{};  // from its last stall

  std::vector<Customer*> waiting_;  // those with a backlog, in turn
  size_t held_bytes_ = 0;
  size_t newly_held_bytes_ = 0;  // in this round
  Cost work_factor_ = 1;
};

}  // namespace perch::io
