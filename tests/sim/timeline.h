#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "base/time.h"

namespace perch::sim {

// True time, and what is to happen in it. Events at one instant run in the order in which they were added.
class Timeline {
 public:
  [[nodiscard]] Time now() const { return now_; }

  void at(Time when, std::function<void()> action) {
    events_.push_back({std::max(when, now_), ++added_, std::move(action)});
    std::ranges::push_heap(events_, later);
  }
  void after(Duration delay, std::function<void()> action) { at(now_ + delay, std::move(action)); }

  void run_for(Duration span) {
    const Time end = now_ + span;
    while (!events_.empty() && events_.front().at <= end) {
      std::ranges::pop_heap(events_, later);
      const Event event = std::move(events_.back());
      events_.pop_back();
      now_ = event.at;
      event.action();
    }
    now_ = end;
  }

  // False if `done` is still not true after `limit`.
  bool run_until(Duration limit, const std::function<bool()>& done, Duration step = 50ms) {
    for (const Time end = now_ + limit; now_ < end; run_for(step)) {
      if (done()) return true;
    }
    return done();
  }

 private:
  struct Event {
    Time at;
    uint64_t order = 0;
    std::function<void()> action;
  };
  static constexpr auto later = [](const Event& a, const Event& b) {
    return std::tie(a.at, a.order) > std::tie(b.at, b.order);
  };

  Time now_{1000s};
  uint64_t added_ = 0;
  std::vector<Event> events_;
};

}  // namespace perch::sim
