"""A border and BIRD each reflect four full tables between the same PEs (bench/reflector_peers.cc). Then one flaps.

BIRD is given its best case: a bare veth pair with its offloads, and no MD5. A border is reached through VXLAN and its
gate, has a shadow, and its clients sign their segments.
"""
import os
import time
from contextlib import closing
from typing import Any

from harness import Invalid, Run, at_most, passage  # type: ignore[import]

KEYS = {"border_vs_bird": at_most(0.5), "border_bytes_per_route": at_most(20), "bystander_route_ms": at_most(100)}

BORDERS = ["100.64.255.253", "100.64.255.254"]
OUTSIDE = "100.64.0.3"
PE_ADDRESSES = [f"100.64.0.{host}/16" for host in range(1, 5)]  # the first is the core's gateway
PASSWORD = "bench"
MTU = 8950


def start_site(world: Any, machine: Any, customers: list[dict[str, Any]], hosts: int, io_nodes: int) -> Any:
    site = passage.Site(world, hosts=hosts, io_nodes=io_nodes)
    machine.attach(100, PE_ADDRESSES, site.io_addresses, mtu=MTU)
    machine.run("sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.all.send_redirects=0"
                " net.ipv4.conf.vx100.send_redirects=0")
    core = {"vni": 100, "switches": [machine.address], "subnet": "100.64.0.0/16", "mtu": MTU,
            "sandbox_addresses": "100.64.128.0/17", "gateways": ["100.64.0.1"], "remote_subnets": ["0.0.0.0/0"]}
    borders = {"addresses": BORDERS, "client_password": PASSWORD, "peers": [{"address": OUTSIDE, "vpns": "all"}],
               "internet_targets": {"table": "64500:1", "defaults": "64500:8", "customers": "64500:9"}}
    site.apply({"site": {"name": "bench", "asn": 64500, "core": core, "borders": borders}})
    passage.eventually(lambda: is_protected(site, "border:a") and is_protected(site, "border:b"))
    if customers:
        site.apply({"customers": customers})
    passage.eventually(lambda: all(is_protected(site, customer["name"]) for customer in customers))
    return site


def is_protected(site: Any, name: str) -> bool:
    return bool(site.customer(name)["protected_as_site_allows"])


class Border:
    password = PASSWORD

    def __init__(self, world: Any, machine: Any) -> None:
        self.site = start_site(world, machine, [], hosts=5, io_nodes=1)
        placed = self.site.customer("border:a")
        self.pids = {part: self.site.processes[placed[part]].pid() for part in ("owner", "shadow", "gate")}

    def check(self) -> None:
        if not is_protected(self.site, "border:a"):
            raise Invalid("the border's shadow fell out of step")

    def move(self) -> dict[str, float]:
        """To a host that must copy all its routes."""
        used = {self.site.customer(name)[part] for name in ("border:a", "border:b") for part in ("owner", "shadow")}
        started = time.monotonic()
        self.site.perch(f"move border:a --to {min(set(self.site.names('host')) - used)}")
        return {"move_s": time.monotonic() - started}


class Bird:
    password = ""

    def __init__(self, world: Any, machine: Any) -> None:
        own = world.machine("router")
        world.run(f"ip link add wire netns {own.name} type veth peer wire netns {machine.name}")
        for side, addresses in ((own, [f"{BORDERS[0]}/16"]), (machine, PE_ADDRESSES)):
            side.run("".join(f"ip address add {each} dev wire\n" for each in addresses) + "ip link set wire up")
        daemon = passage.daemons.Bird(own)
        daemon.reflect(
            f"router id {BORDERS[0]}; protocol device {{}} protocol direct {{ ipv4; }} vpn4 table vpns;\n" + "".join(
                f"protocol bgp {{ local as 64500; neighbor 100.64.0.{host} as 64500; passive; rr client;"
                f" allow local as; vpn4 mpls {{ import all; export {'all' if host == 3 else 'none'}; }}; }}\n"
                for host in (2, 3, 4)))
        self.pids = {"owner": daemon.processes[0].pid()}

    def check(self) -> None:
        """The PEs have checked all that there is."""

    def move(self) -> dict[str, float]:
        """It cannot."""
        return {}


def reflect(run: Run, kind: type[Border] | type[Bird]) -> dict[str, float]:
    """CPU and memory for each route that is reflected, and another VPN's longest delay in a flap."""
    with passage.world_for(run, f"{kind.__name__.lower()}-reflects") as world:
        machine = world.machine("peers")
        router = kind(world, machine)
        arguments = f"reflect {BORDERS[0]} '{router.password}'"
        with closing(passage.Peers(machine, arguments, os.sched_getaffinity(0), "reflector_peers")) as peers:
            trial = passage.Trial(router, peers)
            routes = peers.first["routes"]
            before = trial.resident_bytes()["owner"]
            load = trial.next_stage()
            time.sleep(2)  # for the allocator to hand back what is free
            figures = {f"{part}_cpu_us": 1e6 * seconds / routes for part, seconds in load["cpu_s"].items()}
            grown = trial.resident_bytes()["owner"] - before
            figures |= {"load_s": load["seconds"], "bytes_per_route": grown / routes}
            figures |= router.move()
            return figures | {"bystander_ms": trial.next_stage()["longest_ms"]}


def measure(run: Run) -> dict[str, float]:
    """The CPU and memory are those of the whole process that owns the border. Its shadow is a second reflector."""
    figures = {f"border_{key}": each for key, each in reflect(run, Border).items()}
    figures |= {f"bird_reflector_{key}": each for key, each in reflect(run, Bird).items()}
    figures["bystander_route_ms"] = figures.pop("border_bystander_ms")
    return figures | {"border_vs_bird": figures["border_owner_cpu_us"] / figures["bird_reflector_owner_cpu_us"]}
