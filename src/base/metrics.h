#pragma once

// A process's figures at one moment. Taking them only copies numbers, so that the packet thread can do it;
// the text for Prometheus is made elsewhere. docs/metrics.md lists them.

#include <array>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/time.h"

namespace perch {

struct Histogram {
  // Among them are the promises: 50 ms for a move, and 120 s for a crash.
  static constexpr std::array<Duration, 14> kEdges{500us, 1ms,   2500us, 5ms, 10ms, 25ms, 50ms,
                                                   100ms, 250ms, 500ms,  1s,  5s,   30s,  120s};

  void observe(Duration duration);

  std::array<uint64_t, kEdges.size() + 1> counts{};
  Duration sum{};
};

class Metrics {
 public:
  // Both are literals. The name has no prefix, and is a counter's if it ends in `_total`.
  struct Family {
    std::string_view name;
    std::string_view help;
  };

  // `key` is a literal.
  struct Label {
    std::string_view key;
    std::string value;
  };

  void add(Family family, auto value, std::string_view key = {}, std::string_view label = {}) {
    if constexpr (std::is_same_v<decltype(value), Histogram>) {
      samples_.push_back({family, {key, std::string(label)}, value});
    } else {
      samples_.push_back({family, {key, std::string(label)}, static_cast<double>(value)});
    }
  }

  // One sample for each of `labels`, from the value at the same place.
  void add_each(Family family, const auto& values, std::string_view key, const auto& labels) {
    for (size_t i = 0; i < labels.size(); ++i) add(family, values[i], key, labels[i]);
  }

  // In Prometheus's text format, with `node` as a label on every sample.
  [[nodiscard]] std::string print(std::string_view node) const;

 private:
  struct Sample {
    Family family;
    Label label;
    std::variant<double, Histogram> value;
  };

  std::vector<Sample> samples_;
};

}  // namespace perch
