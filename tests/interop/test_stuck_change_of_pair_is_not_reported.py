"""A customer is given the second pair of borders. The reflector's filter for that pair lacks one route, so the move
cannot end. The status must name what holds it up."""

import time
from contextlib import closing

import pytest
from border_network import ASN, Network, vpn
from scripted_router import VPNV4, VPNV6, Router, vpn_update
from world import eventually

pytestmark = pytest.mark.long

RR, PE, FAR = "100.64.0.5", "100.64.0.1", "10.2.0.0/24"
BORDERS = ["100.64.0.11", "100.64.0.12", "100.64.0.13", "100.64.0.14"]


@pytest.mark.known_bug("QD20", r'not in net.site.peers\("acme"\) or problems')
@pytest.mark.parametrize("lacks_it", [True, False], ids=["lacks_a_route", "control"])
def test_the_move_ends_or_the_status_says_why_not(world, lacks_it):
    with closing(Network(world)) as net:
        net.borders["ams"] = {"addresses": BORDERS, "pairs": 2, "peers": [{"address": RR}]}
        machine = net.core_machine("rr", RR)
        sessions = [Router(machine).start(ASN, (VPNV4, VPNV6), dial=each, address=RR) for each in BORDERS]
        net.routers += sessions
        acme = net.add("acme", "10.1.0.0/24", vpn=vpn(1, external=True), border_pair=1)
        for session in sessions[:2] if lacks_it else sessions:
            session.offer(FAR, vpn_update([FAR], 9, [1], PE))
        net.apply()
        net.wait_until_healthy()
        eventually(lambda: FAR in acme.router.prefixes())
        acme.config["border_pair"] = 2
        net.apply()
        time.sleep(3)

        def has_ended_or_is_reported():
            problems = [each for each in net.problems() if "acme" in str(each) or "border" in str(each)]
            assert BORDERS[0] not in net.site.peers("acme") or problems, net.site.perch("status", check=False)
            print("seen:", problems)

        eventually(has_ended_or_is_reported, 90)
