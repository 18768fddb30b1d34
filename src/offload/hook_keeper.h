#pragma once

// Keeps the kernel program at its hook, on whichever device has the node's address. A device that is made
// again has lost it, and so has one whose qdiscs other software has reset.

#include <mutex>

#include "ebpf/object.h"
#include "offload/hook.h"
#include "offload/netlink.h"
#include "offload/tc_filter.h"

namespace perch::offload {

Result<Device> find_uplink(Netlink& netlink, Ipv4Address address);
Result<> check_suits(Hook hook, const Device& device);

class HookKeeper {
 public:
  // A hook that the operator has chosen is used even on a device that it does not suit.
  HookKeeper(Hook hook, bool is_chosen, Endpoint node, const ebpf::Object& object)
      : hook_(hook), is_chosen_(is_chosen), node_(node), object_(object) {}

  Result<> attach(const Device& device);

  // Attaches the program again if need be. Returns the device that has it, which may be none.
  Device check(Netlink& netlink);

  // From any thread: why the program is not attached, if it is not.
  [[nodiscard]] std::string fault() const;

 private:
  [[nodiscard]] bool is_attached(Netlink& netlink, int device) const;
  Result<Device> keep_attached(Netlink& netlink);

  Hook hook_;
  bool is_chosen_;
  Endpoint node_;
  const ebpf::Object& object_;
  runtime::Descriptor xdp_link_;
  std::unique_ptr<TcFilter> tc_filter_;

  mutable std::mutex mutex_;
  std::string fault_;
};

}  // namespace perch::offload
