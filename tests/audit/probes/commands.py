"""What is promised of `clear`, `disable`, `apply --prune` and `patch --by rack`, while nodes fail."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from urllib.parse import urlencode

import pytest
from test_patching import Machines
from world import eventually

WEST_PREFIX = "172.16.1.0/24"
RACKS = 5


def test_p183_a_clear_is_done_once_wherever_the_customer_goes(probe):
    site, west = probe.site, probe.customers[0].links[0]
    since = time.monotonic()
    request = "POST", f"customers/acme/clear?{urlencode(probe.ask('GET', 'ticket')[1])}", {"peer": west.theirs["ipv4"]}
    assert probe.ask(*request)[0] == 200
    eventually(lambda: probe.resets() == [west.router.machine.name])
    probe.wait_until_well()
    for upheaval in (lambda: site.move("acme"), lambda: site.kill(site.seats("acme")["owner"]),
                     probe.restart_the_leader):
        upheaval()
        eventually(lambda: bool(site.status().get("leader")) and site.customer("acme")["protected"])
        assert probe.ask(*request)[0] in (200, 409)
        time.sleep(2)
        assert probe.resets() == []
    assert site.perch("show history acme").count("cleared") == 1
    assert probe.traffic.longest_gap_s("zenith", since) < 0.05


@pytest.mark.parametrize("what", ["peer", "circuit"])
def test_p184_what_is_disabled_stays_so_through_any_failure(probe, what):
    site, (west, east) = probe.site, probe.customers[0].links
    name = west.theirs["ipv4"] if what == "peer" else west.router.machine.name
    site.perch(f"disable acme {name}")
    eventually(lambda: not west.router.established() and WEST_PREFIX not in east.router.prefixes(), 5)
    since = time.monotonic()
    for lost in ["gate"], ["owner"], ["owner", "shadow"]:
        with probe.powered_off(*map(site.seats("acme").get, lost)):
            time.sleep(3)
        probe.restart_the_leader()
        eventually(lambda: site.customer("acme")["protected"] and bool(east.router.established()))
        assert not west.router.established() and WEST_PREFIX not in east.router.prefixes()
    assert probe.traffic.lost_share("acme", since) == 1
    site.perch(f"enable acme {name}")
    probe.wait_until_well()


def test_p185_pruning_is_one_revision_that_a_rollback_undoes(probe):
    site, since = probe.site, time.monotonic()
    acme, zenith = (site.customer(name)["config"] for name in ("acme", "zenith"))

    def names():
        return {each["name"] for each in site.json("get customers")["customers"]}

    assert probe.store(options="--prune")[0] != 0
    assert probe.store(acme | {"colour": 1}, options="--prune")[0] == 2
    assert probe.store(acme, options="--prune --dry-run")[0] == 0
    assert names() == {"acme", "zenith"}
    with probe.powered_off(site.status()["leader"], site.seats("zenith")["owner"]):
        status, said = probe.store(acme, {"name": "newcomer"}, options="--prune")
        assert status == 0, said
        assert names() == {"acme", "newcomer"}
        eventually(lambda: not any(link.router.established() for link in probe.customers[1].links))
    site.perch("rollback")
    assert names() == {"acme", "zenith"} and site.customer("zenith")["config"] == zenith
    assert not {link.router.machine.name for link in probe.customers[0].links} & set(probe.resets())
    probe.wait_until_well()
    assert probe.traffic.longest_gap_s("acme", since) < 0.05 and not probe.traffic.misdelivered


@pytest.mark.parametrize("probe", [{"racks": RACKS, "hosts": RACKS, "io_nodes": RACKS,
                                    "neighbour": {"bfd": {"interval_ms": 300}, "session": {"bfd": True}}}],
                         indirect=True)
def test_p182_a_rack_that_is_lost_in_a_patch_resets_nothing(probe):
    """The rack of acme's gate loses its forwarders' power while the first wave is out of service."""
    site, folder, since = probe.site, probe.world.folder, time.monotonic()
    command = f"touch began; until test -e lost; do sleep 0.05; done; {Machines.COMMAND}"
    with closing(Machines(site)) as machines, ThreadPoolExecutor() as pool:
        patching = pool.submit(site.attempt, f"patch --by rack --timeout 60 --run '{command}'")
        try:
            eventually((folder / "began").exists)
            gate = site.seats("acme")["gate"]
            with probe.powered_off(gate, gate.replace("io", "host")):
                (folder / "lost").touch()
                time.sleep(10)
        finally:
            (folder / "lost").touch()
        status, said = patching.result()
    assert status == 0, said
    assert sorted(machines.names()) == sorted(site.addresses) and probe.resets() == []
    assert max(probe.traffic.longest_gap_s(each.name, since) for each in probe.customers) < 0.5
