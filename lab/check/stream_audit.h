#pragma once

// Remembers the last bytes of a TCP stream, to catch a second sender who repeats a position with other bytes.

#include "base/bytes.h"
#include "tcp/sequence.h"

namespace perch::lab {

class StreamAudit {
 public:
  StreamAudit() = default;
  explicit StreamAudit(tcp::Sequence first) : end_(first) {}

  // False if the payload contradicts what was sent there before.
  [[nodiscard]] bool add(tcp::Sequence sequence, Bytes payload);

  // Whether the payload goes past all that has been seen.
  [[nodiscard]] bool is_new(tcp::Sequence sequence, Bytes payload) const {
    return !payload.empty() && sequence + static_cast<uint32_t>(payload.size()) > end_;
  }

  // Reassembly has filled a hole with bytes that came early, and were not kept here.
  void skip_to(tcp::Sequence sequence);

  // An idle session has little in flight, and there are many of them.
  void relax();

 private:
  void keep_last(size_t bytes);

  Buffer history_;
  tcp::Sequence end_;
};

}  // namespace perch::lab
