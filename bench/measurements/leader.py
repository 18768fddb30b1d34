"""The leader's share of a core in a site of 10,000 customers, under traffic and churn, while nothing moves.

It includes the leader's answers to the lab, which asks for the status and the placements several times a second.
"""
import os
import time
from pathlib import Path

from harness import Invalid, Run, at_most, lab  # type: ignore[import]

KEYS = {"leader_idle_share": at_most(0.1)}
SCENARIO = {
    "name": "leader-idle",
    "fleet": {"controllers": 1, "io_nodes": 4, "hosts": 12, "racks": 4},
    "customers": [{"group": "branch", "count": 10_000, "routes": 50, "sessions": 3}],
    "load": {"pps": 100_000, "customer_skew": 0.8, "churn_per_s": 200},
    "lab": {"probe_ms": 1000},
    "run_s": 25,
}
FROM_S, FOR_S = 12, 12


def cpu_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure(run: Run) -> dict[str, float]:
    playing = lab.start(run, SCENARIO)
    lab.wait_for_time_zero(run, SCENARIO, playing)
    time.sleep(FROM_S)
    if playing.poll() is not None:
        lab.finish(run, SCENARIO, playing)
        raise Invalid("the lab ended early")
    [leader] = lab.node_pids(playing, "controller")
    before = cpu_s(leader)
    time.sleep(FOR_S)
    share = (cpu_s(leader) - before) / FOR_S
    lab.finish(run, SCENARIO, playing)
    return {"leader_idle_share": share}
