"""A border has two reflectors. One has no graceful restart, and passes on a change every 2 s, as a backbone's does.
The other dies, and a route is then withdrawn."""

import itertools
import threading
import time
from contextlib import closing

import pytest
import speaker as bgp
from border_network import Network, vpn
from scripted_router import ASN, VPNV4, VPNV6, tagged, vpn_update
from test_reflector_without_graceful_restart import FAR_PE, FIRST, OTHER, ROUTE, SECOND, PlainRouter
from world import eventually

pytestmark = pytest.mark.long


@pytest.mark.known_bug("RA4", "the dead reflector outvotes the living one")
@pytest.mark.parametrize("every_s", [2, 7], ids=["a_change_every_2_s", "control"])
def test_the_living_reflectors_withdrawal_counts(world, every_s):
    stop = threading.Event()

    def change_another_vpns_route():
        for preference in itertools.count(100):
            second.offer("other", vpn_update(["10.99.0.0/16"], 99, [99], FAR_PE, preference=preference))
            if stop.wait(every_s):
                return

    with closing(Network(world)) as net:
        net.borders["ams"]["peers"] = [{"address": address, "border": "a"} for address in (FIRST, SECOND)]
        acme = net.add("acme", "10.1.0.0/16", vpn=vpn(1, external=True))
        first = net.add_pe(FIRST)
        second = PlainRouter(net.core_machine("second", SECOND)).start(ASN, (VPNV4, VPNV6), address=SECOND)
        net.routers.append(second)
        for reflector in first, second:
            reflector.offer(ROUTE, vpn_update([ROUTE, OTHER], 9, [1], FAR_PE))
        threading.Thread(target=change_another_vpns_route, daemon=True).start()
        try:
            net.apply()
            net.wait_until_healthy()
            eventually(lambda: ROUTE in acme.router.prefixes())
            time.sleep(15)

            first.close()
            time.sleep(3)
            began = time.monotonic()
            second.send(bgp.update(bgp.attribute(bgp.MP_UNREACH, VPNV4 + tagged(ROUTE, 9))))
            eventually(lambda: ROUTE not in acme.router.prefixes(), within_s=125)
        finally:
            stop.set()
        gone_s = time.monotonic() - began
        print(f"seen: withdrawn after {gone_s:.1f} s")
        assert gone_s < 10, "the dead reflector outvotes the living one"
