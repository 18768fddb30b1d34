#pragma once

// Where a sandbox writes frames for its gate: straight into the bundle that is open for it.

#include "node/fabric.h"
#include "tcp/mss_clamp.h"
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

  [[nodiscard]] size_t path_mtu(Ipv4Address its_switch) const override {
    return gate_->switch_mtus().toward(its_switch, customer_);
  }

  [[nodiscard]] bool takes_sequels_of(wire::Original original) const override {
    return original.gate == incarnation();
  }

  MutableBytes add_sequel(wire::Original original, wire::Port port, size_t size) override {
    Writer out(add(wire::RecordKind::sequel, port, sizeof original.ticket + size));
    out.u32(raw(original.ticket));
    return out.extend(size);
  }

  void add_verdict(Vni circuit, wire::Verdict verdict, std::optional<wire::Original> original) override {
    Writer out(
        add(wire::RecordKind::verdict, {circuit}, sizeof verdict + (original ? sizeof(wire::Ticket) : 0)));
    out.u8(raw(verdict));
    if (original) out.u32(raw(original->ticket));
  }

  [[nodiscard]] Incarnation incarnation() const { return gate_->incarnation(); }

  MutableBytes add_splice(wire::Port port, const wire::Splice& splice, size_t size) const {
    Writer out(add(wire::RecordKind::splice, port, wire::Splice::kBytes + size));
    wire::write(out, splice);
    return out.extend(size);
  }

  void add_segment(wire::RecordKind kind, const wire::Provenance& provenance, const wire::Frame& frame) {
    Writer out(add(kind, frame.port, wire::Provenance::kBytes + frame.bytes.size()));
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

// What comes of a parked frame that is here whole. The first frame leaves in its place, and the others are
// its sequels, so none leaves if the gate has reclaimed the original.
class AnswerSink final : public wire::FrameSink {
 public:
  AnswerSink(GateSink gate, wire::Ticket ticket) : gate_(std::move(gate)), ticket_(ticket) {}

  MutableBytes add_frame(wire::Port port, size_t size) override {
    if (std::exchange(has_answered_, true)) return gate_.add_sequel(original(), port, size);
    return gate_.add_splice(port, {.ticket = ticket_}, size);
  }

  [[nodiscard]] std::optional<wire::Original> keep_original() override {
    if (!std::exchange(has_answered_, true))
      gate_.add_splice(wire::kAlwaysSequel, wire::Splice::keeping(ticket_), 0);
    return original();
  }

  [[nodiscard]] bool defer_original(Vni circuit, const IpAddress& neighbour) override {
    if (std::exchange(has_answered_, true)) return false;
    gate_.add_splice(wire::next_hop_as_port(circuit, neighbour), wire::Splice::deferring(ticket_), 0);
    return true;
  }

  [[nodiscard]] bool takes_sequels_of(wire::Original original) const override {
    return gate_.takes_sequels_of(original);
  }

  MutableBytes add_sequel(wire::Original original, wire::Port port, size_t size) override {
    return gate_.add_sequel(original, port, size);
  }

  [[nodiscard]] size_t path_mtu(Ipv4Address its_switch) const override { return gate_.path_mtu(its_switch); }

  void add_verdict(Vni circuit, wire::Verdict verdict, std::optional<wire::Original> /*original*/) override {
    has_answered_ = true;
    gate_.add_verdict(circuit, verdict, original());
  }

  void finish() {
    if (!has_answered_) add_frame({}, 0);
  }

 private:
  [[nodiscard]] wire::Original original() const { return {gate_.incarnation(), ticket_}; }

  GateSink gate_;
  wire::Ticket ticket_;
  bool has_answered_ = false;
};

}  // namespace perch::host
