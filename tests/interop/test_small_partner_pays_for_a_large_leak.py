"""A service with `limits.routes: 1000` has two partners. The florist leaks 2,700 routes, nine times the bank's."""

import time
from contextlib import closing

import pytest
from scripted_router import plain_update
from scripted_site import Network
from world import eventually

pytestmark = pytest.mark.long

SERVICE = {"import_targets": ["64500:11"], "export_targets": ["64500:10"]}
PARTNER = {"import_targets": ["64500:10"], "export_targets": ["64500:11"]}


def prefixes(first_byte, count):
    return [f"{first_byte}.{n // 256}.{n % 256}.0/24" for n in range(count)]


def routes_that_the_bank_loses(world, banks_routes):
    with closing(Network(world)) as net:
        wanted = set(prefixes(20, banks_routes))
        service = net.add("service", "172.31.0.0/24", limits={"routes": 1000}, vpn=SERVICE)
        florist = net.add("florist", "172.30.0.0/24", vpn=PARTNER)
        net.add("bank", *wanted, vpn=PARTNER)
        net.start()
        eventually(lambda: service.router.prefixes() >= wanted)
        eventually(lambda: all(each["established"] == 3 for each in net.site.json("get customers")["customers"]))
        time.sleep(2)

        florist.router.offer("leak", b"".join(
            plain_update(prefixes(30 + n, 450), [florist.neighbour["asn"], 100 + n], florist.theirs) for n in range(6)))
        time.sleep(8)
        print(net.site.perch("status", check=False), net.site.perch("show peers service"))
        return len(wanted - service.router.prefixes())


def test_a_much_larger_leak_does_not_cost_the_bank_its_routes(world):
    assert routes_that_the_bank_loses(world, banks_routes=300) == 0


def test_control_with_a_smaller_bank(world):
    assert routes_that_the_bank_loses(world, banks_routes=100) == 0
