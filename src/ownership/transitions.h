#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "base/check.h"

namespace perch::ownership {

// Changes `state`, and asserts that the change is one of those that docs/ownership.md draws.
template <class State, size_t N>
void transition(State& state, State next, const std::array<std::pair<State, State>, N>& allowed) {
  PERCH_CHECK(std::ranges::count(allowed, std::pair(state, next)) == 1);
  state = next;
}

}  // namespace perch::ownership
