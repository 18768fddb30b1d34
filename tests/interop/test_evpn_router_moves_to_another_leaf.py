"""A pair of routers shares a MAC and an address, as a firewall cluster does, and each is on its own leaf of an
EVPN fabric. The leaves are plain bridges that suppress ARP.
When the standby takes over, packets must follow it at once."""

import re
import signal
import socket
import time
from contextlib import closing

import pytest
from backbone import Backbone
from evpn_fabric import Fabric, Leaf, Spine, station
from hosts import Host
from routers import Bird
from test_evpn import internal_config, reach
from world import UNDERLAY, eventually

pytestmark = pytest.mark.long

VNI, MAC, ADDRESS, EDGE = 3000, "00:00:5e:00:01:01", "10.7.0.2", "10.7.0.1"
NEIGHBOUR, NEIGHBOUR_MAC = "10.7.0.9", "02:bb:00:00:00:09"
DEVICE = f"eth{VNI}"
LONGEST_GAP_S = 3


def announce(unit, device):
    """Gratuitous ARP, five times."""
    mac, address = bytes.fromhex(MAC.replace(":", "")), socket.inet_aton(ADDRESS)
    with unit.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as ethernet:
        for _ in range(5):
            ethernet.sendto(bytes.fromhex("0001 0800 06 04 0001") + mac + address + bytes(6) + address,
                            (device, 0x0806, 0, 0, b"\xff" * 6))


def gaps_s(clients, during):
    """For each client, the longest time between two answers to a ping every 50 ms."""
    logs = {name: machine.folder / "gaps.log" for name, machine in clients.items()}

    def times(name):
        return [float(stamp) for stamp in re.findall(r"^\[([\d.]+)\] \d+ bytes from", logs[name].read_text(), re.M)]

    pings = [machine.start("gaps", f"ping -n -D -i 0.05 -w 100 {ADDRESS}") for machine in clients.values()]
    eventually(lambda: all(len(times(name)) > 20 for name in clients))
    time.sleep(7)  # by now Linux has confirmed its neighbours, and has no more ARP to send
    during()
    done = time.time()
    eventually(lambda: all(times(name)[-1] > done + 1 for name in clients), within_s=80)
    for ping in pings:
        ping.signal(signal.SIGINT)
    gaps = {name: round(max(b - a for a, b in zip(times(name), times(name)[1:])), 2) for name in clients}
    print("longest gaps in seconds:", gaps)
    return gaps


def make_unit(world, name, leaf):
    unit = station(world, name)
    unit.run("sysctl -qw net.ipv6.conf.default.disable_ipv6=1")
    leaf.plug(unit, VNI, [])
    unit.run(f"ip link set {DEVICE} address {MAC}")
    return unit


def activate(unit, device):
    """It need not ask for the witness on the other leaf, as that broadcast would show Perch where it is."""
    unit.run(f"""ip address add {ADDRESS}/24 dev {device}
        ip neighbour replace {NEIGHBOUR} lladdr {NEIGHBOUR_MAC} dev {device}
        ip route add default via {EDGE}""")
    announce(unit, device)


def fail_over_in_fabric(world, to_another_leaf):
    fabric = Fabric(world)
    spine, left, right = Spine(world, "spine"), Leaf(world, "left"), Leaf(world, "right")
    client, neighbour = fabric.add_host("acme", 1), station(world, "neighbour")
    fabric.leaf.plug(neighbour, VNI, [f"{NEIGHBOUR}/24"])  # reaches the pair through the fabric alone
    neighbour.run(f"ip link set {DEVICE} address {NEIGHBOUR_MAC}")
    active, standby = make_unit(world, "active", left), make_unit(world, "standby", right)
    fabric.customer("acme")["circuits"].append(
        {"name": "pair", "vni": VNI, "switches": [left.address, right.address, fabric.leaf.address],
         "addresses": [f"{EDGE}/24"]})
    spine.start(
        internal_config(spine, f"bgp listen range {UNDERLAY} peer-group all", "neighbor all route-reflector-client"))
    for leaf in (fabric.leaf, left, right):
        leaf.start(internal_config(leaf, f"neighbor {spine.address} peer-group all", "advertise-all-vni"))
    fabric.evpn = {"asn": 65000, "peers": [{"address": spine.address, "asn": 65000}]}
    fabric.apply()
    fabric.wait_until_protected()
    activate(active, DEVICE)
    reach(client, ADDRESS)

    def fail_over():
        active.run(f"ip address flush dev {DEVICE}")
        activate(standby if to_another_leaf else active, DEVICE)

    return gaps_s({"through Perch": client, "from another leaf": neighbour}, fail_over)


def test_packets_follow_a_router_to_another_leaf(world):
    gaps = fail_over_in_fabric(world, to_another_leaf=True)
    assert gaps["from another leaf"] < LONGEST_GAP_S, "the fabric itself has not followed"
    assert gaps["through Perch"] < LONGEST_GAP_S


def test_control_the_router_returns_on_the_same_leaf(world):
    assert max(fail_over_in_fabric(world, to_another_leaf=False).values()) < LONGEST_GAP_S


def test_control_switches_that_flood_and_learn(world):
    with closing(Backbone(world, Bird)) as backbone:
        acme = backbone.add_customer("acme")
        client, device = Host(backbone, acme, 1), f"vx{VNI}"
        active, standby = units = [world.machine(name) for name in ("active", "standby")]
        for unit in units:
            unit.run("sysctl -qw net.ipv6.conf.default.disable_ipv6=1")
            unit.attach(VNI, [], backbone.site.io_addresses)
            unit.run(f"ip link set {device} address {MAC}")
        acme.config["circuits"].append(
            {"name": "pair", "vni": VNI, "switches": [active.address, standby.address], "addresses": [f"{EDGE}/24"]})
        backbone.start()
        activate(active, device)
        reach(client.machine, ADDRESS)

        def fail_over():
            active.run(f"ip address flush dev {device}")
            activate(standby, device)

        assert gaps_s({"through Perch": client.machine}, fail_over)["through Perch"] < LONGEST_GAP_S
