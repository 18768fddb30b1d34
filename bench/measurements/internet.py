"""The borders are fed the Internet's table once, and pass it on to one customer with `internet: full`, or to 25."""
import os
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import Any

from harness import Invalid, Run, at_most, passage  # type: ignore[import]
from measurements import border  # type: ignore[import]

KEYS = {"internet_25_vs_1": at_most(5)}


def seconds_until(site: Any, names: list[str], routes: int, started: float) -> float:
    for name in names:
        while any(peer["accepted"] != routes for peer in site.peers(name).values()):
            if time.monotonic() - started > passage.PATIENCE_S:
                raise Invalid(f"{name} did not come to have {routes} routes")
            time.sleep(0.02)
    return time.monotonic() - started


def time_without_default(site: Any, name: str) -> float:
    """A customer leaves a gateway as soon as its default route has gone."""
    passage.eventually(lambda: "0.0.0.0/0" not in site.perch(f"show routes {name} 0.0.0.1"))
    return time.monotonic()


def fill(run: Run, count: int) -> dict[str, float]:
    """The seconds until each customer has accepted every route from both borders, and the CPU that bounds them."""
    with passage.world_for(run, f"internet-{count}") as world:
        machine = world.machine("peers")
        names = [f"customer-{number}" for number in range(count)]
        customers = [{"name": name, "internet": "full", "expected_routes": 2 * passage.ROUTES} for name in names]
        site = border.start_site(world, machine, customers, hosts=22, io_nodes=4)
        arguments = f"feed {' '.join(border.BORDERS)}"
        with closing(passage.Peers(machine, arguments, os.sched_getaffinity(0), "reflector_peers")) as peers:
            started = time.monotonic()
            peers.next_stage()
            seconds = seconds_until(site, names, passage.ROUTES + 1, started)
            if any(peer["resets"] for name in names for peer in site.peers(name).values()):
                raise Invalid("a session was reset")
            cpu = {name: passage.cpu_seconds(process.pid()) for name, process in site.processes.items()}
        lost = time.monotonic()  # the gateway's sessions have just closed
        with ThreadPoolExecutor(count) as pool:
            left = max(pool.map(lambda name: time_without_default(site, name), names))
        return {f"internet_{count}_s": seconds,
                f"internet_{count}_gateway_left_s": left - lost,
                f"internet_{count}_withdrawn_s": seconds_until(site, names, 0, lost),
                f"internet_{count}_border_host_cpu_s": cpu[site.customer("border:a")["owner"]],
                f"internet_{count}_median_host_cpu_s": statistics.median(cpu[name] for name in site.names("host")),
                f"internet_{count}_busiest_host_cpu_s": max(cpu[name] for name in site.names("host")),
                f"internet_{count}_busiest_gate_cpu_s": max(cpu[name] for name in site.names("io"))}


def measure(run: Run) -> dict[str, float]:
    figures = fill(run, 1) | fill(run, 25)
    return figures | {"internet_25_vs_1": figures["internet_25_s"] / figures["internet_1_s"]}
