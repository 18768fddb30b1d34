"""All hosts restart as a customer is given another pair of borders, which has none of its routes yet."""

import json
import signal
import time
from contextlib import closing

import pytest
from recoveries import losses, restart
from test_pairs_under_faults import Pairs
from world import World, eventually

pytestmark = pytest.mark.long


@pytest.mark.known_bug("QR4", "live routes are withdrawn")
@pytest.mark.parametrize("pair", [2, 1], ids=["another_pair", "control_same_pair"])
def test_the_backbone_keeps_its_live_routes_while_its_router_is_awaited(world: World, pair: int) -> None:
    with closing(Pairs(world)) as net:
        net.set_pairs(2)
        hosts = net.site.names("host")
        net.bank.config |= {"border_pair": pair, "description": "changed"}
        net.bank.router.is_away = True  # it forwards, but is slow to take a new session
        lost_at = time.monotonic()
        for host in hosts:
            net.site.processes[host].signal(signal.SIGSTOP)
        net.site.perch("apply -f -", stdin=json.dumps(net.document("ams")))
        restart(net.site, hosts)
        time.sleep(8)
        net.bank.router.is_away = False
        eventually(lambda: bool(net.bank.router.events("end-of-rib", since=lost_at)))
        time.sleep(2)
        assert losses(net.pe, lost_at) == 0, "live routes are withdrawn"
