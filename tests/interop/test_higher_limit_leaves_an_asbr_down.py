"""docs/config.md: an ASBR's `max_prefix` is "as for neighbours", and a neighbour comes back once its limit is
raised."""

import time
from contextlib import closing

import pytest
from border_network import Network, vpn
from test_asbr_routes import FIRST, Asbr
from world import eventually

pytestmark = pytest.mark.long

PREFIXES = {f"10.9.{number}.0/24" for number in range(20)}


@pytest.mark.known_bug("QD6", "still false after 30 s")
@pytest.mark.parametrize("is_asbr", [True, False], ids=["asbr", "control_neighbour"])
def test_a_higher_limit_lets_it_in(world, is_asbr):
    with closing(Network(world)) as net:
        limit = {"limit": 10, "retry_s": 3600}
        acme = net.add("acme", "10.1.0.0/24", vpn=vpn(1, external=True))
        if is_asbr:
            asbr = Asbr(net, FIRST, max_prefix=limit)
            for prefix in PREFIXES:
                asbr.offer(prefix)
            sessions = asbr.sessions
        else:
            sessions = [net.add("branch", *PREFIXES, tenant="acme", vpn=vpn(1), neighbour={"max_prefix": limit}).router]
        net.apply()
        eventually(lambda: all(session.events("down") for session in sessions) and acme.router.established)
        time.sleep(3)
        assert not any(session.established for session in sessions)
        limit["limit"] = 1000
        net.apply()
        eventually(lambda: acme.router.prefixes() == PREFIXES, 30)
