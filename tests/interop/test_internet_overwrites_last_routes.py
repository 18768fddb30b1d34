"""A customer with Internet access loses both hosts. The router that announces its own routes is back after 15 s."""

from contextlib import closing

import pytest
from border_network import FLOWS, INTERNET, Flows, Network, Sink
from recoveries import add_router, own_hosts, restart
from world import eventually

pytestmark = pytest.mark.alone

# What the customer has bought, its own route, and a network that this route leads to.
ROUTES = [("default", "0.0.0.0/0", "10.7.0"), ("full", "25.0.0.0/8", "25.1.0")]


def arrivals_at_the_office_and_the_upstream(world, internet, own_route, network):
    with closing(Network(world, hosts=4)) as net:
        net.borders["ams"]["internet_targets"] = INTERNET
        upstream = net.add("upstream", "0.0.0.0/0", "25.1.0.0/16", internet="gateway")
        lan = net.add("acme", "203.0.113.0/24",
                      **{"internet": internet, "public_prefixes": ["203.0.113.0/24"]} if internet else {})
        office = add_router(net, lan, own_route)
        flows = Flows(lan.router.machine, "203.0.113.1")
        sinks = [Sink(link.router.machine, f"{network}.0/24") for link in (office, upstream)]
        net.apply()
        net.wait_until_healthy()
        hosts = own_hosts(net.site, "acme")
        eventually(lambda: flows.arrivals(network, *sinks) == [FLOWS, 0])

        office.router.is_away = True
        restart(net.site, hosts)
        seen = [flows.arrivals(network, *sinks, wait_s=1) for _ in range(15)]
        office.router.is_away = False
        net.wait_until_healthy()
        eventually(lambda: flows.arrivals(network, *sinks) == [FLOWS, 0])
        return [sum(each) for each in zip(*seen)]


@pytest.mark.parametrize("internet, own_route, network", ROUTES, ids=["default", "full"])
def test_its_packets_stay_in_its_vpn(world, internet, own_route, network):
    assert arrivals_at_the_office_and_the_upstream(world, internet, own_route, network) == [15 * FLOWS, 0]


def test_control_they_do_without_internet_access(world):
    assert arrivals_at_the_office_and_the_upstream(world, None, "0.0.0.0/0", "10.7.0") == [15 * FLOWS, 0]
