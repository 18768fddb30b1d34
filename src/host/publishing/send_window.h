#pragma once

// Sends the messages of one stream of fib/stream.h, and repeats them until they are acknowledged.
//
// They are records in the bundles that the two nodes exchange anyway, so a customer adds no datagram of its
// own. Each stream has its own sequence, so a lost chunk holds up no other customer.

#include <list>
#include <map>

#include "fib/stream.h"
#include "node/fabric.h"

namespace perch::host {

// What the streams of one host share.
struct TableLinks {
  std::map<Incarnation, size_t> unacknowledged;  // chunks, by I/O node
  fib::StreamNumber last_stream{};
};

class SendWindow {
 public:
  // What the sender may rely on once a chunk has been applied.
  struct Receipt {
    uint64_t through = 0;  // the index of the last batch whose changes the node then has
    bool is_synchronous = false;
    Time sent_at{};
  };

  SendWindow(node::Fabric& fabric, TableLinks& links, node::Watch node, CustomerId customer, Epoch epoch)
      : fabric_(fabric), links_(links), node_(std::move(node)), customer_(customer), epoch_(epoch) {}
  ~SendWindow() { close(); }
  SendWindow(const SendWindow&) = delete;

  // Begins a new stream. Its offer is repeated until the first chunk is sent.
  void offer(Time now, const fib::Offer& offer);
  void close();

  // A stream with nothing on its way may always send, however many whole tables fill the link.
  [[nodiscard]] bool has_room() const;
  void send(Time now, fib::Chunk chunk, uint64_t through);

  // Once, outside the sequence.
  void send(const fib::LookupRequest& request) { transmit(save(fib::Message{stream_, request})); }

  // Of the last chunk that it newly acknowledges.
  std::optional<Receipt> on_ack(Time now, const fib::Ack& ack);

  // Returns when to call it again.
  Time retransmit(Time now);

  [[nodiscard]] Incarnation node() const { return node_->incarnation(); }
  [[nodiscard]] bool hears_node() const { return fabric_.liveness(node()) == ownership::Liveness::up; }
  [[nodiscard]] fib::StreamNumber stream() const { return stream_; }
  [[nodiscard]] bool empty() const { return sent_.empty(); }
  [[nodiscard]] bool has_synchronous_chunk() const;

 private:
  struct Sent {
    Buffer message;
    Receipt receipt;
  };

  void transmit(Bytes message);
  void restart_timer(Time now);
  void drop_first(size_t chunks);

  node::Fabric& fabric_;
  TableLinks& links_;
  node::Watch node_;
  CustomerId customer_;
  Epoch epoch_;
  fib::StreamNumber stream_{};
  std::optional<fib::Offer> offer_;
  fib::Ack acknowledged_;
  std::list<Sent> sent_;  // the chunks after that
  Duration timeout_{};
  Time retransmit_at_ = kNever;
};

}  // namespace perch::host
