#pragma once

// Keeps Uplink::next_hops equal to the kernel's routes and neighbours. It has a thread of its own, since a
// question to the kernel may wait for a lock that any `ip link` command holds.
//
// It resolves nothing itself. A packet for a switch with no next hop goes through the node's socket, and so
// do all probes and BGP segments, which keeps the kernel's neighbours fresh.

#include <mutex>
#include <thread>

#include "offload/netlink.h"
#include "offload/uplink.h"
#include "runtime/descriptor.h"

namespace perch::offload {

class NextHopWatch {
 public:
  static Result<std::unique_ptr<NextHopWatch>> start(Uplink& uplink, int device);
  ~NextHopWatch();

  // From one thread. It is cheap to name a switch again.
  void add_switch(Ipv4Address address);

 private:
  struct Watched {
    NextHop* slot = nullptr;
    IpAddress next_hop;
  };

  NextHopWatch(Uplink& uplink, int device, Netlink questions, Netlink news);
  void run(const std::stop_token& stop);
  void refresh_device();
  void refresh(Watched& watched);

  Uplink& uplink_;
  Device device_;
  Netlink questions_;
  Netlink news_;
  std::vector<Watched> watched_;

  runtime::Descriptor doorbell_;
  std::mutex mutex_;
  std::vector<NextHop*> added_;
  std::jthread thread_;
};

}  // namespace perch::offload
