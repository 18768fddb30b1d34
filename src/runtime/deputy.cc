#include "runtime/deputy.h"

#include <sys/timerfd.h>

#include "runtime/system.h"

namespace perch::runtime {
namespace {

// With a heartbeat's interval, less than the silence after which a peer is doubted.
constexpr Duration kPatience = 10ms;
constexpr Duration kRearmGap = 4ms;

// Of CPU time in one round, after which the thread is stuck rather than busy.
constexpr Duration kLongestRound = 250ms;

// With a small share of a core, that takes longer than the leader waits. So a round is also suspect once busy
// notices have ceased to excuse it (node/fabric_busy.cc), if it has had the CPU time of many slices.
constexpr Duration kOverdueAfter = 3500ms;
constexpr Duration kLeastWorkOfHang = 50ms;

constexpr int kNoticesInLateSecond = 1s / BusyNotices::kInterval / 3;
constexpr int kLateSecondsInDemand = 3;

timespec to_timespec(Duration span) { return {span / 1s, (span % 1s).count()}; }

}  // namespace

Deputy::Deputy(int socket, Duration linger)
    : socket_(socket),
      patience_(kPatience + 2 * linger),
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
  if (now >= round_at_.load() + kRearmGap) {
    cpu_at_round_ = thread_cpu_time();
    round_at_ = now;
  }
  if (now >= review_at_) {
    review_at_ = now + 1s;
    late_seconds_ = spoken_.exchange(0) >= kNoticesInLateSecond ? late_seconds_ + 1 : 0;
  }
  const Time late_at = std::clamp(deadline, now, now + 1h) + patience_;
  // The timer is set in steps, as each costs a system call.
  if (!has_caught_up || (armed_for_ >= late_at && armed_for_ <= late_at + 2 * patience_)) return;
  armed_for_ = late_at + kRearmGap;
  arm(armed_for_ - now);
}

bool Deputy::is_in_demand() const { return late_seconds_ >= kLateSecondsInDemand; }

void Deputy::arm(Duration after) {
  const itimerspec setting{to_timespec(BusyNotices::kInterval), to_timespec(after)};
  timerfd_settime(timer_.get(), 0, &setting, nullptr);
}

void Deputy::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "deputy");
  if (!ask_for_real_time()) ask_for_short_turns();
  while (!stop.stop_requested()) {
    uint64_t expiries = 0;
    if (::read(timer_.get(), &expiries, sizeof expiries) <= 0) {
      if (errno == EINTR) continue;
      return;  // a process that has crashed closes its files while it waits to start again
    }
    // A thread that has had its core so far may lose it before the next notice is due.
    for (Duration waited{}; is_stuck() && waited < BusyNotices::kInterval / 2; waited += kRearmGap)
      std::this_thread::sleep_for(kRearmGap);
    if (is_runnable(state_)) speak(is_stuck());
  }
}

// It has had the core, and has not got through its round.
bool Deputy::is_stuck() const {
  const Duration took = monotonic_now() - round_at_.load();
  const Duration worked = read_clock(cpu_clock_) - cpu_at_round_.load();
  return worked >= kLongestRound || (took >= patience_ && worked >= took / 4 * 3);
}

bool Deputy::is_overdue() const {
  return monotonic_now() - round_at_.load() >= kOverdueAfter &&
         read_clock(cpu_clock_) - cpu_at_round_.load() >= kLeastWorkOfHang;
}

void Deputy::speak(bool is_stuck) {
  const auto notices = this->notices();
  if (!notices) return;
  const auto send = [this](const Datagram& notice) {
    const sockaddr_in to = to_sockaddr(notice.peer);
    sendto(socket_, notice.bytes.data(), notice.bytes.size(), 0, reinterpret_cast<const sockaddr*>(&to),
           sizeof to);
  };
  if (is_stuck) return notices->write_if_stuck(send);
  ++spoken_;
  notices->write(send);
  if (is_overdue()) notices->write_if_stuck(send);
}

}  // namespace perch::runtime
