#pragma once

// What the kernel knows of its devices, routes and neighbours; see rtnetlink(7).

#include <memory>
#include <optional>
#include <set>

#include <absl/functional/function_ref.h>

#include "base/address.h"
#include "base/result.h"

struct mnl_socket;
struct nlmsghdr;

namespace perch::offload {

struct Device {
  int index = 0;
  std::string name;
  std::string kind;  // as in `ip link add type`; empty for hardware
  bool is_ethernet = false;
  bool is_loopback = false;
  uint32_t mtu = 0;
  MacAddress mac;
};

struct Route {
  int device = 0;
  bool is_local = false;
  IpAddress next_hop;             // the destination itself, if that is on the link
  uint32_t mtu = 0;               // as configured, and not as learned from ICMP; zero is the device's
  bool has_several_hops = false;  // known only of a whole entry
};

class Netlink {
 public:
  static Result<Netlink> open();
  // One that hears of changes, and is asked nothing.
  static Result<Netlink> subscribe();

  static bool has_outbound_ipsec_policy();

  std::optional<Device> device(int index);
  std::optional<Device> device_with(Ipv4Address address);
  // That of a UDP datagram. Nothing if there is none, or it leads into a tunnel.
  std::optional<Route> route(Endpoint from, Endpoint to);
  [[nodiscard]] bool is_multipath(Endpoint from, Endpoint to);
  // Whether route() picks the same of several next hops as the kernel does for a socket.
  static bool hashes_as_for_sockets();
  std::optional<MacAddress> neighbour(int device, const IpAddress& address);
  // The name of the program in that ingress filter; empty if there is none.
  std::string bpf_filter(int device, uint32_t priority, uint32_t handle);
  // Whether an ingress filter at that priority or before it runs anything but such a program.
  static bool has_other_filter(int device, uint32_t priority, std::string_view program);

  struct Changes {
    std::set<IpAddress> neighbours;
    bool may_be_anything = false;
  };
  [[nodiscard]] int fd() const;
  Changes take_changes();  // never blocks

 private:
  static Result<Netlink> open(int bus, unsigned groups);
  void ask(const nlmsghdr& request, absl::FunctionRef<void(const nlmsghdr&)> read);
  std::optional<Route> route(Endpoint from, Endpoint to, unsigned flags);

  std::shared_ptr<mnl_socket> socket_;
  Buffer received_;
};

}  // namespace perch::offload
