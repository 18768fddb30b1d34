#pragma once

// Holds one direction of a circuit to the rate that was sold. The gate's tables do the same; see
// fib/policer.h, which says how.

#include "base/token_bucket.h"

namespace perch::forwarding {

enum class Direction : uint8_t { in, out };

struct SoldRate {
  uint32_t kbps = 0;  // zero is unlimited
  uint32_t priority_kbps = 0;
  uint64_t priority_dscps = 0;  // a bit for each; zero if the circuit has no priority class

  [[nodiscard]] bool is_policed() const { return kbps != 0 || priority_dscps != 0; }
  [[nodiscard]] bool is_in_class(uint8_t traffic_class) const {
    return (priority_dscps >> (traffic_class >> 2) & 1) != 0;
  }
  bool operator==(const SoldRate&) const = default;
};

// In bytes.
Rate rate_of(uint32_t kbps, Duration waited = {});

struct Policer {
  enum class Verdict : uint8_t { drop, ordinary, priority };

  // Takes the DSCP from a packet that is beyond the priority class's share. `waited` is as in Rate.
  Verdict take(Time now, Duration waited, const SoldRate& sold, size_t frame_bytes, uint8_t& traffic_class);

  TokenBucket all;
  TokenBucket priority;
};

// The traffic class that a packet from a circuit with that rate asks of its tunnel.
uint8_t class_for_tunnel(const SoldRate& sold, Policer::Verdict verdict, uint8_t traffic_class);

}  // namespace perch::forwarding
