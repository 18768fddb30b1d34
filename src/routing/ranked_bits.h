#pragma once

#include <array>
#include <bit>
#include <cstdint>

namespace perch::routing {

// A bitmap that knows how many bits are set before any one, which makes it the index of a packed array.
template <unsigned kSize>
class RankedBits {
 public:
  [[nodiscard]] bool test(unsigned at) const { return (words_[at / 64] & bit(at)) != 0; }
  [[nodiscard]] unsigned count() const { return through_.back(); }
  [[nodiscard]] unsigned rank(unsigned at) const {
    return through_[at / 64] - std::popcount(words_[at / 64] >> at % 64);
  }

  // The first set bit from `at` on, or kSize.
  [[nodiscard]] unsigned next(unsigned at) const {
    for (; at < kSize; at = (at | 63) + 1) {
      if (const uint64_t rest = words_[at / 64] >> at % 64) return at + std::countr_zero(rest);
    }
    return kSize;
  }

  // The bit must be clear for the one and set for the other.
  void set(unsigned at) { flip(at, 1); }
  void clear(unsigned at) { flip(at, -1); }

 private:
  static constexpr unsigned kWords = kSize / 64;

  static uint64_t bit(unsigned at) { return uint64_t{1} << at % 64; }

  void flip(unsigned at, int change) {
    words_[at / 64] ^= bit(at);
    for (unsigned word = 0; word < kWords; ++word) through_[word] += word >= at / 64 ? change : 0;
  }

  std::array<uint16_t, kWords> through_{};  // the bits set in this word and those before it
  std::array<uint64_t, kWords> words_{};
};

}  // namespace perch::routing
