#pragma once

// Runs a Node on real sockets, on one thread. Each round:
//
//   1. waits for an event or the node's deadline, and under load lets datagrams gather for a moment.
//      What is unhurried is no event, but is taken along (fabric_port.h, bell.h);
//   2. reads each port that has any for a bounded time, so that none starves the others (intake.h);
//   3. runs what other threads have posted;
//   4. gives streams their turns for a bounded time, so that a copy never holds up packets;
//   5. if the round came late, reads on until it has every sign of life;
//   6. calls poll(), and writes to each stream, once, all that the round sent to it.

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/result.h"
#include "runtime/deputy.h"
#include "runtime/intake.h"
#include "runtime/node.h"
#include "runtime/poller.h"
#include "runtime/round.h"
#include "runtime/stalls.h"
#include "runtime/stream_set.h"

namespace perch::runtime {

class EventLoop final : public Network {
 public:
  // Binds UDP and TCP at `fabric`, and UDP at `outside` if there is one.
  static Result<std::unique_ptr<EventLoop>> open(Endpoint fabric, std::optional<Endpoint> outside = {});

  EventLoop(Descriptor listener, Intake intake);

  // Makes all streams mutual TLS. Before run().
  void secure_streams(const security::Credentials& credentials) { streams_.secure(credentials); }

  // Under load, datagrams may be left to gather for this long, and timers be as late. Before run().
  void set_linger(Duration longest) { linger_ = longest; }

  // From the node's poll(): this round is followed by pause_after_control().
  void let_control_gather() { is_control_round_ = true; }

  // For a node that has no packets to hurry for: it may read its streams this long before it is polled.
  void set_stream_slice(Duration longest) { stream_slice_ = longest; }

  [[nodiscard]] std::vector<uint16_t> flow_ports() const {
    return intake_.port(Socket::outside).flow_ports();
  }

  // For a tc program, which comes after GRO and must see each datagram from outside by itself.
  void receive_singly() {
    intake_.for_each_source([](size_t, Socket socket, Port& port) {
      if (socket == Socket::outside) port.receive_singly();
    });
  }

  void run(Node& node);

  // From any thread or a signal handler. The round under way is finished.
  void stop();

  // The same, but first gives the node this long to leave.
  void stop_after_leaving(Duration limit);

  // From any thread. Tasks run in order, and poll() follows. Callers bound how many they have waiting.
  void post(std::function<void()> task);

  void measure(Metrics& metrics) const;

  [[nodiscard]] Time now() const override;
  void send(Socket socket, std::span<const Datagram> datagrams) override;
  void send_unfragmented(Socket socket, const Datagram& datagram) override;
  [[nodiscard]] Duration waited(const Datagram& datagram) const override {
    return intake_.fabric_port().surely_waited(datagram);
  }
  [[nodiscard]] uint64_t overflows(Socket socket) const override;
  [[nodiscard]] Time drained_at(Socket socket) const override { return intake_.drained_at(socket); }
  [[nodiscard]] Time drained_of(CustomerId customer) const override { return intake_.drained_of(customer); }
  [[nodiscard]] Time control_drained_at() const override { return intake_.control_drained_at(); }
  [[nodiscard]] uint64_t control_overflows() const override { return intake_.control_overflows(); }
  [[nodiscard]] Load load() const override;
  void set_busy_notices(std::shared_ptr<const BusyNotices> notices) override;
  StreamId connect(Endpoint to) override { return streams_.connect(to); }
  StreamId connect_to_router(Endpoint to, std::string_view md5_password) override {
    return streams_.connect_to_router(to, md5_password);
  }
  void send(StreamId stream, Bytes message) override { streams_.send(stream, message, /*is_hurried=*/true); }
  void send_unhurried(StreamId stream, Bytes message) override {
    streams_.send(stream, message, /*is_hurried=*/false);
  }
  void close(StreamId stream) override { streams_.close(stream); }
  [[nodiscard]] bool is_connected(StreamId stream) const override { return streams_.is_connected(stream); }
  [[nodiscard]] size_t backlog(StreamId stream) const override { return streams_.backlog(stream); }
  [[nodiscard]] const security::Identity* identity(StreamId stream) const override {
    return streams_.identity(stream);
  }
  [[nodiscard]] Buffer certificate(StreamId stream) const override { return streams_.certificate(stream); }

 private:
  struct Drops {
    uint64_t receiving = 0;
    uint64_t sending = 0;
    uint64_t sending_without_room = 0;  // of those
  };

  std::span<const epoll_event> wait(Time deadline);
  void linger(Time deadline);
  void dispatch(const epoll_event& event);
  void run_posted();
  void wake();
  [[nodiscard]] std::array<std::optional<Drops>, 2> count_drops() const;  // by Socket
  void log_drops();
  void see_off(Node& node);

  Poller poller_;
  Poller unhurried_;  // is looked at in each round, and never slept on
  Descriptor listener_;
  Intake intake_;
  std::optional<Deputy> deputy_;
  std::array<Drops, 2> logged_drops_{};
  Time log_drops_at_{};
  Duration linger_{};
  Duration stream_slice_ = 300us;
  Time round_at_{};
  bool is_control_round_ = false;
  Gathering gathering_;
  StreamSet streams_;
  Stalls stalls_;

  Descriptor wakeup_;
  std::atomic<bool> stopping_ = false;
  std::atomic<Duration> leave_within_{Duration::max()};
  Time leave_by_ = kNever;
  std::mutex mutex_;
  std::vector<std::function<void()>> posted_;
};

}  // namespace perch::runtime
