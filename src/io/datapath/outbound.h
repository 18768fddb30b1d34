#pragma once

// The way of a frame out of an I/O node: fence its sender, check that it is its customer's to send, and send
// it. This is the one place where a stale owner is stopped (rules 1, 4 and 5 of docs/ownership.md).
//
// Records go in groups, so that they wait for memory together.

#include "io/bfd/bfd_engine.h"
#include "io/datapath/broadcasts.h"
#include "io/datapath/dispatcher.h"
#include "io/datapath/egress.h"

namespace perch::io {

class Outbound {
 public:
  static constexpr size_t kGroup = 32;

  Outbound(Egress& egress, Dispatcher& dispatcher, BfdEngine& bfd, Drops& drops)
      : egress_(egress), dispatcher_(dispatcher), bfd_(bfd), drops_(drops) {}

  // A host's record, and whose it is. The circuit is found here.
  struct Leaver {
    wire::Record record;
    Customer* customer = nullptr;
    const Circuit* circuit = nullptr;
  };

  void let_out_group(Time now, const node::Bundle& bundle, std::span<Leaver> group);

  // Lets out the broadcasts whose turn has come. Returns when to call it again.
  Time poll(Time now);

  // This node is not the customer's gate.
  void forget(Customer& customer) { broadcasts_.forget(&customer); }

  void flush() { egress_.flush(); }

 private:
  void let_out(Time now, const node::Bundle& bundle, const Leaver& leaver);
  void broadcast(Time now, const Leaver& leaver, Bytes frame, const Broadcasts::Permit& permit);
  void let_out(Time now, Broadcasts::Waiting waiting);
  void prompt(Time now, Customer& customer);
  void count_verdict(const Leaver& leaver);
  void send(Time now, const Leaver& leaver, Bytes frame);
  void transmit(const Leaver& leaver, Endpoint to, Bytes frame);
  void drop(Drop reason) { drops_.count(reason); }

  Egress& egress_;
  Broadcasts broadcasts_;
  Dispatcher& dispatcher_;
  BfdEngine& bfd_;
  Drops& drops_;
};

}  // namespace perch::io
