"""A private machine for one test: its own network, processes and /run.

Everything is started under one process that waits on a pipe from us. However the test ends, the pipe closes, and the
kernel ends the rest. Real root is used if we have it; otherwise a user namespace stands in.
"""

import os
import select
import shlex
import signal
import socket
import subprocess
import sys
import time
from contextlib import contextmanager, suppress
from ipaddress import ip_network
from pathlib import Path

BIN = Path(os.environ.get("PERCH_BIN", Path(__file__).parents[2] / "build/bin")).resolve()
REAL_ROOT = os.geteuid() == 0
UNDERLAY = ip_network("198.18.0.0/24")
UNDERLAY_MTU = 9500
# For tc-u32(8): the outer port, and the inner EtherType, protocol and port.
BFD_IN_VXLAN = ("match ip dport 4789 0xffff match u16 0x0800 0xffff at 48 match u8 17 0xff at 59 "
                "match u16 3784 0xffff at 72")
ENVIRONMENT = {**os.environ, "PATH": f"{BIN}:{os.environ['PATH']}:/usr/lib/frr"}


def fast_path_mb():
    """For the I/O nodes of the present test; see tests/conftest.py."""
    return int(os.environ.get("PERCH_FAST_PATH_MB", 64))


def eventually(check, within_s=60):
    """Repeats `check` while it fails an assertion, misses a key or returns False. Returns its result."""
    deadline = time.monotonic() + within_s
    while True:
        try:
            result = check()
            assert result is not False, f"still false after {within_s} s"
            return result
        except (AssertionError, KeyError):
            if time.monotonic() > deadline:
                raise
        time.sleep(0.2)


class Process:
    """A program and its children."""

    def __init__(self, command, log):
        with open(log, "ab") as output:
            self._child = subprocess.Popen(command, env=ENVIRONMENT, stdin=subprocess.DEVNULL, stdout=output,
                                           stderr=output, start_new_session=True)
        self.log = log
        self._killed_pid = None

    def pid(self):
        """The program's own, as seen from here. Entering the namespaces made it a child of what we started."""
        return int(Path(f"/proc/{self._child.pid}/task/{self._child.pid}/children").read_text())

    def signal(self, number):
        os.killpg(self._child.pid, number)

    def running(self):
        return self._child.poll() is None

    def wait(self):
        return self._child.wait()

    def kill(self):
        if self.running():
            with suppress(OSError, ValueError):  # it has ended, or has yet to start
                self._killed_pid = self.pid()
            self.signal(signal.SIGKILL)
        self.wait()

    def wait_until_released(self):
        """A killed program can hold its ports for seconds after what started it has ended."""
        pid, self._killed_pid = self._killed_pid, None
        if pid:
            with suppress(OSError), open(os.pidfd_open(pid), "rb", buffering=0) as program:
                ended = select.poll()
                ended.register(program, select.POLLIN)
                ended.poll(10_000)


class Namespace:
    """Runs shell commands in one network namespace, from `folder`, which also takes the logs."""

    def __init__(self, enter, folder):
        self.folder = folder
        self._enter = enter
        self._processes = []
        folder.mkdir(exist_ok=True)

    def command(self, script):
        return [*self._enter, "sh", "-ec", f"cd {shlex.quote(str(self.folder))}\n{script}"]

    def run(self, script, stdin="", check=True):
        result = subprocess.run(self.command(script), env=ENVIRONMENT, input=stdin, capture_output=True, text=True,
                                timeout=300)
        assert not check or result.returncode == 0, f"{script}\n{result.stdout}{result.stderr}"
        return result.stdout

    def start(self, name, program):
        for earlier in self._processes:
            if earlier.log.name == f"{name}.log":
                earlier.wait_until_released()
        self._processes.append(Process(self.command(f"exec {program}"), self.folder / f"{name}.log"))
        return self._processes[-1]

    def socket(self, *arguments):
        """A socket belongs to the namespace that it was made in, so a program makes it there and hands it over."""
        ours, theirs = socket.socketpair()
        program = (f"from socket import *; made = socket(*{list(map(int, arguments))}); "
                   "send_fds(socket(fileno=0), [b'.'], [made.fileno()])")
        with ours, theirs:
            subprocess.run([*self._enter, sys.executable, "-Sc", program], stdin=theirs, check=True)
            return socket.socket(fileno=socket.recv_fds(ours, 1, 1)[1][0])

    def close(self):
        for process in self._processes:
            process.kill()


class Machine(Namespace):
    """A namespace on the underlay, by its device `uplink`. It is a VXLAN switch at `address`."""

    def __init__(self, world, name):
        super().__init__([*world._enter, "nsenter", f"--net=/run/netns/{name}"], world.folder / name)
        self.name = name
        self.address = world.new_address()
        self._world = world
        world.run(f"""ip netns add {name}
            ip link add {name} mtu {UNDERLAY_MTU} type veth peer uplink mtu {UNDERLAY_MTU} netns {name}
            ip link set {name} master underlay up""")
        self.run(f"""echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad
            ip link set lo up
            ip address add {self.address}/{UNDERLAY.prefixlen} dev uplink
            ip link set uplink up""")

    def attach(self, vni, addresses, io_nodes, mtu=1500):
        """Joins a circuit, as device vxVNI. It floods to every I/O node and learns the gate from the answers."""
        device = f"vx{vni}"
        self.run("\n".join([
            f"ip link add {device} mtu {mtu} type vxlan id {vni} local {self.address} dstport 4789 srcport 49152 65535",
            f"ethtool -K {device} tx off",  # or inner checksums arrive unfilled, and segments unsplit
            *(f"bridge fdb append 00:00:00:00:00:00 dev {device} dst {node}" for node in io_nodes),
            *(f"ip address add {address} dev {device}" for address in addresses),
            f"ip link set {device} up"]))

    @contextmanager
    def cut_off(self):
        """Nothing passes between it and the site, and neither is told."""
        self._world.run(f"ip link set {self.name} nomaster")
        yield
        self._world.run(f"ip link set {self.name} master underlay")

    def shape(self, discipline):
        """Puts a queueing discipline on the uplink, both ways."""
        self.run(f"tc qdisc replace dev uplink root {discipline}")
        self._world.run(f"tc qdisc replace dev {self.name} root {discipline}")

    def shape_all_but_bfd(self, discipline):
        """The same, but BFD over IPv4 on its circuits passes the queue, as it does in a real router."""
        for namespace, device in ((self, "uplink"), (self._world, self.name)):
            namespace.run(f"""tc qdisc replace dev {device} root handle 1: htb default 1
                tc class add dev {device} parent 1: classid 1:1 htb rate 10gbit quantum {UNDERLAY_MTU}
                tc qdisc add dev {device} parent 1:1 {discipline}
                tc filter add dev {device} parent 1: protocol ip u32 {BFD_IN_VXLAN} flowid 1:0""")


class World(Namespace):
    def __init__(self, folder):
        user = [] if REAL_ROOT else ["--map-root-user"]
        self._holder = subprocess.Popen(
            ["unshare", *user, "--net", "--mount-proc", "--pid", "--kill-child", "sh", "-c", "echo; read _"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self._holder.stdout.readline(), "cannot make namespaces"
        user = [] if REAL_ROOT else ["--user", "--preserve-credentials"]
        pid = self._holder.pid
        super().__init__(["nsenter", f"--target={pid}", *user, "--net", "--mount",
                          f"--pid=/proc/{pid}/ns/pid_for_children"], folder)
        self._addresses = UNDERLAY.hosts()
        self._machines = []
        self.run(f"""mount -t tmpfs run /run
            ip link set lo up
            ip link add underlay address 02:00:00:00:00:01 mtu {UNDERLAY_MTU} up type bridge""")

    def new_address(self):
        return str(next(self._addresses))

    def new_local_address(self):
        address = self.new_address()
        self.run(f"ip address add {address}/{UNDERLAY.prefixlen} dev underlay")
        return address

    def machine(self, name):
        self._machines.append(Machine(self, name))
        return self._machines[-1]

    def close(self):
        self._holder.stdin.close()
        for namespace in [*self._machines, super()]:
            namespace.close()
        self._holder.wait()
        self._holder.stdout.close()
