import os
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
both_backbones = pytest.mark.parametrize("backbone", ["direct", "borders"])


def simulate(*arguments):
    return subprocess.run(["scripts/simulate", "--jobs", "1", *arguments], cwd=ROOT,
                          env={"PERCH_BIN": "build/bin", **os.environ}, capture_output=True, text=True)


@pytest.mark.parametrize("first", [1, 201, 401])
@both_backbones
def test_sites_keep_their_promises_under_random_faults(first, backbone):
    done = simulate("--backbone", backbone, "--first", str(first), "--seeds", "200")
    assert done.stdout.endswith("200 passed, 0 failed\n"), done.stdout + done.stderr


@pytest.mark.parametrize("ordeal", ["restart", "blackout", "routers_away", "two_blackouts"])
@both_backbones
def test_the_ordeals_that_few_seeds_draw(ordeal, backbone):
    done = simulate("--backbone", backbone, "--ordeal", ordeal, "--seeds", "25")
    assert done.stdout.startswith(f"{ordeal}: 25, ") and done.returncode == 0, done.stdout + done.stderr


@pytest.mark.parametrize("ordeal", ["lost_node", "lossy_link", "lost_controllers", "tight_drains", "bfd_drains", "slow_switch_drains"])
@both_backbones
def test_faults_that_never_end_and_drains_under_hardship(ordeal, backbone):
    done = simulate("--backbone", backbone, "--ordeal", ordeal, "--seeds", "10")
    assert done.stdout.startswith(f"{ordeal}: 10, ") and done.returncode == 0, done.stdout + done.stderr


@pytest.mark.parametrize("arguments", ["--first 601 --seeds 100", "--ordeal restart --first 2000 --seeds 25",
                                       "--ordeal two_blackouts --seeds 10"])
def test_sites_with_borders_keep_the_same_promises(arguments):
    done = simulate("--backbone", "borders", *arguments.split())
    assert done.stdout.endswith(f"{arguments.split()[-1]} passed, 0 failed\n"), done.stdout + done.stderr


@both_backbones
def test_changes_that_a_slow_sandbox_has_yet_to_read_are_not_held_against_it(backbone):
    done = simulate("--replay", "1", "--scenario", "tests/scenarios/files/slow-sandbox.yaml", "--backbone", backbone)
    assert done.returncode == 0, done.stdout + done.stderr


@both_backbones
def test_a_new_customer_is_sent_no_unexplained_update_beside_a_slow_host(backbone):
    done = simulate("--replay", "1", "--scenario", "tests/scenarios/files/arrivals.yaml", "--backbone", backbone)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.parametrize("ordeal", ["paused_gate", "long_stall", "chaos"])
@both_backbones
def test_kernels_that_forward_while_their_process_does_not_run(ordeal, backbone):
    done = simulate("--backbone", backbone, "--ordeal", ordeal, "--forwarding", "gate", "--plain", "--seeds", "25")
    assert done.stdout.startswith(f"{ordeal}: 25, ") and done.returncode == 0, done.stdout + done.stderr


@both_backbones
def test_sites_half_way_through_an_upgrade_keep_the_same_promises(backbone):
    done = simulate("--two-builds", "--backbone", backbone, "--seeds", "50")
    assert done.stdout.endswith("50 passed, 0 failed\n"), done.stdout + done.stderr


def test_a_seed_with_borders_gives_the_same_run_in_every_process():
    first, second = (simulate("--replay", "604", "--backbone", "borders").stdout.splitlines()[-1] for _ in range(2))
    assert "digest=" in first and first == second


@both_backbones
def test_sites_whose_hosts_forward(backbone):
    done = simulate("--backbone", backbone, "--forwarding", "host", "--seeds", "100")
    assert done.stdout.endswith("100 passed, 0 failed\n"), done.stdout + done.stderr


def test_an_unknown_ordeal_is_an_error_that_names_the_known_ones():
    done = simulate("--ordeal", "earthquake", "--seeds", "25")
    assert (done.returncode, done.stdout) == (2, "") and "chaos" in done.stderr


def test_a_stalled_owner_loses_no_packet_where_hosts_forward():
    done = simulate("--ordeal", "long_stall", "--forwarding", "host", "--first", "1", "--seeds", "12")
    assert done.returncode == 0, done.stdout + done.stderr


def test_sessions_that_were_reset_for_minutes_are_not_called_flapping_for_longer_than_that():
    done = simulate("--backbone", "borders", "--ordeal", "chaos", "--first", "1144", "--seeds", "1")
    assert done.returncode == 0, done.stdout + done.stderr


def test_a_gate_that_is_cut_off_between_its_terms_costs_no_packet_after_the_takeover():
    done = simulate("--first", "9390452", "--seeds", "1")
    assert done.returncode == 0, done.stdout + done.stderr


def test_a_restarted_borders_new_routes_stay_until_the_other_border_is_heard_again():
    done = simulate("--backbone", "asbrs", "--first", "449", "--seeds", "1")
    assert done.returncode == 0, done.stdout + done.stderr
