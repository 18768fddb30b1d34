#pragma once

// Serves a node's figures to Prometheus.
//
// The node's thread takes them once a second and leaves them on a shelf, unless a scrape is at the shelf just
// then. So it never waits for a scrape. Scrapes need no token, so all of them together get a tenth of a core.

#include <mutex>
#include <thread>

#include "base/metrics.h"
#include "daemon/http_server.h"
#include "daemon/node_config.h"
#include "runtime/event_loop.h"

namespace perch::daemon {

class MetricsServer final : private runtime::Node {
 public:
  // `more` adds what the node itself does not know.
  static Result<> run(const NodeConfig& config, runtime::EventLoop& loop, runtime::Node& node,
                      std::function<void(Metrics&)> more = {});

 private:
  MetricsServer(const NodeConfig& config, runtime::EventLoop& loop, runtime::Node& node,
                std::function<void(Metrics&)> more);

  void on_datagrams(runtime::Socket socket, std::span<const Datagram> datagrams) override {
    node_.on_datagrams(socket, datagrams);
  }
  [[nodiscard]] std::optional<runtime::Sender> sender_of(const Datagram& datagram) const override {
    return node_.sender_of(datagram);
  }
  void on_message(runtime::StreamId stream, Bytes message) override { node_.on_message(stream, message); }
  void on_closed(runtime::StreamId stream, runtime::CloseReason reason) override {
    node_.on_closed(stream, reason);
  }
  Time poll() override;
  void leave() override { node_.leave(); }
  [[nodiscard]] bool has_left() const override { return node_.has_left(); }

  void take_figures(Time now);
  void answer(httplib::Response& response);

  const std::string name_;
  std::shared_ptr<const security::Credentials> credentials_;
  runtime::EventLoop& loop_;
  runtime::Node& node_;
  std::function<void(Metrics&)> more_;
  Time due_at_ = kNever;
  Time take_at_{};
  Histogram lateness_;

  std::mutex shelf_mutex_;
  Metrics shelf_;
  std::optional<Time> shelved_at_;

  HttpServer server_;
};

}  // namespace perch::daemon
