#pragma once

#include <cstdint>

namespace perch {

// SplitMix64's finaliser: a bijection whose output bits all depend on every input bit.
constexpr uint64_t mix(uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

// Eight bytes of state that give the same numbers on every machine, which <random>'s distributions do not.
// Not for secrets.
struct Random {
  uint64_t state = 0;

  constexpr uint64_t next() { return mix(state += 0x9e3779b97f4a7c15); }
  constexpr uint64_t below(uint64_t bound) {
    return static_cast<uint64_t>((__uint128_t{next()} * bound) >> 64);
  }
  constexpr double unit() { return static_cast<double>(next() >> 11) * 0x1p-53; }
  constexpr bool chance(double probability) { return unit() < probability; }
};

}  // namespace perch
