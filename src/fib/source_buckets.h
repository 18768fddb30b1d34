#pragma once

// Shares a rate among any number of PEs, with no state for each. A PE may take from one bucket for each
// hexadecimal digit of its address. Two addresses of one /16 differ in some digit, so a PE that empties all
// of its buckets leaves the other one at least.

namespace perch::fib {

inline constexpr unsigned kSourceDigits = 4;
inline constexpr unsigned kSourceShares = 16;  // the buckets of one digit, which have the rate between them
inline constexpr unsigned kSourceBuckets = kSourceDigits * kSourceShares;

constexpr unsigned source_bucket(unsigned address, unsigned digit) {
  return digit * kSourceShares + ((address ^ address >> 16) >> 4 * digit) % kSourceShares;
}

}  // namespace perch::fib
