"""The files of scenarios/ of which a run failed, unchanged, with that run's backbone and, if it was recorded, seed.

Each needs the whole machine: /usr/bin/python3 -m pytest tests/scenarios/test_failing_scenarios.py -k NAME
"""

import os
import re

import pytest
from lab_program import ROOT, Lab

pytestmark = pytest.mark.long
known_bug = pytest.mark.known_bug

LOSS = r"(forwarding|moves): lost \d+ packets"
SHORT_LOAD = "load: the lab offered only"
NO_START = "run: time 0 was never reached"
BY_A_WITHDRAWN_ROUTE = r"one_owner: signs of a second owner: 1; the first: (.*), by a route that had been withdrawn"
RESET = "a session was reset"
WITHDRAWN_ROUTES = r"one_owner: .*, by a route that had been withdrawn"
START_RESETS = "expect: start_(resets|hold_expiries) "
NO_BORDER = f"{NO_START}: .*it has no session to border:"
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="XDP needs root")


def shows(bug, symptom):
    """For a bug that a run on a quiet machine may not show."""
    return known_bug(bug, symptom, sometimes=True)


def without_repeats(violations):
    """The lab also counts a packet that left by a withdrawn route as misdelivered. Any other misdelivery stays."""
    packets = [match[1] for each in violations if (match := re.match(BY_A_WITHDRAWN_ROUTE, each))]
    repeats = tuple(f"one_owner: packets misdelivered: 1; the first: {packet}" for packet in packets)
    return [each for each in violations if not each.startswith(repeats)]


def run(name, backbone, seed, *marks):
    return pytest.param(ROOT / f"scenarios/{name}.yaml", backbone, seed, marks=marks, id=f"{name}-{backbone}")


RUNS = [
    run("reflector-reboot", "borders", 53910, known_bug("KN119", "expect: delay_p99_us")),
    run("crash-80-no-copy", "direct", 29505, shows("KN120", "expect: backbone_withdrawals")),
    run("full-site", "direct", 32007, shows("KN121", f"{LOSS}|expect: (pps_delivered|worst_loss_window_ms)"),
        shows("KN60", LOSS)),
    run("full-site", "borders", 614202, shows("KN121", "expect: route_delay_max_ms")),
    run("full-site-four-hosts", "borders", 86001,
        shows("KN121", f"{LOSS}|expect: (packets_lost|pps_delivered|worst_loss)")),
    run("full-site-night", "borders", 70116, known_bug("LX3", "expect: (converge_s|steps.0.excess_stall_ms)")),
    run("borders-lost", "borders", 91003, known_bug("BL1", f"{LOSS}|expect: worst_loss_window_ms")),
    run("machines-fail-on-one-machine", "borders", 99703),
    run("busy-gates-patched", "borders", 83413,
        shows("KN124", f"{LOSS}|expect: (steps.1.packets_lost|worst_loss_window_ms|excess_stall_ms)")),
    run("overloaded-gates", "borders", 98211, known_bug("KN125", "expect: groups.light.(delay_p99_us|loss_percent)")),
    run("overloaded-gates", "direct", 99318, known_bug("KN125", "expect: groups.light.delay_p99_us")),
    run("gate-drained-at-peak", "borders", 66102, shows("LX5", LOSS)),
    run("slow-hosts-under-churn", "borders", 66001, shows("KN11", BY_A_WITHDRAWN_ROUTE)),
    run("gate-silent", "borders", 57229, shows("KN126", "expect: worst_gap_ms")),
    run("gate-silent", "borders", 70110, shows("NT5", "a session was reset")),
    run("slow-leader", "borders", 82630, shows("KN127", f"{LOSS}|expect: (patch_all_s|packets_lost|moves) ")),
    run("large-site", "borders", 5002, known_bug("KN128", NO_START), needs_root),
    run("full-site-plain", "direct", 90412,
        known_bug("KN129", f"{LOSS}|{SHORT_LOAD}|expect: (packets_lost|pps_delivered|route_delay_max_ms)"), needs_root),
    run("ten-million", "direct", 1, known_bug("KN129", f"{LOSS}|{SHORT_LOAD}|expect: packets_lost"), needs_root),
    run("fleet-on-one-machine", "direct", 1, known_bug("KN130", NO_START)),
    run("fleet-on-one-machine", "borders", 70117, known_bug("KN130", f"{LOSS}|a session was reset")),
    run("third-site-standard-start", "borders", 470879904, shows("QF1", START_RESETS), shows("QF2", NO_BORDER),
        needs_root),
    run("third-site-standard-start", "borders", 748906009, shows("QF2", NO_BORDER), shows("QF1", START_RESETS),
        needs_root),
    run("gates-lose-time", "borders", 516044734, shows("QF3", f"{RESET}|{LOSS}|{WITHDRAWN_ROUTES}"),
        shows("QF3", r"expect: (session_resets|backbone_updates|steps.\d.(packets_lost|loss_percent)|route_delay)")),
    run("third-site-loses-time", "borders", 1, shows("QF3", f"{RESET}|expect: (session_resets|backbone_updates)")),
    run("standard-gates-lose-time", "borders", 841240960,
        shows("QF4", f"{RESET}|{LOSS}|{WITHDRAWN_ROUTES}|expect: (session_resets|backbone_updates|packets_lost)"),
        shows("QF1", START_RESETS), needs_root),
    run("rack-lost-at-peak", "borders", 346588702, shows("QF5", f"{LOSS}|expect: (worst_gap_ms|route_delay_max_ms)")),
    run("borders-lost", "borders", 199224579,
        shows("QF6", f"{RESET}|{LOSS}|expect: (backbone_withdrawals|worst_loss_window_ms)")),
    run("full-site-blackout", "borders", 625269197, shows("QF7", f"{RESET}|expect: recovery_s")),
    run("full-site-night", "borders", 430813405,
        shows("QF8", "expect: (steps.0.excess_stall_ms|route_delay_max_ms)"), shows("QF5", "expect: excess_stall_ms")),
]


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < os.cpu_count(), reason="needs every core of the machine")
@pytest.mark.parametrize("file, backbone, seed", RUNS)
def test_the_scenario_passes(request, tmp_path, file, backbone, seed):
    with Lab(tmp_path, "run", file, "--backbone", backbone, "--seed", seed, "--report", "report.json") as lab:
        violations = [f"{each['promise']}: {each['evidence']}" for each in lab.report()["violations"]]
    # A run that did not start misses its expectations too.
    violations = [each for each in violations if each.startswith(NO_START)] or without_repeats(violations)

    # The symptom must not hide a violation of another kind, and no mark excuses pytest.fail().
    symptoms = [mark.args[1] for mark in request.node.iter_markers("known_bug")]
    if others := [each for each in violations if not any(re.search(symptom, each) for symptom in symptoms)]:
        pytest.fail("\n".join(others))
    assert not violations, "\n".join(violations)
