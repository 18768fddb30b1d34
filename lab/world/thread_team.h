#pragma once

// Runs one job on several threads at once, as often as it is told to.

#include <barrier>
#include <functional>
#include <thread>
#include <vector>

namespace perch::lab {

class ThreadTeam {
 public:
  // The job is given each number below `size`. The caller of run() takes number zero.
  ThreadTeam(uint32_t size, std::function<void(uint32_t)> job) : job_(std::move(job)), barrier_(size) {
    for (uint32_t number = 1; number < size; ++number) {
      threads_.emplace_back([this, number] {
        for (barrier_.arrive_and_wait(); !is_over_; barrier_.arrive_and_wait()) work(number);
      });
    }
  }
  ThreadTeam(const ThreadTeam&) = delete;
  ~ThreadTeam() {
    is_over_ = true;
    barrier_.arrive_and_wait();
  }

  // Returns when all have finished.
  void run() {
    barrier_.arrive_and_wait();
    work(0);
  }

 private:
  void work(uint32_t number) {
    job_(number);
    barrier_.arrive_and_wait();
  }

  std::function<void(uint32_t)> job_;
  std::barrier<> barrier_;
  bool is_over_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace perch::lab
