#pragma once

// Keeps the lead while the leader's thread is in a controller::LongStep and has sent etcd nothing of late.
//
// It beats only if that thread has used its core since the last look, so one that is blocked loses the lead
// as soon as ever. One that spins loses it when a step has used up `longest_step`.

#include <mutex>
#include <thread>

#include "daemon/etcd/client.h"

namespace perch::daemon::etcd {

class Pulse {
 public:
  // Of CPU time. The largest site that config/size.h allows takes a few seconds.
  static constexpr Duration kLongestStep = 60s;

  explicit Pulse(std::string prefix, Duration longest_step = kLongestStep);

  // All on the leader's thread. Steps may nest, and each that begins has the whole allowance.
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
    uint64_t steps = 0;  // begun so far
    int open_steps = 0;
  };

  State state();
  void run(const std::stop_token& stop);
  void beat(const State& state) const;

  const std::string prefix_;
  const Duration longest_step_;
  std::mutex mutex_;
  State state_;
  std::jthread thread_;
};

}  // namespace perch::daemon::etcd
