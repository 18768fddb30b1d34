#pragma once

// Forwards data frames by the gate's own tables (src/fib), in user space, a group at a time.

#include "fib/batch.h"
#include "io/customer.h"
#include "io/datapath/egress.h"

namespace perch::io {

class TableForwarder final : private fib::Batch {
 public:
  // Takes the frames that the tables leave to the sandbox.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_punted(Time now, Customer& customer, const wire::Frame& frame) = 0;

    // The frame has been dealt with, but came by another switch than the sandbox knows its sender behind.
    virtual void on_sender_moved(Time now, Customer& customer, const wire::Frame& frame) = 0;
  };

  TableForwarder(const fib::Fib& fib, Egress& egress, Listener& listener)
      : memory_(fib.memory()), egress_(egress), listener_(listener) {}

  // The frame's bytes must last until run().
  void add(Customer& customer, const Circuit& circuit, const wire::Frame& frame) {
    jobs_.emplace_back(&customer, frame, circuit.in_fib, nullptr);
  }
  // The same, for a frame of which nothing has been checked. run() sets `is_taken` if it is the customer's
  // and in transit, and otherwise leaves it alone.
  void offer(Customer& customer, const wire::Frame& frame, bool& is_taken) {
    jobs_.emplace_back(&customer, frame, 0, &is_taken);
  }
  void run(Time now);

 private:
  struct Job {
    Job(Customer* whose, const wire::Frame& its_frame, fib::Ref circuit, bool* answer)
        : customer(whose), frame(its_frame), in(circuit), is_taken(answer) {}

    Customer* customer;
    wire::Frame frame;
    fib::Ref in;
    bool* is_taken;
  };

  fib::UserFrame begin(size_t index, fib::Packet& packet) override;
  void end(size_t index, fib::UserFrame frame, const fib::Packet& packet, bool in_transit) override;
  void punt(Time now, const Job& job, const fib::Packet& packet);
  void send(Time now, Customer& customer, fib::UserFrame frame, const fib::Packet& packet);
  void resolve(Time now, Customer& customer, const fib::Packet& packet);

  // table_forwarder_oversize.cc
  bool take_oversize(Time now, Customer& customer, const wire::Frame& frame, const fib::Packet& punted);
  void refuse(Time now, Customer& customer, const wire::Frame& frame, const fib::Packet& punted,
              const wire::IpPacket& packet, size_t mtu);
  void send_made(Time now, Customer& customer, Bytes ip, fib::Packet way);

  fib::Memory memory_;
  Egress& egress_;
  Listener& listener_;
  Time now_{};
  std::vector<Job> jobs_;
  std::vector<std::pair<Job, fib::Packet>>
      punted_;  // they wait for the batch's end, as they may amend a table
};

// Gives the customer a Vrf with that config, or takes it away if there is no room. Its attachment and
// counters must have the config already.
void configure_vrf(fib::Fib& fib, Customer& customer, const config::Router& config);

// Makes the Vrf for which there was no room, if there is more now. Returns whether it has.
bool retry_vrf(fib::Fib& fib, Customer& customer);

// Brings the customer's counters up to date with what its Vrf has counted.
void collect_counts(Customer& customer);

// With the node's other `drops`, as some reasons are the same.
void measure_tables(const fib::Fib& fib, const Drops& drops, Metrics& metrics);

// The node's own and its tables' together.
std::map<std::string_view, uint64_t> drops_by_reason(const fib::Fib& fib, const Drops& drops);

}  // namespace perch::io
