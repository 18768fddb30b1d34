#include "timed_loop.h"

namespace perch::sim {

using runtime::Intake;
using runtime::Socket;

// Charges for the bundles that the intake gives to a node.
class TimedLoop::MeteredNode final : public runtime::Node {
 public:
  MeteredNode(TimedLoop& loop, Node& node) : loop_(loop), node_(node) {}

  void on_datagrams(Socket socket, std::span<const Datagram> datagrams) override {
    loop_.charge_fabric(socket, datagrams);
    node_.on_datagrams(socket, datagrams);
  }
  void on_message(runtime::StreamId stream, Bytes message) override { node_.on_message(stream, message); }
  void on_closed(runtime::StreamId stream, runtime::CloseReason reason) override {
    node_.on_closed(stream, reason);
  }
  [[nodiscard]] std::optional<runtime::Sender> sender_of(const Datagram& datagram) const override {
    return node_.sender_of(datagram);
  }
  Time poll() override { return node_.poll(); }

 private:
  TimedLoop& loop_;
  Node& node_;
};

TimedLoop::TimedLoop(Timeline& timeline, Core& core, const Profile& profile, std::function<bool()> speak)
    : timeline_(timeline),
      profile_(profile),
      speak_(std::move(speak)),
      thread_(timeline, core, profile.weight),
      lateness_(kLinger) {
  open_sockets();
}

void TimedLoop::open_sockets() {
  Intake::Ports ports;
  for (size_t source = profile_.has_outside ? Intake::kData : Intake::kFabric; source < Intake::kSources;
       ++source) {
    auto queue = std::make_unique<ReceiveQueue>(thread_);
    queues_[source] = queue.get();
    ports[source] = std::move(queue);
  }
  intake_.emplace(std::move(ports), [this] { return thread_.now(); });
}

void TimedLoop::start(runtime::Node& node) {
  node_ = std::make_unique<MeteredNode>(*this, node);
  deadline_ = polled_at_ = timeline_.now();
  tell_deputy(/*has_caught_up=*/true);
  thread_.start([this] { run_round(); });
}

void TimedLoop::end() {
  thread_.end();
  node_.reset();
  tasks_.clear();
  turns_.clear();
  open_sockets();
  lateness_.emplace(kLinger);
  deputy_at_ = kNever;
}

void TimedLoop::set_stopped(bool stopped) {
  thread_.set_stopped(stopped);
  if (!thread_.is_stopped() && deputy_at_ <= timeline_.now()) wake_deputy_at(deputy_at_);
}

void TimedLoop::receive(Socket socket, Endpoint from, Buffer datagram) {
  if (socket == Socket::outside && !profile_.has_outside) return;
  const size_t source =
      socket == Socket::fabric ? size_t{Intake::kFabric} : queues_[Intake::kData]->choose_socket(datagram);
  queues_.at(source)->push(from, std::move(datagram));
}

void TimedLoop::post(runtime::StreamId stream, std::function<void()> task, bool wakes) {
  if (!tasks_.contains(stream)) turns_.push_back(stream);
  tasks_[stream].push_back(std::move(task));
  // The first of the others sets the longest wait.
  if (wakes || !std::exchange(has_unhurried_streams_, true)) thread_.note_event();
}

void TimedLoop::run_round() {
  wait();
  if (thread_.is_ending()) return;
  round_at_ = thread_.now();
  thread_.charge(profile_.round);
  intake_->for_each_source([this](size_t source, Socket, const runtime::Port& port) {
    if (port.is_readable()) intake_->note_readable(source);
  });
  intake_->read(*node_, runtime::kPortSlice);
  run_tasks();
  if (thread_.now() - polled_at_ > runtime::kStall + kLinger) catch_up();
  polled_at_ = thread_.now();
  deadline_ = node_->poll();
  intake_->end_round(thread_.now(), deadline_ <= thread_.now());
  tell_deputy(intake_->is_fabric_drained());
}

void TimedLoop::wait() {
  const Time now = thread_.now();
  const bool has_tasks = !tasks_.empty();
  if (!has_tasks) thread_.sleep_until(now + gathering_.pause(*intake_, kLinger, round_at_, now, deadline_));
  const Time wake_at =
      std::min(deadline_, has_unhurried_streams_ ? now + runtime::kLongestUnhurriedWait : kNever);
  thread_.wait_for_event(!has_tasks && intake_->is_drained() ? wake_at : Time{});
}

void TimedLoop::run_tasks() {
  const Time until = thread_.now() + profile_.stream_slice;
  const auto has_time = [&] { return thread_.now() < until && !thread_.is_ending(); };
  for (size_t streams = turns_.size(); streams > 0 && has_time(); --streams) {
    const runtime::StreamId stream = turns_.front();
    turns_.pop_front();
    std::deque<std::function<void()>>& tasks = tasks_.at(stream);
    for (size_t waiting = tasks.size(); waiting > 0 && has_time(); --waiting) {
      tasks.front()();
      tasks.pop_front();
    }
    if (tasks.empty()) {
      tasks_.erase(stream);
    } else {
      turns_.push_back(stream);
    }
  }
}

void TimedLoop::catch_up() {
  runtime::catch_up(
      *intake_, *node_, [this] { return thread_.now(); }, [this] { return thread_.cpu_time(); });
}

void TimedLoop::charge_message(size_t bytes) {
  thread_.charge(profile_.message + profile_.message_byte * static_cast<int64_t>(bytes));
}

void TimedLoop::charge_sending(Socket socket, std::span<const Datagram> datagrams) {
  charge_fabric(socket, datagrams);
  thread_.charge(socket_cost(datagrams));
}

void TimedLoop::charge_fabric(Socket socket, std::span<const Datagram> datagrams) {
  if (socket != Socket::fabric) return;
  for (const Datagram& datagram : datagrams)
    thread_.charge(profile_.fabric_kilobyte * std::ssize(datagram.bytes) / 1000);
}

Time TimedLoop::read_clock() {
  thread_.charge(profile_.step);
  return thread_.now();
}

runtime::Load TimedLoop::load() const {
  runtime::Load load = intake_->load();
  load.is_short_of_cpu = lateness_->is_short_of_cpu();
  return load;
}

uint64_t TimedLoop::overflows(Socket socket) const {
  uint64_t drops = socket == Socket::outside ? intake_->stale_datagrams() : 0;
  intake_->for_each_source([&](size_t, Socket its_socket, const runtime::Port& port) {
    if (its_socket == socket) drops += port.receive_drops();
  });
  return drops;
}

void TimedLoop::tell_deputy(bool has_caught_up) {
  const auto cpu_time = [this] { return thread_.cpu_time(); };
  if (const auto late_at = lateness_->end_round(thread_.now(), deadline_, has_caught_up, cpu_time))
    wake_deputy_at(*late_at);
}

// The deputy has real-time priority, so it waits for no core. But it stops with its process.
void TimedLoop::wake_deputy_at(Time when) {
  deputy_at_ = when;
  timeline_.at(when, [this, when] {
    if (deputy_at_ != when || thread_.is_stopped()) return;
    if (thread_.is_runnable() && !lateness_->is_stuck(timeline_.now(), thread_.cpu_time()) && speak_())
      lateness_->count_notice();
    constexpr Duration kInterval = runtime::BusyNotices::kInterval;
    wake_deputy_at(timeline_.now() + kInterval - (timeline_.now() - when) % kInterval);
  });
}

}  // namespace perch::sim
