"""Two routers share an address, and each is on its own leaf of an EVPN fabric. The standby has been silent. When it
takes over, its leaf announces a route with that address, which must count as gratuitous ARP (docs/evpn.md)."""

import time

import pytest
from evpn_fabric import Fabric, Leaf, Spine, station
from test_evpn import internal_config, reach
from test_redundant_routers import announce, longest_gap_s
from world import UNDERLAY, eventually

pytestmark = pytest.mark.long

VNI, SHARED, EDGE = 3000, "10.7.0.80", "10.7.0.1"
DEVICE = f"eth{VNI}"


def add_router(world, name, leaf, number):
    router = station(world, name)
    router.run("sysctl -qw net.ipv6.conf.default.disable_ipv6=1")
    leaf.plug(router, VNI, [f"10.7.0.{number}/24"])
    router.run(f"ip route add default via {EDGE}")
    return router


def take_over(router, leaf):
    """The leaf notes the gratuitous ARP, as a switch that snoops ARP does, and so announces the address."""
    router.run(f"ip address add {SHARED}/32 dev {DEVICE}")
    announce(router, DEVICE, SHARED)
    mac = router.run(f"ip -br link show {DEVICE}").split()[2]
    leaf.run(f"ip neighbour replace {SHARED} lladdr {mac} dev br{VNI} nud reachable")
    return mac


def outage_s(world, standby_has_spoken):
    fabric = Fabric(world)
    spine, left, right = Spine(world, "spine"), Leaf(world, "left"), Leaf(world, "right")
    client = fabric.add_host("acme", 1)
    add_router(world, "witness", fabric.leaf, 9)  # so that a third leaf shows what the fabric believes
    active, standby = add_router(world, "active", left, 2), add_router(world, "standby", right, 3)
    fabric.customer("acme")["circuits"].append(
        {"name": "pair", "vni": VNI, "switches": [left.address, right.address], "addresses": [f"{EDGE}/24"]})
    spine.start(
        internal_config(spine, f"bgp listen range {UNDERLAY} peer-group all", "neighbor all route-reflector-client"))
    for leaf in (fabric.leaf, left, right):
        leaf.start(internal_config(leaf, f"neighbor {spine.address} peer-group all", "advertise-all-vni"))
    fabric.evpn = {"asn": 65000, "peers": [{"address": spine.address, "asn": 65000}]}
    fabric.apply()
    fabric.wait_until_protected()
    take_over(active, left)
    reach(client, SHARED, *["10.7.0.3"] * standby_has_spoken)
    eventually(lambda: "extern_learn" in right.run(f"ip neighbour show {SHARED} nud all"))
    time.sleep(8)

    def fail_over():
        active.run(f"ip address delete {SHARED}/32 dev {DEVICE}")
        mac = take_over(standby, right)
        eventually(lambda: mac in fabric.leaf.run(f"ip neighbour show {SHARED} nud all"), within_s=3)

    gap = longest_gap_s(client, SHARED, fail_over, 35)
    print(f"longest silence: {gap:.2f} s")
    return gap


def test_packets_follow_the_route_of_a_leaf_that_had_been_quiet(world):
    assert outage_s(world, standby_has_spoken=False) < 3


def test_control_the_standby_has_answered_a_ping_before(world):
    assert outage_s(world, standby_has_spoken=True) < 3
