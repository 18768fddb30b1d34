#pragma once

#include <map>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "runtime/system.h"

namespace perch::cost_fuzz {

// A kind of call that a host makes in one piece.
struct StepKind {
  std::string_view name;
  Duration bound;
};

// The CPU time of each step of a run. A run is deterministic, so a second one takes the same steps, and the
// shorter of the two times is the one less disturbed by the rest of the machine.
class Stopwatch {
 public:
  struct Step {
    StepKind kind;
    Duration took;
  };

  decltype(auto) time(StepKind kind, auto&& call) {
    const Lap lap{*this, kind};
    return call();
  }

  // False if the other run took other steps.
  [[nodiscard]] bool keep_shortest(const Stopwatch& other);
  [[nodiscard]] std::map<std::string_view, size_t> longest_of_each_kind() const;  // their indexes
  [[nodiscard]] const std::vector<Step>& steps() const { return steps_; }

 private:
  struct Lap {
    ~Lap() {
      const Duration took = runtime::thread_cpu_time() - start;
      watch.steps_.push_back({kind, took});
    }

    Stopwatch& watch;
    StepKind kind;
    Duration start = runtime::thread_cpu_time();
  };

  std::vector<Step> steps_;
};

}  // namespace perch::cost_fuzz
