#include "offload/offload.h"

namespace perch::offload {
namespace {

Result<Device> find_uplink(Ipv4Address address) {
  if (const Result<> permitted = ebpf::Object::check_permitted(); !permitted) return permitted.error();
  Result<Netlink> netlink = Netlink::open();
  if (!netlink) return netlink.error();
  const std::optional<Device> device = netlink->device_with(address);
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

}  // namespace

Result<Offload> Offload::start(const GateProgram::Settings& settings, std::optional<Hook> wanted) {
  const Result<Device> device = find_uplink(settings.node.address);
  if (device) TcFilter::remove(device->index, settings.node);
  const auto attempt = [&](Hook hook) -> Result<Offload> {
    if (hook == Hook::udp) return Offload();
    if (!device) return device.error();
    if (const Result<> suits = check_suits(hook, *device); !suits && !wanted) return suits.error();
    Result<Offload> attached = attach(hook, *device, settings);
    if (!attached) return fail("{}: {}", device->name, attached.error().message);
    return attached;
  };

  std::string reason = wanted ? "node.yaml says so" : "";
  for (Hook hook = wanted.value_or(Hook::xdp);; hook = hook == Hook::xdp ? Hook::tc : Hook::udp) {
    Result<Offload> offload = attempt(hook);
    if (offload) {
      offload->reason_ = reason;
      return offload;
    }
    const std::string& cause = offload.error().message;
    if (wanted) return fail("cannot have `fast_path: {}`: {}", name_of(hook), cause);
    reason = reason.empty() || reason == cause ? cause : fmt::format("{}; no XDP: {}", cause, reason);
  }
}

Result<Offload> Offload::attach(Hook hook, const Device& device, const GateProgram::Settings& settings) {
  Offload offload;
  offload.hook_ = hook;
  auto program = GateProgram::load(hook, settings);
  if (!program) return program.error();
  offload.program_ = *std::move(program);
  auto next_hops = NextHopWatch::start(offload.program_->uplink(), device.index);
  if (!next_hops) return next_hops.error();
  offload.next_hops_ = *std::move(next_hops);

  const ebpf::Object& object = offload.program_->object();
  if (hook == Hook::xdp) {
    auto link = object.attach_xdp(device.index);
    if (!link) return link.error();
    offload.xdp_link_ = *std::move(link);
  } else {
    auto filter = TcFilter::attach(device.index, settings.node, object.program());
    if (!filter) return filter.error();
    offload.tc_filter_ = *std::move(filter);
  }
  return offload;
}

}  // namespace perch::offload
