#pragma once

namespace perch {

// Starts to fetch a cache line; the address need not be valid. g++ takes a function that does nothing but
// __builtin_prefetch() for one without effect and drops calls to it, which the empty asm prevents.
inline void prefetch_line(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");
}

}  // namespace perch
