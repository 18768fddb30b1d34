#include "offload/netlink.h"

#include <fstream>

#include <libmnl/libmnl.h>
#include <linux/if_ether.h>
#include <linux/pkt_cls.h>
#include <linux/rtnetlink.h>
#include <linux/xfrm.h>
#include <net/if_arp.h>

#include "runtime/system.h"

namespace perch::offload {
namespace {

constexpr size_t kLongestMessageBytes = 32 << 10;

template <class Header>
class Request {
 public:
  Request(uint16_t type, const Header& header, uint16_t flags = 0)
      : message_(mnl_nlmsg_put_header(bytes_.data())) {
    message_->nlmsg_type = type;
    message_->nlmsg_flags = NLM_F_REQUEST | flags;
    *static_cast<Header*>(mnl_nlmsg_put_extra_header(message_, sizeof header)) = header;
  }

  void add(uint16_t type, const IpAddress& address) {
    mnl_attr_put(message_, type, address.family == Family::ipv4 ? 4 : 16, address.octets.data());
  }
  void add_udp_ports(uint16_t from, uint16_t to) {
    mnl_attr_put_u8(message_, RTA_IP_PROTO, IPPROTO_UDP);
    mnl_attr_put_u16(message_, RTA_SPORT, htons(from));
    mnl_attr_put_u16(message_, RTA_DPORT, htons(to));
  }
  [[nodiscard]] const nlmsghdr& message() const { return *message_; }

 private:
  alignas(nlmsghdr) std::array<uint8_t, 128> bytes_{};
  nlmsghdr* message_;
};

template <class Header>
const Header& header_of(const nlmsghdr& message) {
  return *static_cast<const Header*>(mnl_nlmsg_get_payload(&message));
}

template <class Header>
Bytes attributes_of(const nlmsghdr& message) {
  return {static_cast<const uint8_t*>(mnl_nlmsg_get_payload_offset(&message, sizeof(Header))),
          static_cast<const uint8_t*>(mnl_nlmsg_get_payload_tail(&message))};
}

// Empty if there is no such attribute.
Bytes value_of(Bytes attributes, uint16_t type) {
  const auto* const end = attributes.data() + attributes.size();
  for (const auto* each = reinterpret_cast<const nlattr*>(attributes.data());
       mnl_attr_ok(each, static_cast<int>(end - reinterpret_cast<const uint8_t*>(each)));
       each = mnl_attr_next(each)) {
    if (mnl_attr_get_type(each) == type)
      return {static_cast<const uint8_t*>(mnl_attr_get_payload(each)), mnl_attr_get_payload_len(each)};
  }
  return {};
}

// Zero unless the value has the size of a T.
template <class T>
T as(Bytes value) {
  T result{};
  if (value.size() == sizeof result) std::ranges::copy(value, reinterpret_cast<uint8_t*>(&result));
  return result;
}

std::string as_text(Bytes value) { return {value.begin(), std::ranges::find(value, 0)}; }

IpAddress as_address(Bytes value) {
  IpAddress address{value.size() == 4 ? Family::ipv4 : Family::ipv6};
  std::ranges::copy(value.first(std::min(value.size(), address.octets.size())), address.octets.begin());
  return address;
}

// Empty unless the filter has one.
std::string program_of(const nlmsghdr& filter) {
  const Bytes attributes = attributes_of<tcmsg>(filter);
  if (as_text(value_of(attributes, TCA_KIND)) != "bpf") return {};
  return as_text(value_of(value_of(attributes, TCA_OPTIONS), TCA_BPF_NAME));
}

}  // namespace

Result<Netlink> Netlink::open() { return open(NETLINK_ROUTE, 0); }
Result<Netlink> Netlink::subscribe() {
  constexpr unsigned kNextHopObjects = 1U << (RTNLGRP_NEXTHOP - 1);
  return open(NETLINK_ROUTE,
              kNextHopObjects | RTMGRP_LINK | RTMGRP_NEIGH | RTMGRP_IPV4_ROUTE | RTMGRP_IPV4_RULE);
}

// The kernel answers before a request returns, so nothing needs to block.
Result<Netlink> Netlink::open(int bus, unsigned groups) {
  mnl_socket* socket = mnl_socket_open2(bus, SOCK_CLOEXEC | SOCK_NONBLOCK);
  if (socket == nullptr) return runtime::system_failure("cannot open a netlink socket");
  Netlink netlink;
  netlink.socket_ = {socket, mnl_socket_close};
  netlink.received_.resize(kLongestMessageBytes);
  if (mnl_socket_bind(socket, groups, MNL_SOCKET_AUTOPID) != 0)
    return runtime::system_failure("cannot bind a netlink socket");
  return netlink;
}

int Netlink::fd() const { return mnl_socket_get_fd(socket_.get()); }

void Netlink::ask(const nlmsghdr& request, absl::FunctionRef<void(const nlmsghdr&)> read) {
  if (mnl_socket_sendto(socket_.get(), &request, request.nlmsg_len) < 0) return;
  const auto bytes = static_cast<int>(mnl_socket_recvfrom(socket_.get(), received_.data(), received_.size()));
  const auto* answer = reinterpret_cast<const nlmsghdr*>(received_.data());
  if (mnl_nlmsg_ok(answer, bytes) && answer->nlmsg_type != NLMSG_ERROR) read(*answer);
}

bool Netlink::has_outbound_ipsec_policy() {
  Result<Netlink> ipsec = open(NETLINK_XFRM, 0);
  uint32_t policies = 0;
  if (!ipsec) return false;
  ipsec->ask(Request(XFRM_MSG_GETSPDINFO, uint32_t{0}).message(), [&](const nlmsghdr& answer) {
    policies = as<xfrmu_spdinfo>(value_of(attributes_of<uint32_t>(answer), XFRMA_SPD_INFO)).outcnt;
  });
  return policies != 0;
}

std::optional<Device> Netlink::device(int index) {
  std::optional<Device> found;
  ask(Request(RTM_GETLINK, ifinfomsg{.ifi_index = index}).message(), [&](const nlmsghdr& answer) {
    const uint16_t type = header_of<ifinfomsg>(answer).ifi_type;
    const Bytes attributes = attributes_of<ifinfomsg>(answer);
    found = Device{.index = index,
                   .name = as_text(value_of(attributes, IFLA_IFNAME)),
                   .kind = as_text(value_of(value_of(attributes, IFLA_LINKINFO), IFLA_INFO_KIND)),
                   .is_ethernet = type == ARPHRD_ETHER,
                   .is_loopback = type == ARPHRD_LOOPBACK,
                   .mtu = as<uint32_t>(value_of(attributes, IFLA_MTU)),
                   .mac = as<MacAddress>(value_of(attributes, IFLA_ADDRESS))};
  });
  return found;
}

// The local table's entry for an address names the device that has it.
std::optional<Device> Netlink::device_with(Ipv4Address address) {
  const std::optional<Route> entry = route({}, {address}, RTM_F_FIB_MATCH);
  return entry && entry->is_local ? device(entry->device) : std::nullopt;
}

std::optional<Route> Netlink::route(Endpoint from, Endpoint to) { return route(from, to, 0); }

bool Netlink::is_multipath(Endpoint from, Endpoint to) {
  return route(from, to, RTM_F_FIB_MATCH).value_or(Route{}).has_several_hops;
}

// The kernel answers route() by hashing a packet that it makes up. Under the custom policy, a packet's hash
// is not that of its socket's flow.
bool Netlink::hashes_as_for_sockets() {
  constexpr int kCustomPolicy = 3;
  int policy = 0;
  std::ifstream("/proc/sys/net/ipv4/fib_multipath_hash_policy") >> policy;
  return policy < kCustomPolicy;
}

std::optional<Route> Netlink::route(Endpoint from, Endpoint to, unsigned flags) {
  Request request(RTM_GETROUTE,
                  rtmsg{.rtm_family = AF_INET, .rtm_dst_len = 32, .rtm_src_len = 32, .rtm_flags = flags});
  request.add(RTA_SRC, IpAddress::from(from.address));
  request.add(RTA_DST, IpAddress::from(to.address));
  request.add_udp_ports(from.port, to.port);
  std::optional<Route> found;
  ask(request.message(), [&](const nlmsghdr& answer) {
    const uint8_t type = header_of<rtmsg>(answer).rtm_type;
    const Bytes attributes = attributes_of<rtmsg>(answer);
    if ((type != RTN_UNICAST && type != RTN_LOCAL) || !value_of(attributes, RTA_ENCAP).empty()) return;
    const Bytes via = value_of(attributes, RTA_VIA);  // an IPv6 next hop (RFC 8950)
    const Bytes gateway = via.empty() ? value_of(attributes, RTA_GATEWAY) : via.subspan(sizeof(rtvia));
    const bool is_learned = as<rta_cacheinfo>(value_of(attributes, RTA_CACHEINFO)).rta_expires != 0;
    found =
        Route{.device = as<int>(value_of(attributes, RTA_OIF)),
              .is_local = type == RTN_LOCAL,
              .next_hop = gateway.empty() ? IpAddress::from(to.address) : as_address(gateway),
              .mtu = is_learned ? 0 : as<uint32_t>(value_of(value_of(attributes, RTA_METRICS), RTAX_MTU))};
    // Without nexthop_compat_mode, an entry names only the object that has its next hops.
    found->has_several_hops = !value_of(attributes, RTA_MULTIPATH).empty() || found->device == 0;
  });
  return found;
}

// The kernel gives no address for an entry that has failed, or is still being resolved.
std::optional<MacAddress> Netlink::neighbour(int device, const IpAddress& address) {
  const uint8_t family = address.family == Family::ipv4 ? AF_INET : AF_INET6;
  Request request(RTM_GETNEIGH, ndmsg{.ndm_family = family, .ndm_ifindex = device});
  request.add(NDA_DST, address);
  std::optional<MacAddress> found;
  ask(request.message(), [&](const nlmsghdr& answer) {
    const Bytes mac = value_of(attributes_of<ndmsg>(answer), NDA_LLADDR);
    if (mac.size() == sizeof(MacAddress)) found = as<MacAddress>(mac);
  });
  return found;
}

std::string Netlink::bpf_filter(int device, uint32_t priority, uint32_t handle) {
  const Request request(RTM_GETTFILTER, tcmsg{.tcm_ifindex = device,
                                              .tcm_handle = handle,
                                              .tcm_parent = TC_H_MAKE(TC_H_CLSACT, TC_H_MIN_INGRESS),
                                              .tcm_info = TC_H_MAKE(priority << 16, htons(ETH_P_ALL))});
  std::string name;
  ask(request.message(), [&](const nlmsghdr& answer) { name = program_of(answer); });
  return name;
}

// On a socket of its own, as the rest of the list goes unread.
bool Netlink::has_other_filter(int device, uint32_t priority, std::string_view program) {
  const Request request(RTM_GETTFILTER,
                        tcmsg{.tcm_ifindex = device, .tcm_parent = TC_H_MAKE(TC_H_CLSACT, TC_H_MIN_INGRESS)},
                        NLM_F_DUMP);
  Result<Netlink> netlink = open();
  if (!netlink) return false;
  const mnl_socket* socket = netlink->socket_.get();
  Buffer& received = netlink->received_;
  if (mnl_socket_sendto(socket, &request.message(), request.message().nlmsg_len) < 0) return false;
  for (int bytes = 0;
       (bytes = static_cast<int>(mnl_socket_recvfrom(socket, received.data(), received.size()))) > 0;) {
    for (const auto* each = reinterpret_cast<const nlmsghdr*>(received.data()); mnl_nlmsg_ok(each, bytes);
         each = mnl_nlmsg_next(each, &bytes)) {
      if (each->nlmsg_type != RTM_NEWTFILTER) return false;
      const auto& filter = header_of<tcmsg>(*each);
      // One without a handle only heads those of its priority.
      if (filter.tcm_handle != 0 && TC_H_MAJ(filter.tcm_info) >> 16 <= priority &&
          !program_of(*each).starts_with(program))
        return true;
    }
  }
  return false;
}

Netlink::Changes Netlink::take_changes() {
  Changes changes;
  for (int bytes = 0; (bytes = static_cast<int>(
                           mnl_socket_recvfrom(socket_.get(), received_.data(), received_.size()))) > 0;) {
    for (const auto* news = reinterpret_cast<const nlmsghdr*>(received_.data()); mnl_nlmsg_ok(news, bytes);
         news = mnl_nlmsg_next(news, &bytes)) {
      if (news->nlmsg_type == RTM_NEWNEIGH || news->nlmsg_type == RTM_DELNEIGH) {
        changes.neighbours.insert(as_address(value_of(attributes_of<ndmsg>(*news), NDA_DST)));
      } else {
        changes.may_be_anything = true;
      }
    }
  }
  if (errno != EAGAIN) changes.may_be_anything = true;  // news was lost
  return changes;
}

}  // namespace perch::offload
