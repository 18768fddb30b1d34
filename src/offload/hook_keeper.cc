#include "offload/hook_keeper.h"

#include <bpf/bpf.h>
#include <spdlog/spdlog.h>

#include "runtime/system.h"

namespace perch::offload {
namespace {

// A datagram may pass the hook before one call of review_arrivals(), and be read after it.
constexpr int kArrivalsUntilBypassed = 3;

// Several times what a full socket holds.
constexpr Duration kLongestWaitAtSocket = 4s;

constexpr const char* kBypassed =
    "VXLAN does not pass its hook; an earlier filter takes it, or it arrives by another device";

}  // namespace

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
  unseen_arrivals_ = 0;
  judges_from_ = runtime::monotonic_now() + kLongestWaitAtSocket;
  bypassed_until_ = Time{};
  if (hook_ == Hook::xdp) {
    auto link = object_.attach_xdp(device.index);
    if (!link) return link.error();
    link_ = *std::move(link);
  } else {
    auto filter = TcFilter::attach(device.index, node_, object_.program());
    if (!filter) return filter.error();
    tc_filter_ = *std::move(filter);
  }
  return Ok{};
}

bool HookKeeper::is_attached(Netlink& netlink, int device) const {
  if (tc_filter_) return tc_filter_->is_at(netlink, device);
  // A tcx link has its device in the same place as an XDP link.
  bpf_link_info info;
  std::memset(&info, 0, sizeof info);
  uint32_t size = sizeof info;
  return link_ && bpf_obj_get_info_by_fd(link_.get(), &info, &size) == 0 &&
         std::cmp_equal(info.xdp.ifindex, device);
}

Result<Device> HookKeeper::keep_attached(Netlink& netlink) {
  Result<Device> device = find_uplink(netlink, node_.address);
  if (!device || is_attached(netlink, device->index)) return device;
  link_ = {};
  tc_filter_.reset();
  if (const Result<> suits = check_suits(hook_, *device); !suits && !is_chosen_) return suits.error();
  TcFilter::remove(device->index, node_);
  if (const Result<> attached = attach(*device); !attached)
    return fail("{}: {}", device->name, attached.error().message);
  spdlog::warn("event=fast_path_restored hook={} device={}", name_of(hook_), device->name);
  return device;
}

// Linux has tcx from 6.6 on. It is not the first choice, as an operator's filters do not see what it
// forwards.
void HookKeeper::go_before_all_filters(const Device& device) {
  constexpr auto kTcxIngress = static_cast<bpf_attach_type>(46);
  constexpr uint32_t kBeforeOthers = 1U << 3;
  bpf_link_create_opts options;
  ebpf::clear_options(options);
  options.flags = kBeforeOthers;
  link_ = runtime::Descriptor(bpf_link_create(object_.program(), device.index, kTcxIngress, &options));
  if (!link_) return;
  tc_filter_.reset();
  spdlog::warn("event=fast_path_restored hook=tcx device={}", device.name);
}

void HookKeeper::note_arrival(Time now, const Datagram& datagram) {
  constexpr size_t kVniAt = 4;
  has_arrivals_ = true;
  // If this thread has stood still, datagrams have waited for longer.
  if (now - std::exchange(arrival_at_, now) > kLongestWaitAtSocket / 2)
    judges_from_ = now + kLongestWaitAtSocket;
  const Bytes bytes = datagram.bytes;
  if (hook_ != Hook::tc || now < judges_from_.load() || bytes.size() < kVniAt + 4) return;
  const uint32_t vni = bytes[kVniAt] << 16 | bytes[kVniAt + 1] << 8 | bytes[kVniAt + 2];
  const std::atomic_ref passed_up_at_ns(
      uplink_.passed_up_at_ns[Uplink::slot_of_sender(datagram.peer.address.value, datagram.peer.port, vni)]);
  if (now - Time(passed_up_at_ns.load() * 1ns) > kLongestWaitAtSocket)
    bypassed_until_ = now + kLongestWaitAtSocket;
}

bool HookKeeper::is_partly_bypassed(const Device& device) const {
  return tc_filter_ && runtime::monotonic_now() < bypassed_until_.load() &&
         Netlink::has_other_filter(device.index, node_.port, TcFilter::kProgram);
}

void HookKeeper::review_arrivals() {
  const bool has_any = std::exchange(has_arrivals_, false);
  if (std::atomic_ref(uplink_.has_run).exchange(0) != 0) {
    unseen_arrivals_ = 0;
  } else if (has_any && unseen_arrivals_ < kArrivalsUntilBypassed) {
    ++unseen_arrivals_;
  }
}

Device HookKeeper::check(Netlink& netlink) {
  const Result<Device> device = keep_attached(netlink);
  const bool lacks_some = device && is_partly_bypassed(*device);
  if (device && tc_filter_ && (lacks_some || unseen_arrivals_ == kArrivalsUntilBypassed))
    go_before_all_filters(*device);
  const std::string cause = device ? "" : device.error().message;
  if (!device && cause != fault()) spdlog::warn("event=fast_path hook=udp cause={:?}", cause);
  const std::scoped_lock lock(mutex_);
  fault_ = lacks_some && tc_filter_ ? kBypassed : cause;
  return device ? *device : Device{};
}

std::string HookKeeper::fault() const {
  const std::scoped_lock lock(mutex_);
  if (!fault_.empty() || unseen_arrivals_ < kArrivalsUntilBypassed) return fault_;
  return kBypassed;
}

}  // namespace perch::offload
