#pragma once

#include <span>

#include "runtime/bpf_program.h"
#include "runtime/node.h"

namespace perch::runtime {

// Where datagrams enter and leave a process, in batches. UdpSocket is one, and the simulator has another.
class Port {
 public:
  virtual ~Port() = default;

  // Readable while receive() has something.
  [[nodiscard]] virtual int fd() const = 0;
  [[nodiscard]] virtual bool is_readable() const = 0;

  // Never blocks. The datagrams are valid until the next call.
  virtual std::span<const Datagram> receive() = 0;

  // Whether the last receive() took everything that was waiting.
  [[nodiscard]] virtual bool drained() const = 0;

  // For how long that datagram of the last receive() lay in the port.
  [[nodiscard]] virtual Duration waited(size_t datagram) const = 0;

  // What receive() takes at once, roughly.
  virtual void set_batch_bytes(size_t bytes) = 0;
  virtual void resize_receive_buffer(size_t bytes) = 0;

  // The sorter says which of the ports at this endpoint gets a datagram, counting from this one.
  [[nodiscard]] virtual bool sort_with(const BpfProgram& sorter) = 0;

  // Never blocks. Returns how many were sent; the others are dropped.
  virtual size_t send(std::span<const Datagram> datagrams) = 0;

  // With DF set, whatever the kernel believes of the path. One that is too long is not counted as a drop.
  virtual void send_unfragmented(const Datagram& datagram) { send({&datagram, 1}); }

  // The source ports that Datagram::flow_port names.
  [[nodiscard]] virtual std::vector<uint16_t> flow_ports() const { return {}; }

  // From now on the kernel joins no datagrams for this port (GRO).
  virtual void receive_singly() {}

  // Since the port was opened. A run of datagrams that came as one counts once.
  [[nodiscard]] virtual uint64_t receive_drops() const = 0;
  [[nodiscard]] virtual uint64_t send_drops() const = 0;

  // Those of them that found no room. The others were damaged, or had no way to go, which is a path's fault.
  [[nodiscard]] virtual uint64_t receive_overflows() const { return receive_drops(); }
  [[nodiscard]] virtual uint64_t send_overflows() const { return send_drops(); }
};

}  // namespace perch::runtime
