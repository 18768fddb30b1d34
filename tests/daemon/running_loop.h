#pragma once

#include <future>
#include <thread>

#include "../loopback.h"
#include "runtime/event_loop.h"

namespace perch::test {

// An event loop on a thread of its own, with no node to speak of.
class RunningLoop final : public runtime::Node {
 public:
  ~RunningLoop() override { stop(); }

  runtime::EventLoop& loop() { return *loop_; }

  // Runs `start` on the loop, and waits for what it passes to its callback.
  template <class T>
  T await(std::function<void(std::function<void(T)>)> start) {
    const auto promise = std::make_shared<std::promise<T>>();
    loop_->post([start, promise] { start([promise](T value) { promise->set_value(std::move(value)); }); });
    return promise->get_future().get();
  }

  void stop() {
    loop_->stop();
    thread_ = {};
  }

 private:
  void on_message(runtime::StreamId /*stream*/, Bytes /*message*/) override {}
  void on_closed(runtime::StreamId /*stream*/, runtime::CloseReason /*reason*/) override {}
  Time poll() override { return kNever; }

  std::unique_ptr<runtime::EventLoop> loop_ = *runtime::EventLoop::open({own_address(), 0});
  std::jthread thread_{[this] { loop_->run(*this); }};
};

}  // namespace perch::test
