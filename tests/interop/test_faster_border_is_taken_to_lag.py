"""A border that has once missed a short-lived route must still be enough when the other loses its reflector."""

import time
from contextlib import closing

import pytest
import speaker as bgp
from scripted_router import VPNV4, tagged, vpn_update
from scripted_site import Network, seconds_until
from world import eventually

OFFICE, BRIEF, NEW = "10.9.0.0/24", "10.9.1.0/24", "10.9.2.0/24"
missed = pytest.mark.parametrize("is_missed", [True, False], ids=["missed", "control"])


def route(prefix, preference=100):
    return vpn_update([prefix], 9, [1], "100.64.0.1", preference=preference)


def start(net, is_missed):
    """Another route of the RD comes and goes. A reflector that batches its updates passes on neither."""
    router = net.add("acme").router
    net.reflect("office", route(OFFICE))
    net.start()
    eventually(lambda: OFFICE in router.prefixes())
    time.sleep(2)
    for update in route(BRIEF), bgp.update(bgp.attribute(bgp.MP_UNREACH, VPNV4 + tagged(BRIEF, 9))):
        for reflector in net.sessions[:1] if is_missed else net.sessions:
            reflector.send(update)
        time.sleep(0.3)
    return router


def shut_down(reflector):
    reflector.is_away = True
    reflector.send(bgp.message(bgp.NOTIFICATION, b"\6\x09\6\2"))


@missed
def test_a_route_that_changes_as_one_reflector_fails_is_kept(world, is_missed):
    with closing(Network(world)) as net:
        router = start(net, is_missed)
        began = time.monotonic()
        net.sessions[1].offer("office", route(OFFICE, 200))
        time.sleep(0.5)
        shut_down(net.sessions[0])
        time.sleep(12)
        assert router.losses(since=began) == []


@pytest.mark.long
@missed
def test_a_border_that_has_been_first_for_over_120_s_waits_for_nobody(world, is_missed):
    with closing(Network(world)) as net:
        router = start(net, is_missed)
        for preference in range(101, 106):
            time.sleep(26)
            for reflector in reversed(net.sessions):
                reflector.offer("office", route(OFFICE, preference))
                time.sleep(0.2)
        shut_down(net.sessions[0])
        time.sleep(1)
        net.sessions[1].offer("new", route(NEW))
        assert seconds_until(lambda: NEW in router.prefixes(), 15) < 2


@missed
def test_a_route_that_keeps_changing_waits_ten_seconds_at_most(world, is_missed):
    with closing(Network(world)) as net:
        router = start(net, is_missed)
        shut_down(net.sessions[0])
        for preference in range(101, 106):
            net.sessions[1].offer("new", route(NEW, preference))
            time.sleep(6)
        assert NEW in router.prefixes()
