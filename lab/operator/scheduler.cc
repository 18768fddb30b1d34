#include "lab/operator/scheduler.h"

#include <thread>
#include <utility>

#include "runtime/system.h"

namespace perch::lab {
namespace {

class SystemScheduler final : public Scheduler {
 public:
  [[nodiscard]] Time now() const override { return runtime::monotonic_now(); }
  void sleep_for(Duration span) override { std::this_thread::sleep_for(span); }
  std::function<void()> start_thread(std::function<void()> work) override {
    return [thread = std::make_shared<std::thread>(std::move(work))] { thread->join(); };
  }
};

constinit SystemScheduler system_scheduler;
constinit Scheduler* current = &system_scheduler;

}  // namespace

Scheduler& scheduler() { return *current; }

Scheduler& exchange_scheduler(Scheduler& next) { return *std::exchange(current, &next); }

}  // namespace perch::lab
