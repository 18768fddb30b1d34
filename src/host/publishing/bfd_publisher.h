#pragma once

// An owner's part in BFD at the gate, for one epoch. It keeps each I/O node's list of sessions equal to the
// sandbox's, and gives the sandbox the gate's word. fib/bfd_stream.h has the messages.

#include <map>

#include "fib/stream.h"
#include "node/fabric.h"
#include "sandbox/sandbox.h"

namespace perch::host {

class BfdPublisher {
 public:
  BfdPublisher(node::Fabric& fabric, node::Watch gate, CustomerId customer, Epoch epoch);

  // Takes any message of an I/O node. False if it is for the table too. `sandbox` is null unless it runs.
  bool on_message(Time now, Incarnation from, const fib::Message& message, sandbox::Sandbox* sandbox,
                  sandbox::Output out);

  // `head` tells whether the sandbox has had any input. Returns when to call it again.
  Time poll(Time now, std::span<const node::Watch> io_nodes, sandbox::Sandbox& sandbox, Position head,
            bool is_running, sandbox::Output out);

 private:
  struct Node {
    node::Watch link;
    std::optional<bool> ends_bfd{};
    fib::BfdAck acknowledged{};
    std::optional<uint64_t> awaited{};  // the last version that is under way
    Time repeat_at{};
    Duration timeout{};
  };

  struct Published {
    std::optional<fib::BfdEntry> entry;  // nothing once it has been removed
    uint64_t version = 0;
  };

  void on_page(Time now, const fib::BfdPage& page, sandbox::Sandbox& sandbox, sandbox::Output out);
  void send_for_gate(const fib::BfdUnsent& unsent, wire::FrameSink& out) const;
  void follow_nodes(std::span<const node::Watch> io_nodes);
  void read(const sandbox::Sandbox& sandbox, Position head);
  void publish(uint32_t discriminator, const std::optional<fib::BfdEntry>& entry);
  Time release(Time now);
  Time send_changes(Time now, Node& to, uint64_t limit);
  Time repeat_later(Time now, Node& node);
  void send(const Node& to, fib::BfdMessage::Body body);

  node::Fabric& fabric_;
  CustomerId customer_;
  Epoch epoch_;
  std::vector<Node> nodes_;                  // the gate first
  std::map<uint32_t, Published> published_;  // by discriminator
  std::map<uint64_t, uint32_t> log_;         // each of those, by its version
  uint64_t version_ = 0;
  uint64_t released_ = 0;  // the gate may have this version
  Time release_by_ = kNever;
  std::optional<uint64_t> read_at_;
  uint32_t asks_after_ = 0;
};

}  // namespace perch::host
