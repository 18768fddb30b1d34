"""The lab must fail a run that deserves it. Faults here are made behind its back, so none is an excuse."""

import os
import signal
import subprocess
import time

import pytest

from lab_program import broken, play, start

pytestmark = [pytest.mark.alone, pytest.mark.heavy]

# The step tells the test that time 0 has passed.
SITE = """
fleet: {controllers: 1, io_nodes: 1, hosts: 2}
customers: [{group: c, count: 2, routes: 100, sessions: 3}]
bgp: {hold_s: 3}
load: {pps: 1000}
steps: [{at_s: 0, undrain: [host-0]}]
run_s: 8
"""
IO_NODE = "127.1.2.1"
CUSTOMERS = "127.1.4.1"


def nft(lab, *commands):
    user = [] if os.readlink(f"/proc/{lab.process.pid}/ns/user") == os.readlink("/proc/self/ns/user") else ["-U"]
    subprocess.run(["nsenter", "-t", str(lab.process.pid), *user, "-n", "--preserve-credentials", "nft",
                    "; ".join(commands)], check=True)


def meddle(tmp_path, rule, seconds, hook="prerouting"):
    with start(tmp_path, SITE) as lab:
        lab.wait_for("step 0")
        nft(lab, "add table ip test", f"add chain ip test test {{ type filter hook {hook} priority 0; }}",
            f"add rule ip test test {rule}")
        time.sleep(seconds)
        nft(lab, "delete table ip test")
        return lab.report()


def test_an_undisturbed_run_passes(tmp_path):
    report = play(tmp_path, SITE)
    assert report["ok"] and report["packets_lost"] == 0 < report["packets_sent"]


def test_a_short_blackhole_is_measured(tmp_path):
    report = meddle(tmp_path, f"ip saddr {IO_NODE} ip daddr {CUSTOMERS} drop", 0.3)
    assert report["worst_gap_ms"] >= 250 and report["packets_lost"] > 100
    assert report["worst_stall_ms"] >= 250
    assert "forwarding" in broken(report)


def test_thin_loss_is_caught(tmp_path):
    report = meddle(tmp_path, f"ip saddr {IO_NODE} ip daddr {CUSTOMERS} numgen inc mod 20 == 0 drop", 2)
    assert report["loss_percent"] > 0
    assert broken(report) == {"forwarding"}


def test_a_long_blackhole_resets_sessions(tmp_path):
    report = meddle(tmp_path, f"ip saddr {IO_NODE} ip daddr {CUSTOMERS} drop", 3.5)
    assert report["session_resets"] >= 2
    assert "sessions" in broken(report)


def test_duplicates_are_caught(tmp_path):
    report = meddle(tmp_path, f"ip saddr {IO_NODE} ip daddr {CUSTOMERS} dup to {CUSTOMERS}", 0.3, hook="output")
    assert report["packets_duplicated"] > 50 and report["packets_lost"] == 0
    assert broken(report) == {"one_owner"}


def test_a_process_that_dies_by_itself_fails_the_run(tmp_path):
    with start(tmp_path, SITE) as lab:
        lab.wait_for("step 0")
        os.kill(lab.daemon("host-1"), signal.SIGKILL)
        assert "run" in broken(lab.report())
        assert "host-1 ended by itself" in lab.lines[-1]


def test_a_missed_expectation_is_the_last_line(tmp_path):
    with start(tmp_path, SITE.replace("run_s: 8", "run_s: 1") + "expect_at_least: {groups.c.moves: 1}") as lab:
        assert broken(lab.report()) == {"expect"}
        assert "groups.c.moves is 0, and should be at least 1" in lab.lines[-1]


def test_a_step_that_cannot_be_done_fails_the_run(tmp_path):
    report = play(tmp_path, SITE.replace("undrain: [host-0]", "drain: [io-0]").replace("run_s: 8", "run_s: 1"))
    assert broken(report) == {"steps"}
    assert report["steps"][0]["outcome"] == "failed" and "blocked" in report["steps"][0]["reason"]


def test_a_phase_that_never_comes_fails_the_run(tmp_path):
    report = play(tmp_path, SITE.replace("at_s: 0", "at_s: 0, when: handover").replace("run_s: 8", "run_s: 1"))
    assert broken(report) == {"steps"}
