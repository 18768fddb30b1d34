#pragma once

#include "runtime/node.h"

namespace perch::node {

// A network on which nothing arrives by itself, and whose clock is set by hand.
struct Wiretap : runtime::Network {
  struct Sent {
    runtime::Socket socket;
    Endpoint to;
    Buffer bytes;
    uint8_t flow_port = 0;
    uint8_t traffic_class = 0;
  };

  [[nodiscard]] Time now() const override { return time += tick; }
  void send(runtime::Socket socket, std::span<const Datagram> datagrams) override {
    for (const Datagram& datagram : datagrams)
      sent.push_back(
          {socket, datagram.peer, copy_of(datagram.bytes), datagram.flow_port, datagram.traffic_class});
  }
  runtime::StreamId connect(Endpoint /*to*/) override { return runtime::StreamId{++streams}; }
  runtime::StreamId connect_to_router(Endpoint to, std::string_view /*md5_password*/) override {
    return router_stream = connect(to);
  }
  void send(runtime::StreamId /*stream*/, Bytes message) override { messages.push_back(copy_of(message)); }
  void close(runtime::StreamId /*stream*/) override {}
  [[nodiscard]] bool is_connected(runtime::StreamId /*stream*/) const override { return connects; }
  [[nodiscard]] size_t backlog(runtime::StreamId /*stream*/) const override { return 0; }
  [[nodiscard]] Duration waited(const Datagram& /*datagram*/) const override { return wait; }
  [[nodiscard]] Time drained_at(runtime::Socket socket) const override {
    const bool is_far_behind =
        socket == runtime::Socket::outside && present_load.is_overloaded && present_load.is_behind;
    return is_far_behind ? Time{} : now();
  }
  [[nodiscard]] runtime::Load load() const override { return present_load; }
  void set_busy_notices(std::shared_ptr<const runtime::BusyNotices> latest) override {
    notices = std::move(latest);
  }

  runtime::Load present_load;
  std::shared_ptr<const runtime::BusyNotices> notices;
  mutable Time time{100s};
  Duration tick{};  // by which each look at the clock advances it
  Duration wait{};  // of each unhurried datagram
  uint64_t streams = 0;
  runtime::StreamId router_stream{};  // the latest
  bool connects = true;
  std::vector<Sent> sent;
  std::vector<Buffer> messages;  // on any stream
};

}  // namespace perch::node
