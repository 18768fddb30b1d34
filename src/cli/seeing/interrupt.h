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
    // A terminal that hangs up may say so twice, and nohup has it ignored.
    if (std::signal(SIGHUP, [](int) { raised_ = 1; }) == SIG_IGN) std::signal(SIGHUP, SIG_IGN);
  }

  [[nodiscard]] bool raised() const { return raised_ != 0; }

 private:
  static inline std::atomic<int> raised_ = 0;
};

}  // namespace perch::cli
