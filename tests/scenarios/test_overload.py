"""Nodes that are short of CPU. The limits are in the files."""

import os
import signal
import time
from datetime import datetime, timedelta

import pytest

from lab_program import FILES, ROOT, Lab, play

pytestmark = [pytest.mark.alone, pytest.mark.twinned]  # they are judged in real time, or overload the machine


@pytest.mark.parametrize("name", ["overload-is-not-healthy", "flood-at-slow-gates"])
@pytest.mark.parametrize("forwarding", ["gate", "host"])  # gates that forward by their tables may bear these loads
def test_every_promise_holds(tmp_path, name, forwarding):
    assert play(tmp_path, ROOT / f"scenarios/{name}.yaml", "--backbone", "direct", "--forwarding", forwarding)["violations"] == []


def time_of(log_line):
    return datetime.fromisoformat(log_line.split()[0].removeprefix("time="))


def test_a_site_that_is_only_short_of_cpu_fails_nothing_over(tmp_path):
    one_core = ("taskset", "-c", str(max(os.sched_getaffinity(0))))
    with Lab(tmp_path, "run", FILES / "slow-site.yaml", "--no-pin", "--logs", "logs", before=one_core) as lab:
        lab.wait_for("The fleet is up")
        time.sleep(40)
        lab.process.send_signal(signal.SIGINT)
        lab.finish()
    log = (tmp_path / "logs/controller-0.log").read_text()
    assert "event=placed" in log
    failovers = [line for line in log.splitlines() if "event=failed_over" in line]
    for_other_causes = [line for line in failovers if "loses packets to a switch" not in line]
    assert (len(for_other_causes), log.count("event=repaired")) == (0, 0)
    if failovers:
        # That cause is named whenever a path is lossy, so it must hide neither gates that meet their hosts, nor a storm.
        first_placed = next(line for line in log.splitlines() if "event=placed" in line)
        assert time_of(failovers[0]) - time_of(first_placed) > timedelta(seconds=5)
        assert len(failovers) < log.count("event=placed")
        pytest.xfail(reason="L14")
