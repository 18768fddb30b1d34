"""What it costs to watch links and paths: an I/O node's datagrams and CPU time, and the ARP that reaches a router.

The sites carry no customer traffic, so every datagram that an I/O node sends counts. Under load fewer are heartbeats,
as bundles take their place. Each switch has one router, and one program answers for them all.
"""
import re
import statistics
import sys
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from typing import Any

from harness import ROOT, Run, at_most, passage  # type: ignore[import]  # which puts tests/interop on the path
from backbone import Backbone  # type: ignore[import]
from routers import Bird  # type: ignore[import]
from world import World, eventually  # type: ignore[import]

KEYS = {"watch_datagrams_per_s": at_most(1500), "watch_growth": at_most(1.2),
        "arp_per_router_per_s": at_most(50), "io_idle_share": at_most(0.1)}

CIRCUITS = 10  # of each customer
SECONDS = 20


def add_customer(backbone: Any, number: int) -> None:
    config = backbone.add_customer(f"c{number}").config
    config["identity"] = {}
    config["vpn"] = {"import_targets": [f"64500:{number + 1}"], "export_targets": [f"64500:{number + 1}"]}
    for circuit in range(CIRCUITS):
        switch = number * CIRCUITS + circuit
        config["circuits"].append({"name": f"c{circuit}", "vni": 10_000 + switch, "addresses": [f"10.0.{circuit}.1/24"],
                                   "switches": [f"172.20.{switch // 250}.{switch % 250 + 1}"]})
        config["neighbours"].append({"address": f"10.0.{circuit}.2", "asn": 65001, "passive": True,
                                     "import_policy": "all", "export_policy": "all"})


@contextmanager
def idle_site(run: Run, io_nodes: int, hosts: int, switches: int, **settings: Any) -> Iterator[Any]:
    """Yields once every switch is reached and every customer protected."""
    with closing(World(run.folder / f"watching-{io_nodes}-{time.time_ns()}")) as world:
        backbone = Backbone(world, Bird, hold_s=90, hosts=hosts, io_nodes=io_nodes, fast_path="udp", **settings)
        access = world.machine("access")
        access.run("ip route add local 172.20.0.0/16 dev lo")
        world.run(f"ip route add 172.20.0.0/16 via {access.address}")
        access.start("routers", f"{sys.executable} {ROOT}/bench/arp_responder.py")
        for number in range(switches // CIRCUITS):
            add_customer(backbone, number)
        backbone.start(wait=False)

        def is_settled() -> None:
            status = backbone.site.json("status")
            assert status["switches"]["ready"] == switches + 1, status["switches"]
            assert status["customers"]["protected"] == len(backbone.customers), status["customers"]
        eventually(is_settled, 120)
        time.sleep(5)  # for the trials of links to end
        yield backbone


def counts_per_s(namespace: Any) -> list[float]:
    def counts() -> list[int]:
        return [int(count) for count in re.findall(r"counter packets (\d+)", namespace.run("nft list ruleset"))]

    before, began = counts(), time.monotonic()
    time.sleep(SECONDS)
    return [(end - start) / (time.monotonic() - began) for start, end in zip(before, counts())]


def datagrams_per_s(backbone: Any) -> float:
    """Of the mean I/O node."""
    rules = "".join(f"ip saddr {address} ip protocol udp counter;" for address in backbone.site.io_addresses)
    backbone.world.run("nft -f -", stdin=f"table ip t {{ chain c {{ type filter hook output priority 0; {rules} }}; }}")
    return statistics.mean(counts_per_s(backbone.world))


def arp_per_s(backbone: Any, percent_lost: int) -> float:
    """The probes at the core's router, which every node asks. Echoes are lost alike, but do not reach its CPU."""
    router = backbone.reflector.machine
    router.run("nft -f -", stdin=f"""flush ruleset
        table netdev probes {{ chain c {{ type filter hook ingress device vx100 priority 0;
            udp dport 3785 numgen random mod 100 < {percent_lost} drop;
            ether type arp @ll,48,16 0x0e50 counter numgen random mod 100 < {percent_lost} drop; }}; }}""")
    return counts_per_s(router)[0]


def idle_share(run: Run) -> float:
    with idle_site(run, io_nodes=2, hosts=2, switches=4000) as backbone:
        pids = [backbone.site.processes[name].pid() for name in backbone.site.names("io")]
        before = list(map(passage.cpu_seconds, pids))
        time.sleep(SECONDS)
        return float(max(passage.cpu_seconds(pid) - start for pid, start in zip(pids, before)) / SECONDS)


def measure(run: Run) -> dict[str, float]:
    figures = {"io_idle_share": idle_share(run)}
    with idle_site(run, io_nodes=27, hosts=34, switches=1000, node_settings="linger_us: 8000") as backbone:
        figures["watch_datagrams_per_s"] = datagrams_per_s(backbone)
        figures["arp_per_router_per_s"] = max(arp_per_s(backbone, 0), arp_per_s(backbone, 10))
    with idle_site(run, io_nodes=54, hosts=68, switches=2000, node_settings="linger_us: 8000") as backbone:
        figures["watch_growth"] = datagrams_per_s(backbone) / figures["watch_datagrams_per_s"]
    return figures
