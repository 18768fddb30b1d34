#pragma once

// The way of a frame into an I/O node: find its customer, check it, police it, and give it to the Dispatcher.
//
// Frames go in groups. What each will read is first asked for, a step at a time for all, so that they wait
// for memory together. Those in transit, of a customer at which nothing is going on, skip all of that: the
// tables check and police them, as they do in the kernel.
//
// For a while after a customer's gate has moved here, its frames come by two ways: straight from the switch,
// and relayed by the old gate. Merge keeps them in order. A switch that learns sends each frame by one way,
// so none of its frames is ever dropped. A switch that is known to flood sends each by both: the new gate
// first reads past the copies of what the old gate has forwarded, and then the DuplicateFilter pairs up the
// rest.
//
// A switch that goes on sending to the old gate alone has missed the sandbox's announcements. The new gate
// has it told again, and the old gate relays for as long as it takes; see inbound_learning.cc.

#include "io/bfd/bfd_engine.h"
#include "io/datapath/classifier.h"
#include "io/datapath/dispatcher.h"
#include "io/handover/duplicate_filter.h"
#include "io/handover/flooding_switches.h"
#include "io/underlay/reachability.h"

namespace perch::io {

class Inbound {
 public:
  Inbound(node::Fabric& fabric, const Classifier& classifier, Dispatcher& dispatcher,
          Reachability& reachability, BfdEngine& bfd, Drops& drops)
      : fabric_(fabric),
        classifier_(classifier),
        dispatcher_(dispatcher),
        reachability_(reachability),
        bfd_(bfd),
        drops_(drops) {}

  // The datagram's bytes must last until finish_group().
  void on_datagram(Time now, const Datagram& datagram);
  void finish_group();

  // `term` is the one for which the gate `by` has relayed the frame.
  void on_relayed(Time now, Customer& customer, const wire::Frame& frame, node::Link& by, Epoch term);

  // This has just become the customer's gate.
  void on_opened(Time now, Customer& customer);

  // The switch answers again, for the first time since `answered_at`. It may have missed a new gate's
  // announcements.
  void on_switch_back(Time now, Customer& customer, Ipv4Address its_switch, Time answered_at);

  // See bypass_watch.h.
  void on_stray_frames(Time now, const proto::StrayFrames& strays);
  void report(proto::Report& report) { strays_.report(report); }

  // The customers that have a new `unheeding_switch`, or a change in their `bypass`.
  [[nodiscard]] std::vector<CustomerId> take_unheeded() { return std::exchange(unheeded_, {}); }

  // While this node was the gate, it could not see which switches flood. So a gate that is asked to leave
  // tells the asker.
  void tell_of_flooding(Time now, const Customer& customer, node::Link& next_gate);
  FloodingSwitches& flooding() { return flooding_; }
  void on_flooding(Time now, const Customer& customer, wire::Port port);

  // When to ask again, if a customer that has been handed over to this node may not open yet. `drained_at`
  // gives the latest time at which the outside socket was empty.
  [[nodiscard]] std::optional<Time> postpones_opening(Time now, const Customer& customer,
                                                      absl::FunctionRef<Time()> drained_at) const;

  // Another gate has handed over, by its own word or its owner's, or has answered a Merge's question.
  void on_leave_ack(Time now, Customer& customer, const ownership::LeaveAck& ack);

  // A Merge's question is a LeaveRequest for no term at all. It is answered at the end of a round, after the
  // Dispatcher's.
  void on_question(Time now, Customer& customer, const ownership::Process& new_gate);
  void answer_questions(absl::FunctionRef<Time(CustomerId)> drained_at);

  // Ends a round, before the Dispatcher. Returns when to call it again.
  Time poll(Time now);

  [[nodiscard]] uint64_t admitted() const { return admitted_; }

  // Whether control frames have outnumbered data by more than one since the last call.
  bool take_mostly_control() { return std::exchange(control_over_data_, 0) > 1; }

 private:
  static constexpr size_t kGroup = 128;
  static constexpr size_t kAdmittedTogether = 32;

  struct Arrival {
    wire::Frame frame;
    Classifier::Match match;
    bool is_taken = false;  // by the tables
  };

  bool take_congestion_mark(uint8_t outer_class, size_t arrival);
  std::span<Arrival> take_transit(Time now, std::span<Arrival> group);
  void admit_group(Time now, std::span<Arrival> group);
  void note_tested(Customer& customer, wire::Port port);
  void admit(Time now, Customer& customer, const Circuit& circuit, const wire::Frame& frame);
  void admit_after_move(Time now, Customer& customer, const Circuit& circuit, Plane plane,
                        const wire::Frame& frame);
  bool spread_announcement(Time now, const wire::Frame& frame);
  void drop_stray(Time now, const wire::Frame& frame, Drop reason);
  bool is_duplicate(Time now, const Customer& customer, const wire::Frame& frame, Ipv4Address way);
  [[nodiscard]] std::vector<wire::Port> flooded_ports(Time now, const Customer& customer) const;
  void on_straggler(Time now, Customer& customer, const wire::Frame& frame);
  // Returns whether its switch is to be reminded.
  bool answer_straggler(Time now, Customer& customer, const Circuit& circuit, const wire::Frame& frame,
                        node::Link& by);
  void end_bypass(Customer& customer, wire::Port port);
  static void note_direct(Customer& customer, const wire::Frame& frame);
  // With `draws_answer`, the sandbox also has a station behind that switch send it a frame.
  void remind_switch(Time now, Customer& customer, const Circuit& circuit, Ipv4Address its_switch,
                     bool draws_answer = false);
  Time merge(Time now);
  void drop(Drop reason) { drops_.count(reason); }

  node::Fabric& fabric_;
  const Classifier& classifier_;
  Dispatcher& dispatcher_;
  Reachability& reachability_;
  BfdEngine& bfd_;
  Drops& drops_;
  std::array<Arrival, kGroup> arrivals_{};
  size_t arrived_ = 0;
  Time arrived_at_{};  // the last of them
  std::array<Buffer, kGroup>
      rewritten_;  // the bytes of those that have lost tags or gained a congestion mark
  FloodingSwitches flooding_;
  StraySample strays_;
  DuplicateFilter duplicates_;
  std::vector<Customer*> merging_;
  std::vector<Customer*> questioned_;
  std::vector<CustomerId> unheeded_;
  absl::flat_hash_map<Ipv4Address, TokenBucket> announcements_;  // by core neighbour
  uint64_t admitted_ = 0;
  int64_t control_over_data_ = 0;
};

}  // namespace perch::io
