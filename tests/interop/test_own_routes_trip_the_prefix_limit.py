"""A router announces one prefix, and has `max_prefix: 100`. Another office comes to have 300."""

import time
from contextlib import closing

import pytest
from border_network import Network, vpn
from recoveries import announce_many
from routers import Bird, Frr, Route
from world import REAL_ROOT, eventually

pytestmark = pytest.mark.long


@pytest.mark.parametrize("daemon", [Frr, Bird], ids=["frr", "control_bird"])
def test_anothers_growth_does_not_close_the_session(world, daemon):
    if daemon.needs_root and not REAL_ROOT:
        pytest.skip(f"{daemon.name} needs root")
    with closing(Network(world)) as net:
        head = net.add("acme", vpn=vpn(1))
        link = head.customer.add_router(65100, daemon=daemon, max_prefix={"limit": 100})
        net.apply()
        link.router.serve(65100, [link.session], link.theirs, [Route("10.9.0.0/16")])
        eventually(lambda: head.router.prefixes() == {"10.9.0.0/16"})
        announce_many(head, 300)
        time.sleep(8)
        print(net.site.perch("show peers acme"))
        assert head.customer.peer(link)["resets"] == 0, "the session was closed"
