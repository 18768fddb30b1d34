"""RFC 4271, 5.1.4: a MED from a neighbouring AS must not be passed to another. One from a customer's router reaches the
ASBR."""

from contextlib import closing

import pytest
import speaker as bgp
from border_network import vpn
from scripted_core import Core
from test_asbr_routes import FIRST, OWN
from world import eventually

pytestmark = pytest.mark.long


@pytest.mark.known_bug("QC9", "assert bgp.MED not in route")
@pytest.mark.parametrize("listener", ["asbr", "control_another_office"])
def test_no_other_as_gets_the_med(world, listener):
    with closing(Core(world)) as net:
        asbr, acme = net.add_asbr(FIRST), net.add("acme", vpn=vpn(1, external=True))
        branch = net.add("branch", tenant="acme", vpn=vpn(1))
        acme.router.offer(OWN, bgp.update(bgp.encode_attributes({
            bgp.ORIGIN: b"\0", bgp.AS_PATH: bgp.segment([acme.neighbour["asn"]]),
            bgp.NEXT_HOP: bgp.packed(acme.theirs["ipv4"]), bgp.MED: bgp.numbers(777)}), bgp.nlri(OWN)))
        net.apply()
        route = eventually(lambda: asbr.route(OWN) if listener == "asbr" else branch.router.routes[OWN])
        assert bgp.MED not in route, int.from_bytes(route[bgp.MED])
