#pragma once

#include <algorithm>

#include "base/reader.h"

namespace perch::wire {

// A bundle of either kind may end in zeros. No entry begins with six of them.
inline bool has_entries(const Reader& bundle) {
  const Bytes next = bundle.rest();
  if (next.size() >= 6) return (load_be<uint32_t>(next.data()) | load_be<uint16_t>(&next[4])) != 0;
  return std::ranges::any_of(next, [](uint8_t byte) { return byte != 0; });
}

}  // namespace perch::wire
