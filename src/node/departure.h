#pragma once

#include "base/time.h"
#include "proto/control.pb.h"

namespace perch::node {

// Decides when a node that has asked to be drained may stop: when it is empty, or when waiting is of no use.
class Departure {
 public:
  explicit Departure(Time now) : led_at_(now), hopeful_at_(now) {}

  void on_lead(Time now, proto::Lead::Drain drain);
  void poll(Time now);

  [[nodiscard]] bool is_over() const { return over_; }

 private:
  void end(std::string_view cause);

  Time led_at_;
  Time hopeful_at_;
  bool over_ = false;
};

}  // namespace perch::node
