#pragma once

// The way of a frame through an I/O node. Inbound: classify, police, steer. Outbound: fence, check, send.

#include "io/classifier.h"
#include "wire/batcher.h"

namespace perch::io {

class FramePath {
 public:
  FramePath(node::Fabric& fabric, size_t bundle_bytes, runtime::Network& network);

  Classifier& classifier() { return classifier_; }

  void inbound(Time now, const Datagram& datagram);
  void relayed(Time now, Customer& customer, const wire::Frame& frame);
  void outbound(Customer& customer, const node::Bundle& bundle, const wire::Record& record);

  // Sends held frames on their way, unless they are still to be held.
  void release(Time now, Customer& customer);

  void flush() { outside_.flush(); }

  void drop(Drop reason) { ++drops_[raw(reason)]; }
  [[nodiscard]] const auto& drops() const { return drops_; }

 private:
  void admit(Time now, Customer& customer, const Circuit& circuit, const wire::Frame& frame);
  void steer(Time now, Customer& customer, Plane plane, const wire::Frame& frame);
  void hold(Time now, Customer& customer, const wire::Frame& frame);
  void transmit(const Circuit& circuit, Endpoint to, Bytes frame);

  node::Fabric& fabric_;
  wire::Batcher outside_;
  Classifier classifier_;
  size_t held_bytes_ = 0;
  std::array<uint64_t, kDropNames.size()> drops_{};
};

}  // namespace perch::io
