"""What is promised of faults that the audit's site is not built for."""

import signal
import time
from urllib.parse import urlencode

import pytest
from routers import Route
from world import eventually

ETCD_PEER_PORT = 7478
FAST_BFD = {"neighbour": {"bfd": {"interval_ms": 100}, "session": {"bfd": True, "bfd_ms": 100}}}
BFD = {"neighbour": {"bfd": {"interval_ms": 300}, "session": {"bfd": True}}}


@pytest.mark.parametrize("probe", [{"racks": 3, "hosts": 6}], indirect=True)
def test_p64_the_loss_of_a_rack_resets_nothing(probe):
    site = probe.site
    for rack in range(3):
        seats = site.seats("acme")
        assert len({int(seats[seat].split("-")[1]) % 3 for seat in ("gate", "owner", "shadow")}) == 3
        with probe.powered_off(*(name for name in site.addresses if int(name.split("-")[1]) % 3 == rack)):
            time.sleep(11)
            assert probe.resets() == []
        probe.wait_until_well()
        eventually(lambda: len({int(name.split("-")[1]) % 3 for seat, name in site.seats("acme").items() if seat != "standby"}) == 3)
        probe.wait_until_well()


@pytest.mark.parametrize("probe", [FAST_BFD], indirect=True)
@pytest.mark.parametrize("seat", ["gate", "owner", "shadow", "standby"])
def test_p67_bfd_at_100_ms_outlives_a_silent_node(probe, seat):
    eventually(lambda: all(link.router.bfd_is_up() for link in probe.links))
    with probe.powered_off(probe.site.seats("acme")[seat]):
        time.sleep(3)
        assert probe.resets() == []


@pytest.mark.parametrize("probe", [{}, BFD], indirect=True, ids=["plain", "bfd"])
def test_p134_a_shadow_that_is_behind_forwards_and_restarts_gracefully(probe):
    """The controllers are away, so the shadow is not replaced meanwhile."""
    site, west = probe.site, probe.customers[0].links[0].router
    seats = site.seats("acme")
    site.kill(*site.names("controller"))
    with probe.cut([seats["owner"]], [seats["shadow"]]):
        west.announce(Route("10.44.0.0/24"))
        eventually(lambda: "10.44.0.0/24" in probe.reflector.prefixes())
        began = time.monotonic()
        site.kill(seats["owner"])
        while time.monotonic() < began + 8:
            assert "10.44.0.0/24" in probe.reflector.prefixes()
    assert west.machine.name in probe.resets() and west.established()
    assert probe.traffic.longest_gap_s("acme", began) < 1


def test_p43_p45_a_new_era_waits_for_every_io_node(probe):
    site = probe.site
    absent = next(name for name in site.names("io") if name not in site.seats("acme").values())
    site.perch("backup site.backup")
    site.processes[absent].signal(signal.SIGSTOP)
    site.kill(*site.names("controller"))
    for name in site.names("controller"):
        probe.world.run(f"find /run/{name} -mindepth 1 -delete")
        site.start(name)
    eventually(lambda: site.attempt("restore site.backup")[0] == 0)
    probe.store({"name": "newcomer"})
    time.sleep(8)
    assert probe.ask("GET", "customers/newcomer")[1].get("owner") is None
    assert any(absent in problem["nodes"] for problem in site.status()["problems"])
    site.processes[absent].signal(signal.SIGCONT)
    eventually(lambda: probe.store({"name": "newcomer"}, options="--wait --timeout 5s")[0] == 0, 30)
    assert probe.resets() == []


@pytest.mark.parametrize("change", ["deletion", "restore"])
def test_p128_nodes_do_not_hear_of_a_change_that_is_not_stored(probe, change):
    """The leader has just lost the other controllers, and still reaches every node. Either change would end zenith."""
    site, request = probe.site, ("DELETE", "customers/zenith", None)
    if change == "restore":
        assert probe.ask(*request)[0] == 200
        request = "POST", "restore", probe.ask("GET", "backup")[1]
        site.perch("rollback")
        probe.wait_until_well()
        site.kill(*site.names("controller"))
        for name in site.names("controller"):
            probe.world.run(f"find /run/{name} -mindepth 1 -delete")
            site.start(name)
        eventually(lambda: sum(node["state"] == "up" and node.get("voting", True)
                               for node in site.json("nodes")["nodes"]) == len(site.addresses))
        time.sleep(5)
    (method, path, body), leader = request, site.status()["leader"]
    since = time.monotonic()
    ticket, connection = probe.ask("GET", "ticket", via=leader)[1], site.connect(leader, patience_s=12)
    with probe.cut([leader], [name for name in site.names("controller") if name != leader]):
        status, answer = site.request(connection, method, f"{path}?{urlencode(ticket)}", body)
        assert status == 504, answer
        time.sleep(8)
        probe.assert_unharmed(since)


def test_p186_a_controller_that_gave_up_joining_counts_for_no_disk(probe):
    """It has lost its disk, and reaches the others at every port but that of etcd's peers."""
    site = probe.site
    leader = site.status()["leader"]
    joiner, other = (name for name in site.names("controller") if name != leader)
    with probe.cut([joiner], [leader, other], f"tcp dport {ETCD_PEER_PORT}"):
        for _ in range(2):
            site.kill(joiner)
            probe.world.run(f"find /run/{joiner} -mindepth 1 -delete")
            site.start(joiner)
            time.sleep(12)
        assert probe.store({"name": "on-two-disks"})[0] == 0
        with probe.powered_off(other):
            began = time.monotonic()
            while time.monotonic() < began + 20:
                assert probe.store({"name": "on-one-disk"})[0] != 0
            site.kill(leader)
    time.sleep(5)
    site.start(leader)
    eventually(lambda: site.status().get("controllers", {}).get("ready") == 3, 90)
    assert site.customer("on-two-disks")
    assert probe.resets() == []
