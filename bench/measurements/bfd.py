"""What a BFD exchange costs all of Perch's nodes together, beside FRR's bfdd at the other end of the same sessions.

Each figure is the CPU time with the sessions, less that without. The kernel charges a packet's way to its receiver's
socket to whoever has sent it, so each end pays for some of the other's work, and bfdd for the gate's kernel program.
"""
import json
import sys
import time
from contextlib import closing
from typing import Any

from harness import ROOT, Invalid, Run, at_most  # type: ignore[import]
from harness.passage import cpu_seconds, world_for  # type: ignore[import]

CUSTOMERS, ROUTERS = 60, 8
INTERVAL_MS = 50
WINDOW_S = 10
OPTIONAL = True
KEYS = {"bfd_exchange_us": None, "bfd_exchange_frr_us": None, "bfd_vs_frr": at_most(0.33)}


def add_customers(net: Any, machine: Any) -> list[str]:
    """Returns bfdd's peers. It takes its source from the subnet, so each session has one of its own."""
    peers = []
    for number in range(1, CUSTOMERS + 1):
        vni, mac = 2000 + number, f"02:00:00:00:01:{number:02x}"
        ours, routers = ([f"10.1.{number}.{4 * each + end}" for each in range(ROUTERS)] for end in (1, 2))
        machine.attach(vni, [f"{router}/30" for router in routers], net.site.io_addresses)
        # All namespaces share the kernel's limit on the other kind.
        machine.run("\n".join(f"ip neighbour add {each} lladdr {mac} dev vx{vni} nud permanent" for each in ours))
        circuit = {"name": "lan", "vni": vni, "switches": [machine.address],
                   "addresses": [f"{each}/30" for each in ours]}
        routes = [{"prefix": f"172.24.{each}.0/24", "via": [router]} for each, router in enumerate(routers)]
        net.add_customer(f"c{number}", vpn={}, circuits=[circuit], static_routes=routes).config["identity"]["mac"] = mac
        peers += [f"peer {each} interface vx{vni}" for each in ours]
    return peers


def spend(groups: list[list[Any]], machine: Any) -> tuple[list[float], int]:
    """The CPU time of each group of processes in one window, and the datagrams that the router's sockets sent in it."""
    def read() -> tuple[list[float], int]:
        sent = int(machine.run("nstat -asz UdpOutDatagrams").splitlines()[-1].split()[1])
        return [sum(cpu_seconds(each.pid()) for each in group) for group in groups], sent

    before, sent_before = read()
    time.sleep(WINDOW_S)
    after, sent = read()
    return [end - start for start, end in zip(before, after)], sent - sent_before


def play(net: Any, frr: Any) -> dict[str, float]:
    from world import eventually  # type: ignore[import]

    site, machine = net.site, frr.machine
    peers = add_customers(net, machine)
    net.start()
    nodes = [site.processes[name] for role in ("io", "host") for name in site.names(role)]
    time.sleep(5)
    (idle,), _ = spend([nodes], machine)

    for customer in net.customers:
        for route in customer.config["static_routes"]:
            route["bfd"] = {"interval_ms": INTERVAL_MS}
    net.apply()
    timers = f"  receive-interval {INTERVAL_MS}\n  transmit-interval {INTERVAL_MS}\n"
    bfdd = frr.run_only_bfd("bfd\n" + "".join(f" {peer}\n{timers} exit\n" for peer in peers))

    def falls() -> int:
        return sum(peer["session-down"] for peer in json.loads(frr.ask_bfd("show bfd peers counters json")))

    eventually(lambda: [each["status"] for each in json.loads(frr.ask_bfd("show bfd peers json"))].count("up")
               == len(peers))
    time.sleep(5)
    before = falls()
    (ours, theirs), exchanges = spend([nodes, [bfdd]], machine)
    if falls() != before:
        raise Invalid("some sessions went down")
    return {"bfd_exchange_us": (ours - idle) / exchanges * 1e6, "bfd_exchange_frr_us": theirs / exchanges * 1e6,
            "bfd_vs_frr": (ours - idle) / theirs}


def measure(run: Run) -> dict[str, float]:
    sys.path.append(str(ROOT / "tests/interop"))
    from backbone import Backbone  # type: ignore[import]
    from routers import Bird, Frr  # type: ignore[import]

    with world_for(run, "bfd") as world, closing(Backbone(world, Bird, hold_s=90)) as net:
        return play(net, Frr(world.machine("routers")))
