#include "stopwatch.h"

#include <algorithm>

namespace perch::cost_fuzz {

bool Stopwatch::keep_shortest(const Stopwatch& other) {
  const auto name = [](const Step& step) { return step.kind.name; };
  if (!std::ranges::equal(steps_, other.steps_, {}, name, name)) return false;
  for (size_t i = 0; i < steps_.size(); ++i) steps_[i].took = std::min(steps_[i].took, other.steps_[i].took);
  return true;
}

size_t Stopwatch::worst() const {
  const auto share = [](const Step& step) { return to_seconds(step.took) / to_seconds(step.kind.bound); };
  return std::ranges::max_element(steps_, {}, share) - steps_.begin();
}

}  // namespace perch::cost_fuzz
