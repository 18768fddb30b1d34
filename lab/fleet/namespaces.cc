#include "lab/fleet/namespaces.h"

#include <fstream>
#include <thread>

#include <fcntl.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/mount.h>

#include "lab/fleet/process.h"
#include "runtime/system.h"

namespace perch::lab {
namespace {

constexpr const char* kRouteLoopback = "/proc/sys/net/ipv4/conf/all/route_localnet";
constexpr const char* kGateway = "169.254.0.1";

bool write_text(const std::filesystem::path& file, const std::string& text) {
  return static_cast<bool>(std::ofstream(file) << text << std::flush);
}

bool raise_loopback() {
  const runtime::Descriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{};
  std::string_view("lo").copy(request.ifr_name, IFNAMSIZ);
  request.ifr_flags = IFF_UP;
  return ::ioctl(socket.get(), SIOCSIFFLAGS, &request) == 0;
}

bool become_root_of_own_network() {
  const std::string user = fmt::format("0 {} 1", ::geteuid());
  const std::string group = fmt::format("0 {} 1", ::getegid());
  return ::unshare(CLONE_NEWUSER | CLONE_NEWNET) == 0 && write_text("/proc/self/setgroups", "deny") &&
         write_text("/proc/self/uid_map", user) && write_text("/proc/self/gid_map", group);
}

// On a thread that ends, since making a namespace means entering it.
runtime::Descriptor new_network() {
  runtime::Descriptor network;
  std::thread([&] {
    if (::unshare(CLONE_NEWNET) != 0 || !write_text(kRouteLoopback, "1")) return;
    network = runtime::Descriptor(::open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
  }).join();
  return network;
}

Result<> configure(const std::string& script, const Workspace& workspace, int network) {
  const std::filesystem::path file = workspace.scratch() / "ip.txt";
  write_text(file, script);
  return run_tool({"ip", "-batch", file}, workspace, network);
}

// In groups of 32 bits, as sysfs wants it.
std::string mask_of(long cpu) {
  std::string mask = fmt::format("{:x}", 1U << cpu % 32);
  for (long group = 0; group < cpu / 32; ++group) mask += ",00000000";
  return mask;
}

// XDP's frames take the veth's queue of their CPU, and this has datagrams do the same (XPS). By a hash, they
// would draw a card's frames to their sender's core, which may be too busy for them. Without XPS only that is
// lost.
void give_each_cpu_a_queue(const std::string& device, int network) {
  std::thread([&] {
    if (network >= 0 && ::setns(network, CLONE_NEWNET) != 0) return;
    const runtime::Descriptor sysfs(::fsopen("sysfs", FSOPEN_CLOEXEC));
    ::fsconfig(sysfs.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0);
    const runtime::Descriptor root(::fsmount(sysfs.get(), FSMOUNT_CLOEXEC, 0));
    for (long cpu = 0; root && cpu < ::sysconf(_SC_NPROCESSORS_CONF); ++cpu)
      write_text(fmt::format("/proc/self/fd/{}/class/net/{}/queues/tx-{}/xps_cpus", root.get(), device, cpu),
                 mask_of(cpu));
  }).join();
}

}  // namespace

Result<> enter_own_network() {
  if (::unshare(CLONE_NEWNET) != 0 && !become_root_of_own_network()) {
    return runtime::system_failure("cannot have a network namespace");
  }
  if (!raise_loopback()) return runtime::system_failure("cannot bring up the loopback device");
  return Ok{};
}

std::string device_toward(Ipv4Address address) { return fmt::format("to{:08x}", address.value); }

Result<runtime::Descriptor> make_network_for(Ipv4Address address, const Workspace& workspace, VethKind kind) {
  runtime::Descriptor network = new_network();
  if (!network || !write_text(kRouteLoopback, "1") || !write_text("/proc/sys/net/ipv4/ip_forward", "1")) {
    return fail("cannot make a network namespace for {}", address);
  }
  const std::string shape = kind == VethKind::plain ? "mtu 65535"
                                                    : fmt::format("mtu 9500 numrxqueues {0} numtxqueues {0}",
                                                                  ::sysconf(_SC_NPROCESSORS_CONF));
  const std::string ours = fmt::format(
      "link add {device} address {our_mac} {shape} type veth "
      "peer name eth0 address {their_mac} {shape} netns /proc/{pid}/fd/{network}\n"
      "address add {gateway}/32 dev {device}\n"
      "link set {device} up\n"
      "route add {address}/32 dev {device} table local\n",
      fmt::arg("device", device_toward(address)), fmt::arg("shape", shape), fmt::arg("our_mac", kOurVethMac),
      fmt::arg("their_mac", kTheirVethMac), fmt::arg("pid", ::getpid()), fmt::arg("network", network.get()),
      fmt::arg("gateway", kGateway), fmt::arg("address", address));
  const std::string theirs = fmt::format(
      "link set lo up\n"
      "address del 127.0.0.1/8 dev lo\n"
      "address add 127.0.0.1/32 dev lo\n"
      "address add {0}/32 dev eth0 scope global\n"
      "link set eth0 up\n"
      "route add default via {1} dev eth0 onlink src {0}\n",
      address, kGateway);
  if (Result<> done = configure(ours, workspace, -1); !done) return done.error();
  if (Result<> done = configure(theirs, workspace, network.get()); !done) return done.error();
  if (kind == VethKind::for_xdp) {
    give_each_cpu_a_queue(device_toward(address), -1);
    give_each_cpu_a_queue("eth0", network.get());
  }
  return network;
}

}  // namespace perch::lab
