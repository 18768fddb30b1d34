#include "runtime/deputy.h"

#include <poll.h>
#include <sys/timerfd.h>

#include "runtime/system.h"
#include "runtime/udp_socket.h"

namespace perch::runtime {
namespace {

timespec to_timespec(Duration span) { return {span / 1s, (span % 1s).count()}; }

}  // namespace

Deputy::Deputy(int socket, Duration linger, Port* answers)
    : socket_(socket),
      answers_(answers),
      lateness_(linger),
      timer_(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC)),
      state_(open_thread_state()) {
  pthread_getcpuclockid(pthread_self(), &cpu_clock_);
  // The thread may be behind from its first round on.
  end_round(monotonic_now(), monotonic_now(), /*has_caught_up=*/true);
  if (timer_) thread_ = std::jthread(std::bind_front(&Deputy::run, this));
}

Deputy::~Deputy() {
  thread_.request_stop();
  arm(1ns);
}

void Deputy::set_notices(std::shared_ptr<const BusyNotices> notices) {
  const std::scoped_lock lock(mutex_);
  notices_.swap(notices);
}

std::shared_ptr<const BusyNotices> Deputy::notices() {
  const std::scoped_lock lock(mutex_);
  return notices_;
}

void Deputy::end_round(Time now, Time deadline, bool has_caught_up) {
  if (const auto late_at = lateness_.end_round(now, deadline, has_caught_up, thread_cpu_time))
    arm(*late_at - now);
}

bool Deputy::is_in_demand() const { return lateness_.is_short_of_cpu(); }

void Deputy::arm(Duration after) {
  const itimerspec setting{to_timespec(BusyNotices::kInterval), to_timespec(after)};
  timerfd_settime(timer_.get(), 0, &setting, nullptr);
}

void Deputy::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "deputy");
  if (!ask_for_real_time()) ask_for_short_turns();
  while (!stop.stop_requested()) {
    std::array<pollfd, 2> events{
        {{timer_.get(), POLLIN}, {answers_ != nullptr ? answers_->fd() : -1, POLLIN}}};
    poll(events.data(), events.size(), -1);
    if ((events[1].revents & (POLLIN | POLLERR)) != 0) read_answers();
    if (events[0].revents == 0) continue;
    uint64_t expiries = 0;
    if (::read(timer_.get(), &expiries, sizeof expiries) <= 0) {
      if (errno == EINTR) continue;
      return;  // a process that has crashed closes its files while it waits to start again
    }
    // A thread that has had its core so far may lose it before the next notice is due.
    for (Duration waited{}; is_stuck() && waited < BusyNotices::kInterval / 2; waited += Lateness::kStep)
      std::this_thread::sleep_for(Lateness::kStep);
    if (is_runnable(state_)) speak(is_stuck());
  }
}

// Anybody can send to that port, and this thread runs before all others. So it rests after each batch.
void Deputy::read_answers() {
  constexpr int kRestsForEachBatch = 9;
  const Duration began = thread_cpu_time();
  const auto notices = this->notices();
  for (const Datagram& answer : answers_->receive()) {
    if (notices) notices->read(monotonic_now(), answer);
  }
  std::this_thread::sleep_for(std::min(kRestsForEachBatch * (thread_cpu_time() - began), Lateness::kStep));
}

bool Deputy::is_stuck() const { return lateness_.is_stuck(monotonic_now(), read_clock(cpu_clock_)); }

bool Deputy::is_overdue() const { return lateness_.is_overdue(monotonic_now(), read_clock(cpu_clock_)); }

void Deputy::speak(bool is_stuck) {
  const auto notices = this->notices();
  if (!notices) return;
  const auto send = [this](const Datagram& notice) { send_datagram(socket_, notice); };
  if (is_stuck) return notices->write_if_stuck(send);
  lateness_.count_notice();
  notices->write(monotonic_now(), send);
  if (is_overdue()) notices->write_if_stuck(send);
}

}  // namespace perch::runtime
