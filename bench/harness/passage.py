"""Perch, BIRD or FRR between the same kernel-TCP peers (bench/table_peers.cc), each in a private network.

BIRD and FRR are given their best case: a bare veth pair with its offloads, any cores, and no kernel routes to install.
Perch has one core for each node, a shadow, and VXLAN between it and the peers. The MTU is 1,500 for all.
"""
import json
import os
import shutil
import subprocess
import sys
import time
from contextlib import closing, contextmanager
from pathlib import Path

from .run import BIN, ROOT, Invalid

sys.path.append(str(ROOT / "tests/interop"))
import routers as daemons
from perch_site import Site
from world import World, eventually

ROUTES = 900_000
ROUTER_ASN = 4_100_000_000
FEEDER_ASN = 64500
HOLD_S = 240
PATIENCE_S = 200


def asn_of(peer):
    return FEEDER_ASN if peer == 1 else ROUTER_ASN + peer


def cpu_seconds(pid):
    return sum(int((task / "schedstat").read_text().split()[0]) for task in Path(f"/proc/{pid}/task").iterdir()) / 1e9


def resident_bytes(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")


class Rival:
    def __init__(self, world, machine, peers):
        own = world.machine("router")
        world.run(f"ip link add wire netns {own.name} type veth peer wire netns {machine.name}")
        for end, side in ((1, own), (2, machine)):
            side.run("".join(f"ip address add 10.0.{peer}.{end}/24 dev wire\n" for peer in peers) + "ip link set wire up")
        daemon = self.daemon(own)
        daemon.reflect(self.config(peers))
        self.pids = {f"{daemon.name}-{n}": process.pid() for n, process in enumerate(daemon.processes)}
        self.spare_cores = os.sched_getaffinity(0)

    def check(self):
        """The peers have checked all that there is."""


class Bird(Rival):
    daemon = daemons.Bird

    @staticmethod
    def config(peers):
        return "router id 10.0.0.1; protocol device {}\n" + "".join(
            f"protocol bgp {{ local as {ROUTER_ASN}; neighbor 10.0.{peer}.2 as {asn_of(peer)}; passive; hold time {HOLD_S};"
            f" ipv4 {{ next hop self; import all; export {'none' if peer == 1 else 'all'}; }}; }}\n" for peer in peers)


class Frr(Rival):
    daemon = daemons.Frr

    @staticmethod
    def config(peers):
        lines = ["route-map nothing deny 10", "bgp no-rib", f"router bgp {ROUTER_ASN}", "bgp router-id 10.0.0.1",
                 "no bgp ebgp-requires-policy", f"timers bgp {HOLD_S // 3} {HOLD_S}"]
        for peer in peers:
            lines += [f"neighbor 10.0.{peer}.2 {option}" for option in (f"remote-as {asn_of(peer)}", "passive")]
        return "\n".join([*lines, "address-family ipv4 unicast", "neighbor 10.0.1.2 route-map nothing out", ""])


class Perch:
    """One customer with default limits, and a circuit for each peer."""

    def __init__(self, world, machine, peers):
        self.site = Site(world, hosts=2, io_nodes=1)
        for peer in peers:
            machine.attach(1000 + peer, [f"10.0.{peer}.2/24"], self.site.io_addresses)
        self.site.apply(self.config(machine.address, peers))
        eventually(self.has_shadow)
        placed = self.site.customer("acme")
        self.pids = {part: self.site.processes[placed[part]].pid() for part in ("owner", "shadow", "gate")}
        cores = sorted(os.sched_getaffinity(0))
        self.spare_cores = set(cores[:-len(self.pids)] or cores)
        for pid, core in zip(self.pids.values(), reversed(cores * len(self.pids))):
            for thread in os.listdir(f"/proc/{pid}/task"):
                os.sched_setaffinity(int(thread), {core})

    @staticmethod
    def config(switch, peers):
        core = {"vni": 100, "switches": [switch], "subnet": "100.64.0.0/16", "sandbox_addresses": "100.64.128.0/17"}
        circuits = [{"name": f"c{peer}", "vni": 1000 + peer, "switches": [switch], "addresses": [f"10.0.{peer}.1/24"]}
                    for peer in peers]
        neighbours = [{"address": f"10.0.{peer}.2", "asn": asn_of(peer), "families": ["ipv4"], "hold_s": HOLD_S,
                       "passive": True, "import_policy": "all", "export_policy": "all"} for peer in peers]
        customer = {"name": "acme", "circuits": circuits, "neighbours": neighbours,
                    "policies": [{"name": "all", "terms": [{"action": "accept"}]}]}
        return {"site": {"name": "bench", "asn": ROUTER_ASN, "core": core}, "customers": [customer]}

    def has_shadow(self):
        return self.site.customer("acme")["protected_as_site_allows"]

    def check(self):
        if not self.has_shadow() or self.site.json("show circuits acme")["drops"].get("control_limit"):
            raise Invalid("the shadow fell out of step, or segments were dropped")


class Peers:
    """bench/table_peers.cc or bench/reflector_peers.cc, a stage at a time."""

    def __init__(self, machine, arguments, cores, program="table_peers"):
        command = machine.command(f"exec timeout {PATIENCE_S} {BIN}/{program} {arguments}")
        self._program = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                                         text=True, bufsize=1, preexec_fn=lambda: os.sched_setaffinity(0, cores))
        self.first = self._read()

    def _read(self):
        line = self._program.stdout.readline()
        if not line.startswith("{"):
            raise Invalid(line.strip() or f"the peers waited for {PATIENCE_S} s")
        return json.loads(line)

    def next_stage(self):
        print(file=self._program.stdin)
        return self._read()

    def close(self):
        self._program.communicate()


@contextmanager
def world_for(run, name):
    shutil.rmtree(run.folder / name, ignore_errors=True)
    with closing(World(run.folder / name)) as world:
        yield world


class Trial:
    def __init__(self, router, peers):
        self.router, self._peers = router, peers

    def resident_bytes(self):
        return {part: resident_bytes(pid) for part, pid in self.router.pids.items()}

    def next_stage(self):
        """Its seconds, the UPDATEs that a sink was sent, and the CPU seconds of each of the router's processes."""
        before = {part: cpu_seconds(pid) for part, pid in self.router.pids.items()}
        figures = self._peers.next_stage()
        self.router.check()
        return figures | {"cpu_s": {part: cpu_seconds(pid) - before[part] for part, pid in self.router.pids.items()}}


@contextmanager
def trial(run, kind, sinks, late_sinks=0):
    """A router whose feeder and sinks are established. The first stage feeds it; in the second, the late sinks join."""
    with world_for(run, f"{kind.__name__.lower()}-{sinks}-{late_sinks}") as world:
        machine = world.machine("peers")
        router = kind(world, machine, range(1, 2 + sinks + late_sinks))
        with closing(Peers(machine, f"{sinks} {late_sinks}", router.spare_cores)) as peers:
            time.sleep(3 if kind is Frr else 0.5)  # FRR lets new peers wait, to put them in one update group
            yield Trial(router, peers)


def peers_alone_s(run, sinks):
    with world_for(run, "alone") as world, closing(Peers(world, f"{sinks} 0 alone", os.sched_getaffinity(0))) as peers:
        return peers.first["seconds"]


def named(name, stage):
    """A stage's figures as keys of the report."""
    cpu = {f"{name}_{part}_cpu_s": seconds for part, seconds in stage["cpu_s"].items()}
    if "owner" not in stage["cpu_s"]:
        cpu = {f"{name}_cpu_s": sum(cpu.values())}
    return {f"{name}_s": stage["seconds"], f"{name}_updates": stage["updates"]} | cpu
