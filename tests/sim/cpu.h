#pragma once

// Cores and threads in virtual time. See journal/simulating-cpu-time.md.

#include "fiber.h"

namespace perch::sim {

class Thread;

// Shared fairly by weight, as Linux does: after each turn it goes to the thread that has had least of it.
class Core {
 public:
  double slowdown = 1;  // all work takes so many times its cost

 private:
  friend class Thread;

  Thread* running_ = nullptr;
  std::vector<Thread*> waiting_;
  double least_vruntime_ = 0;
};

// The main thread of a process. Its code takes no time but what is charged to it.
class Thread {
 public:
  Thread(Timeline& timeline, Core& core, double weight = 1)
      : timeline_(timeline), core_(core), weight_(weight), fiber_(timeline) {}

  // Calls `round` again and again, until end(). That lets the round under way finish in no time.
  void start(std::function<void()> round);
  void end();
  [[nodiscard]] bool is_ending() const { return is_ending_; }

  // Does nothing unless it is called on this thread, which may then have to wait for its core.
  void charge(Duration cpu);

  // On this thread. Returns when it has its core again.
  void sleep_until(Time when);
  void wait_for_event(Time deadline);

  void note_event();

  // SIGSTOP and SIGCONT. Stops nest.
  void set_stopped(bool stopped);
  [[nodiscard]] bool is_stopped() const { return stops_ > 0; }

  [[nodiscard]] bool is_current() const { return Fiber::current() == &fiber_; }
  [[nodiscard]] bool is_runnable() const { return timeline_.now() >= sleeps_until_; }
  [[nodiscard]] Time now() const { return timeline_.now() + (is_current() ? owed_ : Duration{}); }
  [[nodiscard]] Duration cpu_time() const { return used_; }

 private:
  void work_off();
  void take_core();
  void leave_core();

  Timeline& timeline_;
  Core& core_;
  double weight_;
  Fiber fiber_;
  Duration owed_{};  // charged, and yet to pass
  Duration used_{};
  Duration used_in_turn_{};
  double vruntime_ = 0;  // the CPU time that counts against it, in ns, over its weight
  Time sleeps_until_{};
  int stops_ = 0;
  bool has_event_ = false;
  bool awaits_event_ = false;
  bool is_ending_ = false;
};

}  // namespace perch::sim
