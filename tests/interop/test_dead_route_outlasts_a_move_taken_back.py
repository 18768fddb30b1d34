"""A reflector changes a route and withdraws it, and is slower to tell one border. The customer is given another pair of
borders, and at once its own again; that move cannot end, as the second pair has a route which the first lacks. Then the
reflector withdraws the route at every border."""

import time
from contextlib import closing

import pytest
from border_network import ASN, Network, vpn
from scripted_router import VPNV4, VPNV6, Router, tagged, vpn_update
from speaker import MP_UNREACH, attribute, update
from world import eventually

pytestmark = pytest.mark.long

RR, PE, DEAD, EXTRA = "100.64.0.5", "100.64.0.1", "10.2.0.0/24", "10.3.0.0/24"
BORDERS = ["100.64.0.11", "100.64.0.12", "100.64.0.13", "100.64.0.14"]


def withdraw(*sessions):
    for session in sessions:
        session.own.pop(DEAD)
        session.send(update(attribute(MP_UNREACH, VPNV4 + tagged(DEAD, 9))))


@pytest.mark.known_bug("QD11", r"assert DEAD not in acme.router.prefixes\(\)")
@pytest.mark.parametrize("moves", [True, False], ids=["taken_back", "control_no_move"])
def test_the_withdrawn_route_goes(world, moves):
    with closing(Network(world)) as net:
        net.borders["ams"] = {"addresses": BORDERS, "pairs": 2, "peers": [{"address": RR}]}
        machine = net.core_machine("rr", RR)
        a, b, *second = sessions = [Router(machine).start(ASN, (VPNV4, VPNV6), dial=each, address=RR)
                                    for each in BORDERS]
        net.routers += sessions
        acme = net.add("acme", "10.1.0.0/24", vpn=vpn(1, external=True), border_pair=1)
        for session in sessions:
            session.offer(DEAD, vpn_update([DEAD], 9, [1], PE))
        for session in second:
            session.offer(EXTRA, vpn_update([EXTRA], 9, [1], PE))
        net.apply()
        net.wait_until_healthy()
        eventually(lambda: DEAD in acme.router.prefixes())
        time.sleep(2)

        a.offer(DEAD, vpn_update([DEAD], 9, [1], PE, labels=(200,)))
        time.sleep(1)
        withdraw(a)
        time.sleep(1)
        if moves:
            acme.config["border_pair"] = 2
            net.apply()
            eventually(lambda: EXTRA in acme.router.prefixes())
            acme.config["border_pair"] = 1
            net.apply()
        time.sleep(1)
        withdraw(b, *second)
        began = time.monotonic()
        while DEAD in acme.router.prefixes() and time.monotonic() < began + 135:
            time.sleep(0.2)
        print(f"seen: {time.monotonic() - began:.0f} s after the last withdrawal;", list(net.site.peers("acme")),
              net.site.perch(f"show routes acme {DEAD}", check=False), net.problems())
        assert DEAD not in acme.router.prefixes()
