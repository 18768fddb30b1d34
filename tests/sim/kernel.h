#pragma once

// The kernel of a simulated I/O node. It has the process's forwarding tables mapped, and runs the fast path
// on them as XDP would: before the socket, and whether the process runs, is paused or has been killed.

#include "fib/fib.h"
#include "fib/packet.h"
#include "runtime/node.h"

namespace perch::sim {

class Kernel {
 public:
  Kernel();
  Kernel(const Kernel&) = delete;
  ~Kernel();

  // For the process, which must end before this does.
  [[nodiscard]] std::shared_ptr<fib::Fib> make_fib(size_t max_bytes, size_t max_overflow_bytes);

  // Call before the process is destroyed. One that is killed runs no destructors, so it fences nothing.
  void hide_further_writes();

  struct Decision {
    fib::Verdict verdict = fib::Verdict::punt;
    Endpoint to;
    Buffer datagram;
  };
  Decision decide(Time now, Ipv4Address from, Bytes datagram);

  // Of the customer with that MAC address. In the kernel or in user space.
  [[nodiscard]] bool has_table(MacAddress customer) const { return find_vrf(customer) != nullptr; }
  [[nodiscard]] bool may_forward(Time now, MacAddress customer) const;
  [[nodiscard]] bool has_lease(Time now, MacAddress customer) const;

 private:
  [[nodiscard]] const fib::VrfRecord* find_vrf(MacAddress customer) const;

  int file_;
  fib::Memory own_view_;
  uint8_t* process_view_;
};

}  // namespace perch::sim
