#include "fiber.h"

#include <utility>

#include "base/check.h"

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/common_interface_defs.h>
#endif

namespace perch::sim {
namespace {

constexpr size_t kStackBytes = 2 << 20;

// The address sanitizer must be told of each change of stack.
#ifdef __SANITIZE_ADDRESS__
constexpr auto* leave_stack = __sanitizer_start_switch_fiber;
constexpr auto* reach_stack = __sanitizer_finish_switch_fiber;
#else
void leave_stack(void** /*saved*/, const void* /*next_bottom*/, size_t /*next_bytes*/) {}
void reach_stack(void* /*saved*/, const void** /*last_bottom*/, size_t* /*last_bytes*/) {}
#endif

}  // namespace

Fiber::~Fiber() { PERCH_CHECK(has_ended()); }

void Fiber::start(std::function<void()> body) {
  PERCH_CHECK(has_ended());
  body_ = std::move(body);
  stack_ = std::make_unique_for_overwrite<std::byte[]>(kStackBytes);
  getcontext(&context_);
  context_.uc_stack = {.ss_sp = stack_.get(), .ss_size = kStackBytes};
  context_.uc_link = &caller_;
  makecontext(&context_, enter, 0);
  context_.uc_stack = {};  // or the sanitizer would clear its account of the whole stack at every switch
  wake();
}

void Fiber::enter() {
  Fiber& self = *current_;
  reach_stack(nullptr, &self.callers_stack_.bottom, &self.callers_stack_.bytes);
  self.body_();
  self.body_ = nullptr;
  leave_stack(nullptr, self.callers_stack_.bottom, self.callers_stack_.bytes);
}

void Fiber::resume() {
  ++resumptions_;
  resume_at_ = kNever;
  if (has_ended()) return;
  Fiber* const outer = std::exchange(current_, this);
  void* saved = nullptr;
  leave_stack(&saved, stack_.get(), kStackBytes);
  swapcontext(&caller_, &context_);
  reach_stack(saved, nullptr, nullptr);
  current_ = outer;
}

void Fiber::wait_until(Time when) {
  PERCH_CHECK(current_ == this);
  resume_at(when);
  void* saved = nullptr;
  leave_stack(&saved, callers_stack_.bottom, callers_stack_.bytes);
  swapcontext(&context_, &caller_);
  reach_stack(saved, &callers_stack_.bottom, &callers_stack_.bytes);
}

void Fiber::resume_at(Time when) {
  if (when >= resume_at_) return;
  resume_at_ = when;
  timeline_.at(when, [this, resumptions = resumptions_] {
    if (resumptions == resumptions_) resume();
  });
}

}  // namespace perch::sim
