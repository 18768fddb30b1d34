"""What the gate does with a change of config, and with a new station, while the customer has no host or is
recovering."""

import json
import time
from contextlib import closing

import pytest
from border_network import FLOWS, Flows, Network, Sink
from recoveries import add_absent_neighbour, add_router, wait_until_protected
from world import eventually

pytestmark = pytest.mark.long


class Offices:
    """West sends to east, which has 10.1.0.0/16 by BGP and 10.9.0.0/16 by a static route. 10.1.5.0/24 is discarded."""

    def __init__(self, net):
        self.net, self.site = net, net.site
        west = net.add("acme", "10.2.0.0/16")
        self.east, self.config = add_router(net, west, "10.1.0.0/16"), west.config
        add_absent_neighbour(west)
        self.config["static_routes"] = [{"prefix": "10.9.0.0/16", "via": [self.east.theirs["ipv4"]]},
                                        {"prefix": "10.1.5.0/24"}]
        self.flows, self.sink = Flows(west.router.machine, "10.2.0.1"), Sink(self.east.router.machine, "10.1.0.0/16",
                                                                             "10.9.0.0/16")
        self.west = west
        net.apply()
        eventually(lambda: [self.arrivals(each) for each in ("10.1.0", "10.9.0", "10.1.5")] == [FLOWS, FLOWS, 0])
        eventually(lambda: self.answers(self.east.theirs["ipv4"]))
        wait_until_protected(self.site)
        time.sleep(2)

    def arrivals(self, network):
        return self.flows.arrivals(network, self.sink, wait_s=0.5)[0]

    def answers(self, address):
        return " 0 received" not in self.west.router.machine.run(f"ping -c 3 -i 0.05 -W 1 {address}", check=False)

    def remove_static_route(self, prefix):
        self.config["static_routes"] = [each for each in self.config["static_routes"] if each["prefix"] != prefix]
        self.site.perch("apply -f -", stdin=json.dumps(self.net.document("ams")))

    def reaches_a_new_station(self):
        station = self.east.theirs["ipv4"] + "2"
        self.east.router.machine.run(f"ip address add {station}/24 dev vx{self.east.vni}")
        return any(self.answers(station) for _ in range(5))


@pytest.fixture
def offices(world):
    with closing(Network(world)) as net:
        yield Offices(net)


def test_a_removed_static_route_stops_forwarding_with_no_host(offices):
    offices.site.kill(*offices.site.names("host"))
    offices.remove_static_route("10.9.0.0/16")
    time.sleep(15)
    assert [offices.arrivals("10.9.0"), offices.arrivals("10.1.0")] == [0, FLOWS]


def test_a_removed_discard_route_stops_discarding_once_a_replacement_runs(offices):
    offices.site.kill(*offices.site.names("host"))
    offices.remove_static_route("10.1.5.0/24")
    for host in offices.site.names("host"):
        offices.site.start(host)
    time.sleep(20)
    assert offices.arrivals("10.1.5") == FLOWS


def test_a_new_station_is_reached_with_no_host(offices):
    offices.site.kill(*offices.site.names("host"))
    time.sleep(2)
    assert offices.answers(offices.east.theirs["ipv4"])
    assert offices.reaches_a_new_station()


def test_control_all_that_works_with_hosts(offices):
    offices.remove_static_route("10.9.0.0/16")
    offices.remove_static_route("10.1.5.0/24")
    time.sleep(3)
    assert [offices.arrivals(each) for each in ("10.9.0", "10.1.0", "10.1.5")] == [0, FLOWS, FLOWS]
    assert offices.reaches_a_new_station()
