"""An ASBR loses its session to one border, and withdraws a route at the other. Packets go on under that route's
label."""

import time
from contextlib import closing

import pytest
import speaker as bgp
from border_network import vpn
from scripted_core import Core, arrivals, from_office
from scripted_router import VPNV4, tagged
from test_asbr_routes import FAR, FIRST, OWN
from world import eventually

pytestmark = pytest.mark.long


@pytest.mark.known_bug("QC3", r"packets left under the withdrawn label for \d+ s")
@pytest.mark.parametrize("lost", [True, False], ids=["one_session_lost", "control_both_sessions_up"])
def test_a_withdrawal_counts(world, lost):
    with closing(Core(world)) as net:
        asbr, acme = net.add_asbr(FIRST), net.add("acme", OWN, vpn=vpn(1, external=True))
        branch = net.add("branch", "10.2.0.0/16", tenant="acme", vpn=vpn(1))
        asbr.offer(FAR)
        net.apply()
        send = from_office(acme, "10.1.0.1", "10.2.0.1")
        eventually(lambda: bool(arrivals(send, asbr.port)) and "10.2.0.0/16" in acme.router.prefixes())
        if lost:
            asbr.sessions[0].close()  # to border A; the connection ends, as in a graceful restart
            time.sleep(5)
        assert asbr.sessions[1].established
        for session in asbr.sessions:
            session.send(bgp.update(bgp.attribute(bgp.MP_UNREACH, VPNV4 + tagged(FAR, 77))))
        began = time.monotonic()
        while arrivals(send, asbr.port) and time.monotonic() < began + 130:
            time.sleep(0.5)
        took = time.monotonic() - began
        eventually(lambda: bool(arrivals(send, branch.port)))
        assert took < 15, f"packets left under the withdrawn label for {took:.0f} s"
