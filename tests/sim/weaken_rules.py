#!/usr/bin/python3
"""Removes each ownership rule in turn from a copy of the source, and shows that the simulator notices.

usage: tests/sim/weaken_rules.py [SEEDS]
"""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
COPY = ROOT / "build-weakened"

# What is removed, and from where: the file, a piece of it, and what takes its place.
WEAKENINGS = {
    "1: a promotion shuts the old owner out": (
        "src/ownership/gate.h", "epoch >= reign_->epoch() ?", "epoch != Epoch{} ?"),
    "2: silence is not leaving": (
        "src/ownership/succession.cc", "if (has_left(term.gate)) return true;",
        "if (has_left(term.gate) || seat_.liveness(term.gate) == Liveness::down) return true;"),
    "3: a restart says nothing of what came before": (
        "src/ownership/succession.cc", "mark_lost_ = mark_lost_ || !testified;", ""),
    "4: what a host sends expires": (
        "src/io/outbound.cc", "if (bundle.expired) return drop(Drop::expired);", ""),
    "4: the new gate waits out the expiry": (
        "src/ownership/succession.cc", "return now >= expired_at_;", "return true;"),
    "5: segments wait for the shadow": (
        "src/host/outbox.cc", "if (alone_) release_through(head);", "release_through(head);"),
    "5: only a copy that has reached the mark resumes": (
        "src/host/replica_owner.cc", " && holding_.journal().head() >= serve.mark", ""),
}


def run(*command, **options):
    return subprocess.run(command, cwd=COPY, text=True, stdout=subprocess.PIPE, **options)


def failures(seeds):
    run("scripts/build", "perch-sim", check=True)
    output = run("scripts/simulate", "--seeds", seeds, "--jobs", os.environ.get("JOBS", str(os.cpu_count())),
                 env=os.environ | {"PERCH_BIN": "build/bin"}).stdout
    return [line for line in output.splitlines() if line.startswith("FAILED")]


def main(seeds="3000"):
    shutil.rmtree(COPY, ignore_errors=True)
    shutil.copytree(ROOT, COPY, ignore=lambda folder, names: [
        name for name in names if Path(folder) == ROOT and name.startswith(("build", ".git"))])
    if intact := failures(seeds):
        sys.exit(f"the simulator fails with every rule in place: {intact[0]}")
    unnoticed = 0
    for rule, (file, old, new) in WEAKENINGS.items():
        source = (COPY / file).read_text()
        assert source.count(old) == 1, f"{file} no longer has: {old}"
        (COPY / file).write_text(source.replace(old, new))
        failed = failures(seeds)
        (COPY / file).write_text(source)
        example = re.sub(r"FAILED | terms=.* digest=\w+|;.*", "", failed[0]) if failed else "NOT NOTICED"
        print(f"| {rule} | {len(failed)} | {example} |", flush=True)
        unnoticed += not failed
    shutil.rmtree(COPY)
    sys.exit(unnoticed != 0)


if __name__ == "__main__":
    main(*sys.argv[1:])
