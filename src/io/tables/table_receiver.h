#pragma once

// An I/O node's end of the streams of fib/stream.h. It writes what owners publish into each customer's
// fib::Vrf, and decides whether that is recent enough to forward by. Whether this node may forward at all is
// the lease's business.
//
// Large chunks wait in a queue of their customer's, and customers take turns. So a whole table delays another
// customer's change, or the packets that user space forwards, by one slice. An owner's segments wait for its
// gate's table alone, so those that this node is the gate of go first.

#include <deque>

#include "io/bfd/bfd_engine.h"
#include "io/customer.h"
#include "io/tables/last_routes_copier.h"
#include "node/agenda.h"

namespace perch::io {

class TableReceiver {
 public:
  // A customer whose state_of() changes is put on the agenda.
  TableReceiver(node::Fabric& fabric, runtime::Network& network, fib::Fib& fib, Drops& drops,
                node::Agenda& agenda, BfdEngine& bfd)
      : fabric_(fabric), network_(network), fib_(fib), drops_(drops), agenda_(agenda), bfd_(bfd) {}

  void on_record(Time now, const node::Link& from, Customer& customer, const wire::Record& record);

  // A segment of that epoch is about to leave. Returns whether that ends the table's use.
  static bool on_segment(Customer& customer, Epoch epoch);

  // After the customer's GateFsm has been polled, or its config has changed. Returns when to call it again.
  Time follow_gate(Time now, Customer& customer);

  // Whether follow_gate() would move the table into or out of the kernel; see fib::Vrf::is_misplaced().
  [[nodiscard]] bool may_move_table(const Customer& customer) const;

  // Until when a planned move to this node should wait for the table.
  [[nodiscard]] static Time awaited_until(Time now, const Customer& customer);

  // The customer's Vrf has been removed.
  void forget(Customer& customer);

  // Applies a slice of the waiting chunks, and acknowledges. Returns whether more are waiting.
  bool poll(Time now);

  [[nodiscard]] static proto::GateReport::Table state_of(const Customer& customer);
  void measure(Metrics& metrics) const;

 private:
  void on_record_of_io_node(Time now, const node::Link& from, Customer& customer, const wire::Record& record);
  void begin_copy(Customer& customer, Position position);
  void on_offer(Time now, Customer& customer, ReceivedTable::Stream stream, const fib::Offer& offer);
  void on_chunk(Time now, Customer& customer, fib::Chunk chunk);
  [[nodiscard]] bool may_fit(const Customer& customer, const ReceivedTable::Stream& offered) const;
  void refuse(Customer& customer, const Error& cause);
  [[nodiscard]] size_t room_for(const Customer& customer) const;
  void enqueue(Customer& customer);
  Cost apply_in_turn(Time now, std::deque<Customer*>& queue, Cost slice);
  void owe_ack(Customer& customer);
  Cost apply_next(Time now, Customer& customer);
  Result<> start(Time now, Customer& customer, fib::Chunk::Start how);
  void send(const Customer& customer, decltype(fib::Message::body) body);

  node::Fabric& fabric_;
  runtime::Network& network_;
  fib::Fib& fib_;
  Drops& drops_;
  node::Agenda& agenda_;
  BfdEngine& bfd_;
  LastRoutesCopier copier_{fabric_};
  std::deque<Customer*> own_queue_;    // this node is their gate
  std::deque<Customer*> other_queue_;  // their standby, or their next gate
  std::vector<Customer*> unacknowledged_;
  Cost spent_at_once_ = 0;            // on small chunks, in this round
  std::array<uint64_t, 3> starts_{};  // resumed, replaced and overlaid
};

}  // namespace perch::io
