"""An ASBR with `retry_s: 0` has broken its `max_prefix`. A change of another key of the site lets it in again."""

import time
from contextlib import closing

import pytest
from border_network import vpn
from scripted_core import Core
from test_asbr_routes import FIRST, OWN
from world import eventually

pytestmark = pytest.mark.long


@pytest.mark.known_bug("QC8", r'events\("up"\)\) for each in sessions\] == before')
@pytest.mark.parametrize("peer", ["asbr", "control_customers_router"])
def test_it_stays_down(world, peer):
    with closing(Core(world)) as net:
        limit = {"max_prefix": {"limit": 2, "retry_s": 0}}
        asbr = net.add_asbr(FIRST, **limit)
        acme = net.add("acme", OWN, vpn=vpn(1, external=True), neighbour=limit)
        sessions, announce = (asbr.sessions, asbr.offer) if peer == "asbr" else ([acme.router], acme.announce)
        net.apply()
        eventually(lambda: all(each.established for each in sessions) and OWN in asbr.prefixes())
        for number in range(3):
            announce(f"10.2.{number}.0/24")
        eventually(lambda: not any(each.established for each in sessions))
        time.sleep(3)
        before = [len(each.events("up")) for each in sessions]
        net.site_config["recovery_updates_per_s"] = 300_000
        net.apply()
        time.sleep(6)
        assert [len(each.events("up")) for each in sessions] == before
