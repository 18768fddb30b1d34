#pragma once

#include <span>

#include "runtime/node.h"

namespace perch::runtime {

// Where datagrams enter and leave a process, in batches. UdpSocket is one; an AF_XDP socket could be another.
class Port {
 public:
  virtual ~Port() = default;

  // Readable while receive() has something.
  [[nodiscard]] virtual int fd() const = 0;

  // Never blocks. The datagrams are valid until the next call.
  virtual std::span<const Datagram> receive() = 0;

  // Whether the last receive() took everything that was waiting.
  [[nodiscard]] virtual bool drained() const = 0;

  // Never blocks. Returns how many were sent; the others are dropped.
  virtual size_t send(std::span<const Datagram> datagrams) = 0;

  // With DF set, whatever the kernel believes of the path. One that is too long is not counted as a drop.
  virtual void send_unfragmented(const Datagram& datagram) { send({&datagram, 1}); }

  // Arrivals that found no room, since the port was opened. A run of datagrams that came as one counts once.
  [[nodiscard]] virtual uint64_t receive_drops() const = 0;
  [[nodiscard]] virtual uint64_t send_drops() const = 0;
};

}  // namespace perch::runtime
