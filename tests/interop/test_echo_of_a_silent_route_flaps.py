"""A router stops answering ARP and keeps its session. At another PE, FRR with `allowas_in` echoes its route."""

import time
from contextlib import closing

import pytest
from border_network import Network, vpn
from recoveries import Stream
from routers import Frr

pytestmark = pytest.mark.long


@pytest.mark.parametrize("options", [{"allowas_in": 1}, {}], ids=["echo", "control"])
def test_the_route_of_a_silent_router_settles(world, options):
    with closing(Network(world)) as net:
        main, other, branch = (
            net.add(name, *lans, tenant="acme", vpn=vpn(1))
            for name, lans in (("main", ["10.1.0.0/16"]), ("other", []), ("branch", ["10.2.0.0/16"])))
        stream = Stream(branch.router.machine, "10.2.0.1", main.router.machine, "10.1.0.1")
        frr = other.customer.add_router(65100, daemon=Frr, **options)
        net.apply()
        frr.router.serve(65100, [frr.session], frr.theirs)
        net.wait_until_healthy()
        with stream:
            since = time.monotonic()
            main.router.machine.run("echo 8 > /proc/sys/net/ipv4/conf/all/arp_ignore")
            time.sleep(80)
        changes = len(branch.router.events("announce", "withdraw", since=since))
        assert changes <= 10, "the route flaps"
