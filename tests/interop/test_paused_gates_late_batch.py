"""A busy gate is paused and replaced, again and again. About one pause in ten catches it as it sends a batch."""

import lab_run
import pytest

pytestmark = pytest.mark.long

PAUSES, MOST_FRAMES = 60, 64


def wakings(folder, pps):
    """The figures of each, which the steps that do nothing set apart."""
    steps = "".join(f"""
  - {{at_s: {at}, pause: ["io-of:busy-0"], for_s: 2.5}}
  - {{at_s: {at + 2.4}, undrain: [host-0]}}
  - {{at_s: {at + 2.7}, undrain: [host-0]}}""" for at in range(2, 2 + 5 * PAUSES, 5))
    return lab_run.play(folder, f"""
name: late-batch
seed: 1
fleet: {{controllers: 1, io_nodes: 2, hosts: 2, backbone: borders, forwarding: host}}
customers: [{{group: busy, routes: 100}}]
load: {{pps: {pps}, framing: plain, sizes: 200}}
steps:{steps}
run_s: {2 + 5 * PAUSES}
""")["steps"][1::3]


def test_a_late_batch_is_small(tmp_path):
    sizes = [each["late_frames"] for each in wakings(tmp_path, 120_000) if each["late_frames"]]
    assert max(sizes, default=0) <= MOST_FRAMES, f"late batches of {sizes} frames"


def test_a_late_batch_costs_no_packet(tmp_path):
    losses = [each["packets_lost"] for each in wakings(tmp_path, 40_000) if each["late_frames"]]
    assert not any(losses), f"{losses} packets were lost after late batches"
