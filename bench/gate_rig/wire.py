"""A switch and a router, joined by a veth, and two Linux hosts whose VXLAN leaves by the switch's end."""

import ctypes
import itertools
import os
import signal
import subprocess
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

from . import site

LIBC = ctypes.CDLL(None, use_errno=True)
CLONE_NEWNET = 0x40000000


def threads_of(pid: int, name: str = "") -> list[int]:
    tasks = Path(f"/proc/{pid}/task").iterdir()
    return [int(task.name) for task in tasks if (task / "comm").read_text().startswith(name)]


class Namespace:
    """A network namespace. It has no name, so it goes with this process."""

    def __init__(self, stack: ExitStack):
        self._home = self._open(stack)
        if LIBC.unshare(CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), "cannot make a network namespace")
        self._own = self._open(stack)
        self.path = f"/proc/{os.getpid()}/fd/{self._own}"
        with self.entered():
            Path("/proc/sys/net/ipv6/conf/default/disable_ipv6").write_text("1")

    @staticmethod
    def _open(stack: ExitStack) -> int:
        return stack.enter_context(open("/proc/thread-self/ns/net")).fileno()

    @contextmanager
    def entered(self) -> Iterator[None]:
        if LIBC.setns(self._own, 0) != 0:
            raise OSError(ctypes.get_errno(), "cannot enter a network namespace")
        try:
            yield
        finally:
            LIBC.setns(self._home, 0)

    def run(self, script: str, stdin: str = "", check: bool = True) -> str:
        with self.entered():
            command = ["sh", "-ec", script]
            return subprocess.run(command, check=check, text=True, input=stdin, stdout=subprocess.PIPE).stdout

    def ip(self, *lines: str) -> None:
        self.run("ip -batch -", "\n".join(lines) + "\n")

    def set_device(self, device: str, **values: int) -> None:
        writes = "; ".join(f"echo {value} >/sys/class/net/{device}/{name}" for name, value in values.items())
        self.run(f"unshare --mount sh -ec 'mount -t sysfs sysfs /sys; {writes}'")

    def start(self, stack: ExitStack, command: str, **options: Any) -> "subprocess.Popen[str]":
        with self.entered():
            process = stack.enter_context(subprocess.Popen(command.split(), text=True, **options))
        stack.callback(process.send_signal, signal.SIGKILL)
        return process


def vxlan(name: str, mac: str, vni: int, local: str, remote: str, where: Namespace) -> str:
    checksum = "udpcsum" if vni >= site.vni_of(site.HOSTS_CUSTOMER, 0) else "noudpcsum"  # as Linux and switches send
    return (f"link add {name} netns {where.path} address {mac} mtu 1500 type vxlan id {vni} local {local} "
            f"remote {remote} dstport 4789 {checksum} nolearning")


def napi_threads(device: str) -> list[int]:
    """In the order of the device's queues."""
    found = []
    for name_file in Path("/proc").glob("[0-9]*/comm"):
        with suppress(OSError):
            if (name := name_file.read_text()).startswith(f"napi/{device}-"):
                found.append((int(name.split("-")[-1]), int(name_file.parent.name)))
    return [thread for _, thread in sorted(found)]


class Wire:
    _numbers = itertools.count()

    def __init__(self, stack: ExitStack, queues: int = 1):
        self.queues = queues
        self.switch, self.gate, *self.hosts = (Namespace(stack) for _ in range(4))
        # A softirq thread is known only by its device's name, so no other device on the machine may have that.
        unique = f"{os.getpid():x}x{next(self._numbers)}"
        self.switch_device, self.gate_device = f"sw{unique}", f"gw{unique}"
        self.ends = (self.switch, self.switch_device), (self.gate, self.gate_device)
        shape = f"numtxqueues {queues} numrxqueues {queues} mtu 1600"
        self.switch.ip(f"link add {self.switch_device} address {site.SWITCH_MAC} {shape} type veth "
                       f"peer {self.gate_device} netns {self.gate.path} address {site.GATE_MAC} {shape}")
        addresses = (site.SWITCH, site.GATE, site.GATE_MAC), (site.GATE, site.SWITCH, site.SWITCH_MAC)
        for (end, device), (own, other, others_mac) in zip(self.ends, addresses):
            end.ip(f"addr add {own}/24 dev {device}", f"link set {device} up", "link set lo up",
                   f"neigh add {other} lladdr {others_mac} dev {device}")
            end.run(f"ethtool -K {device} gro on")  # a veth takes XDP frames only if it polls
        for side, host in enumerate(self.hosts):
            self.add_routers(host, [site.HOSTS_CUSTOMER], side)
            host.ip(f"route add default via {site.own_address(site.HOSTS_CUSTOMER, side)}")

    def add_routers(self, where: Namespace, customers: Iterable[int], side: int) -> None:
        devices, addresses = [], []
        for customer in customers:
            vni = site.vni_of(customer, side)
            devices.append(vxlan(f"vx{vni}", site.ROUTER_MAC, vni, site.SWITCH, site.GATE, where))
            addresses += [f"addr add {site.router_address(customer, side)}/30 dev vx{vni}", f"link set vx{vni} up",
                          f"neigh add {site.own_address(customer, side)} lladdr {site.mac_of(customer)} dev vx{vni}"]
        self.switch.ip(*devices)
        where.ip(*addresses)

    def place_softirqs(self, switch_cores: Sequence[int], gate_cores: Sequence[int]) -> list[int]:
        """Gives each queue's softirq a thread, whose time can be read, and returns the router's.

        With no cores, a softirq runs in its sender's call."""
        for (end, device), cores in zip(self.ends, (switch_cores, gate_cores)):
            end.set_device(device, threaded=int(bool(cores)))
            # XDP_TX picks the peer's queue by the sender's core.
            for thread, core in zip(napi_threads(device), sorted(cores, key=lambda core: core % self.queues)):
                os.sched_setaffinity(thread, {core})
                os.sched_setscheduler(thread, os.SCHED_BATCH, os.sched_param(0))
        return napi_threads(self.gate_device)
