"""Plays scenarios in perch-lab, which checks every packet and route."""
import json
import math
import subprocess
import time
from pathlib import Path

import yaml

from .run import BIN, ROOT, Invalid


def scenario(run, name):
    """A file of scenarios/ that has one step. In a brief run there is less calm before the step and after."""
    document = yaml.safe_load((ROOT / "scenarios" / f"{name}.yaml").read_text())
    document["fleet"]["backbone"] = "direct"  # as in every published figure
    if run.brief:
        document["steps"][0]["at_s"], document["run_s"] = 2, 10
        document.get("expect_at_least", {}).pop("config_acked", None)
    return document


def start(run, document, *options):
    """Starts a lab with the run's seed. Its files in the run's folder are named after the scenario."""
    stem = run.folder / document["name"]
    stem.with_suffix(".yaml").write_text(yaml.safe_dump(document, sort_keys=False))
    stem.with_suffix(".json").unlink(missing_ok=True)
    command = [BIN / "perch-lab", "run", f"{stem}.yaml", "--report", f"{stem}.json", "--seed", run.seed, *options]
    with stem.with_suffix(".log").open("w") as log:
        return subprocess.Popen(map(str, command), stdout=log, stderr=log)


def finish(run, document, lab, must_pass=True):
    """Waits for a lab, and returns its report."""
    lab.wait()
    stem = run.folder / document["name"]
    if not stem.with_suffix(".json").exists() or (must_pass and lab.returncode != 0):
        raise Invalid(f"{document['name']}: {stem.with_suffix('.log').read_text().splitlines()[-1]}")
    return json.loads(stem.with_suffix(".json").read_text())


def play(run, document, *options, must_pass=True):
    return finish(run, document, start(run, document, *options), must_pass)


def wait_for_time_zero(run, document, lab):
    log = (run.folder / document["name"]).with_suffix(".log")
    while lab.poll() is None and "have converged" not in log.read_text():
        time.sleep(0.02)
    return time.monotonic()


def node_pids(lab, role):
    """The processes of a running lab that have this role, in the order of their names."""
    found = {}
    for children in Path(f"/proc/{lab.pid}/task").glob("*/children"):
        for pid in children.read_text().split():
            words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
            if words[1:2] == [role]:
                found[words[3]] = int(pid)
    return [found[name] for name in sorted(found)]


def loss(report):
    return report["packets_lost"] / report["packets_sent"]


def kept_up(report, pps):
    """Whether the lab offered the whole load, and dropped none of it itself."""
    own = report["lab"]
    return report["pps_offered"] >= 0.995 * pps and own["receive_drops"] + own["send_drops"] == 0


def holds(report, pps):
    """Under 0.001% lost, nothing wrong, and no queue left to grow."""
    return report["ok"] and kept_up(report, pps) and loss(report) < 1e-5 and report["delay_p50_us"] < 5000


_held_before = {}  # by name; where the next run's search begins


def highest_rate(name, play_at, first, step):
    """The highest multiple of `step` that holds, and its report. `play_at` makes a report of a rate."""
    rate, best, failed = _held_before.get(name, first), None, math.inf
    while 0 < rate < failed:
        report = play_at(rate)
        if holds(report, rate):
            best = rate, report
            rate += step
        elif best:
            break
        else:
            # What was delivered late is no part of the rate.
            seconds = report["lab"]["load_s"]
            carried = report["pps_delivered"] * seconds / (seconds + report["delay_p99_us"] / 2e6)
            failed, rate = rate, min(rate - step, int(carried // step) * step)
    if not best:
        raise Invalid("no rate held")
    _held_before[name] = best[0]
    return best
