#pragma once

// Keeps Uplink::next_hops equal to the kernel's routes and neighbours. It has a thread of its own, since a
// question to the kernel may wait for a lock that any `ip link` command holds. That thread also runs the
// HookKeeper.
//
// It resolves nothing itself. A packet for a switch with no next hop goes through the node's socket, and so
// do all probes and BGP segments, which keeps the kernel's neighbours fresh.
//
// The socket's probes decide which ports are used. So the program sends to a switch only if it is sure to
// take the same next hop as they do.

#include <map>
#include <mutex>
#include <thread>

#include "offload/hook_keeper.h"
#include "offload/uplink.h"
#include "runtime/descriptor.h"

namespace perch::offload {

class NextHopWatch {
 public:
  static Result<std::unique_ptr<NextHopWatch>> start(Uplink& uplink, HookKeeper& keeper);
  ~NextHopWatch() { stop(); }
  void stop();

  // From one thread. It is cheap to name a switch again.
  void add_switch(Endpoint its_switch);

  // From that thread too: the port to send from in the place of each.
  void set_source_ports(Endpoint its_switch, std::span<const uint8_t> ports);

  // From any thread: why some switches are left to the socket for good, if they are.
  [[nodiscard]] std::string fault() const;

 private:
  struct Watched {
    NextHop* slot = nullptr;
    Endpoint its_switch;
    std::map<IpAddress, std::optional<MacAddress>> neighbours;
    bool is_unpredictable = false;
  };

  NextHopWatch(Uplink& uplink, HookKeeper& keeper, Netlink questions, Netlink news);
  void run(const std::stop_token& stop);
  NextHop* find_or_add(Endpoint its_switch);
  bool refresh_device();
  void refresh(Watched& watched);

  Uplink& uplink_;
  HookKeeper& keeper_;
  Device device_;
  Netlink questions_;
  Netlink news_;
  std::vector<Watched> watched_;
  size_t turn_ = 0;  // among those
  bool hashes_as_for_sockets_ = Netlink::hashes_as_for_sockets();
  std::atomic<int> unpredictable_ = 0;  // of those

  runtime::Descriptor doorbell_;
  std::mutex mutex_;
  std::vector<Watched> added_;
  std::jthread thread_;
};

}  // namespace perch::offload
