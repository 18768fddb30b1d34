"""A customer loses its hosts as it is given another pair of borders. The rest of its VPN is in a joined site."""

import json
import signal
import time
from collections.abc import Iterator
from contextlib import closing
from typing import Any

import pytest
from border_network import Network, site_peers, vpn
from recoveries import announce_many, losses, own_hosts, restart
from world import World, eventually

pytestmark = pytest.mark.long

HEAD, BRANCH = "10.1.0.0/16", "10.2.0.0/16"
SECOND_PAIR = ["100.64.0.13", "100.64.0.14"]
PAIRS = pytest.mark.parametrize("pair", [2, 1], ids=["another_pair", "control_same_pair"])


@pytest.fixture
def net(world: World) -> Iterator[Any]:
    with closing(Network(world, ("ams", "fra"), hosts=6)) as net:
        ams, fra = net.borders["ams"], net.borders["fra"]
        ams |= {"pairs": 2, "addresses": ams["addresses"] + SECOND_PAIR, "peers": site_peers("fra")}
        fra["peers"] = site_peers("ams") + [
            {"address": address, "role": "site", "border": border} for border, address in zip("ab", SECOND_PAIR)]
        net.head = net.add("head", HEAD, tenant="bank", vpn=vpn(1), border_pair=1)
        net.branch = net.add("branch", BRANCH, site="fra", tenant="bank", vpn=vpn(1))
        net.apply()
        eventually(lambda: net.head.router.prefixes() == {BRANCH} and net.branch.router.prefixes() == {HEAD})
        net.wait_until_healthy()
        time.sleep(3)
        yield net


def change_pair_and_restart(net: Any, pair: int, hosts: list[str]) -> None:
    net.head.config |= {"border_pair": pair, "description": "changed"}
    for host in hosts:  # so that the replacement is the first to have the change
        net.site.processes[host].signal(signal.SIGSTOP)
    net.site.perch("apply -f -", stdin=json.dumps(net.document("ams")))
    restart(net.site, hosts)


@pytest.mark.known_bug("QR4", "live routes are withdrawn")
@PAIRS
def test_the_other_site_keeps_its_live_routes_while_its_router_is_awaited(net: Any, pair: int) -> None:
    net.head.router.is_away = True  # it forwards, but is slow to take a new session
    lost_at = time.monotonic()
    change_pair_and_restart(net, pair, net.site.names("host"))
    time.sleep(8)
    net.head.router.is_away = False
    eventually(lambda: bool(net.head.router.events("end-of-rib", since=lost_at)))
    time.sleep(2)
    assert losses(net.branch.router, lost_at) == 0, "live routes are withdrawn"


@pytest.mark.known_bug("QR2", "live routes are withdrawn")
@PAIRS
def test_its_router_keeps_the_live_routes_of_the_other_site(net: Any, pair: int) -> None:
    routes = len(announce_many(net.branch, 20_000))
    eventually(lambda: len(net.head.router.routes) > routes)
    hosts = own_hosts(net.site, "head")
    lost_at = time.monotonic()
    change_pair_and_restart(net, pair, hosts)
    eventually(lambda: bool(net.head.router.events("end-of-rib", since=lost_at)))
    time.sleep(5)
    assert losses(net.head.router, lost_at) == 0, "live routes are withdrawn"
