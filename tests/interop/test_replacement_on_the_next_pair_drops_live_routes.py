"""A customer loses both its hosts as it is given another pair of borders, which has yet to fetch its VPN's routes."""

import json
import signal
import time
from contextlib import closing

import pytest
from recoveries import Stream, announce_many, losses, own_hosts, restart
from test_pairs_under_faults import Pairs
from world import World, eventually

pytestmark = pytest.mark.long

ROUTES = 50_000


@pytest.mark.known_bug("QR2", "live routes are withdrawn")
@pytest.mark.parametrize("pair", [2, 1], ids=["another_pair", "control_same_pair"])
def test_its_router_keeps_the_live_routes_of_its_vpn(world: World, pair: int) -> None:
    with closing(Pairs(world)) as net:
        net.set_pairs(2)
        last = announce_many(net.shop, ROUTES)[-1].replace(".0/24", ".1")
        eventually(lambda: len(net.bank.router.routes) >= ROUTES + 2)
        hosts = own_hosts(net.site, "bank")
        shop, bank = net.shop.router.machine, net.bank.router.machine
        for machine, link in (shop, net.shop), (bank, net.bank):
            machine.run(f"ip route replace default via {link.ours['ipv4']}")
        net.bank.config |= {"border_pair": pair, "description": "changed"}
        with Stream(bank, "10.1.0.1", shop, last) as stream:
            lost_at = time.monotonic()
            for host in hosts:  # so that the replacement is the first to have the change
                net.site.processes[host].signal(signal.SIGSTOP)
            net.site.perch("apply -f -", stdin=json.dumps(net.document("ams")))
            restart(net.site, hosts)
            eventually(lambda: bool(net.bank.router.events("end-of-rib", since=lost_at)))
            time.sleep(5)
        assert (losses(net.bank.router, lost_at), len(stream.lost)) == (0, 0), "live routes are withdrawn"
