#pragma once

// The Ceases and router advertisements whose way a config has removed. Their senders cannot repeat them, and
// no answer can come, so they are repeated blindly within the second for which the gate still lets them out.

#include "base/time.h"
#include "wire/frame.h"

namespace perch::sandbox {

struct LastWord {
  static constexpr Duration kInterval = 200ms;

  Vni circuit{};                  // of its session or advertisement
  std::optional<IpAddress> peer;  // if it is a segment
  wire::Port port;
  Buffer frame;
  Time due_at{};
  uint8_t repeats = 3;
};

}  // namespace perch::sandbox
