"""How long a scrape of 75,000 circuits and their peers takes, and what it does to packets and to the leader.

The same site runs twice under traffic: left alone, and scraped with no pause between one scrape and the next.
"""
import json
import re
import signal
import subprocess
import sys
import time
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Iterator

import yaml
from harness import BIN, ROOT, Invalid, Run, at_most, lab  # type: ignore[import]

sys.path.append(str(ROOT / "tests/web"))
from running_site import Fleet  # type: ignore[import]  # noqa: E402

KEYS = {
    "scrape_circuits_s": at_most(5),
    "scrape_peers_s": at_most(5),
    "scrape_added_delay_p99_us": at_most(200),
    "scrape_leader_thread_s": None,
}
CUSTOMERS, CIRCUITS_EACH = 2500, 30
SCENARIO = {
    "name": "scrape",
    "seed": 1,
    "fleet": {"controllers": 1, "io_nodes": 2, "hosts": 4},
    "customers": [{"group": "branch", "count": CUSTOMERS, "routes": 50, "sessions": CIRCUITS_EACH + 2}],
    "bgp": {"hold_s": 90},
    "load": {"pps": 5000},
    "lab": {"probe_ms": 1000},
    "run_s": 10,
}
FOR_S = 10


@contextmanager
def running(run: Run, report: Path) -> Iterator[tuple[Any, int]]:
    """Yields the site and its leader's process."""
    scenario = run.folder / "scrape.yaml"
    scenario.write_text(yaml.safe_dump(SCENARIO))
    command = [BIN / "perch-lab", "up", scenario, "--report", report]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as playing:
        try:
            found = next(filter(None, (re.search(r"PERCH_CONFIG=(\S+)", line) for line in playing.stdout or [])), None)
            if not found:
                raise Invalid("the lab did not start")
            yield Fleet(found[1]).sites[0], lab.node_pids(playing, "controller")[0]
        finally:
            playing.send_signal(signal.SIGINT)
            playing.communicate()


def main_thread_cpu_s(pid: int) -> float:
    return int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9


def time_scrape(site: Any, path: str, family: str) -> float:
    started = time.monotonic()
    text = site("GET", f"/v1/metrics/{path}")
    took = time.monotonic() - started
    if text.count(f"\n{family}{{") < CUSTOMERS * CIRCUITS_EACH:
        raise Invalid(f"a scrape of {path} is incomplete: {text[:300]}")
    return took


def measure(run: Run) -> dict[str, float]:
    quiet, scraped = run.folder / "scrape-quiet.json", run.folder / "scrape-scraped.json"
    with running(run, quiet) as (site, leader):
        before = main_thread_cpu_s(leader)
        time.sleep(FOR_S)
        idle_share = (main_thread_cpu_s(leader) - before) / FOR_S

    circuits, peers = [], []
    with running(run, scraped) as (site, leader):
        started, before = time.monotonic(), main_thread_cpu_s(leader)
        while time.monotonic() < started + FOR_S:
            circuits.append(time_scrape(site, "circuits", "perch_circuit_sent_bytes_total"))
            peers.append(time_scrape(site, "peers", "perch_peer_established"))
        leader_s = main_thread_cpu_s(leader) - before - idle_share * (time.monotonic() - started)

    quiet_us, scraped_us = (json.loads(report.read_text())["delay_p99_us"] for report in (quiet, scraped))
    return {
        "scrape_circuits_s": max(circuits),
        "scrape_peers_s": max(peers),
        "scrape_added_delay_p99_us": scraped_us - quiet_us,
        "scrape_leader_thread_s": leader_s / len(circuits),
    }
