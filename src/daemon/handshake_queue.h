#pragma once

// Accepted connections that wait for their TLS handshake. It bounds the CPU time that strangers can make a
// server spend, and shares it among their addresses. For any number of threads.

#include <condition_variable>
#include <deque>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <stop_token>

#include "base/time.h"
#include "runtime/descriptor.h"

namespace perch::daemon {

class HandshakeQueue {
 public:
  struct Limits {
    size_t waiting = 256;
    size_t at_once = 4;
    int percent_of_core = 10;
    Duration burst = 5s;  // the share of this much time may be used at once
  };

  explicit HandshakeQueue(Limits limits) : limits_(limits) {}

  // If too many wait, the address that has the most loses its oldest.
  void add(uint32_t address, runtime::Descriptor socket);

  // Waits until a handshake may begin, which end_turn() must follow. Addresses take turns. Of one address the
  // newest goes first, as its client is the least likely to give up. One that has given up is dropped.
  std::optional<runtime::Descriptor> take_turn(const std::stop_token& stop);
  void end_turn();

  // An address waits until all of its own debt is paid. Others wait only briefly for it.
  void charge(uint32_t address, Duration cpu_time);

 private:
  struct Address {
    uint32_t value;
    std::deque<runtime::Descriptor> sockets;  // the oldest first
  };

  [[nodiscard]] Time affordable_at(const Address& address) const;
  runtime::Descriptor take_from(std::list<Address>::iterator address);

  const Limits limits_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::list<Address> addresses_;  // the next first
  size_t waiting_ = 0;
  size_t running_ = 0;
  Time affordable_at_{};
  std::map<uint32_t, Time> own_affordable_at_;  // by address
};

bool has_hung_up(int socket);

}  // namespace perch::daemon
