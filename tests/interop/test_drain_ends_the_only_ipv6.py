"""The only gateway that has IPv6 is drained. The other has IPv4 alone."""

import time
from contextlib import closing

from border_network import INTERNET, Network
from world import eventually

PUBLIC, FAR = ["203.0.113.0/24", "2001:db8:1::/48"], "2001:4860::/32"


def reaches_ipv6_after_the_drain(world, *own_routes):
    with closing(Network(world)) as net:
        net.borders["ams"]["internet_targets"] = INTERNET
        north = net.add("north", "0.0.0.0/0", "::/0", FAR, internet="gateway", asn=3356)
        net.add("south", "0.0.0.0/0", internet="gateway", asn=3356)
        office = net.add("acme", *PUBLIC, *own_routes, internet="full", public_prefixes=PUBLIC)
        north.router.machine.run("ip address add 2001:4860::1/128 dev lo")
        office.router.machine.run("ip address add 2001:db8:1::1/128 dev lo")

        def answers():
            ping = "ping -c 3 -i 0.1 -W 1 -I 2001:db8:1::1 2001:4860::1"
            return "bytes from 2001:4860::1" in office.router.machine.run(ping, check=False)

        net.apply()
        net.wait_until_healthy()
        eventually(answers)
        north.router.retract("0.0.0.0/0")
        north.router.retract("::/0")
        time.sleep(4)
        print(net.site.perch(f"show routes acme {FAR}", check=False), office.router.prefixes(), net.problems())
        return answers() and FAR in office.router.prefixes()


def test_a_customer_with_an_ipv4_default_route_of_its_own_keeps_ipv6(world):
    assert reaches_ipv6_after_the_drain(world, "0.0.0.0/0")


def test_control_any_other_customer_does(world):
    assert reaches_ipv6_after_the_drain(world)
