"""Two PEs share an RD, and a route passes from the first to the second. The slower border must not bring it back."""

import re
import time
from contextlib import closing

import pytest
import speaker as bgp
from scripted_router import VPNV4, tagged, vpn_update
from scripted_site import Network
from world import eventually

PREFIX = "10.9.0.0/24"
OLD_PE, NEW_PE = "100.64.0.1", "100.64.0.2"


def route(pe, preference=100):
    return vpn_update([PREFIX], 9, [1], pe, labels=[100 if pe == OLD_PE else 200], preference=preference)


def pes(net):
    text = "".join(net.site.perch(f"trace acme 10.0.1.2 10.9.0.{host}", check=False) for host in range(1, 9))
    return set(re.findall(r"to PE (\S+)", text))


@pytest.mark.parametrize("preference", [100, 90], ids=["only_the_pe_changes", "control"])
def test_a_route_that_has_left_a_pe_stays_away(world, preference):
    with closing(Network(world)) as net:
        link = net.add("acme")
        net.start()
        time.sleep(2)
        slow, fast = net.sessions
        fast.send(route(OLD_PE))
        eventually(lambda: PREFIX in link.router.prefixes())
        fast.send(route(NEW_PE, preference))
        eventually(lambda: pes(net) == {NEW_PE})
        slow.send(route(OLD_PE))
        time.sleep(0.5)
        assert pes(net) == {NEW_PE}


@pytest.mark.long
def test_a_route_that_moved_and_was_withdrawn_stays_away_through_a_long_lag(world):
    with closing(Network(world)) as net:
        net.add("acme")
        net.reflect("office", route(OLD_PE))
        net.start()
        time.sleep(2)
        fast = net.sessions[1]
        fast.send(route(NEW_PE))
        eventually(lambda: pes(net) == {NEW_PE})
        fast.send(bgp.update(bgp.attribute(bgp.MP_UNREACH, VPNV4 + tagged(PREFIX, 9))))
        time.sleep(12)
        assert OLD_PE not in pes(net), "the route went back"


@pytest.mark.long
def test_but_the_other_copy_soon_takes_over_if_the_border_has_lost_its_reflector(world):
    with closing(Network(world)) as net:
        net.add("acme")
        net.reflect("office", route(OLD_PE))
        net.start()
        time.sleep(2)
        lost = net.sessions[1]
        lost.send(route(NEW_PE))
        eventually(lambda: pes(net) == {NEW_PE})
        lost.is_away = True
        lost.send(bgp.message(bgp.NOTIFICATION, b"\6\x09\6\2"))
        time.sleep(12)
        assert pes(net) == {OLD_PE}


@pytest.mark.long
def test_a_withdrawn_route_to_a_dead_pe_soon_yields_to_the_other_borders(world):
    dead_pe = "100.64.0.77"
    with closing(Network(world)) as net:
        net.add("acme")
        net.reflect("office", route(OLD_PE))
        net.start()
        time.sleep(2)
        reflector = net.sessions[1]
        reflector.send(route(dead_pe))
        eventually(lambda: OLD_PE not in pes(net))
        reflector.send(bgp.update(bgp.attribute(bgp.MP_UNREACH, VPNV4 + tagged(PREFIX, 9))))
        time.sleep(13)
        assert pes(net) == {OLD_PE}, "packets stayed with the dead PE"
