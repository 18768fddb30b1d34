"""Network namespaces as machines, and the diary that everything writes to."""

import contextlib
import ctypes
import json
import os
import subprocess
import threading
import time

CLONE_NEWNET = 0x40000000
UNDERLAY_MTU = 9500


def run(*command, text=None):
    done = subprocess.run(command, input=text, capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"{' '.join(map(str, command))}: {done.stderr}")
    return done.stdout


class Diary:
    def __init__(self, path):
        self._file = open(path, "w", buffering=1)
        self._lock = threading.Lock()

    def write(self, kind, **facts):
        line = json.dumps({"kind": kind, "at": time.time()} | facts)
        with self._lock:
            self._file.write(line + "\n")


def prepare_underlay():
    """Makes the present namespace the wire between the machines, and the operator's desk."""
    for folder in "/run", "/dev/shm":
        run("mount", "-t", "tmpfs", "none", folder)
    run("ip", "-batch", "-", text="""link set lo up
        link add underlay up type bridge
        address add 192.0.2.254/24 dev underlay""")


@contextlib.contextmanager
def inside(machine_name):
    """Sockets that this thread opens meanwhile belong to that machine."""
    setns = ctypes.CDLL(None, use_errno=True).setns
    with open("/proc/thread-self/ns/net") as home, open(f"/run/netns/{machine_name}") as there:
        if setns(there.fileno(), CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), "setns")
        try:
            yield
        finally:
            setns(home.fileno(), CLONE_NEWNET)


class Machine:
    def __init__(self, name, logs):
        self.name = name
        self._log = logs / f"{name}.log"
        self._enter = ["nsenter", f"--net=/run/netns/{name}"]
        run("ip", "netns", "add", name)
        self.ip("link set lo up")

    def run(self, *command, text=None):
        return run(*self._enter, *command, text=text)

    def ip(self, *lines):
        self.run("ip", "-batch", "-", text="\n".join(lines))

    def start(self, *command, environment=None, **options):
        with open(self._log, "a") as log:
            return subprocess.Popen([*self._enter, *command], stdout=log, stderr=log, start_new_session=True,
                                    env=os.environ | (environment or {}), **options)

    def plug_in(self, address):
        run("ip", "link", "add", self.name, "up", "mtu", str(UNDERLAY_MTU), "master", "underlay", "type", "veth", "peer",
            "eth0", "mtu", str(UNDERLAY_MTU), "netns", self.name)
        self.ip(f"address add {address}/24 dev eth0", "link set eth0 up")
        # A veth would pass on a batch of datagrams as one, and the capture would see only the first.
        self.run("ethtool", "-K", "eth0", "tx-udp-segmentation", "off")
