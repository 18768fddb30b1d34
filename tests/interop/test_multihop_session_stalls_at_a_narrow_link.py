"""A multihop neighbour lies beyond two routers, and the link between those two is a tunnel with a smaller MTU."""

from contextlib import closing

import pytest
from backbone import Backbone
from multihop_bird import LOOPBACK, BehindARouter
from evpn_fabric import station
from hosts import Host
from routers import Bird, Session
from world import eventually

pytestmark = pytest.mark.long

ROUTES = 1000


def send_a_table(world, tunnel_mtu):
    with closing(Backbone(world, Bird)) as net:
        site, acme = net.site, net.add_customer("acme")
        first, second, machine = Host(net, acme, 1), station(world, "second"), world.machine("peer")
        ours = first.ours["ipv4"]
        first.run(f"""echo 1 > /proc/sys/net/ipv4/ip_forward
            ip link add tunnel mtu {tunnel_mtu} up type veth peer tunnel mtu {tunnel_mtu} netns second
            ip address add 10.9.1.1/30 dev tunnel; ip route add {LOOPBACK} via 10.9.1.2""")
        second.run(f"""echo 1 > /proc/sys/net/ipv4/ip_forward
            ip link add lan up type veth peer lan netns peer
            ip link set tunnel up; ip address add 10.9.1.2/30 dev tunnel; ip address add 10.9.2.1/30 dev lan
            ip route add default via 10.9.1.1; ip route add {LOOPBACK} via 10.9.2.2""")
        machine.run(f"""ethtool -K lan tx off; ip link set lan up; ip address add 10.9.2.2/30 dev lan
            ip address add {LOOPBACK}/32 dev lo; ip route add default via 10.9.2.1""")
        acme.config["static_routes"] = [{"prefix": f"{LOOPBACK}/32", "via": [first.address["ipv4"]]},
                                        *({"prefix": f"172.{16 + n // 256}.{n % 256}.0/24"} for n in range(ROUTES))]
        acme.config["neighbours"] = [{"address": LOOPBACK, "asn": 65001, "multihop": 3, "hold_s": 9,
                                      "import_policy": "all", "export_policy": "all"}]
        net.start()
        peer = BehindARouter(machine)
        peer.serve(65001, [Session(ours, 64500, ("ipv4",))], {})
        try:
            eventually(lambda: len(peer.prefixes()) >= ROUTES, within_s=45)
        finally:
            print("routes at the neighbour:", len(peer.prefixes()), "| ICMP unreachables sent:",
                  first.icmp_count("ipv4", "OutDestUnreachs"))
            print(site.perch("show peers acme"), site.peers("acme")[LOOPBACK].get("last_reset"))


def test_the_neighbour_gets_the_table_across_a_link_of_1476_bytes(world):
    send_a_table(world, 1476)


def test_control_the_neighbour_gets_the_table_across_a_link_of_1500_bytes(world):
    send_a_table(world, 1500)
