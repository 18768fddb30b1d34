#pragma once

#include <bitset>
#include <cstdint>

namespace perch::node {

// Admits each sequence number once, in any order within the window (RFC 4303, section 3.4.3).
class ReplayWindow {
 public:
  static constexpr uint64_t kSize = 8192;  // 40 ms of full bundles at 2 Mpps, which use every other number

  [[nodiscard]] bool admit(uint64_t sequence) {
    if (sequence <= highest_ && (highest_ - sequence >= kSize || seen_[sequence % kSize])) return false;
    if (sequence > highest_ && sequence - highest_ >= kSize) {
      seen_.reset();
      highest_ = sequence;
    }
    while (highest_ < sequence) seen_[++highest_ % kSize] = false;
    seen_[sequence % kSize] = true;
    return true;
  }

 private:
  uint64_t highest_ = 0;
  std::bitset<kSize> seen_;
};

}  // namespace perch::node
