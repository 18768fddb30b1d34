#pragma once

namespace perch {
[[noreturn]] void invariant_broken(const char* condition, const char* file, int line);
}  // namespace perch

// For our own invariants, in every build. Never for what a peer sent: reject and count that.
#define PERCH_CHECK(condition) \
  (__builtin_expect(!!(condition), 1) ? void() : ::perch::invariant_broken(#condition, __FILE__, __LINE__))
