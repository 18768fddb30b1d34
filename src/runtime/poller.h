#pragma once

#include <array>
#include <span>

#include <sys/epoll.h>

#include "base/time.h"
#include "runtime/descriptor.h"

namespace perch::runtime {

// Level-triggered epoll, with timeouts finer than a millisecond.
class Poller {
 public:
  Poller();

  void watch(int fd, uint64_t token, uint32_t events);
  void change(int fd, uint64_t token, uint32_t events);
  void forget(int fd);

  // Returns early on a signal. The events are valid until the next call.
  std::span<const epoll_event> wait(Duration timeout);

 private:
  void control(int operation, int fd, uint64_t token, uint32_t events);

  Descriptor epoll_;
  std::array<epoll_event, 256> events_{};
};

}  // namespace perch::runtime
