"""A short audit is clean, and every check fails when its record is doctored."""

import functools
import itertools
import os
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import pytest

from .checker import substance
from .checker.record import load
from .checker.verdict import Verdict
from .doctor import Doctor

pytestmark = [pytest.mark.alone, pytest.mark.heavy]
both_backbones = pytest.mark.parametrize("backbone", [[], ["--direct"]], ids=["borders", "direct"])
FRR_LOST_ROUTES = r"of crashes [^:]*: reflector-frr had closed a new session and lost [^\n]*kill_forwarders"


def play(*arguments):
    return subprocess.run([sys.executable, "-B", "-m", "audit", "--no-lab", *arguments], capture_output=True, text=True,
                          env=os.environ | {"PYTHONPATH": str(Path(__file__).parents[1])})


def audit(*arguments):
    done = play(*arguments)
    assert done.returncode == 0, done.stdout + done.stderr


@both_backbones
def test_a_controller_goes_on_after_its_clock_is_set_back(backbone):
    audit(*backbone, "--minutes", "0.05", "--only", "clock_set_back")


@pytest.mark.long
def test_a_short_run_behind_borders_is_clean():
    audit("--minutes", "0.6")


@pytest.mark.known_bug("B21", r"violations: \{'loss': \d+\}", sometimes=True)
def test_a_flood_at_slow_gates_costs_no_other_customer_a_packet():
    audit("--direct", "--minutes", "0.05", "--tour", "overload", "--seed", "31021")


@functools.cache
def record_in(folder):
    return load(folder)


def is_missed(folder, doctoring):
    doctor = Doctor(record_in(folder))
    getattr(doctor, doctoring)()
    found = set(Verdict(doctor.record, [doctor.customer]).violations) - doctor.blamed_anyway
    return doctoring.split("__")[0] not in {violation.check for violation in found}


def missed(folder, doctorings):
    record_in(folder)  # once, for all workers
    with ProcessPoolExecutor(4) as pool:
        return list(itertools.compress(doctorings, pool.map(functools.partial(is_missed, folder), doctorings)))


@pytest.mark.known_bug("G490", rf"(?s)\A(?!.*VIOLATION (?!{FRR_LOST_ROUTES})).*VIOLATION .* violations: {{'withdrawal': [1-8]}}",
                       sometimes=True)
def test_every_check_fails_on_a_doctored_record(tmp_path):
    folder = guests_folder = tmp_path / "all"
    done = play("--direct", "--minutes", "0.6", "--keep", folder)
    real, doctorings = record_in(folder), [name for name in vars(Doctor) if "__" in name.strip("_")]
    try:
        Doctor(real)._life()
    except StopIteration:  # by chance the faults have touched every life of the guest, which replays cannot
        audit("--direct", "--minutes", "0.3", "--only", "replay", "--keep", guests_folder := tmp_path / "guest")
    of_the_guest = [name for name in doctorings if "_life" in getattr(Doctor, name).__code__.co_names]
    assert not missed(folder, [name for name in doctorings if name not in of_the_guest])
    assert not missed(guests_folder, of_the_guest)

    real.diary["ready"].pop()
    assert substance.missing_machines(real)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.long
def test_a_customer_that_is_cut_in_two_is_shown_with_no_ended_session():
    audit("--minutes", "0.05", "--tour", "store", "--seed", "1")
