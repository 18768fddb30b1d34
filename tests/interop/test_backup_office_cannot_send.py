"""Two offices of one VPN both have Internet access and one public prefix. The second announces it as a backup."""

import time
from contextlib import closing

from border_network import FLOWS, INTERNET, Flows, Network, Sink, vpn
from world import eventually

PUBLIC = "203.0.113.0/24"


def arrivals_from_the_second_office(world, prepends):
    with closing(Network(world)) as net:
        net.borders["ams"]["internet_targets"] = INTERNET
        upstream = net.add("north", "0.0.0.0/0", internet="gateway", asn=3356)
        first, second = (net.add(name, tenant="bank", vpn=vpn(1), internet="default", public_prefixes=[PUBLIC])
                         for name in ("first", "second"))
        flows, at_upstream = Flows(second.router.machine, "203.0.113.1"), Sink(upstream.router.machine, "8.8.8.0/24")
        first.announce(PUBLIC)
        net.apply()
        net.wait_until_healthy()
        eventually(lambda: second.router.prefixes() == {PUBLIC, "0.0.0.0/0"})
        second.announce(PUBLIC, [second.neighbour["asn"]] * prepends)
        time.sleep(3)
        arrived = flows.arrivals("8.8.8", at_upstream, wait_s=2)[0]
        print(net.site.json("show circuits north")["drops"], net.problems())
        return arrived


def test_the_backup_office_can_send_from_its_public_prefix(world):
    assert arrivals_from_the_second_office(world, prepends=2) == FLOWS


def test_control_it_can_if_its_route_is_as_good_as_the_first_ones(world):
    assert arrivals_from_the_second_office(world, prepends=0) == FLOWS
