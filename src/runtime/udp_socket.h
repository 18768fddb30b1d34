#pragma once

#include <array>
#include <memory>
#include <vector>

#include <netinet/in.h>
#include <sys/socket.h>

#include "base/result.h"
#include "runtime/bpf_program.h"
#include "runtime/descriptor.h"
#include "runtime/port.h"

namespace perch::runtime {

// By a system call of its own, from any thread. Returns whether the kernel took it.
bool send_datagram(int socket, const Datagram& datagram);

// A kernel UDP socket: one system call for each batch, and no allocation. One thread may send while another
// receives.
class UdpSocket final : public Port {
 public:
  static constexpr size_t kBatch = 64;

  // Rides out a stall of 100 ms at 2 million packets/s.
  static constexpr size_t kDefaultBufferBytes = 64 << 20;

  // Port 0 takes any free one. Without CAP_NET_ADMIN the kernel caps the buffers at net.core.[rw]mem_max.
  static Result<std::unique_ptr<UdpSocket>> open(Endpoint local, size_t buffer_bytes = kDefaultBufferBytes);

  // Another socket at the same port.
  [[nodiscard]] Result<std::unique_ptr<UdpSocket>> open_sibling() const;
  [[nodiscard]] bool sort_with(const BpfProgram& sorter) override { return sorter.attach(socket_); }

  // Binds the ports that Datagram::flow_port names, which only send. Until then, all leaves by this one.
  [[nodiscard]] Result<> open_flow_ports();
  [[nodiscard]] std::vector<uint16_t> flow_ports() const override;

  // From now on this port and its flow ports fragment only what their device cannot take, and set no DF. The
  // kernel would otherwise go on fragmenting for ten minutes after one ICMP error (RFC 7348, 4.3).
  void ignore_path_mtu();

  void receive_singly() override;

  // From now on, receive() fills in Datagram::traffic_class.
  void receive_traffic_class();

  void resize_receive_buffer(size_t bytes) override;

  // A batch should still be in the processor's own cache when its turn comes, and not take long.
  static constexpr size_t kDefaultBatchBytes = 192 << 10;
  void set_batch_bytes(size_t bytes) override { batch_bytes_ = bytes; }

  explicit UdpSocket(Descriptor socket);
  UdpSocket(const UdpSocket&) = delete;
  UdpSocket& operator=(const UdpSocket&) = delete;

  [[nodiscard]] int fd() const override { return socket_.get(); }
  [[nodiscard]] bool is_readable() const override;
  std::span<const Datagram> receive() override;
  [[nodiscard]] bool drained() const override { return drained_; }
  size_t send(std::span<const Datagram> datagrams) override;
  void send_unfragmented(const Datagram& datagram) override;
  [[nodiscard]] uint64_t receive_drops() const override;
  [[nodiscard]] uint64_t send_drops() const override { return send_drops_; }
  [[nodiscard]] uint64_t receive_overflows() const override;  // from the thread that receives
  [[nodiscard]] uint64_t send_overflows() const override { return send_overflows_; }

  // From now on, waited() says for how long each datagram of the last receive() lay in the socket.
  void time_arrivals();
  [[nodiscard]] Duration waited(size_t datagram) const override;
  // Until when, by the wall clock.
  [[nodiscard]] Duration received_at() const {
    return std::chrono::seconds(received_at_.tv_sec) + Duration(received_at_.tv_nsec);
  }

  [[nodiscard]] Endpoint local() const;
  [[nodiscard]] size_t receive_buffer_bytes() const;  // what the kernel granted

 private:
  struct Headers {
    Headers();
    std::array<mmsghdr, kBatch> messages{};
    std::array<iovec, kBatch> vectors{};
    std::array<sockaddr_in, kBatch> peers{};
  };

  // What the kernel says of a message: when it came, the size of its datagrams, and their traffic class.
  struct alignas(cmsghdr) Notes {
    uint8_t bytes[CMSG_SPACE(sizeof(timespec)) + 2 * CMSG_SPACE(sizeof(int))];
  };

  // What the kernel is told of one: the same, but for the time.
  struct alignas(cmsghdr) SendOptions {
    uint8_t bytes[CMSG_SPACE(sizeof(uint16_t)) + CMSG_SPACE(sizeof(int))];
  };

  struct FlowPort {
    Descriptor socket;
    std::vector<Datagram> unsent;
  };

  void cut_run(size_t slot);
  size_t send_by_flow(std::span<const Datagram> datagrams);
  size_t send_from(const Descriptor& socket, std::span<const Datagram> datagrams);
  size_t send_batch(const Descriptor& socket, std::span<const Datagram> datagrams);
  size_t compose_messages(std::span<const Datagram> datagrams);
  [[nodiscard]] size_t run_length(std::span<const Datagram> datagrams) const;
  size_t send_singly(const Descriptor& socket, std::span<const Datagram> run);

  Descriptor socket_;
  std::vector<FlowPort> flow_ports_;
  Headers in_;
  Headers out_;
  std::array<SendOptions, kBatch> send_options_{};
  size_t refused_run_bytes_ = SIZE_MAX;  // the kernel would not cut a run into datagrams of this size
  std::unique_ptr<uint8_t[]> slots_;     // only the pages that datagrams reach become resident
  std::array<Notes, kBatch> notes_{};
  std::vector<Datagram> received_;
  size_t batch_bytes_ = kDefaultBatchBytes;
  size_t wanted_ = kBatch;  // messages, going by the size of the last
  bool timed_ = false;
  timespec received_at_{};  // by the wall clock, as the kernel's stamps are
  bool drained_ = true;
  int mtu_discovery_ = IP_PMTUDISC_WANT;
  uint64_t send_drops_ = 0;
  uint64_t send_overflows_ = 0;

  size_t backlog_bytes_ =
      0;  // about what the kernel had charged for all that was read since the queue was empty
  mutable size_t longest_backlog_bytes_ = 0;  // since the drops were last told apart
  mutable uint32_t judged_drops_ = 0;
  mutable uint64_t receive_overflows_ = 0;
};

}  // namespace perch::runtime
