#pragma once

#include <deque>
#include <functional>
#include <future>
#include <list>
#include <stop_token>
#include <string>

#include "runtime/event_loop.h"

namespace perch::daemon {

// Runs the operator's command, with a node's name as $1, to learn whether that node's machine is switched
// off. A wrong "off" can give a customer two owners, so only printing exactly that and exiting with 0 counts.
class PowerHook {
 public:
  static constexpr Duration kTimeout = 10s;
  static constexpr size_t kMaxRunning = 32;

  PowerHook(std::string command, runtime::EventLoop& loop) : command_(std::move(command)), loop_(loop) {}
  PowerHook(const PowerHook&) = delete;
  PowerHook& operator=(const PowerHook&) = delete;
  ~PowerHook() { stop_.request_stop(); }

  // On the loop's thread, where the answer comes too. Questions wait in order for their turn. The loop must
  // have stopped before this is destroyed.
  void ask(std::string node, std::function<void(bool off)> answer);

 private:
  struct Question {
    std::string node;
    std::function<void(bool off)> answer;
  };

  void start_next();
  [[nodiscard]] bool is_off(const std::string& node) const;

  std::string command_;
  runtime::EventLoop& loop_;
  std::stop_source stop_;
  std::deque<Question> waiting_;
  size_t running_ = 0;
  std::list<std::future<void>> threads_;
};

}  // namespace perch::daemon
