#pragma once

#include "node/settings.h"
#include "proto/control.pb.h"
#include "runtime/node.h"

namespace perch::node {

// A stream to every controller, so that a new leader is heard the moment it leads. If the leader's stream
// stays silent, the followers are asked in turn to relay theirs to it (controller/relays.h).
class ControllerLink {
 public:
  ControllerLink(proto::Hello hello, const std::vector<Endpoint>& controllers, runtime::Network& network,
                 std::shared_ptr<Notebook> notebook = nullptr);
  ~ControllerLink();
  ControllerLink(const ControllerLink&) = delete;

  [[nodiscard]] bool owns(runtime::StreamId stream) const;

  // Nothing unless it is from the leader. The outage in an Assign is brought up to the present.
  std::optional<proto::FromController> on_message(runtime::StreamId stream, Bytes message);
  void on_closed(Time now, runtime::StreamId stream);
  Time poll(Time now);
  void learn_of(Ipv4Address address);

  // Whether the leader knows nothing of this node yet. Asking clears it.
  bool take_new_leader() { return std::exchange(new_leader_, false); }

  [[nodiscard]] bool has_leader() const { return leader_ != runtime::StreamId{}; }
  [[nodiscard]] bool can_send() const;
  void send(const proto::FromNode& message);
  void send_report(proto::Report report);

 private:
  struct Controller {
    Endpoint endpoint;
    runtime::StreamId stream{};
    Time connect_at{};
    Time connected_at{};
    bool follows = false;       // it has named a leader on this stream
    bool has_answered = false;  // on this stream
    int slowness = 1;           // doubles with each stream that its machine took and it did not answer
  };

  [[nodiscard]] bool is_awaited(const Controller& controller) const;
  [[nodiscard]] bool is_stale(Time now, const Controller& controller) const;
  Controller& controller_at(runtime::StreamId stream);
  void ask_for_relay(Time now);
  void remember(const proto::Lead& lead);
  void reconnect(Time now, Controller& controller);

  runtime::Network& network_;
  const Time started_at_ = network_.now();
  proto::FromNode hello_;
  proto::Roster roster_;
  std::shared_ptr<Notebook> notebook_;
  std::vector<Controller> controllers_;
  runtime::StreamId leader_{};
  runtime::StreamId relay_{};  // on which we have asked for one
  size_t relay_turn_ = 0;
  uint64_t generation_ = 0;
  int64_t lead_sent_at_ns_ = 0;
  bool new_leader_ = false;
  int silent_ticks_ = 0;  // ticks, not time, so that a stall of our own does not count
  int patience_ = 1;
  Time troubled_at_{};
  Time tick_at_{};
};

}  // namespace perch::node
