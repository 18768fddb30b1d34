"""The reflector has no RT constraint, and its other VPNs' routes would fill a border by more than a quarter."""

import json
from collections.abc import Iterator
from contextlib import closing, contextmanager

import pytest
from scripted_router import VPNV4, vpn_update
from scripted_site import Network, seconds_until, vpn
from test_border_outgrows_its_host import far_route
from world import eventually

pytestmark = pytest.mark.long

PE, OFFICE = "100.64.0.9", "10.9.0.0/24"


@contextmanager
def with_a_first_customer(world, memory_mb) -> Iterator[Network]:
    with closing(Network(world, [VPNV4])) as net:
        net.borders["memory_mb"] = memory_mb
        net.reflect("others", b"".join(map(far_route, range(4000))))
        for number in 3, 2, 1:
            net.reflect(number, vpn_update([OFFICE], number, [number], PE))
        first = net.add("first", vpn=vpn(1))
        net.start()
        eventually(lambda: OFFICE in first.router.prefixes())
        yield net


def add_two_more(net):
    for number, name in (2, "second"), (3, "third"):
        router = net.add(name, vpn=vpn(number)).router
        net.start()
        waited = seconds_until(lambda: OFFICE in router.prefixes(), 90)
        assert OFFICE in router.prefixes()
        assert waited < 10, f"{name} waited for its VPN's route for {waited:.0f} s"


def do_not_wait(net):
    net.site.apply = lambda document: net.site.perch("apply --unchecked -f -", stdin=json.dumps(document))


@pytest.mark.known_bug("KN21", "waited for its VPN's route")
@pytest.mark.parametrize("memory_mb", [16, 1024], ids=["discarded", "control"])
def test_each_new_customer_has_its_vpns_routes_at_once(world, memory_mb):
    with with_a_first_customer(world, memory_mb) as net:
        do_not_wait(net)
        add_two_more(net)


def test_each_has_them_once_it_is_said_to_be_in_effect(world):
    with with_a_first_customer(world, 16) as net:
        add_two_more(net)


def test_only_the_customer_that_lacks_routes_is_waited_for(world):
    with with_a_first_customer(world, 16) as net:
        def apply(name, number, timeout_s):
            document = json.dumps({"customers": [{"name": name, "vpn": vpn(number)}]})
            return net.site.perch(f"apply --wait --timeout {timeout_s}s -f - 2>&1", stdin=document, check=False)

        assert "has discarded routes of its VPN" in apply("second", 2, 10)
        assert apply("without-offices", 4, 15).endswith("\nin effect\n")
