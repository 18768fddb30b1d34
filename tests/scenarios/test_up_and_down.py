"""However a lab ends, it leaves no process and no file."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from lab_program import BIN, Lab

pytestmark = [pytest.mark.alone, pytest.mark.heavy]

SITE = """
fleet: {controllers: 1, io_nodes: 2, hosts: 3}
customers: [{group: c, count: 3, routes: 100, sessions: 3, start_on: [host-0]}]
load: {pps: 500}
run_s: 600
"""


def begin(folder, command):
    folder.mkdir(exist_ok=True)
    (folder / "site.yaml").write_text(SITE)
    return Lab(folder, command, "site.yaml", "--no-pin", "--report", "report.json")


def number_and_context(lab):
    return lab.wait_for("is up and").split()[1], lab.wait_for("PERCH_CONFIG").strip().split("=")[1]


def perch(context, *arguments):
    return subprocess.run([BIN / "perch", "--config", context, *arguments], check=True, capture_output=True).stdout


def nothing_is_left(lab):
    return lab.daemons() == {} and list(lab.temporary.iterdir()) == []


def test_two_labs_are_up_side_by_side_and_go_down_apart(tmp_path):
    with begin(tmp_path / "a", "up") as first, begin(tmp_path / "b", "up") as second:
        number, context = number_and_context(first)
        _, other_context = number_and_context(second)
        perch(context, "drain", "host-0")

        subprocess.run([BIN / "perch-lab", "down", number], check=True)
        assert nothing_is_left(first)
        report = first.report()
        assert report["ok"] and report["moves"] >= 3

        assert json.loads(perch(other_context, "status", "--json"))["verdict"] == "healthy"
        second.process.send_signal(signal.SIGINT)
        assert second.report()["ok"]
        assert nothing_is_left(second)


def test_an_interrupted_run_fails_and_cleans_up(tmp_path):
    with begin(tmp_path, "run") as lab:
        lab.wait_for("converged")
        lab.process.send_signal(signal.SIGINT)
        assert not lab.report()["ok"]
        assert nothing_is_left(lab)


def test_a_lab_that_is_killed_leaves_nothing(tmp_path):
    with begin(tmp_path, "run") as lab:
        lab.wait_for("converged")
        assert len(lab.daemons()) == 8  # with etcd and its proxy
        lab.process.kill()
        lab.finish()
        deadline = time.monotonic() + 30
        while not nothing_is_left(lab):
            assert time.monotonic() < deadline
            time.sleep(0.05)


@pytest.mark.parametrize("sent", [signal.SIGTERM, signal.SIGKILL])
def test_no_node_outlives_a_lab_that_is_killed_by_its_command_line(tmp_path, sent):
    """That takes the sweeper too, which has the same one."""
    with begin(tmp_path, "run") as lab:
        lab.wait_for("converged")
        children = Path(f"/proc/{lab.process.pid}/task/{lab.process.pid}/children").read_text().split()
        [sweeper] = [int(pid) for pid in children if Path(f"/proc/{pid}/comm").read_text() == "perch-sweeper\n"]
        os.kill(lab.daemon("host-1"), signal.SIGSTOP)
        os.kill(sweeper, sent)
        lab.process.kill()
        deadline = time.monotonic() + 30
        while lab.daemons() or (sent == signal.SIGTERM and not nothing_is_left(lab)):
            if time.monotonic() > deadline:
                left = lab.daemons()
                for pid in left:
                    os.kill(pid, signal.SIGKILL)
                pytest.fail(f"left behind: {left}")
            time.sleep(0.05)
