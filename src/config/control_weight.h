#pragma once

#include <cstddef>
#include <cstdint>

namespace perch::config {

// For how many packets a frame counts against `control_pps`. Each of its bytes is journalled and sent to the
// shadow, and both hosts hash a segment that has a TCP-MD5 signature.
constexpr uint64_t control_packets_in(size_t frame_bytes, bool is_signed = false) {
  constexpr size_t kPlainBytes = 1536;
  constexpr size_t kSignedBytes = 512;
  return 1 + frame_bytes / (is_signed ? kSignedBytes : kPlainBytes);
}

}  // namespace perch::config
