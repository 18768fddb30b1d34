"""A customer has a default route of its own, and an MTU of 1400. Long packets come through a drained gateway."""

import time
from contextlib import closing

from border_network import INTERNET, Network

PUBLIC = "203.0.113.0/24"


def the_internet_is_told(world, is_drained):
    with closing(Network(world)) as net:
        net.borders["ams"]["internet_targets"] = INTERNET
        north, south = (net.add(name, "0.0.0.0/0", internet="gateway", asn=3356) for name in ("north", "south"))
        office = net.add("acme", PUBLIC, "0.0.0.0/0", internet="default", public_prefixes=[PUBLIC])
        office.config["circuits"][0]["mtu"] = 1400
        for each in north, south:
            each.router.machine.run("ip address add 8.8.8.8/32 dev lo")
        net.apply()
        net.wait_until_healthy()
        if is_drained:
            north.router.retract("0.0.0.0/0")
        time.sleep(3)
        north.router.machine.run("ping -c 3 -i 0.2 -W 1 -M do -s 1450 -I 8.8.8.8 203.0.113.1", check=False)
        told = [int(each.router.machine.run("nstat -asz IcmpInDestUnreachs").split()[2]) for each in (north, south)]
        print(told, net.site.json("show circuits acme")["drops"])
        return any(told)


def test_the_internet_is_told_that_they_are_too_big(world):
    assert the_internet_is_told(world, is_drained=True)


def test_control_the_gateway_is_in_service(world):
    assert the_internet_is_told(world, is_drained=False)
