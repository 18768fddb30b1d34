#pragma once

// Sends admitted frames on to whoever is to have them: the gate's own table, the owner, its stand-in or the
// next gate.
//
// While a customer *goes by its table*, its data frames never wait for a host. Only its control frames and
// those that the table punts do, in a queue of their own. When it changes to the table, that is first given
// the frames which the host has not answered, so none is overtaken. Kernel programs join in once nothing
// waits here, or as soon as the customer sends more than this thread can read. Under `forwarding: host` a
// customer is *left to its owner* while that is heard and has all its routes, and goes by its table
// otherwise.
//
// A host is sent only what its socket can hold. The rest waits here, in a backlog for each customer, and the
// backlogs take turns. So a host that stalls loses nothing, and under a flood only the flooder does. A
// handover holds frames in the same way. Control frames do not wait for data.
//
// Bytes say little about the work that a long ACL makes. So each customer also has a *window*: the frames
// that its host has not answered may add up to a few milliseconds of ACLs, at the worst. Its further frames
// wait in its backlog, and not in the host's socket, where heartbeats and other customers' frames would be
// behind them. The windows of one host's customers come out of one pool, which is smaller in a site of many
// gates.
//
// An overloaded gate must read on, as its socket would drop blindly. So in each *spell*, which lasts until
// it has read everything or for 20 ms, a customer may pass only a few frames. The rest take turns in the
// backlogs, for the time that reading leaves. A *heavy* customer, whose backlog is long and is offered more
// than those few frames in each round, has fewer turns. A customer whose backlog grows although it has its
// turns is *shed*: it keeps only a short one.
//
// Of a data frame the owner is sent only the head, as a rule; see parking.h.

#include <deque>
#include <map>

#include <absl/container/flat_hash_map.h>

#include "io/customer.h"
#include "io/datapath/granted_frames.h"
#include "io/datapath/table_forwarder.h"

namespace perch::io {

class Dispatcher final : private TableForwarder::Listener {
 public:
  Dispatcher(node::Fabric& fabric, const runtime::Network& network, const fib::Fib& fib, Egress& egress,
             Drops& drops)
      : fabric_(fabric), network_(network), egress_(egress), drops_(drops), tables_(fib, egress, *this) {}

  // Of the site, as each of them may be filling its pool at the same host.
  void set_io_nodes(uint32_t count);

  // The frame's bytes must last until finish_group().
  void steer(Time now, Customer& customer, const Circuit& circuit, Plane plane, const wire::Frame& frame);
  void finish_group(Time now) { tables_.run(now); }

  void hold(Time now, Customer& customer, const wire::Frame& frame);

  // The customer's table or lease may have come or gone. Its next frame would show that too.
  void review(Customer& customer);
  void cancel_review(Customer& customer);

  // For a data frame that has been read, and will be steered later.
  void note_withheld(Customer& customer);

  // A table that outlives its hosts is of no use to a sender that cannot resolve its gateway. So while that
  // is in force and no owner is heard, the gate answers ARP and ND. Any other frame is ignored.
  void answer_for_absent_owner(Time now, Customer& customer, const Circuit& circuit,
                               const wire::Frame& frame);

  // For a frame that this node has made up, and that no circuit has received.
  void send_prompt(Time now, Customer& customer, const wire::Frame& frame);

  // Whether a handover could go on holding the customer's frames, with room to spare for those that arrive
  // before it ends.
  [[nodiscard]] bool can_hold(const Customer& customer) const;

  // A host has answered for a parked frame.
  void unpark(Customer& customer, wire::Ticket ticket) { customer.parked.remove(lot_, ticket); }

  // The host keeps that frame's packet, and the frame is about to be unparked.
  void grant(Customer& customer, node::Link& host, wire::Ticket ticket);

  // The owner will say when that packet leaves. Until then the frame is kept for the shadow.
  void keep_copy(Time now, const Customer& customer, Epoch owner, wire::Ticket ticket,
                 const wire::Frame& frame) {
    granted_.keep(now, customer.id, owner, ticket, frame);
  }
  [[nodiscard]] bool on_sequel(Time now, const Customer& customer, Epoch owner, wire::Ticket ticket);

  // The customer's frames go to an owner of that epoch. If the last has failed, so do those copies.
  void on_owner(Time now, Customer& customer, Epoch owner);

  // A stand-in cannot ask for that frame's next hop. It waits here until the owner, old or new, takes frames.
  void defer(Time now, Customer& customer, const wire::Frame& frame, wire::Port next_hop);

  // A hold has ended. Its grants came too late for the packets that the old owner has passed on.
  void repeat_grants(Customer& customer, node::Link& next_owner);

  // The owner keeps a packet that an earlier gate has granted it.
  void take_copy(Time now, const Customer& customer, const wire::Record& record);

  // The owner has refused that head, and needs its frame and all later ones whole.
  void recall(Time now, Customer& customer, wire::Ticket from);

  // The customer's data frames have a new target, which is also sent those that the old one left unanswered.
  void reclaim(Time now, Customer& customer);

  // Ends a round: sends waiting frames on their way, as far as they may go. Returns when to call it again.
  Time poll(Time now);

  [[nodiscard]] bool refers_to(const Customer& customer) const {
    return !customer.backlog.empty() || !customer.punted.empty() || customer.awaits_review ||
           customer.parked.is_in_use() || customer.draws_on_pool || deferred_.contains(customer.id);
  }

  [[nodiscard]] uint64_t recalls() const { return recalls_; }
  void measure(Metrics& metrics) const;

 private:
  static constexpr Cost kLargestPool = 8 * kMillisecond;  // for each host, so one customer alone gets half

  struct Deferred {
    struct Packet {
      Time since;
      wire::Port port;
      wire::Port next_hop;
      Buffer frame;
    };

    [[nodiscard]] bool has_room(Vni from, wire::Port next_hop) const;
    void push(Packet packet);
    void pop();

    Customer* customer = nullptr;
    std::deque<Packet> packets;
    size_t bytes = 0;
    std::map<Vni, size_t> bytes_from;
    std::map<Vni, size_t> bytes_to;
    std::map<wire::Port, size_t> bytes_for_next_hop;
  };

  void on_punted(Time now, Customer& customer, const wire::Frame& frame) override;
  void on_sender_moved(Time now, Customer& customer, const wire::Frame& frame) override;
  void choose_path(Time now, Customer& customer);
  void punt(Time now, Customer& customer, Plane plane, const wire::Frame& frame);
  void release_punted(Time now);
  void finish_reviews(Time now);
  Time drained_at();
  void readmit(Customer& customer, const wire::FrameQueue& frames, auto visit);
  bool has_had_its_share(Customer& customer) const;
  bool pass_on(Time now, Customer& customer, Plane plane, const wire::Frame& frame);
  void send_unparked(Customer& customer, Plane plane, const wire::Frame& frame);
  void send_punted(Time now, Customer& customer, Plane plane, const wire::Frame& frame);
  void send_whole(const Customer& customer, Plane plane, const wire::Frame& frame);
  bool park(Time now, Customer& customer, const wire::Frame& frame);
  void send_grant(const Customer& customer, node::Link& host, wire::Ticket ticket);
  void release_deferred(Time now);
  void keep(Time now, Backlog& frames, const wire::Frame& frame);
  void send_again(Customer& customer, Backlog frames);
  [[nodiscard]] bool has_full_window(const Customer& customer) const;
  [[nodiscard]] bool awaits_window(Time now, const Customer& customer) const;
  void draw_on_pool(Customer& customer);
  void excuse_stall(Time now);
  void count_pools();
  [[nodiscard]] uint64_t allowance() const;
  [[nodiscard]] bool is_heavy(const Customer& customer) const;
  Time release(Time now);
  bool release_block(Time now, Customer& customer);
  Time sweep(Time now);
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
  uint32_t spell_ = 0;
  Time ran_at_{};
  Time spell_began_at_{};
  uint64_t rounds_behind_ = 0;

  std::vector<Customer*> waiting_;  // those with a backlog, in turn
  std::map<CustomerId, Deferred> deferred_;
  size_t held_bytes_ = 0;
  GrantedFrames granted_;

  Cost pool_ = kLargestPool;
  std::vector<Customer*> drawing_;                           // those that use more than the least window
  absl::flat_hash_map<const node::Link*, Cost> pools_used_;  // by them; the links are only keys

  ParkingLot lot_;
  std::vector<Customer*> parking_;  // those that have had frames there of late
  Time sweep_at_{};
  uint64_t recalls_ = 0;
  uint64_t reclaimed_ = 0;
};

}  // namespace perch::io
