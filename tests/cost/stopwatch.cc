#include "stopwatch.h"

#include <algorithm>

namespace perch::cost_fuzz {

bool Stopwatch::keep_shortest(const Stopwatch& other) {
  const auto name = [](const Step& step) { return step.kind.name; };
  if (!std::ranges::equal(steps_, other.steps_, {}, name, name)) return false;
  for (size_t i = 0; i < steps_.size(); ++i) steps_[i].took = std::min(steps_[i].took, other.steps_[i].took);
  return true;
}

std::map<std::string_view, size_t> Stopwatch::longest_of_each_kind() const {
  std::map<std::string_view, size_t> longest;
  for (size_t i = 0; i < steps_.size(); ++i) {
    size_t& index = longest.try_emplace(steps_[i].kind.name, i).first->second;
    if (steps_[i].took > steps_[index].took) index = i;
  }
  return longest;
}

}  // namespace perch::cost_fuzz
