"""A gate has once taken its MAC address back from a leaf. It loses power while its standby runs the last release."""

import os
import socket
import time

import pytest
from evpn_fabric import Fabric, Leaf, Spine, station
from test_evpn import internal_config, reach, wait_for_leaf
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


@pytest.mark.parametrize("loops, is_old", [(True, True), (False, True), (True, False)],
                         ids=["old_standby", "control_no_conflict", "control_new_standby"])
def test_the_standby_takes_over(world, loops, is_old):
    old = os.environ.get("PERCH_UPGRADE_FROM", "")
    if not os.path.exists(old):
        pytest.skip("needs the last release's programs")
    fabric, host, loop_once = two_leaves(world)
    site = fabric.site
    if loops:
        loop_once()
        assert dark_s(host, 30) < 20
    gate, standby = wait_for_leaf(fabric, "acme", 1001), site.customer("acme")["standby"]
    site.kill(standby)
    site.perchd = old if is_old else site.perchd
    site.start(standby)
    time.sleep(5)
    fabric.wait_until_protected()
    assert site.customer("acme")["gate"] == gate
    site.machines[gate].run("ip link set uplink down")
    site.kill(gate)
    dark = dark_s(host, 25)
    print(dark, site.perch("trace acme 10.1.1.2 10.1.2.2", check=False), fabric.problems(), site.addresses,
          fabric.leaf.vteps_of(1001, fabric.mac_of("acme")),
          fabric.leaf.ask(f"show bgp l2vpn evpn route vni 1001 mac {fabric.mac_of('acme')}"))
    assert dark < 3
