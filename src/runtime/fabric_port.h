#pragma once

// A node's fabric socket. The kernel puts unhurried datagrams (node.h) into a second one, on which nobody
// sleeps. Both are read as one queue, in the order of arrival, as an echo must show that all before it has
// been read.

#include <functional>

#include "runtime/udp_socket.h"

namespace perch::runtime {

class FabricPort final : public Port {
 public:
  // Takes a datagram that is not for the node, and says whether it has.
  using Filter = std::function<bool(const Datagram&)>;

  static Result<std::unique_ptr<FabricPort>> open(std::unique_ptr<UdpSocket> socket);
  FabricPort(std::unique_ptr<UdpSocket> hurried, std::unique_ptr<UdpSocket> unhurried);

  [[nodiscard]] UdpSocket& socket() const { return *hurried_.socket; }
  [[nodiscard]] int unhurried_fd() const { return unhurried_.socket->fd(); }
  void set_filter(Filter filter) { filter_ = std::move(filter); }

  // As Network::waited(), for one of the last receive().
  [[nodiscard]] Duration surely_waited(const Datagram& datagram) const;

  [[nodiscard]] int fd() const override { return socket().fd(); }
  [[nodiscard]] bool is_readable() const override;
  std::span<const Datagram> receive() override;
  [[nodiscard]] bool drained() const override { return hurried_.is_drained() && unhurried_.is_drained(); }
  [[nodiscard]] Duration waited(size_t datagram) const override { return read_at_ - arrivals_[datagram]; }
  void set_batch_bytes(size_t bytes) override { socket().set_batch_bytes(bytes); }
  void resize_receive_buffer(size_t bytes) override { socket().resize_receive_buffer(bytes); }
  [[nodiscard]] bool sort_with(const BpfProgram& sorter) override { return socket().sort_with(sorter); }
  size_t send(std::span<const Datagram> datagrams) override { return socket().send(datagrams); }
  void send_unfragmented(const Datagram& datagram) override { socket().send_unfragmented(datagram); }
  [[nodiscard]] uint64_t receive_drops() const override;
  [[nodiscard]] uint64_t receive_overflows() const override;
  [[nodiscard]] uint64_t send_drops() const override { return socket().send_drops(); }
  [[nodiscard]] uint64_t send_overflows() const override { return socket().send_overflows(); }

 private:
  struct Side {
    [[nodiscard]] bool is_empty() const { return taken == batch.size(); }
    [[nodiscard]] bool is_drained() const { return is_empty() && socket->drained(); }
    [[nodiscard]] Time next_arrival() const { return is_empty() ? kNever : read_at - socket->waited(taken); }

    std::unique_ptr<UdpSocket> socket;
    std::span<const Datagram> batch;
    size_t taken = 0;
    Time read_at{};
    Time whole_until{};  // no earlier datagram is left in the socket
  };

  // Returns the time.
  Time compare_clocks();
  void refill(Side& side);

  Side hurried_;
  Side unhurried_;
  Filter filter_;
  std::vector<Datagram> received_;
  std::vector<Time> arrivals_;  // in step with those
  Time read_at_{};
  Duration wall_clock_ahead_{};
  bool has_wall_clock_jumped_ = false;  // since the sockets were last empty
};

}  // namespace perch::runtime
