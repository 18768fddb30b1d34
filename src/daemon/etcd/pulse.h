#pragma once

// Keeps the lead while the leader's thread has sent etcd nothing of late, because it is in a
// controller::LongStep or is being kept from its core. On a busy machine the next leader would fare no
// better, and would have to load the site first.
//
// A thread that is blocked loses the lead as soon as ever. One that spins loses it as soon too, or when a
// step has used up `longest_step`.

#include <mutex>
#include <thread>

#include "daemon/etcd/client.h"
#include "runtime/descriptor.h"

namespace perch::daemon::etcd {

class Pulse {
 public:
  // Of CPU time. The largest site that config/size.h allows takes a few seconds.
  static constexpr Duration kLongestStep = 60s;

  // All on the leader's thread. Steps may nest, and each that begins has the whole allowance.
  explicit Pulse(std::string prefix, Duration longest_step = kLongestStep);
  void use(std::shared_ptr<pb::KV::Stub> member);
  void note_commit();
  void begin_step(const std::string& leader);
  void end_step();

 private:
  struct State {
    std::shared_ptr<pb::KV::Stub> member;
    std::string leader;
    clockid_t cpu_clock{};  // of the leader's thread
    Time committed_at{};
    Duration cpu_at_commit{};
    uint64_t steps = 0;  // begun so far
    int open_steps = 0;
  };

  State state();
  void run(const std::stop_token& stop);
  [[nodiscard]] bool is_kept_waiting(const State& state) const;
  void beat(const State& state) const;

  const std::string prefix_;
  const Duration longest_step_;
  const runtime::Descriptor thread_state_;
  std::mutex mutex_;
  State state_;
  std::jthread thread_;
};

}  // namespace perch::daemon::etcd
