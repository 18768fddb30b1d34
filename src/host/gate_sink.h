#pragma once

// Where a sandbox writes frames for its gate: straight into the bundle that is open for it.

#include "node/fabric.h"
#include "tcp/mss_clamp.h"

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

  [[nodiscard]] size_t path_mtu(Ipv4Address its_switch) const override {
    return gate_->switch_mtus().toward(its_switch, customer_);
  }

  void add_verdict(Vni circuit, wire::Verdict verdict) override {
    Writer(add(wire::RecordKind::verdict, {circuit}, sizeof verdict)).u8(raw(verdict));
  }

  void add_segment(wire::RecordKind kind, const wire::Provenance& provenance, const wire::Frame& frame,
                   bool is_hurried) {
    const wire::RecordHeader header{kind, customer_, epoch_, frame.port};
    const size_t size = wire::Provenance::kBytes + frame.bytes.size();
    Writer out(is_hurried ? fabric_->add(*gate_, header, size)
                          : fabric_->add_unhurried(*gate_, header, size));
    wire::write(out, provenance);
    out.bytes(frame.bytes);
    tcp::clamp_mss(out.written().subspan(wire::Provenance::kBytes), path_mtu(frame.port.via));
  }

 private:
  node::Fabric* fabric_ = nullptr;
  node::Link* gate_ = nullptr;
  CustomerId customer_{};
  Epoch epoch_{};
};

}  // namespace perch::host
