"""`port: xdp`: gates that forward in XDP, and the lab's cards in front of them."""

import os

import pytest

from lab_program import play

pytestmark = [pytest.mark.alone, pytest.mark.heavy,
              pytest.mark.skipif(os.geteuid() != 0, reason="kernel programs need root")]

SITE = """
name: xdp
fleet: {controllers: 1, io_nodes: 2, hosts: 3, port: xdp, io_cores: 2, forwarding: gate}
customers: [{group: branch, count: 8, routes: 500, sessions: 5, ipv6: 0.3}]
load: {pps: 20000, framing: plain, churn_per_s: 50}
run_s: 2
"""


@pytest.mark.parametrize("backbone", [[], ["--backbone", "asbrs"]], ids=["tunnels", "asbrs"])
def test_a_host_and_a_gate_are_drained_without_loss(tmp_path, backbone):
    report = play(tmp_path, SITE + "steps: [{at_s: 0.5, drain: [host-0, io-0]}]", "--logs", "logs", *backbone)
    assert report["violations"] == [] and report["packets_lost"] == 0
    assert report["packets_sent"] > 30_000 and report["moves"] >= 4 and report["steps"][0]["outcome"] == "done"
    assert sum("hook=xdp" in log.read_text() for log in (tmp_path / "logs").iterdir()) == 2


def test_a_partition_holds_for_frames_that_pass_no_firewall(tmp_path):
    report = play(tmp_path, SITE + "steps: [{at_s: 0.5, partition: [[customers], [others]], for_s: 1}]")
    assert report["worst_gap_ms"] > 500 and 0 < report["loss_percent"] < 100
    assert report["packets_misdelivered"] == report["packets_duplicated"] == report["packets_corrupted"] == 0


ONE_BUSY_CUSTOMER = """
name: one-busy-shard
fleet: {controllers: 1, io_nodes: 1, hosts: 2, port: xdp}
customers:
  - {group: heavy, routes: 500, sessions: 3, weight: 1000}
  - {group: branch, count: 31, routes: 50, sessions: 3}
load: {pps: 120000, framing: plain, customer_skew: 0}
run_s: 2
"""


def test_one_busy_shard_among_many_fills_the_cards_batches(tmp_path):
    report = play(tmp_path, ONE_BUSY_CUSTOMER, "--shards", "32")
    assert report["violations"] == [] and report["packets_lost"] == 0 and report["packets_sent"] > 200_000
