"""A MAC that moves to a circuit's other switch is followed at once, for all its addresses (RFC 7348, 4.1)."""

import socket
from contextlib import closing

from backbone import Backbone
from hosts import Host
from routers import Bird
from world import eventually

VNI, DEVICE = 3000, "vx3000"
MAC = bytes.fromhex("00005e000101")
EDGE_MAC = "02:00:00:00:07:01"
INTERFACE, NAT, INTERFACE6 = "10.7.0.2", "10.7.0.80", "fd07::2"
ARP_FORMAT, OWN = bytes.fromhex("0001 0800 06 04"), socket.inet_aton(INTERFACE)
GRATUITOUS_ARP = 0x0806, ARP_FORMAT + b"\0\1" + MAC + OWN + bytes(6) + OWN
RARP = 0x8035, ARP_FORMAT + b"\0\3" + MAC + bytes(4) + MAC + bytes(4)
STANDBY = "table ip standby { chain out { type filter hook output priority 0; udp dport 4789 drop; }; }"


def add_standby_unit(world, name, io_addresses):
    """It knows the edge's MAC, as one of a firewall pair does, so it has no reason to speak first."""
    unit = world.machine(name)
    unit.run("nft -f -", stdin=STANDBY)
    unit.run("sysctl -qw net.ipv6.conf.default.router_solicitations=0")
    unit.attach(VNI, [f"{INTERFACE}/24", f"{NAT}/24", f"{INTERFACE6}/64"], io_addresses)
    unit.run(f"ip link set {DEVICE} address {MAC.hex(':')}")
    for gateway in ("10.7.0.1", "fd07::1"):
        unit.run(f"ip route add default via {gateway}; ip neighbour replace {gateway} lladdr {EDGE_MAC} dev {DEVICE}")
    return unit


def test_packets_follow_a_shared_mac_to_the_unit_that_announces_it(world):
    with closing(Backbone(world, Bird)) as backbone:
        acme = backbone.add_customer("acme")
        acme.config["identity"]["mac"] = EDGE_MAC
        client = Host(backbone, acme, 1)
        active, standby = (add_standby_unit(world, name, backbone.site.io_addresses) for name in ("first", "second"))
        acme.config["circuits"].append({"name": "pair", "vni": VNI, "switches": [active.address, standby.address],
                                        "addresses": ["10.7.0.1/24", "fd07::1/64"]})
        active.run("nft delete table ip standby")
        backbone.start()

        def all_answer():
            return all(client.reaches(address, "-W 0.5") for address in (INTERFACE, NAT, INTERFACE6))

        eventually(all_answer)
        for ether_type, payload in (GRATUITOUS_ARP, RARP):
            backbone.site.move("acme")
            active.run("nft -f -", stdin=STANDBY)
            standby.run("nft delete table ip standby")
            active, standby = standby, active
            with active.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as ethernet:
                for _ in range(5):
                    ethernet.sendto(payload.ljust(46, b"\0"), (DEVICE, ether_type, 0, 0, b"\xff" * 6))
            eventually(all_answer, within_s=8)
