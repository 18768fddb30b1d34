"""Whether hosts give memory back. Their resident memory is also written, over time, to the run's folder."""
import json
import os
import statistics
import time
from pathlib import Path

from harness import lab

KEYS = dict.fromkeys(["memory_left_after_withdrawal", "memory_left_after_move_away", "memory_growth_over_1000_moves"])

FULL = {"group": "full", "routes": 900_000, "sessions": 30, "from_backbone": 0, "start_on": ["host-0"]}
BRANCH = {"group": "branch", "count": 40, "routes": {"min": 500, "max": 50_000, "skew": 0.5}, "sessions": 30}


def resident_mb(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") / 1e6


def watch(run, name, hosts, **scenario):
    """Plays a scenario, and returns [second, each host's MB] for every quarter of a second of it."""
    scenario |= {"name": name, "fleet": {"controllers": 1, "io_nodes": 1, "hosts": hosts}}
    playing = lab.start(run, scenario)
    zero = lab.wait_for_time_zero(run, scenario, playing)
    samples = []
    pids = lab.node_pids(playing, "host") if playing.poll() is None else []
    while pids and (second := time.monotonic() - zero) < scenario["run_s"] - 0.5:
        samples.append([round(second, 2), [round(resident_mb(pid), 1) for pid in pids]])
        time.sleep(0.25)
    lab.finish(run, scenario, playing)
    (run.folder / f"{name}-mb.json").write_text(json.dumps(samples))
    return samples


def mean_mb(samples, begin, end, of=sum):
    return statistics.mean(of(hosts) for second, hosts in samples if begin <= second < end)


def given_back(run, name, step):
    """Of host-0, which has a full table until the step."""
    samples = watch(run, name, 4, customers=[FULL], load={"pps": 20_000}, steps=step, run_s=16)
    before, after = (mean_mb(samples, begin, begin + 1, lambda hosts: hosts[0]) for begin in (3, 13))
    return {f"memory_left_after_{name}": after / before, f"memory_mb_before_{name}": before, f"memory_mb_after_{name}": after}


def over_moves(run):
    moves = [{"at_s": round(4 + n * 0.025, 3), "move": {"customer": f"branch-{n % 40}"}} for n in range(1000)]
    load = {"pps": 50_000, "churn_per_s": 2000}
    samples = watch(run, "moves", 4, customers=[BRANCH], load=load, steps=moves, run_s=34, expect_at_least={"moves": 1000})
    before, early, late, after = (mean_mb(samples, begin, begin + 1) for begin in (3, 9, 28, 32.5))
    return {
        "memory_growth_over_1000_moves": after / before,
        "memory_mb_before_moves": before,
        "memory_mb_at_move_200": early,
        "memory_mb_at_move_1000": late,
        "memory_mb_after_moves": after,
    }


def measure(run):
    withdrawals = [{"at_s": 4, "flap": {"customer": "full-0", "away_s": 11}}]
    drain = [{"at_s": 4, "drain": ["host-0"]}]
    return given_back(run, "withdrawal", withdrawals) | given_back(run, "move_away", drain) | over_moves(run)
