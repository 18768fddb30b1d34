#pragma once

// The way of a frame through an I/O node. Inbound: classify, police, steer. Outbound: fence, check, send.
//
// A host is sent only what its socket can hold. The rest waits here, in a queue for each customer, and the
// queues take turns. So a host that stalls loses nothing, and under a flood only the flooder does. Control
// frames do not wait for data. Of a data frame the host is sent only the head, as a rule; see parking.h.
//
// Frames go in groups. What each will read is first asked for, a step at a time for all, so that they wait
// for memory together.

#include "io/classifier.h"
#include "io/twins.h"
#include "wire/batcher.h"

namespace perch::io {

class FramePath {
 public:
  static constexpr size_t kGroup = 32;

  FramePath(node::Fabric& fabric, size_t bundle_bytes, runtime::Network& network);

  Classifier& classifier() { return classifier_; }

  // Only while every host of the site understands heads.
  void allow_parking(bool allowed) { may_park_ = allowed; }

  void inbound(Time now, const Datagram& datagram);
  void relayed(Time now, Customer& customer, const wire::Frame& frame, Ipv4Address by);

  // A host's record, and whose it is. The circuit is found by outbound().
  struct Departure {
    wire::Record record;
    Customer* customer = nullptr;
    const Circuit* circuit = nullptr;
  };

  void outbound(Time now, const node::Bundle& bundle, std::span<Departure> group);

  // This has just become the customer's gate.
  static void open(Time now, Customer& customer);

  // The customer's data frames have a new target, which is also sent those that the old one left unanswered.
  void reclaim(Time now, Customer& customer);

  // Another gate has left a term, or answered a Merge's question.
  void on_left(Time now, Customer& customer, const ownership::Process& gate, const ownership::Left& left);

  // Ends a round: sends waiting frames on their way, as far as they may go. Returns when to call it again.
  Time poll(Time now);

  void flush() { outside_.flush(); }

  void drop(Drop reason) { ++drops_[raw(reason)]; }
  [[nodiscard]] const auto& drops() const { return drops_; }
  [[nodiscard]] uint64_t admitted() const { return admitted_; }
  [[nodiscard]] uint64_t recalls() const { return recalls_; }
  [[nodiscard]] uint64_t reclaimed() const { return reclaimed_; }
  [[nodiscard]] size_t held_bytes() const { return held_bytes_; }

 private:
  struct Arrival {
    wire::Frame frame;
    Classifier::Match match;
  };

  void admit(Time now, std::span<Arrival> group);
  void let_out(Time now, const node::Bundle& bundle, const Departure& departure);
  void admit(Time now, Customer& customer, const Circuit& circuit, const wire::Frame& frame);
  void steer(Time now, Customer& customer, Plane plane, const wire::Frame& frame);
  bool pass_on(Time now, Customer& customer, Plane plane, const wire::Frame& frame);
  bool park(Time now, Customer& customer, const wire::Frame& frame);
  void recall(Time now, Customer& customer, wire::Ticket from);
  void keep(Time now, Backlog& frames, const wire::Frame& frame);
  void send_again(Customer& customer, Backlog frames);
  Time sweep(Time now);
  void splice(Time now, const Departure& departure);
  void send_out(Time now, const Departure& departure, Bytes start, Bytes rest = {});
  bool is_twin(Time now, const Customer& customer, const wire::Frame& frame,
               std::optional<Ipv4Address> relay);
  void admit_after_move(Time now, Customer& customer, Plane plane, const wire::Frame& frame);
  Time merge(Time now);
  Time release(Time now);
  bool release_block(Time now, Customer& customer);
  void hold(Time now, Customer& customer, const wire::Frame& frame);
  void transmit(const Circuit& circuit, Endpoint to, Bytes start, Bytes rest);

  node::Fabric& fabric_;
  wire::Batcher outside_;
  Classifier classifier_;
  Twins twins_;
  std::vector<Customer*> waiting_;  // those with a backlog, in turn
  std::vector<Customer*> merging_;
  std::array<Arrival, kGroup> arrivals_{};
  ParkingLot lot_;
  std::vector<Customer*> parking_;  // those that have had frames there of late
  Time sweep_at_{};
  bool may_park_ = false;
  uint64_t recalls_ = 0;
  uint64_t reclaimed_ = 0;
  size_t held_bytes_ = 0;
  uint64_t admitted_ = 0;
  std::array<uint64_t, kDropNames.size()> drops_{};
};

}  // namespace perch::io
