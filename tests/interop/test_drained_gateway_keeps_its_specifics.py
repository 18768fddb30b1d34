"""A gateway is drained. It has a more specific route that the other gateway lacks."""

import time
from contextlib import closing

from border_network import FLOWS, INTERNET, Flows, Network, Sink
from world import eventually

PUBLIC = "203.0.113.0/24"


def arrivals_at_drained_and_other(world, *own_routes):
    with closing(Network(world)) as net:
        net.borders["ams"]["internet_targets"] = INTERNET
        north = net.add("north", "0.0.0.0/0", "8.0.0.0/9", "8.8.8.0/24", internet="gateway", asn=3356)
        south = net.add("south", "0.0.0.0/0", "8.0.0.0/9", internet="gateway", asn=3356)
        office = net.add("acme", PUBLIC, *own_routes, internet="full", public_prefixes=[PUBLIC])
        flows = Flows(office.router.machine, "203.0.113.1")
        sinks = [Sink(each.router.machine, "8.8.8.0/24") for each in (north, south)]
        net.apply()
        net.wait_until_healthy()
        eventually(lambda: flows.arrivals("8.8.8", *sinks) == [FLOWS, 0])
        north.router.retract("0.0.0.0/0")
        time.sleep(5)
        return flows.arrivals("8.8.8", *sinks, wait_s=2)


def test_a_customer_with_a_default_route_of_its_own_leaves_it(world):
    assert arrivals_at_drained_and_other(world, "0.0.0.0/0") == [0, FLOWS]


def test_control_any_other_customer_does(world):
    assert arrivals_at_drained_and_other(world) == [0, FLOWS]
