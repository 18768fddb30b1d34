"""A gate that was paused as it sent may send that one batch as it wakes. The lab must not call that a second owner.

About one pause in ten catches a gate so. The control kills the gate instead."""

import lab_run
import pytest

pytestmark = pytest.mark.long

SCENARIO = """
name: late-batch
seed: 1
fleet: {controllers: 1, io_nodes: 2, hosts: 2, backbone: borders, forwarding: host}
customers:
  - {group: busy, routes: 100}
load: {pps: 40000, framing: plain, sizes: 200}
"""


@pytest.mark.parametrize("fault, times", [("pause", 28), ("kill", 8)], ids=["pauses", "control"])
def test_one_late_batch_is_no_second_owner(tmp_path, fault, times):
    steps = "".join(f'  - {{at_s: {2 + 6 * i}, {fault}: ["io-of:busy-0"], for_s: 2.5}}\n' for i in range(times))
    report = lab_run.play(tmp_path, f"{SCENARIO}steps:\n{steps}run_s: {2 + 6 * times}\n")
    print([(each["at_s"], each["evidence"]) for each in report["incidents"] if each["kind"] == "late_frame"])
    assert [each for each in report["violations"] if each["promise"] == "one_owner"] == []
