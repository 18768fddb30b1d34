#pragma once

#include <cmath>
#include <initializer_list>

#include "base/random.h"

namespace perch::cost_fuzz {

class Dice : public Random {
 public:
  explicit Dice(uint64_t seed) : Random{mix(seed)} {}

  // From 1 to `most`: often `most` itself, and otherwise each order of magnitude equally often.
  size_t size(size_t most) {
    return chance(0.35) ? most : static_cast<size_t>(std::pow(static_cast<double>(most), unit()));
  }

  template <class T>
  T one_of(std::initializer_list<T> values) {
    return values.begin()[below(values.size())];
  }
};

}  // namespace perch::cost_fuzz
