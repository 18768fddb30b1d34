#include "offload/offload.h"

namespace perch::offload {
namespace {

Result<Device> find_permitted_uplink(Ipv4Address address) {
  if (const Result<> permitted = ebpf::Object::check_permitted(); !permitted) return permitted.error();
  Result<Netlink> netlink = Netlink::open();
  if (!netlink) return netlink.error();
  return find_uplink(*netlink, address);
}

}  // namespace

Result<Offload> Offload::start(const GateProgram::Settings& settings, std::optional<Hook> wanted) {
  const Result<Device> device = find_permitted_uplink(settings.node.address);
  if (device) TcFilter::remove(device->index, settings.node);
  const auto attempt = [&](Hook hook) -> Result<Offload> {
    if (hook == Hook::udp) return Offload();
    if (!device) return device.error();
    if (const Result<> suits = check_suits(hook, *device); !suits && !wanted) return suits.error();
    Result<Offload> attached = attach(hook, wanted.has_value(), *device, settings);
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

Result<Offload> Offload::attach(Hook hook, bool is_chosen, const Device& device,
                                const GateProgram::Settings& settings) {
  Offload offload;
  offload.hook_ = hook;
  auto program = GateProgram::load(hook, settings);
  if (!program) return program.error();
  offload.program_ = *std::move(program);
  offload.keeper_ = std::make_unique<HookKeeper>(hook, is_chosen, settings.node, offload.program_->object(),
                                                 offload.program_->uplink());
  if (const Result<> attached = offload.keeper_->attach(device); !attached) return attached.error();
  auto next_hops = NextHopWatch::start(offload.program_->uplink(), *offload.keeper_);
  if (!next_hops) return next_hops.error();
  offload.next_hops_ = *std::move(next_hops);
  auto* lanes = reinterpret_cast<fib::Lane*>(&offload.program_->tables()[fib::kLanesAt]);
  offload.queues_ = std::make_unique<QueueWatch>(std::span(lanes, offload.program_->lanes()).subspan(1));
  return offload;
}

}  // namespace perch::offload
