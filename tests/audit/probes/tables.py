"""What is promised of the table by which a gate forwards."""

import signal
import time
from contextlib import contextmanager, nullcontext

import pytest
from routers import Route
from world import eventually

EAST_PREFIX = "172.16.2.0/24"


def set_east_route(probe, is_announced):
    """Returns when acme's other router has heard. That router goes on sending, by its default route."""
    west, east = (link.router for link in probe.customers[0].links)
    east.announce(Route(EAST_PREFIX)) if is_announced else east.withdraw(EAST_PREFIX)
    patience = time.monotonic() + 60
    while (EAST_PREFIX in west.prefixes()) != is_announced:
        assert time.monotonic() < patience


def span_of(seconds):
    start = time.monotonic()
    time.sleep(seconds)
    return start, time.monotonic()


@contextmanager
def paused(probe, name):
    probe.site.processes[name].signal(signal.SIGSTOP)
    yield
    probe.site.processes[name].signal(signal.SIGCONT)


@pytest.mark.parametrize("fault", ["paused", "isolated"])
def test_p174_a_replaced_gate_forwards_nothing_by_its_old_table(probe, fault):
    """West's switch never learns of the successor."""
    site, west = probe.site, probe.customers[0].links[0]
    eventually(lambda: site.customer("acme")["forwarding"] == "gate")
    gate = site.seats("acme")["gate"]
    mac = west.router.run(f"ip neighbour show {west.ours['ipv4']}").split()[4]
    west.router.run(f"bridge fdb replace {mac} dev vx{west.vni} dst {site.addresses[gate]} self permanent")
    pinned = span_of(1)
    with paused(probe, gate) if fault == "paused" else probe.isolated(gate):
        eventually(lambda: site.seats("acme")["gate"] != gate)
        replaced = span_of(2)
        time.sleep(0.5)
        assert probe.traffic.lost_share("acme", *pinned) == 0
        assert probe.traffic.lost_share("acme", *replaced) == 1
    west.router.run(f"bridge fdb delete {mac} dev vx{west.vni} self")
    probe.wait_until_well()
    assert not probe.traffic.duplicates and not probe.traffic.misdelivered


@pytest.mark.parametrize("lossy, lost", [("gate", None), ("gate", "owner"), ("standby", "gate"), ("gate", "gate")])
def test_p175_p176_a_gate_is_never_behind_what_peers_have_heard(probe, lossy, lost):
    """A fifth of what the owner sends to one I/O node is lost, and then a node, just as a route is withdrawn."""
    site, spans = probe.site, {True: [], False: []}
    eventually(lambda: site.customer("acme")["forwarding"] == "gate")
    seats = site.seats("acme")

    def flap(times):
        for is_announced in [False, True] * times:
            set_east_route(probe, is_announced)
            spans[is_announced].append(span_of(0.3))
            time.sleep(0.3)  # or the next change could overtake a packet

    with probe.cut([seats["owner"]], [seats[lossy]], "numgen random mod 5 == 0", one_way=True):
        flap(1)
        with probe.powered_off(seats[lost]) if lost else nullcontext():
            flap(6)
    assert {probe.traffic.lost_share("acme", *span) for span in spans[False]} == {1}
    assert {probe.traffic.lost_share("acme", *span) for span in spans[True]} == {0}
    assert not probe.traffic.duplicates and probe.resets() == []


def test_p177_data_waits_for_no_host(probe):
    site = probe.site
    eventually(lambda: all(site.customer(each.name)["forwarding"] == "gate" for each in probe.customers))
    since = time.monotonic()
    with probe.powered_off(*site.names("host")):
        time.sleep(15)
    probe.wait_until_well()
    assert [probe.traffic.gaps(each.name, since) for each in probe.customers] == [[], []]
