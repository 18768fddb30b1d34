#pragma once

#include <chrono>
#include <functional>
#include <string>

#include "base/time.h"

namespace perch::cli {

// Waits for something that the site is doing, and tells of it on stderr: as a bar on a terminal, and
// otherwise as a line now and then.
class Progress {
 public:
  // A timeout of zero waits for ever.
  explicit Progress(double timeout_s) : timeout_(from_seconds(timeout_s)) {}
  // One step of `whole`, whose time it shows.
  Progress(double timeout_s, const Progress& whole)
      : timeout_(from_seconds(timeout_s)), before_(whole.elapsed()) {}
  Progress(const Progress&) = delete;
  ~Progress() { clear(); }

  // Calls `done` until it returns true, or returns false at the timeout. Rides out a site without a leader.
  bool wait(const std::function<bool()>& done);

  void show(uint64_t done, uint64_t total, const std::string& text);

  [[nodiscard]] Duration elapsed() const { return std::chrono::steady_clock::now() - start_; }

 private:
  void clear();

  std::chrono::steady_clock::time_point start_ = std::chrono::steady_clock::now();
  Duration timeout_;
  Duration before_{};
  std::string shown_;
  Duration shown_at_{};
};

}  // namespace perch::cli
