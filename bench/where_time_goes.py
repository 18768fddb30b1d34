#!/usr/bin/env python3
"""Plays a scenario, and prints where the time of its start and of its drain went.

usage: bench/where_time_goes.py FOLDER PERCH-LAB SCENARIO [OPTION...]

FOLDER gets the logs and the report. Each node's threads are read from /proc ten times a second. In the start, a host
has finished when it holds 98% of the memory that it has at convergence. In the drain, it has finished with the last
seat that it takes. The exit status is the lab's.
"""

import json
import os
import re
import statistics
import subprocess
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

INTERVAL_S = 0.1
FIGURES = ("converge_s", "drain_s", "delay_p50_us", "delay_p99_us", "route_delay_p99_ms", "route_delay_max_ms",
           "worst_stall_ms", "cpu_s")
TICKS_PER_S = os.sysconf("SC_CLK_TCK")


class Sample(NamedTuple):
    at: float
    user_s: float
    kernel_s: float
    queued_s: float  # runnable, and waiting for a core
    is_on_disk: bool
    pages: int


class Event(NamedTuple):
    at: float
    kind: str
    customer: str
    detail: str


Samples = dict[str, list[Sample]]


def nodes_of(lab: int) -> Iterator[tuple[str, Path]]:
    for children in Path(f"/proc/{lab}/task").glob("*/children"):
        for child in children.read_text().split():
            if name := re.search(r"perchd\0.*/([^/]+)\.yaml", Path(f"/proc/{child}/cmdline").read_text()):
                yield name[1], Path(f"/proc/{child}")


def read_sample(process: Path) -> Sample:
    fields = (process / "stat").read_text().rpartition(") ")[2].split()
    queued_ns = int((process / "schedstat").read_text().split()[1])
    return Sample(time.time(), int(fields[11]) / TICKS_PER_S, int(fields[12]) / TICKS_PER_S, queued_ns / 1e9,
                  fields[0] == "D", int(fields[21]))


def keep_sampling(lab: "subprocess.Popen[str]", samples: Samples) -> None:
    processes = dict(nodes_of(lab.pid)) | {"lab": Path(f"/proc/{lab.pid}")}
    while lab.poll() is None:
        for name, process in processes.items():
            try:
                samples[name].append(read_sample(process))
            except OSError:  # it has ended
                pass
        time.sleep(INTERVAL_S)


def play(command: list[str], samples: Samples) -> tuple[int, float, float]:
    """The lab's exit status, when the fleet was up, and when it had converged."""
    up = converged = 0.0
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as lab:
        for line in lab.stdout or []:
            print(line, end="", flush=True)
            if line.startswith("The fleet is up"):
                up = time.time()
                threading.Thread(target=keep_sampling, args=(lab, samples), daemon=True).start()
            elif "have converged after" in line:
                converged = time.time()
    return lab.returncode, up, converged


def read_events(logs: Path) -> list[Event]:
    pattern = r'^time=(\S+) .* event=(drain|drained|placed|copying|handover|moved) (?:customer=(\S+) )?detail="([^"]*)"'
    return sorted(Event(datetime.fromisoformat(at).timestamp(), *rest) for log in logs.glob("*controller*.log")
                  for at, *rest in re.findall(pattern, log.read_text(), re.MULTILINE))


def nearest(samples: list[Sample], at: float) -> Sample:
    return min(samples, key=lambda sample: abs(sample.at - at))


def shares(samples: list[Sample], start: float, end: float) -> list[float]:
    first, last = nearest(samples, start), nearest(samples, max(end, start + 2 * INTERVAL_S))
    length_s = last.at - first.at
    on_disk = statistics.mean(sample.is_on_disk for sample in samples if first.at <= sample.at <= last.at)
    busy = [(last.user_s - first.user_s) / length_s, (last.kernel_s - first.kernel_s) / length_s, on_disk,
            (last.queued_s - first.queued_s) / length_s]
    return [*busy, max(0, 1 - sum(busy))]


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(int(share * len(ordered)), len(ordered) - 1)]


def print_phase(title: str, start: float, finished: dict[str, float], groups: dict[str, list[list[Sample]]]) -> None:
    half, most, last = (quantile(finished.values(), share) - start for share in (0.5, 0.9, 1))
    print(f"\n{title}: half of {len(finished)} hosts after {half:.2f} s, 90% after {most:.2f}, all after {last:.2f}")
    latest = sorted(finished, key=finished.__getitem__, reverse=True)[:5]
    print("last:", ", ".join(f"{name} {finished[name] - start:.2f}" for name in latest))
    print("| up to the 90%, in % of a core each | computing | in the kernel | on disk | waiting for a core | asleep |")
    for group, members in groups.items():
        columns = zip(*(shares(member, start, start + most) for member in members))
        print(f"| {group} ({len(members)}) |", *(f"{100 * statistics.mean(column):.0f} |" for column in columns))


def group_nodes(samples: Samples, singled_out: set[str]) -> dict[str, list[list[Sample]]]:
    groups = defaultdict(list)
    for name, each in sorted(samples.items()):
        groups["border's host" if name in singled_out else name.rstrip("-0123456789")].append(each)
    return groups


def hosts_in(events: Iterable[Event]) -> set[str]:
    return {host for event in events for host in re.findall(r"host-\d+", event.detail)}


def print_drain(events: list[Event], samples: Samples, borders_hosts: set[str]) -> None:
    start = next(event.at for event in events if event.kind == "drain")
    end = max(event.at for event in events if event.kind == "drained")
    steps = [event for event in events if start <= event.at <= end and event.customer]
    moves = [event for event in steps if event.kind == "moved"]
    of_borders = [event for event in steps if event.customer.startswith("border:")]
    print_phase("The drain", start, {move.detail.rpartition(" to ")[2]: move.at for move in moves},
                group_nodes(samples, borders_hosts | hosts_in(of_borders)))
    print(f"{len(moves)} seats moved: half after",
          "{:.2f} s, 90% after {:.2f}, 99% after {:.2f}, the last after {:.2f}".format(
              *(quantile((move.at - start for move in moves), share) for share in (0.5, 0.9, 0.99, 1))))
    for event in sorted({*of_borders, *moves[-4:]}):
        print(f"  {event.at - start:6.2f} {event.kind} {event.customer}: {event.detail}")


def main() -> int:
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    folder = Path(sys.argv[1])
    samples: Samples = defaultdict(list)
    folder.mkdir(parents=True, exist_ok=True)
    status, up, converged = play([sys.argv[2], "run", *sys.argv[3:], "--logs", str(folder / "logs"),
                                  "--report", str(folder / "report.json")], samples)
    if not converged:
        return status
    events = read_events(folder / "logs")
    borders_hosts = hosts_in(event for event in events if event.at < converged and event.customer.startswith("border:"))
    filled = {name: next(sample.at for sample in each if sample.pages >= 0.98 * nearest(each, converged).pages)
              for name, each in samples.items() if "host" in name}
    print_phase("The start", up, filled, group_nodes(samples, borders_hosts))
    if any(event.kind == "drained" for event in events):
        print_drain(events, samples, borders_hosts)
    report = json.loads((folder / "report.json").read_text())
    print(*(f"{key} {report[key]}" for key in FIGURES), sep="; ")
    return status


if __name__ == "__main__":
    sys.exit(main())
