#pragma once

// Tells whether a datagram that is missing may be this node's own doing, so that no path is blamed for it.

#include "runtime/node.h"

namespace perch::node {

class SocketWatch {
 public:
  SocketWatch(const runtime::Network& network, runtime::Socket socket) : network_(network), socket_(socket) {}

  // For what an overloaded I/O node reads first, however much data it drops or is behind with.
  static SocketWatch of_control(const runtime::Network& network) {
    SocketWatch watch(network, runtime::Socket::outside);
    watch.is_of_control_ = true;
    return watch;
  }

  // Dates the overflows. Call it often, or an old one is taken for new.
  void poll(Time now) {
    if (now >= read_at_ + kReadInterval) read(now);
  }

  [[nodiscard]] bool has_overflowed(Time now) {
    if (now > read_at_) read(now);
    return now < excused_until_;
  }

  [[nodiscard]] Time read_up_to() const {
    return is_of_control_ ? network_.control_drained_at() : network_.drained_at(socket_);
  }
  [[nodiscard]] bool has_read_up_to(Time time) const { return read_up_to() >= time; }

 private:
  static constexpr Duration kReadInterval = 200ms;
  static constexpr Duration kExcusedFor = 1s;  // for the gap to be read, behind all that did fit

  void read(Time now) {
    read_at_ = now;
    const uint64_t overflows = is_of_control_ ? network_.control_overflows() : network_.overflows(socket_);
    if (std::exchange(overflows_, overflows) != overflows) excused_until_ = now + kExcusedFor;
  }

  const runtime::Network& network_;
  runtime::Socket socket_;
  bool is_of_control_ = false;
  uint64_t overflows_ = 0;
  Time read_at_{};
  Time excused_until_{};
};

}  // namespace perch::node
