#pragma once

// A UDP socket's receive queue in the kernel: it overflows, stamps arrivals, and charges its reader.

#include <deque>

#include "cpu.h"
#include "runtime/udp_socket.h"

namespace perch::sim {

class ReceiveQueue final : public runtime::Port {
 public:
  explicit ReceiveQueue(Thread& reader) : reader_(reader) {}

  void push(Endpoint from, Buffer datagram, uint8_t traffic_class = 0);
  [[nodiscard]] Duration waited(const Datagram& datagram) const {
    return waited(static_cast<size_t>(&datagram - received_.data()));
  }

  // Which of the sockets at this one's port gets the datagram.
  [[nodiscard]] size_t choose_socket(Bytes datagram) const;

  [[nodiscard]] bool is_readable() const override { return !arrivals_.empty(); }
  std::span<const Datagram> receive() override;
  [[nodiscard]] bool drained() const override { return drained_; }
  [[nodiscard]] Duration waited(size_t datagram) const override { return received_at_ - batch_[datagram].at; }
  void set_batch_bytes(size_t bytes) override { batch_bytes_ = bytes; }
  void resize_receive_buffer(size_t bytes) override { buffer_bytes_ = bytes; }
  [[nodiscard]] bool sort_with(const runtime::BpfProgram& sorter) override;
  [[nodiscard]] uint64_t receive_drops() const override { return drops_; }

  // A simulated machine sends straight to the underlay.
  [[nodiscard]] int fd() const override { return -1; }
  size_t send(std::span<const Datagram> /*datagrams*/) override { return 0; }
  [[nodiscard]] uint64_t send_drops() const override { return 0; }

 private:
  struct Arrival {
    Endpoint from;
    Buffer bytes;
    Time at;
    uint8_t traffic_class;
  };

  Thread& reader_;
  std::vector<sock_filter> sorter_;
  std::deque<Arrival> arrivals_;
  size_t queued_bytes_ = 0;
  size_t buffer_bytes_ = runtime::UdpSocket::kDefaultBufferBytes;
  size_t batch_bytes_ = runtime::UdpSocket::kDefaultBatchBytes;
  uint64_t drops_ = 0;

  // Of the last receive().
  std::vector<Arrival> batch_;
  std::vector<Datagram> received_;
  Time received_at_{};
  bool drained_ = true;
};

}  // namespace perch::sim
