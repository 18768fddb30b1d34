"""Where it does not help, or harms, that sessions try other gateways and that sandboxes test them."""

import time
from contextlib import closing

import pytest
from borders import BORDERS, GATEWAYS, BehindBorders
from routers import Route
from world import eventually

pytestmark = pytest.mark.long

NO_BGP = "tcp dport 179 drop; tcp sport 179 drop"


def filter_at(gateway, rules, table="acl"):
    gateway.run(f"nft 'table ip {table} {{ chain through {{ type filter hook forward priority 0; {rules}; }}; }}'")


def start(net):
    """Returns the router of the first of three offices."""
    routers = [net.add_customer(f"office{n}").add_router(65001 + n).router for n in range(3)]
    net.start()
    net.wait_until_well()
    return routers[0]


def sessions_to_borders(net):
    return [net.site.peers(customer.name)[border] for customer in net.customers for border in BORDERS.values()]


@pytest.mark.parametrize("tracks", [True, False], ids=["stateful", "control"])
def test_sessions_outlast_some_loss_behind_gateways_that_track_connections(world, tracks):
    with closing(BehindBorders(world, addresses=GATEWAYS, hold_s=3)) as net:
        for gateway in net.gateways * tracks:
            filter_at(gateway, "ct state invalid drop")
            gateway.run("echo 0 > /proc/sys/net/netfilter/nf_conntrack_tcp_loose")
        router = start(net)
        for n in range(10):
            for gateway in net.gateways:
                filter_at(gateway, NO_BGP, "outage")
            router.announce(Route(f"10.2.{n}.0/24"))
            time.sleep(0.6)
            for gateway in net.gateways:
                gateway.run("nft delete table ip outage")
            time.sleep(3)
        assert not any(each["resets"] for each in sessions_to_borders(net)), "loss reset sessions"


@pytest.mark.parametrize("passes_icmp", [False, True], ids=["filters_icmp", "control"])
def test_sessions_take_the_only_gateway_that_passes_bgp(world, passes_icmp):
    with closing(BehindBorders(world, addresses=GATEWAYS)) as net:
        if not passes_icmp:
            filter_at(net.gateways[0], "ip protocol icmp drop")
        start(net)
        time.sleep(6)
        filter_at(net.gateways[1], NO_BGP)
        time.sleep(2 * net.hold_s)
        states = [each["state"] for each in sessions_to_borders(net)]
        assert "Established" in states, "no session took the other gateway"


@pytest.mark.parametrize("rules", [NO_BGP, "drop"], ids=["no_bgp", "nothing"])
def test_the_status_names_a_gateway_that_all_have_left(world, rules):
    with closing(BehindBorders(world)) as net:
        start(net)
        for reflector in net.reflectors:
            reflector.machine.run(f"ip route replace 100.64.0.0/16 via {net.gateways[0].address}")
        filter_at(net.gateways[1], rules)
        time.sleep(15)
        eventually(lambda: all(each["state"] == "Established" for each in sessions_to_borders(net)))
        status = net.site.perch("status", check=False)
        assert GATEWAYS[1] in status or net.gateways[1].address in status, f"the status names no gateway:\n{status}"
