#include "offload/tc_filter.h"

#include <bpf/libbpf.h>

#include "ebpf/object.h"
#include "offload/netlink.h"
#include "runtime/system.h"

namespace perch::offload {
namespace {

struct FilterName {
  FilterName(int device, Endpoint node) {
    ebpf::clear_options(hook);
    hook.ifindex = device;
    hook.attach_point = BPF_TC_INGRESS;
    ebpf::clear_options(filter);
    filter.priority = node.port;
    filter.handle = node.address.value;
  }

  [[nodiscard]] bool has_our_program(Netlink& netlink) const {
    return netlink.bpf_filter(hook.ifindex, filter.priority, filter.handle).starts_with(TcFilter::kProgram);
  }

  bpf_tc_hook hook;
  bpf_tc_opts filter;
};

}  // namespace

// The qdisc is never removed, as others may have come to use it.
Result<std::unique_ptr<TcFilter>> TcFilter::attach(int device, Endpoint node, int program) {
  FilterName name(device, node);
  if (bpf_tc_hook_create(&name.hook) != 0 && errno != EEXIST)
    return runtime::system_failure("cannot add a clsact qdisc");
  name.filter.prog_fd = program;
  if (bpf_tc_attach(&name.hook, &name.filter) != 0)
    return runtime::system_failure(fmt::format("cannot add a tc filter at priority {}", node.port));
  return std::unique_ptr<TcFilter>(new TcFilter(device, node));
}

void TcFilter::remove(int device, Endpoint node) {
  const FilterName name(device, node);
  Result<Netlink> netlink = Netlink::open();
  if (netlink && name.has_our_program(*netlink)) bpf_tc_detach(&name.hook, &name.filter);
}

bool TcFilter::is_at(Netlink& netlink, int device) const {
  return device == device_ && FilterName(device_, node_).has_our_program(netlink);
}

}  // namespace perch::offload
