#include "runtime/poller.h"

#include <algorithm>
#include <cerrno>

#include <poll.h>

#include "base/check.h"

namespace perch::runtime {

Poller::Poller() : epoll_(epoll_create1(EPOLL_CLOEXEC)) { PERCH_CHECK(epoll_); }

void Poller::watch(int fd, uint64_t token, uint32_t events) { control(EPOLL_CTL_ADD, fd, token, events); }
void Poller::change(int fd, uint64_t token, uint32_t events) { control(EPOLL_CTL_MOD, fd, token, events); }
void Poller::forget(int fd) { control(EPOLL_CTL_DEL, fd, 0, 0); }

void Poller::control(int operation, int fd, uint64_t token, uint32_t events) {
  epoll_event event{.events = events, .data = {.u64 = token}};
  PERCH_CHECK(epoll_ctl(epoll_.get(), operation, fd, &event) == 0);
}

std::span<const epoll_event> Poller::wait(Duration timeout) {
  const timespec span{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
  const int room = static_cast<int>(events_.size());
  int count = epoll_pwait2(epoll_.get(), events_.data(), room, &span, nullptr);
  if (count < 0 && errno != EINTR) {
    // Kernels before 5.11, and containers with older system call filters, lack that call.
    pollfd self{.fd = epoll_.get(), .events = POLLIN};
    ppoll(&self, 1, &span, nullptr);
    count = epoll_wait(epoll_.get(), events_.data(), room, 0);
  }
  return std::span(events_).first(static_cast<size_t>(std::max(count, 0)));
}

}  // namespace perch::runtime
