#include "lab/world/bare_relay.h"

#include <poll.h>

#include "runtime/system.h"

namespace perch::lab {
namespace {

constexpr Endpoint kAnyLoopbackPort{{INADDR_LOOPBACK}, 0};
constexpr size_t kBufferBytes = 64 << 10;
constexpr int kLongestWaitMs = 100;

// Nothing if the thread is to stop.
std::span<const Datagram> await_datagrams(runtime::UdpSocket& socket, const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    pollfd watched{socket.fd(), POLLIN};
    if (::poll(&watched, 1, kLongestWaitMs) <= 0) continue;
    if (const auto datagrams = socket.receive(); !datagrams.empty()) return datagrams;
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<BareRelay>> BareRelay::open() {
  std::unique_ptr<BareRelay> self(new BareRelay);
  for (auto* socket : {&self->relay_socket_, &self->probe_socket_}) {
    auto opened = runtime::UdpSocket::open(kAnyLoopbackPort, kBufferBytes);
    if (!opened) return opened.error();
    *socket = *std::move(opened);
  }
  return self;
}

void BareRelay::start_probing(Duration interval) {
  relay_thread_ = std::jthread([this](const std::stop_token& stop) { relay(stop); });
  probe_thread_ = std::jthread([this, interval](const std::stop_token& stop) { probe(stop, interval); });
}

void BareRelay::relay(const std::stop_token& stop) {
  runtime::ask_for_short_turns();
  while (!stop.stop_requested()) relay_socket_->send(await_datagrams(*relay_socket_, stop));
}

void BareRelay::probe(const std::stop_token& stop, Duration interval) {
  runtime::ask_for_short_turns();
  const uint8_t payload[1]{};
  const Datagram datagram{.peer = relay_socket_->local(), .bytes = payload};
  while (!stop.stop_requested()) {
    stalls_.probe_due(runtime::monotonic_now() + interval);
    std::this_thread::sleep_for(interval);
    if (probe_socket_->send({&datagram, 1}) == 1) await_datagrams(*probe_socket_, stop);
    stalls_.probe_returned(runtime::monotonic_now());
  }
}

}  // namespace perch::lab
