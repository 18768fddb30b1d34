#include "daemon/etcd/pulse.h"

#include <pthread.h>

#include "controller/store/ledger.h"
#include "daemon/pause.h"
#include "runtime/system.h"

namespace perch::daemon::etcd {
namespace {

constexpr Duration kInterval = 100ms;
constexpr Duration kTimeout = 500ms;

// Since the last commit. A leader that gets less of its core than this is better replaced.
constexpr Duration kLongestWait = 3s;

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

}  // namespace

Pulse::Pulse(std::string prefix, Duration longest_step)
    : prefix_(std::move(prefix)),
      longest_step_(longest_step),
      thread_state_(runtime::open_thread_state()),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Pulse::use(std::shared_ptr<pb::KV::Stub> member) {
  const std::scoped_lock lock(mutex_);
  state_.member = std::move(member);
}

void Pulse::note_commit() {
  const std::scoped_lock lock(mutex_);
  state_.committed_at = runtime::monotonic_now();
  state_.cpu_at_commit = runtime::thread_cpu_time();
}

void Pulse::begin_step(const std::string& leader) {
  const std::scoped_lock lock(mutex_);
  pthread_getcpuclockid(pthread_self(), &state_.cpu_clock);
  state_.leader = leader;
  ++state_.steps;
  ++state_.open_steps;
}

void Pulse::end_step() {
  const std::scoped_lock lock(mutex_);
  --state_.open_steps;
}

Pulse::State Pulse::state() {
  const std::scoped_lock lock(mutex_);
  return state_;
}

void Pulse::run(const std::stop_token& stop) {
  runtime::ask_for_short_turns();
  uint64_t step = 0;
  Duration cpu{};
  Duration cpu_before_step{};
  while (pause(stop, kInterval)) {
    const State seen = state();
    if (seen.steps == 0 || !seen.member) continue;
    const Duration cpu_before = std::exchange(cpu, read_clock(seen.cpu_clock));
    if (std::exchange(step, seen.steps) != seen.steps) cpu_before_step = cpu;
    const bool is_working = seen.open_steps > 0 && cpu > cpu_before && cpu - cpu_before_step < longest_step_;
    if (runtime::monotonic_now() <= seen.committed_at + controller::Ledger::kHeartbeat) continue;
    if (is_working || is_kept_waiting(seen)) beat(seen);
  }
}

bool Pulse::is_kept_waiting(const State& state) const {
  const Duration took = runtime::monotonic_now() - state.committed_at;
  const Duration worked = read_clock(state.cpu_clock) - state.cpu_at_commit;
  return took < kLongestWait && worked < took / 2 && runtime::is_runnable(thread_state_);
}

// A leader that has been deposed writes nothing.
void Pulse::beat(const State& state) const {
  pb::TxnRequest request;
  pb::Compare& compare = *request.add_compare();
  compare.set_key(prefix_ + controller::keys::kLeader);
  compare.set_target(pb::Compare::VALUE);
  compare.set_result(pb::Compare::EQUAL);
  compare.set_value(state.leader);
  request.add_success()->mutable_request_put()->set_key(prefix_ + controller::keys::kPulse);
  grpc::ClientContext context;
  limit_call(context, kTimeout);
  pb::TxnResponse response;
  static_cast<void>(state.member->Txn(&context, request, &response));
}

}  // namespace perch::daemon::etcd
