#include "offload/hook_keeper.h"

#include <bpf/bpf.h>
#include <spdlog/spdlog.h>

namespace perch::offload {

Result<Device> find_uplink(Netlink& netlink, Ipv4Address address) {
  const std::optional<Device> device = netlink.device_with(address);
  if (!device) return fail("no device has the address {}", address);
  if (!device->is_ethernet && !device->is_loopback) return fail("{} is not Ethernet", device->name);
  return *device;
}

Result<> check_suits(Hook hook, const Device& device) {
  // Local senders hand over whole runs of datagrams, which a program cannot split, and single ones would
  // overtake those. What comes from other machines arrives on another device.
  if (device.is_loopback || device.kind == "dummy") return fail("{} is a loopback device", device.name);
  // What a program sends would leave in the clear.
  if (Netlink::has_outbound_ipsec_policy()) return fail("the machine has an IPsec policy");
  // XDP on a veth turns its peer's GSO off, and what it sends is lost unless the peer polls for it.
  if (hook == Hook::xdp && !device.kind.empty() && device.kind != "bond")
    return fail("{} is a {}", device.name, device.kind);
  return Ok{};
}

Result<> HookKeeper::attach(const Device& device) {
  if (hook_ == Hook::xdp) {
    auto link = object_.attach_xdp(device.index);
    if (!link) return link.error();
    xdp_link_ = *std::move(link);
  } else {
    auto filter = TcFilter::attach(device.index, node_, object_.program());
    if (!filter) return filter.error();
    tc_filter_ = *std::move(filter);
  }
  return Ok{};
}

bool HookKeeper::is_attached(Netlink& netlink, int device) const {
  if (hook_ == Hook::tc) return tc_filter_ && tc_filter_->is_at(netlink, device);
  bpf_link_info info;
  std::memset(&info, 0, sizeof info);
  uint32_t size = sizeof info;
  return xdp_link_ && bpf_obj_get_info_by_fd(xdp_link_.get(), &info, &size) == 0 &&
         std::cmp_equal(info.xdp.ifindex, device);
}

Result<Device> HookKeeper::keep_attached(Netlink& netlink) {
  Result<Device> device = find_uplink(netlink, node_.address);
  if (!device || is_attached(netlink, device->index)) return device;
  xdp_link_ = {};
  tc_filter_.reset();
  if (const Result<> suits = check_suits(hook_, *device); !suits && !is_chosen_) return suits.error();
  TcFilter::remove(device->index, node_);
  if (const Result<> attached = attach(*device); !attached)
    return fail("{}: {}", device->name, attached.error().message);
  spdlog::warn("event=fast_path_restored hook={} device={}", name_of(hook_), device->name);
  return device;
}

Device HookKeeper::check(Netlink& netlink) {
  const Result<Device> device = keep_attached(netlink);
  const std::string cause = device ? "" : device.error().message;
  if (!device && cause != fault()) spdlog::warn("event=fast_path hook=udp cause={:?}", cause);
  const std::scoped_lock lock(mutex_);
  fault_ = cause;
  return device ? *device : Device{};
}

std::string HookKeeper::fault() const {
  const std::scoped_lock lock(mutex_);
  return fault_;
}

}  // namespace perch::offload
