#pragma once

// Where a sandbox writes frames for its gate: straight into the bundle that is open for it.

#include "forwarding/express.h"
#include "node/fabric.h"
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

}  // namespace perch::host
