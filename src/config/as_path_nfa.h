#pragma once

// Parses an AS path pattern into a nondeterministic automaton (Thompson's construction).

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace perch::config {

struct AsPathNfa {
  // Every character of an AS path as text. Bit N of a label stands for the Nth.
  static constexpr std::string_view kAlphabet = "0123456789 ,{}";
  // A label with one of these bits lets the edge be followed without reading a character.
  static constexpr uint32_t kAtEnd = 1 << 14;
  static constexpr uint32_t kAtStart = 1 << 15;
  static constexpr uint32_t kAlways = 1 << 16;

  using State = uint16_t;
  static constexpr State kFirst = 0;
  struct Edge {
    uint32_t label;
    State to;
  };

  static Result<AsPathNfa> parse(std::string_view pattern);

  std::vector<std::vector<Edge>> edges;  // by state
  State accepting = 0;
};

}  // namespace perch::config
