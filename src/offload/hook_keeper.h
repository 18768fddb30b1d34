#pragma once

// Keeps the kernel program at its hook, on whichever device has the node's address. A device that is made
// again has lost it, and so has one whose qdiscs other software has reset.
//
// A program that is attached may still see nothing: an earlier tc filter may give the verdict, or datagrams
// may come by another device. So it is in use only if what reaches the node's socket has passed it.
// A filter may also take only some switches or VNIs, so behind one, each of those is judged by itself.

#include <atomic>
#include <mutex>

#include "base/datagram.h"
#include "base/time.h"
#include "ebpf/object.h"
#include "offload/hook.h"
#include "offload/netlink.h"
#include "offload/tc_filter.h"
#include "offload/uplink.h"

namespace perch::offload {

Result<Device> find_uplink(Netlink& netlink, Ipv4Address address);
Result<> check_suits(Hook hook, const Device& device);

class HookKeeper {
 public:
  // A hook that the operator has chosen is used even on a device that it does not suit.
  HookKeeper(Hook hook, bool is_chosen, Endpoint node, const ebpf::Object& object, Uplink& uplink)
      : hook_(hook), is_chosen_(is_chosen), node_(node), object_(object), uplink_(uplink) {}

  Result<> attach(const Device& device);

  // Attaches the program again if need be. Returns the device that has it, which may be none.
  Device check(Netlink& netlink);

  // From the node's thread: one datagram of each batch that its socket has had, and a review now and then.
  void note_arrival(Time now, const Datagram& datagram);
  void review_arrivals();

  // From any thread: why packets do not pass the program, if they do not.
  [[nodiscard]] std::string fault() const;

 private:
  [[nodiscard]] bool is_attached(Netlink& netlink, int device) const;
  Result<Device> keep_attached(Netlink& netlink);
  [[nodiscard]] bool is_partly_bypassed(const Device& device) const;
  void go_before_all_filters(const Device& device);

  Hook hook_;
  bool is_chosen_;
  Endpoint node_;
  const ebpf::Object& object_;
  Uplink& uplink_;
  runtime::Descriptor link_;  // at XDP or tcx
  std::unique_ptr<TcFilter> tc_filter_;
  std::atomic<int> unseen_arrivals_ = 0;  // reviews with some, since the program last ran
  bool has_arrivals_ = false;             // since the last review
  Time arrival_at_{};
  std::atomic<Time> judges_from_ = Time{};
  std::atomic<Time> bypassed_until_ = Time{};  // for some senders

  mutable std::mutex mutex_;
  std::string fault_;
};

}  // namespace perch::offload
