#pragma once

// A function that can wait in virtual time, in the middle of any call. Only one fiber runs at a time, and the
// timeline decides which, so a seed replays.

#include <memory>

#include <ucontext.h>

#include "timeline.h"

namespace perch::sim {

// Must outlive every run of the timeline.
class Fiber {
 public:
  explicit Fiber(Timeline& timeline) : timeline_(timeline) {}
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;
  ~Fiber();

  // Also after an earlier body has returned.
  void start(std::function<void()> body);
  [[nodiscard]] bool has_ended() const { return !body_; }

  // Null outside all fibers.
  static Fiber* current() { return current_; }

  // From inside. Returns at that time, or sooner if the fiber is woken.
  void wait_until(Time when);

  // Ends the present wait: after the events that are due now, or before this call returns.
  void wake() { resume_at(timeline_.now()); }
  void resume();

 private:
  struct Stack {
    const void* bottom = nullptr;
    size_t bytes = 0;
  };

  static void enter();
  void resume_at(Time when);

  static inline Fiber* current_ = nullptr;

  Timeline& timeline_;
  std::function<void()> body_;
  std::unique_ptr<std::byte[]> stack_;
  ucontext_t context_{};
  ucontext_t caller_{};
  Stack callers_stack_;
  uint64_t resumptions_ = 0;  // tells the events of earlier waits
  Time resume_at_ = kNever;
};

}  // namespace perch::sim
