"""A route that waits for the other border's copy must not wait for ever if its sandbox moves to the last release."""

import time
from contextlib import closing

import pytest
import speaker as bgp
from earlier_builds import RELEASE_0_2_1, programs_of
from scripted_router import VPNV4, tagged, vpn_update
from scripted_site import Network, seconds_until
from world import eventually

pytestmark = [pytest.mark.long,
              pytest.mark.parametrize("goes_back", [True, False], ids=["to_the_last_release", "control"])]

BRIEF, NEW = "10.9.1.0/24", "10.9.2.0/24"


def route(prefix, preference=100):
    return vpn_update([prefix], 9, [1], "100.64.0.1", preference=preference)


def withdrawal(prefix):
    return bgp.update(bgp.attribute(bgp.MP_UNREACH, VPNV4 + tagged(prefix, 9)))


def start(net, goes_back):
    site = net.site
    if goes_back:
        site.perchd = f"{programs_of(RELEASE_0_2_1)}/perchd"
    site.kill("host-2")
    site.start("host-2")
    site.perch("drain host-2")
    router = net.add("acme").router
    net.start()
    site.perch("undrain host-2")
    time.sleep(3)
    return router


def test_a_route_that_is_held_back_during_a_move_arrives(world, goes_back):
    with closing(Network(world)) as net:
        router = start(net, goes_back)
        first, second = net.sessions
        for update in route(BRIEF), withdrawal(BRIEF):
            first.send(update)  # the second reflector batches its updates, and passes on neither
            time.sleep(0.3)
        first.is_away = True
        first.hang_up()
        second.offer("new", route(NEW))
        time.sleep(0.5)
        net.site.perch("move acme --to host-2")
        waited = seconds_until(lambda: NEW in router.prefixes(), 140)
        assert waited < 12, net.site.perch(f"show routes acme {NEW}", check=False)


def test_a_copy_that_stands_in_during_a_move_gives_way(world, goes_back):
    with closing(Network(world)) as net:
        router = start(net, goes_back)
        first, second = net.sessions
        net.reflect("new", route(NEW))
        for update in route(NEW, 200), withdrawal(NEW):
            time.sleep(0.5)
            first.send(update)
        time.sleep(0.5)
        net.site.perch("move acme --to host-2")
        time.sleep(12)
        assert NEW in router.prefixes() and router.losses() == []
        second.send(withdrawal(NEW))
        eventually(lambda: NEW not in router.prefixes())
