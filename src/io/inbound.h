#pragma once

// The way of a frame into an I/O node: find its customer, check it, police it, and give it to the Dispatcher.
//
// Frames go in groups. What each will read is first asked for, a step at a time for all, so that they wait
// for memory together.
//
// For a while after a customer's gate has moved here, its frames come by two ways: straight from the switch,
// and relayed by the old gate. Twins drops the second copy of a frame, and Merge keeps the rest in order.

#include "io/classifier.h"
#include "io/dispatcher.h"
#include "io/reachability.h"
#include "io/twins.h"

namespace perch::io {

class Inbound {
 public:
  Inbound(node::Fabric& fabric, const Classifier& classifier, Dispatcher& dispatcher,
          Reachability& reachability, Drops& drops)
      : fabric_(fabric),
        classifier_(classifier),
        dispatcher_(dispatcher),
        reachability_(reachability),
        drops_(drops) {}

  void on_datagram(Time now, const Datagram& datagram);
  void on_relayed(Time now, Customer& customer, const wire::Frame& frame, Ipv4Address by);

  // This has just become the customer's gate.
  static void on_opened(Time now, Customer& customer);

  // Another gate has handed over, by its own word or its owner's, or has answered a Merge's question.
  void on_leave_ack(Time now, Customer& customer, const ownership::LeaveAck& ack);

  // Ends a round. Returns when to call it again.
  Time poll(Time now);

  [[nodiscard]] uint64_t admitted() const { return admitted_; }

 private:
  static constexpr size_t kGroup = 32;

  struct Arrival {
    wire::Frame frame;
    Classifier::Match match;
  };

  void admit_group(Time now, std::span<Arrival> group);
  void admit(Time now, Customer& customer, const Circuit& circuit, const wire::Frame& frame);
  void admit_after_move(Time now, Customer& customer, Plane plane, const wire::Frame& frame);
  bool is_twin(Time now, const Customer& customer, const wire::Frame& frame,
               std::optional<Ipv4Address> relay);
  Time merge(Time now);
  void drop(Drop reason) { drops_.count(reason); }

  node::Fabric& fabric_;
  const Classifier& classifier_;
  Dispatcher& dispatcher_;
  Reachability& reachability_;
  Drops& drops_;
  std::array<Arrival, kGroup> arrivals_{};
  Twins twins_;
  std::vector<Customer*> merging_;
  uint64_t admitted_ = 0;
};

}  // namespace perch::io
