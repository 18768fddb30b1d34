"""A leaf that has the VNI, but is not among the circuit's switches, sees one frame from the sandbox's MAC address."""

import socket
import time

import pytest
from evpn_fabric import Fabric, Leaf, Spine, station
from test_evpn import internal_config, reach
from world import UNDERLAY, eventually

pytestmark = pytest.mark.long


def dark_s(host, most_s):
    start = time.monotonic()
    while time.monotonic() < start + most_s:
        if " 1 received" in host.run("ping -n -c 1 -W 1 10.1.2.2", check=False):
            break
        time.sleep(0.1)
    return round(time.monotonic() - start, 1)


def two_leaves(world, is_listed=True):
    """Returns the fabric, a host, and a function that shows the other leaf one frame from the sandbox's MAC."""
    fabric = Fabric(world)
    spine, other, second = Spine(world, "spine"), Leaf(world, "other"), station(world, "second")
    host, _ = fabric.add_host("acme", 1), fabric.add_host("acme", 2)
    if is_listed:
        fabric.customers["acme"]["circuits"][0]["switches"].append(other.address)
    other.plug(second, 1001, [])
    spine.start(
        internal_config(spine, f"bgp listen range {UNDERLAY} peer-group all", "neighbor all route-reflector-client"))
    for each in fabric.leaf, other:
        each.start(internal_config(each, f"neighbor {spine.address} peer-group all", "advertise-all-vni"))
    fabric.evpn = {"asn": 65000, "peers": [{"address": spine.address, "asn": 65000}]}
    fabric.apply()
    reach(host, "10.1.2.2")
    fabric.wait_until_protected()

    def loop_once():
        frame = b"\xff" * 6 + bytes.fromhex(fabric.mac_of("acme").replace(":", "")) + b"\x88\xb5" + bytes(46)
        with second.socket(socket.AF_PACKET, socket.SOCK_RAW) as wire:
            wire.sendto(frame, ("eth1001", 0))
        eventually(lambda: "evpn_mac_conflict" in fabric.problems(), within_s=10)
        time.sleep(1)

    return fabric, host, loop_once


@pytest.mark.parametrize("is_listed", [False, True], ids=["unlisted", "control"])
def test_the_gate_takes_its_address_back(world, is_listed):
    fabric, host, loop_once = two_leaves(world, is_listed)
    loop_once()
    assert dark_s(host, 75) < 20, fabric.problems()
