#pragma once

// An owner's frames on their way to its gate. TCP segments wait here until the shadow has the journal behind
// them, so that whatever a peer has seen, the shadow can carry on from (rule 5).

#include <list>

#include "host/feed.h"
#include "node/fabric.h"
#include "sandbox/sandbox.h"
#include "wire/frame_queue.h"
#include "wire/head.h"

namespace perch::host {

// Frames that leave at once.
class GateSink final : public wire::FrameSink {
 public:
  GateSink() = default;
  GateSink(node::Fabric& fabric, node::Link& gate, CustomerId customer, Epoch epoch)
      : fabric_(&fabric), gate_(&gate), customer_(customer), epoch_(epoch) {}

  MutableBytes add(wire::RecordKind kind, wire::Port port, size_t size) const {
    return fabric_->add(*gate_, {kind, customer_, epoch_, port}, size);
  }

  MutableBytes add_frame(wire::Port port, size_t size) override {
    return add(wire::RecordKind::frame, port, size);
  }

  void add_segment(wire::RecordKind kind, const wire::Provenance& provenance, const wire::Frame& frame) {
    Writer out(add(kind, frame.port, wire::Provenance::kBytes + frame.bytes.size()));
    wire::write(out, provenance);
    out.bytes(frame.bytes);
  }

 private:
  node::Fabric* fabric_ = nullptr;
  node::Link* gate_ = nullptr;
  CustomerId customer_{};
  Epoch epoch_{};
};

// The new headers of a frame that is parked at the gate.
class SpliceSink final : public wire::FrameSink {
 public:
  SpliceSink(const GateSink& gate, wire::Ticket ticket, const forwarding::Shortcut& shortcut)
      : gate_(gate),
        splice_{ticket, static_cast<uint8_t>(shortcut.packet_at + forwarding::Shortcut::kRewrittenBytes),
                static_cast<uint16_t>(shortcut.packet_at + shortcut.packet_bytes)} {}

  [[gnu::flatten]] MutableBytes add_frame(wire::Port port, size_t size) override {
    Writer out(gate_.add(wire::RecordKind::splice, port, wire::Splice::kBytes + size));
    wire::write(out, splice_);
    return out.extend(size);
  }

 private:
  const GateSink& gate_;
  wire::Splice splice_;
};

class Outbox {
 public:
  void open(node::Fabric& fabric, node::Watch gate, CustomerId customer, Epoch epoch);
  void close() { *this = {}; }

  // A shadow that is still copying is not waited for, as a rule. A new sandbox is copied in a moment, and
  // then even its first sessions outlive a crash.
  void await_first_copy() { awaits_first_copy_ = true; }

  sandbox::Output output() { return {sink_, unwritten_}; }

  // The segments since the last call came of this batch. False if they say nothing that a peer waits for.
  bool on_written(Time now, const wire::Provenance& provenance);

  // Lets go what the shadow has caught up with, or everything if it is no use waiting.
  Time release(Time now, Feed::Standing shadow, uint64_t head, bool hears_gate);

  [[nodiscard]] bool empty() const { return held_.empty(); }

 private:
  struct Held {
    wire::Provenance provenance;
    Time at;
    wire::FrameQueue segments;
  };

  void release_through(uint64_t index);

  GateSink sink_;
  node::Watch gate_;
  wire::FrameQueue unwritten_;
  std::list<Held> held_;
  wire::Provenance written_;  // of the last batch
  bool awaits_first_copy_ = false;
  bool alone_ = false;
  bool seems_alone_ = false;  // to the gate
};

}  // namespace perch::host
