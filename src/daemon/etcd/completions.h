#pragma once

#include <functional>
#include <thread>

#include <grpcpp/alarm.h>
#include <grpcpp/completion_queue.h>

#include "daemon/etcd/timer_guard.h"
#include "runtime/event_loop.h"

namespace perch::daemon::etcd {

// Brings the ends of asynchronous gRPC calls to the event loop's thread. Destroy it after the loop has
// stopped and the calls have been cancelled.
class Completions {
 public:
  explicit Completions(runtime::EventLoop& loop) : thread_([this, &loop] { relay(loop); }) {}
  Completions(const Completions&) = delete;
  Completions& operator=(const Completions&) = delete;
  ~Completions() { queue_.Shutdown(); }

  grpc::CompletionQueue* queue() { return &queue_; }

  // The tag for one operation on queue().
  static void* then(std::function<void()> task) { return new std::function<void()>(std::move(task)); }

 private:
  void relay(runtime::EventLoop& loop) {
    void* tag = nullptr;
    for (bool ok = false; queue_.Next(&tag, &ok);) {
      const std::unique_ptr<std::function<void()>> task(static_cast<std::function<void()>*>(tag));
      loop.post(std::move(*task));
    }
  }

  grpc::CompletionQueue queue_;
  TimerGuard timer_guard_;
  std::jthread thread_;
};

}  // namespace perch::daemon::etcd
