#pragma once

#include <atomic>
#include <csignal>

namespace perch::cli {

// Lets a command that runs until Ctrl-C sum up. A second Ctrl-C ends it at once.
class Interrupt {
 public:
  Interrupt() {
    for (const int number : {SIGINT, SIGTERM}) {
      std::signal(number, [](int caught) {
        raised_ = 1;
        std::signal(caught, SIG_DFL);
      });
    }
  }

  [[nodiscard]] bool raised() const { return raised_ != 0; }

 private:
  static inline std::atomic<int> raised_ = 0;
};

}  // namespace perch::cli
