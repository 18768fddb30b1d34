"""A real gate beside Linux, Open vSwitch and a bare XDP mirror, on one veth, with standard VXLAN. Needs root.

The load is IMIX over 512 skewed customers, of which one has a full table. A router is charged its receive softirq, and
Perch also every thread of its I/O node and hosts. Only Perch has churn: 2,500 routes a second, by BGP.
"""
import itertools
import os
import random
import resource
import statistics
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from gate_rig import routers, site, traffic  # type: ignore[import]
from gate_rig.wire import Wire  # type: ignore[import]
from harness import BIN, BUILD, Invalid, Run, at_least, at_most  # type: ignore[import]

KEYS = {
    "gate_vs_linux": at_least(15),
    "gate_vs_ovs": at_least(5),
    "gate_vs_mirror": at_least(0.2),
    "gate_uniform_vs_linux": at_least(10),
    "one_customer_8_cores_vs_1": at_least(7),
    "ping_vs_linux": at_most(1),
    "udp_ping_vs_linux": at_most(4),
    "tcp_vs_linux": at_least(0.9),
    "sold_vs_plain": at_least(0.9),
    "sold_uniform_vs_plain": at_least(0.9),
    "sold_8_cores_vs_plain": at_least(0.9),
    "least_tcp_vs_sold_rate": at_least(0.9),
    "most_tcp_vs_sold_rate": at_most(1.05),
}

ROUTES, CHURNED_ROUTES = 900_000, 10_000
QUEUES = 8
AMPLE_KBPS = 400_000_000  # so that every packet is policed, and none is dropped
GATE_LOAD = BUILD / "bench/gate_load"
Figures = dict[str, float]


def checked(name: str, rate: traffic.Rate) -> traffic.Rate:
    """Only right packets count, so a peer's loss flatters Perch by no more than that share."""
    if rate.wrong or rate.lost_share > (0.001 if name == "Perch" else 0.02):
        raise Invalid(f"{name} sent {rate.wrong:.0f} wrong packets, and lost {rate.lost_share:.2%}")
    return rate


def full_table(seed: int) -> list[str]:
    lines = subprocess.check_output([BUILD / "bin/print_table", str(ROUTES + CHURNED_ROUTES), "0"], text=True)
    prefixes = [prefix for line in lines.splitlines() for prefix in line.split("|")[2].split()]
    random.Random(seed).shuffle(prefixes)
    return prefixes


def rates(run: Run, cores: list[int]) -> Figures:
    table = full_table(run.seed)
    load = traffic.Load(GATE_LOAD, run.folder / "gate-prefixes.txt", run.seed)
    load.prefix_file.write_text("\n".join(table[:ROUTES]))
    one, eight = cores[:1], cores[:QUEUES]
    with ExitStack() as stack:
        wire = Wire(stack)
        wire.gate.start(stack, f"{GATE_LOAD} {wire.gate_device}", stdin=subprocess.PIPE)
        mirror = checked("the mirror", load.offer(wire, "mirrored", one, wire.place_softirqs(one, one)))
    with ExitStack() as stack:
        wire = Wire(stack)
        spinning = routers.start_ovs(stack, wire, cores[2])
        ovs = checked("Open vSwitch", load.offer(wire, "skewed", one, wire.place_softirqs(one, one), spinning))
    with ExitStack() as stack:
        linux_wire, wire = Wire(stack), Wire(stack, QUEUES)
        routers.start_linux(stack, linux_wire, site.LOADED, table)
        perch = routers.Perch(stack, wire, BIN, run.folder, "xdp")
        perch.add_customers(site.LOADED)
        feeder = perch.feed(table[:ROUTES], table[ROUTES:])
        linux_softirqs, softirqs = linux_wire.place_softirqs(one, one), wire.place_softirqs(eight, eight)
        linux, gate = {}, {}
        for kind in ("skewed", "uniform"):
            linux[kind] = checked("Linux", load.offer(linux_wire, kind, one, linux_softirqs))
            gate[kind] = checked("Perch", load.offer(wire, kind, one, softirqs, perch.threads()))
        on_one, on_eight = (checked("Perch", load.offer(wire, "full", each, softirqs)) for each in (one, eight))
        if not feeder.thread.is_alive():
            raise Invalid("the session that brings the churn was reset")
    load.prefix_file.unlink()
    return {
        "gate_vs_linux": gate["skewed"].per_cpu_s / linux["skewed"].per_cpu_s,
        "gate_vs_ovs": gate["skewed"].per_cpu_s / ovs.per_cpu_s,
        "gate_vs_mirror": gate["skewed"].per_cpu_s / mirror.per_cpu_s,
        "gate_uniform_vs_linux": gate["uniform"].per_cpu_s / linux["uniform"].per_cpu_s,
        "one_customer_8_cores_vs_1": on_eight.per_s / on_one.per_s,
        "one_customer_8_cores_pps": on_eight.per_s,
        "gate_packets_per_cpu_s": gate["skewed"].per_cpu_s,
        "gate_packets_per_softirq_s": gate["skewed"].per_softirq_s,
        "gate_uniform_packets_per_cpu_s": gate["uniform"].per_cpu_s,
        "linux_packets_per_cpu_s": linux["skewed"].per_cpu_s,
        "ovs_packets_per_cpu_s": ovs.per_cpu_s,
        "mirror_packets_per_cpu_s": mirror.per_cpu_s,
    }


def sold_circuits(run: Run, cores: list[int]) -> Figures:
    """Circuits with two tags, both rates and a priority class, beside plain ones.

    The two take their load at once, on the same cores, so that whatever else slows the machine slows both alike."""
    table = full_table(run.seed)
    load = traffic.Load(GATE_LOAD, run.folder / "gate-prefixes.txt", run.seed)
    load.prefix_file.write_text("\n".join(table[:ROUTES]))
    one, eight = cores[:1], cores[:QUEUES]
    with ExitStack() as stack:
        stack.callback(load.prefix_file.unlink)
        sites = {}
        for prefix, rate_kbps in (("", 0), ("tagged-", AMPLE_KBPS)):
            wire = Wire(stack, len(eight))
            perch = routers.Perch(stack, wire, BIN, run.folder, "xdp")
            perch.add_customers(site.LOADED, rate_kbps, is_tagged=bool(prefix))
            perch.feed(table[:ROUTES], table[ROUTES:])
            sites[prefix] = wire, wire.place_softirqs(eight, eight)

        def ratio(kind: str, on: list[int]) -> float:
            with ThreadPoolExecutor() as pool:
                offers = [pool.submit(load.offer, wire, prefix + kind, on, softirqs)
                          for prefix, (wire, softirqs) in sites.items()]
            plain, sold = (checked("Perch", offer.result()).per_softirq_s for offer in offers)
            return float(sold / plain)

        cases = {"sold": ("skewed", one), "sold_uniform": ("uniform", one), "sold_8_cores": ("full", eight)}
        found = {f"{name}_vs_plain": statistics.median(ratio(*case) for _ in range(3)) for name, case in cases.items()}
    return found


def policed_flows(run: Run, cores: list[int]) -> Figures:
    """What one flow delivers, as a share of the rate. Its headers take 4.4% of that."""
    shares = {}
    with ExitStack() as stack:
        wire = Wire(stack)
        perch = routers.Perch(stack, wire, BIN, run.folder, "auto")
        for mbps in (10, 1000):
            perch.add_customers([site.HOSTS_CUSTOMER], 1000 * mbps)
            hosts = traffic.Hosts(wire, offloads=True)
            for control, (way, flag) in itertools.product(("cubic", "bbr"), (("up", ""), ("down", "-R"))):
                gbit_s = hosts.tcp_gbit_s(cores[0], cores[1], f"-t 5 -C {control} {flag}")
                shares[f"tcp_{control}_{way}_vs_{mbps}_mbit_s"] = 1000 * gbit_s / mbps
    return shares | {"least_tcp_vs_sold_rate": min(shares.values()), "most_tcp_vs_sold_rate": max(shares.values())}


def between_hosts(run: Run, cores: list[int], name: str, fast_path: str | None) -> Figures:
    with ExitStack() as stack:
        wire = Wire(stack)
        if fast_path:
            routers.Perch(stack, wire, BIN, run.folder, fast_path).add_customers([site.HOSTS_CUSTOMER])
        else:
            routers.start_linux(stack, wire, [site.HOSTS_CUSTOMER])
        hosts = traffic.Hosts(wire, offloads=True)
        figures = {f"{name}_ping_us": hosts.ping_us(cores[2])}
        if fast_path != "udp":
            figures[f"{name}_tcp_gbit_s"] = hosts.tcp_gbit_s(cores[2], cores[3])
            wire.place_softirqs(cores[1:2], cores[:1])
            figures[f"{name}_wire_tcp_gbit_s"] = traffic.Hosts(wire, offloads=False).tcp_gbit_s(cores[2], cores[3])
    return figures


def flows(run: Run, cores: list[int]) -> Figures:
    """By the hook that perchd chooses, and by the one that is left to it without privileges."""
    found: Figures = {}
    for name, fast_path in (("linux", None), ("gate", "auto"), ("udp_gate", "udp")):
        found |= between_hosts(run, cores, name, fast_path)
    return found | {
        "ping_vs_linux": found["gate_ping_us"] / found["linux_ping_us"],
        "udp_ping_vs_linux": found["udp_gate_ping_us"] / found["linux_ping_us"],
        "tcp_vs_linux": min(found[f"gate_{key}"] / found[f"linux_{key}"] for key in ("tcp_gbit_s", "wire_tcp_gbit_s")),
    }


def measure(run: Run) -> Figures:
    cores = sorted(os.sched_getaffinity(0))
    if os.geteuid() != 0 or len(cores) < QUEUES + 2 or len({core % QUEUES for core in cores[:QUEUES]}) != QUEUES:
        raise Invalid(f"it needs root, and {QUEUES + 2} cores in a row")
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    os.sched_setaffinity(0, cores[QUEUES:])  # for all that is not given a core
    try:
        return rates(run, cores) | flows(run, cores) | sold_circuits(run, cores) | policed_flows(run, cores)
    finally:
        os.sched_setaffinity(0, cores)
