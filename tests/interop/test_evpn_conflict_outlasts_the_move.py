"""A customer bridges two leaves for 2 s. The operator then does what docs/evpn.md says: mends that, and moves the
gate."""

import re
import time

import pytest
from evpn_fabric import Fabric, Leaf, Spine, station
from test_evpn import internal_config, reach
from world import UNDERLAY, eventually

pytestmark = pytest.mark.long


def loop_mend_and_move(world, loops):
    fabric = Fabric(world)
    site, leaf, spine, other_leaf = fabric.site, fabric.leaf, Spine(world, "spine"), Leaf(world, "other")
    host, far_host = fabric.add_host("acme", 1), fabric.add_host("acme", 2)
    fabric.customers["acme"]["circuits"][0]["switches"].append(other_leaf.address)
    second_host = station(world, "second")
    other_leaf.plug(second_host, 1001, ["10.1.1.3/24"])
    second_host.run("ip route add default via 10.1.1.1")

    # The customer's own switch has a cable to each leaf. The second is not plugged in yet.
    lan = station(world, "lan")
    lan.run("echo 1 > /proc/sys/net/ipv6/conf/default/disable_ipv6; ip link add lan up type bridge mcast_snooping 0")
    for each, cable in ((leaf, "first"), (other_leaf, "second")):
        each.run(f"ip link add cable up master br1001 type veth peer {cable} netns lan")
        lan.run(f"ip link set {cable} up; tc qdisc add dev {cable} root tbf rate 16kbit burst 2k latency 100ms"
                )  # as storm control
    lan.run("ip link set first master lan")

    spine.start(
        internal_config(spine, f"bgp listen range {UNDERLAY} peer-group all", "neighbor all route-reflector-client"))
    for each in leaf, other_leaf:
        each.start(internal_config(each, f"neighbor {spine.address} peer-group all", "advertise-all-vni"))
    fabric.evpn = {"asn": 65000, "peers": [{"address": spine.address, "asn": 65000}]}
    fabric.apply()
    for each in host, second_host:
        reach(each, "10.1.2.2")
    fabric.wait_until_protected()
    mac = fabric.mac_of("acme")

    def describe(occasion):
        sequences = re.findall(r"MM:(\d+)", spine.ask(f"show bgp l2vpn evpn route rd all mac {mac}"))
        print(occasion, "| sequences:", sorted(set(map(int, sequences))), "| problems:", fabric.problems(), "|",
              site.json("trace acme 10.1.1.2 10.1.2.2")["steps"][0]["detail"], "| the leaves send to",
              [each.vteps_of(1001, mac) or "a port" for each in (leaf, other_leaf)])

    describe("at first")
    if loops:
        lan.run("ip link set second master lan")
    far_host.run("ping -n -c 2 -W 1 10.1.1.99", check=False)  # the sandbox asks for it by broadcast
    lan.run("ip link set second nomaster")
    if loops:
        eventually(lambda: "evpn_mac_conflict" in fabric.problems(), within_s=10)
    time.sleep(20)
    describe("mended")
    site.move("acme", "gate")
    time.sleep(20)
    describe("20 s after the move")
    dark = [
        each.folder.name for each in (host, second_host)
        if " 0 received" in each.run("ping -n -c 3 -W 1 10.1.2.2", check=False)]
    print(site.perch("status", check=False))
    assert not dark, f"{dark} reach nobody; the status has these problems: {list(fabric.problems())}"


def test_the_customer_is_back_after_the_move(world):
    loop_mend_and_move(world, loops=True)


def test_control_the_move_works_without_the_loop(world):
    loop_mend_and_move(world, loops=False)
