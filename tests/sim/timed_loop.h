#pragma once

// A node's process, where its work takes CPU time. The rounds follow runtime/event_loop.h. The reading of
// sockets (runtime::Intake), the kernel's sorter and the deputy's rules (runtime::Lateness) are the real
// ones.

#include "costs.h"
#include "receive_queue.h"
#include "runtime/lateness.h"
#include "runtime/round.h"

namespace perch::sim {

class TimedLoop {
 public:
  static constexpr Duration kLinger = 300us;  // perchd's default

  // `speak` sends the node's busy notices, and returns whether it has any.
  TimedLoop(Timeline& timeline, Core& core, const Profile& profile, std::function<bool()> speak);
  ~TimedLoop() { thread_.end(); }

  void start(runtime::Node& node);
  void end();
  void set_stopped(bool stopped);

  void receive(runtime::Socket socket, Endpoint from, Buffer datagram);
  void receive_unhurried(Endpoint from, Buffer datagram) {
    queues_[runtime::Intake::kFabric]->push(from, std::move(datagram), runtime::kUnhurried);
  }
  [[nodiscard]] Duration waited(const Datagram& datagram) const {
    return queues_[runtime::Intake::kFabric]->waited(datagram);
  }

  // The tasks of one stream run in order, and streams take turns.
  void post(runtime::StreamId stream, std::function<void()> task, bool wakes);

  void charge(Duration cpu) { thread_.charge(cpu); }
  void charge_message(size_t bytes);
  void charge_sending(runtime::Socket socket, std::span<const Datagram> datagrams);

  // True time, after one more step of the node's work.
  Time read_clock();

  [[nodiscard]] const Thread& thread() const { return thread_; }
  [[nodiscard]] const runtime::Intake& intake() const { return *intake_; }
  [[nodiscard]] runtime::Load load() const;
  [[nodiscard]] uint64_t overflows(runtime::Socket socket) const;

 private:
  class MeteredNode;

  void open_sockets();
  void run_round();
  void wait();
  void run_tasks();
  void catch_up();
  void charge_fabric(runtime::Socket socket, std::span<const Datagram> datagrams);
  void tell_deputy(bool has_caught_up);
  void wake_deputy_at(Time when);

  Timeline& timeline_;
  Profile profile_;
  std::function<bool()> speak_;
  Thread thread_;

  std::unique_ptr<runtime::Node> node_;
  std::array<ReceiveQueue*, runtime::Intake::kSources> queues_{};
  std::optional<runtime::Intake> intake_;
  std::map<runtime::StreamId, std::deque<std::function<void()>>> tasks_;  // none is empty
  std::deque<runtime::StreamId> turns_;
  bool has_unhurried_streams_ = false;
  Time deadline_{};
  Time round_at_{};
  Time polled_at_{};
  runtime::Gathering gathering_;

  std::optional<runtime::Lateness> lateness_;
  Time deputy_at_ = kNever;
};

}  // namespace perch::sim
