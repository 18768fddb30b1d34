"""A router stops answering ARP and still forwards. At other PEs, FRR with `allowas_in` has already echoed its route."""

import time
from contextlib import closing

import pytest
from border_network import Network, vpn
from recoveries import Stream
from routers import Frr
from world import REAL_ROOT

pytestmark = pytest.mark.long


@pytest.mark.skipif(Frr.needs_root and not REAL_ROOT, reason="FRR needs root")
@pytest.mark.parametrize("allowas_in", [1, 0], ids=["echo", "control"])
def test_a_silent_routers_route_is_not_withdrawn(world, allowas_in):
    with closing(Network(world)) as net:
        main, branch = (net.add(name, lan, tenant="acme", vpn=vpn(1))
                        for name, lan in (("main", "10.1.0.0/16"), ("branch", "10.2.0.0/16")))
        stream = Stream(branch.router.machine, "10.2.0.1", main.router.machine, "10.1.0.1")
        others = [net.add(f"other{n}", tenant="acme", vpn=vpn(1)) for n in range(2)]
        frrs = [other.customer.add_router(65100 + n, daemon=Frr, allowas_in=allowas_in)
                for n, other in enumerate(others)]
        net.apply()
        for frr in frrs:
            frr.router.serve(frr.neighbour["asn"], [frr.session], frr.theirs)
        net.wait_until_healthy()
        with stream:
            since = time.monotonic()
            main.router.machine.run(f"echo 8 > /proc/sys/net/ipv4/conf/vx{main.vni}/arp_ignore")
            time.sleep(85)
        assert not branch.router.losses(since), "a working route was withdrawn"
