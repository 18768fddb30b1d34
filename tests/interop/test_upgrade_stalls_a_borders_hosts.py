"""Two builds must protect each other without harm, also when the borders hold many RDs.

The site starts on the last release, and its hosts are upgraded one by one. The customers have BFD at 3 x 100 ms.
The control restarts the hosts in the same way, on the build that they had."""

import time

import lab_run
import pytest
from earlier_builds import RELEASE_0_2_1, programs_of
from large_tables import harm_beside_a_large_backbone
from world import eventually

pytestmark = pytest.mark.long

RDS = 30_000  # one for each of the brief's customers


def patch_hosts(site, _reflector):
    site.perchd = "perchd"
    for host in site.names("host"):
        print(site.perch(f"drain {host} --timeout 20s 2>&1 | tail -n 1", check=False), end="")
        site.kill(host)
        site.start(host)
        time.sleep(1)
        eventually(lambda: all(node["state"] == "up" for node in site.json("nodes")["nodes"] if node["name"] != host))
        site.perch(f"undrain {host}")
        time.sleep(4)


@pytest.mark.parametrize("is_upgrade", [True, False], ids=["upgrade", "control"])
def test_an_upgrade_resets_nobody(world, is_upgrade):
    first = f"{programs_of(RELEASE_0_2_1)}/perchd" if is_upgrade else "perchd"
    harm = harm_beside_a_large_backbone(world, RDS, RDS, True, patch_hosts, perchd=first)
    assert harm == {}


FULL_SITE = """
name: full-site-upgraded
seed: 4
fleet: {controllers: 1, io_nodes: 2, hosts: 4, backbone: borders}
customers:
  - {group: branch, count: 2480, routes: 20, sessions: 3, ipv6: 0.3}
  - {group: voice, count: 20, routes: 50, sessions: 3, bfd: 1, bfd_ms: 100}
load: {pps: 5000, framing: plain, churn_per_s: 100}
lab: {probe_ms: 200}
steps:
  - {at_s: 2, drain: [host-0]}
  - {at_s: 12, kill: [host-0], for_s: 1}
  - {at_s: 15, undrain: [host-0]}
  - {at_s: 16, drain: [host-1]}
  - {at_s: 45, undrain: [host-1]}
run_s: 50
"""


@pytest.mark.alone
@pytest.mark.parametrize("is_upgrade, backbone", [
    pytest.param(True, "borders", id="upgrade"),
    pytest.param(False, "borders", id="control_with_one_build"),
    pytest.param(True, "direct", id="control_without_borders"),
])
def test_an_upgrade_resets_nobody_in_a_site_of_2500_customers(tmp_path, is_upgrade, backbone):
    """One host is upgraded, and the next is drained. The backbone has no VPN but those of the site."""
    first = f"{programs_of(RELEASE_0_2_1)}/perchd" if is_upgrade else None
    report = lab_run.play(tmp_path, FULL_SITE.replace("borders", backbone), first)
    assert report["moves"] > 0
    assert (report["session_resets"], report["packets_lost"], report["moves_failed"]) == (0, 0, 0)


FULL_TABLES = """
name: full-tables-upgraded
seed: 4
fleet: {controllers: 1, io_nodes: 2, hosts: 4, backbone: borders}
customers:
  - {group: full, count: 6, routes: 900000, sessions: 3, from_backbone: 0.9}
  - {group: branch, count: 100, routes: 50, sessions: 3}
load: {pps: 2000, churn_per_s: 5000}
lab: {probe_ms: 200}
steps:
  - {at_s: 2, drain: [host-0]}
  - {at_s: 25, kill: [host-0], for_s: 1}
  - {at_s: 28, undrain: [host-0]}
  - {at_s: 29, drain: [host-1]}
run_s: 60
"""


@pytest.mark.alone
@pytest.mark.parametrize("is_upgrade", [
    pytest.param(True, id="upgrade", marks=pytest.mark.known_bug("NT1", "routes were late")),
    pytest.param(False, id="control_with_one_build"),
])
def test_borders_with_full_tables_go_on_routing_through_an_upgrade(tmp_path, is_upgrade):
    report = lab_run.play(tmp_path, FULL_TABLES, f"{programs_of(RELEASE_0_2_1)}/perchd" if is_upgrade else None)
    assert report["route_delay_max_ms"] < 9000, "routes were late by more than a hold time"
    assert report["violations"] == []
