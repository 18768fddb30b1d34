"""Small sites of real processes go through every kind of step. The limits are in the files."""

import pytest

from lab_program import FILES, ROOT, play

pytestmark = [pytest.mark.alone, pytest.mark.heavy]  # they are judged in real time


def held(tmp_path, name):
    report = play(tmp_path, FILES / f"{name}.yaml")
    assert report["violations"] == []
    return report


def outcomes(report):
    return [step["outcome"] for step in report["steps"]]


def test_the_first_drain(tmp_path):
    report = play(tmp_path, ROOT / "scenarios/first-drain.yaml")
    assert report["violations"] == []
    assert report["drain_s"] == report["steps"][0]["drain_s"] > 0
    assert report["bystanders"]["customers"] == 41 - report["steps"][0]["customers_touched"] > 0
    assert report["packets_sent"] == sum(group["packets_sent"] for group in report["groups"].values())


def test_moves_drains_flaps_and_provisioning(tmp_path):
    report = held(tmp_path, "operator")
    assert outcomes(report) == ["done"] * 9 + ["refused"]
    assert "running" in report["steps"][9]["reason"]


def test_every_process_of_two_sites_is_patched(tmp_path):
    report = held(tmp_path, "patch")
    assert outcomes(report) == ["done", "done"]
    assert all(site["moves"] > 0 for site in report["sites"])


def test_two_sites_behind_borders_are_patched(tmp_path):
    report = play(tmp_path, FILES / "patch.yaml", "--backbone", "borders")
    assert report["violations"] == [] and outcomes(report) == ["done", "done"]


@pytest.mark.parametrize("pairs", [1, 2])
def test_two_joined_sites_are_patched(tmp_path, pairs):
    report = play(tmp_path, FILES / "patch.yaml", "--backbone", "joined", "--border-pairs", pairs)
    assert report["violations"] == [] and outcomes(report) == ["done", "done"]


def test_the_members_of_one_vpn_are_patched(tmp_path):
    assert outcomes(held(tmp_path, "one-vpn")) == ["done"]


def test_hosts_are_given_the_memory_that_a_file_names_for_borders(tmp_path):
    held(tmp_path, "room-for-borders")


@pytest.mark.long
def test_borders_are_moved_with_the_rds_of_a_whole_backbone(tmp_path):
    held(tmp_path, "foreign-rds")


def test_a_site_is_patched_a_rack_at_a_time(tmp_path):
    assert outcomes(held(tmp_path, "patch-by-rack")) == ["done"]


@pytest.mark.twinned
def test_a_crash_among_slow_hosts_resets_no_session(tmp_path):
    held(tmp_path, "slow-hosts")


def test_one_crash_or_pause_resets_no_session(tmp_path):
    assert outcomes(held(tmp_path, "crashes")) == ["done"] * 5


@pytest.mark.twinned
def test_a_slow_shadow_holds_up_routing_for_two_seconds_at_most(tmp_path):
    held(tmp_path, "slow-shadow")


@pytest.mark.twinned
def test_a_crash_among_slow_hosts_restarts_only_unprotected_customers(tmp_path):
    held(tmp_path, "slow-hosts-graceful")


def test_drains_outlive_controllers_that_return_on_bad_disks(tmp_path):
    assert outcomes(held(tmp_path, "leaders")) == ["done"] * 4


@pytest.mark.twinned
def test_a_drain_and_config_go_on_under_a_slow_leader(tmp_path):
    assert outcomes(held(tmp_path, "slow-controllers")) == ["done", "done"]


@pytest.mark.parametrize("backbone", ["direct", pytest.param("borders", marks=pytest.mark.long)])
def test_a_host_is_drained_in_a_site_that_is_nearly_full(tmp_path, backbone):
    report = play(tmp_path, ROOT / "scenarios/nearly-full.yaml", "--backbone", backbone, "--seed", 552901)
    assert report["violations"] == []


@pytest.mark.parametrize("forwarding", ["gate", "host"])
def test_partitions_and_loss(tmp_path, forwarding):
    report = play(tmp_path, FILES / "network.yaml", "--forwarding", forwarding)
    assert report["violations"] == []
    owner_cut_off = report["steps"][1]
    if forwarding == "host":
        assert owner_cut_off["worst_stall_ms"] >= 20  # its customers wait for the gate's doubt
    else:
        assert owner_cut_off["packets_lost"] == 0
    assert report["steps"][3]["nodes"] == ["controller-0", "io-0", "host-0"]


def test_a_customer_with_no_copy_left_restarts_gracefully(tmp_path):
    assert len(held(tmp_path, "no-copy")["steps"][0]["nodes"]) == 2


def test_customers_with_no_reserve_either_restart_gracefully(tmp_path):
    assert len(held(tmp_path, "no-reserve")["steps"][0]["nodes"]) == 4


def test_a_fence_frees_customers_that_wait_for_it(tmp_path):
    assert outcomes(held(tmp_path, "fence")) == ["done"] * 5


def test_a_host_with_no_room_withdraws_what_it_cannot_hold(tmp_path):
    assert outcomes(held(tmp_path, "no-room")) == ["done"]


def test_a_host_with_little_room_feeds_its_tables_without_an_index(tmp_path):
    assert outcomes(held(tmp_path, "feeds-on-a-full-host")) == ["done"]


@pytest.mark.twinned
def test_hosts_that_stall_together_set_off_no_failovers(tmp_path):
    report = play(tmp_path, FILES / "stalls.yaml", "--logs", tmp_path / "logs")
    assert report["violations"] == []
    assert [step["bytes_copied"] for step in report["steps"][1:]] == [0] * 6
    promotions = sum(log.read_text().count("event=promoted") for log in tmp_path.glob("logs/io-*.log"))
    assert 0 < promotions <= report["steps"][0]["customers_touched"]


@pytest.mark.twinned
def test_hosts_that_stall_together_for_seconds_reset_no_session(tmp_path):
    assert play(tmp_path, ROOT / "scenarios/hosts-stall-together.yaml", "--backbone", "direct")["violations"] == []


def test_a_standby_that_reaches_no_controller_holds_up_no_drain(tmp_path):
    held(tmp_path, "standby-without-leader")


def test_a_host_that_loses_packets_is_given_up(tmp_path):
    held(tmp_path, "lossy-host")


def test_a_deleted_customers_peers_are_told_through_a_fault(tmp_path):
    assert outcomes(held(tmp_path, "deletion")) == ["done"] * 4


def test_a_site_may_have_no_customers(tmp_path):
    assert play(tmp_path, "fleet: {controllers: 1, hosts: 2}\ncustomers: []\nrun_s: 1\n")["ok"]


def test_a_phase_is_not_missed_however_short(tmp_path):
    report = play(tmp_path, """
        fleet: {controllers: 1, io_nodes: 2, hosts: 2}
        customers: [{group: c, routes: 1}]
        steps:
          - {at_s: 0.1, move: {customer: c-0, to: "any:io"}}
          - {at_s: 0.1, when: copying, flap: {customer: c-0}}
          - {at_s: 0.1, when: handover, flap: {customer: c-0}}
        """)
    assert outcomes(report) == ["done"] * 3


def test_heavy_routes_storms_and_queries_harm_nobody_else(tmp_path):
    report = held(tmp_path, "hostile")
    assert outcomes(report) == ["done"] * 4
    assert report["flood_sent"] > 25_000


def test_an_owner_may_die_just_after_a_false_alarm(tmp_path):
    held(tmp_path, "crash-after-failover")


def test_floods_harm_nobody_else(tmp_path):
    assert held(tmp_path, "floods")["flood_sent"] > 40_000


@pytest.mark.twinned
def test_slow_nodes_and_a_firewall_that_rejects(tmp_path):
    report = held(tmp_path, "slow-and-rejected")
    assert outcomes(report) == ["done"] * 4
    assert report["steps"][0]["delay_p99_us"] > 3000, "some packets waited for a stopped node"
