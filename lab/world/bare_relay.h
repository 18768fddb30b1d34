#pragma once

// A thread that sends each datagram straight back, and another that probes it through the loopback.

#include <thread>

#include "base/result.h"
#include "lab/check/relay_stalls.h"
#include "runtime/udp_socket.h"

namespace perch::lab {

class BareRelay {
 public:
  static Result<std::unique_ptr<BareRelay>> open();

  void start_probing(Duration interval);
  [[nodiscard]] const RelayStalls& stalls() const { return stalls_; }

 private:
  BareRelay() = default;
  void relay(const std::stop_token& stop);
  void probe(const std::stop_token& stop, Duration interval);

  std::unique_ptr<runtime::UdpSocket> relay_socket_;
  std::unique_ptr<runtime::UdpSocket> probe_socket_;
  RelayStalls stalls_;
  std::jthread relay_thread_;
  std::jthread probe_thread_;
};

}  // namespace perch::lab
