"""In a recovery, one of a circuit's two neighbours is disabled. The other sends both families in one session."""

import time
from contextlib import closing

import pytest
from border_network import Network
from recoveries import add_absent_neighbour, add_router, restart, wait_until_protected
from world import eventually

pytestmark = pytest.mark.long

SERVERS = ["10.1.0.1", "fd77::1"]


def servers_reached(world, disables):
    with closing(Network(world)) as net:
        site, west = net.site, net.add("acme", "10.2.0.0/16")
        east = add_router(net, west, "10.1.0.0/16", "fd77::/48")
        east.config = west.config
        add_absent_neighbour(east)
        east.router.machine.run("; ".join(f"ip address add {server} dev lo" for server in SERVERS))

        def reached():
            return [server for server in SERVERS if " 0 received" not in west.router.machine.run(
                f"ping -c 3 -i 0.05 -W 1 {server}", check=False)]

        net.apply()
        eventually(lambda: reached() == SERVERS)
        wait_until_protected(site)
        time.sleep(2)
        east.router.is_away = True
        restart(site, site.names("host"))
        eventually(lambda: site.customer("acme")["state"] == "recovering")
        if disables:
            site.perch(f"disable acme {east.theirs['ipv4']}0")
        time.sleep(10)
        return reached()


def test_the_other_routers_last_routes_forward_in_both_families(world):
    assert servers_reached(world, disables=True) == SERVERS


def test_control_no_change(world):
    assert servers_reached(world, disables=False) == SERVERS
