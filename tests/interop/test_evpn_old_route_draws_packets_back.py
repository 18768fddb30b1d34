"""Two routers share an address, as with keepalived, and each is on its own leaf of an EVPN fabric with two spines. The
active one's leaf dies, and the other takes the address over. Packets must stay with it while the spines, one after
the other, give up the dead leaf's routes."""

import re
import signal
import time

import pytest
from evpn_fabric import Fabric, Leaf, Spine, station
from test_evpn import reach
from test_redundant_routers import announce
from world import UNDERLAY, eventually

pytestmark = pytest.mark.long

VNI, SHARED, EDGE = 3000, "10.7.0.80", "10.7.0.1"
DEVICE = f"eth{VNI}"
HOLD_S = 6, 12  # so that the spines surely do not time out together


def config(router, neighbours, family):
    lines = ["router bgp 65000", f"bgp router-id {router.address}", "no bgp default ipv4-unicast",
             "neighbor all peer-group", "neighbor all remote-as internal", "neighbor all timers connect 1", *neighbours,
             "address-family l2vpn evpn", "neighbor all activate", *family]
    return "\n ".join(lines) + "\n"


def add_router(world, name, leaf, number):
    router = station(world, name)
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


def second_outage_s(world, spines_are_peers):
    """The longest silence once the second router has begun to answer."""
    fabric = Fabric(world)
    spines, left, right = [Spine(world, f"spine{n}") for n in (1, 2)], Leaf(world, "left"), Leaf(world, "right")
    client = fabric.add_host("acme", 1)
    add_router(world, "witness", fabric.leaf, 9)  # so that a third leaf shows what the fabric believes
    active, standby = add_router(world, "active", left, 2), add_router(world, "standby", right, 3)
    fabric.customer("acme")["circuits"].append(
        {"name": "pair", "vni": VNI, "switches": [left.address, right.address], "addresses": [f"{EDGE}/24"]})
    for spine, other, hold in zip(spines, reversed(spines), HOLD_S):
        neighbours = [f"bgp listen range {UNDERLAY} peer-group all", f"neighbor all timers {hold // 3} {hold}"]
        family = ["neighbor all route-reflector-client"]
        if spines_are_peers:
            neighbours += [f"neighbor {other.address} remote-as internal", f"neighbor {other.address} timers connect 1"]
            family += [f"neighbor {other.address} activate"]
        spine.start(config(spine, neighbours, family))
    for leaf in (fabric.leaf, left, right):
        leaf.start(config(leaf, [f"neighbor {spine.address} peer-group all" for spine in spines],
                          ["advertise-all-vni"]))
    fabric.evpn = {"asn": 65000, "peers": [{"address": spine.address, "asn": 65000} for spine in spines]}
    fabric.apply()
    fabric.wait_until_protected()
    take_over(active, left)
    reach(client, SHARED, "10.7.0.3")
    eventually(lambda: "extern_learn" in right.run(f"ip neighbour show {SHARED} nud all"))
    time.sleep(8)  # until the I/O nodes have been told of the standby's leaf

    with left.machine.cut_off():
        mac = take_over(standby, right)
        reach(client, SHARED, within_s=3)
        ping = client.start("ping", f"ping -n -D -i 0.05 -w 120 {SHARED}")
        for second in range(45):
            if second in (0, 15):
                print(*(line for line in fabric.site.perch("show neighbours acme").splitlines() if SHARED in line))
            assert mac in fabric.leaf.run(f"ip neighbour show {SHARED} nud all"), "the fabric itself has gone back"
            time.sleep(1)
        ping.signal(signal.SIGINT)
    times = [float(stamp)
             for stamp in re.findall(r"^\[([\d.]+)\] \d+ bytes from", ping.log.read_text(), re.M)] + [time.time()]
    gap, start = max((later - earlier, earlier - times[0]) for earlier, later in zip(times, times[1:]))
    print(f"longest silence: {gap:.2f} s, from {start:.1f} s after the takeover")
    return gap


def test_packets_stay_with_the_router_that_took_over(world):
    assert second_outage_s(world, spines_are_peers=True) < 2


def test_control_no_spine_sends_the_old_route_again(world):
    assert second_outage_s(world, spines_are_peers=False) < 2
