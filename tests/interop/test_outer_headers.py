"""What the underlay sees of a packet in a tunnel, and what becomes of the congestion marks that it sets."""

import socket
import struct
from contextlib import closing

import pytest
from backbone import Backbone
from hosts import FAMILIES, Host
from routers import Bird
from world import World, eventually

NOT_ECT, ECT_1, ECT_0, CE = range(4)
VOICE, NETWORK_CONTROL = 46 << 2, 48 << 2
ETH_P_IP = 0x0800
INNER_IP_AT = 20 + 8 + 8 + 14  # of a VXLAN packet
SET_CLASS = {"ipv4": (socket.IPPROTO_IP, socket.IP_TOS), "ipv6": (socket.IPPROTO_IPV6, socket.IPV6_TCLASS)}
GET_CLASS = {"ipv4": (socket.IPPROTO_IP, socket.IP_RECVTOS), "ipv6": (socket.IPPROTO_IPV6, socket.IPV6_RECVTCLASS)}


class Vpn:
    """`sender` and `near` are behind one sandbox, and `far` behind another. The first has been moved."""

    def __init__(self, backbone):
        self.backbone = backbone
        acme, branch = (backbone.add_customer(name, advertise_connected=True) for name in ("acme", "branch"))
        self.sender, self.near, self.far = Host(backbone, acme, 1), Host(backbone, acme, 2), Host(backbone, branch, 3)
        self.link = acme.add_router(65001, session={"bfd": True}, bfd={"interval_ms": 1000})
        backbone.start()
        backbone.site.move("acme")
        backbone.site.move("acme", "gate")
        for host in (self.near, self.far):
            for family in FAMILIES:
                eventually(lambda: self.sender.reaches(host.address[family]))


@pytest.fixture(scope="module")
def vpn(tmp_path_factory):
    with closing(World(tmp_path_factory.mktemp("outer"))) as world:
        with closing(Backbone(world, Bird, io_apart=True)) as backbone:
            yield Vpn(backbone)


def tap(machine):
    """The IPv4 packets that the machine gets from the underlay."""
    packets = machine.socket(socket.AF_PACKET, socket.SOCK_DGRAM, 0)
    packets.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
    packets.bind(("uplink", ETH_P_IP))
    packets.settimeout(30)
    return packets


def next_packet(packets, is_wanted):
    for _ in range(20_000):
        if is_wanted(packet := packets.recv(10_000)):
            return packet
    raise AssertionError("no such packet came")


def receive_with_class(udp):
    payload, [(_, _, traffic_class)], _, _ = udp.recvmsg(100, 100)
    return payload, max(traffic_class)  # it is a byte in IPv4, and an int in IPv6


def listen(host, family):
    udp = host.udp(family)
    udp.setsockopt(*GET_CLASS[family], 1)
    return udp


@pytest.mark.parametrize("family", FAMILIES)
def test_flows_have_different_source_ports_and_each_keeps_its_own(vpn, family):
    ports = {}
    with tap(vpn.near.machine) as packets, vpn.sender.udp(family) as out:
        for number, flow in enumerate([*range(5000, 5400)] * 2):
            payload = f"packet {number} of many flows".encode()
            out.sendto(payload, (vpn.near.address[family], flow))
            packet = next_packet(packets, lambda each: each.endswith(payload))
            ports.setdefault(flow, set()).add(struct.unpack_from("!H", packet, 20)[0])
    assert all(len(each) == 1 for each in ports.values())
    used = set.union(*ports.values())
    assert len(used) >= 16 and min(used) >= 49152


@pytest.mark.parametrize("place", ["near", "far"])
def test_no_flow_is_reordered_whatever_its_sizes_marks_and_fragments(vpn, place):
    host = getattr(vpn, place)
    for family in FAMILIES:
        with host.udp(family) as receiver, vpn.sender.udp(family) as one, vpn.sender.udp(family) as other:
            for _ in range(20):
                for number in range(12):
                    for flow, out in enumerate((one, other)):
                        out.setsockopt(*SET_CLASS[family], (0, ECT_0, VOICE, VOICE | CE)[number % 4])
                        out.sendto(bytes([flow, number]).ljust((50, 2000, 900)[number % 3]), receiver.getsockname())
                arrived = [tuple(receiver.recv(2)) for _ in range(24)]
                for flow in (0, 1):
                    assert [number for each, number in arrived if each == flow] == list(range(12))


@pytest.mark.parametrize("family", FAMILIES)
def test_vxlan_has_the_class_and_the_ecn_field_of_its_packet(vpn, family):
    with tap(vpn.near.machine) as packets, listen(vpn.near, family) as receiver, vpn.sender.udp(family) as out:
        for traffic_class in (0, VOICE, VOICE | ECT_0, ECT_1, 10 << 2 | CE):
            payload = f"of class {traffic_class}".encode()
            out.setsockopt(*SET_CLASS[family], traffic_class)
            out.sendto(payload, receiver.getsockname())
            assert next_packet(packets, lambda each: each.endswith(payload))[1] == traffic_class
            assert receive_with_class(receiver) == (payload, traffic_class)


@pytest.mark.parametrize("family", FAMILIES)
@pytest.mark.parametrize("place", ["near", "far"])
def test_a_customer_cannot_put_a_tunnel_in_the_class_of_network_control(vpn, family, place):
    host = getattr(vpn, place)
    beside = host.machine if place == "near" else vpn.backbone.reflector.machine
    with tap(beside) as packets, listen(host, family) as receiver, vpn.sender.udp(family) as out:
        for traffic_class in (NETWORK_CONTROL | ECT_0, 56 << 2 | ECT_0):
            payload = f"of class {traffic_class}".encode()
            out.setsockopt(*SET_CLASS[family], traffic_class)
            out.sendto(payload, receiver.getsockname())
            packet = next_packet(packets, lambda each: each.endswith(payload))
            assert packet[1] == ECT_0 and (place == "near" or packet[INNER_IP_AT + 1] == ECT_0)
            assert receive_with_class(receiver) == (payload, traffic_class)


def assert_marks_pass_inward(vpn, family, host, marker, match):
    """RFC 6040, 4.2, with the machine `marker` setting the outer ECN field of the packets that `match`."""
    expected = {"ce": [CE, CE, CE], "ect1": [NOT_ECT, ECT_1, ECT_1, CE], "ect0": [NOT_ECT, ECT_1, ECT_0, CE]}
    with listen(host, family) as receiver, vpn.sender.udp(family) as out:
        for outer, fields in expected.items():
            marker.run("nft -f -", stdin=f"""table ip mark_ecn {{ chain out {{ type filter hook postrouting priority 0;
                {match} ip length 700-900 ip ecn set {outer}; }}; }}""")
            try:
                for inner in (NOT_ECT, ECT_1, ECT_0, CE):
                    out.setsockopt(*SET_CLASS[family], VOICE | inner)
                    out.sendto(bytes([inner]).ljust(700), receiver.getsockname())
                arrived = [receive_with_class(receiver) for _ in fields]
            finally:
                marker.run("nft delete table ip mark_ecn")
            assert [traffic_class for _, traffic_class in arrived] == [VOICE | field for field in fields], outer
            assert arrived[-1][0][0] == CE


@pytest.mark.parametrize("family", FAMILIES)
def test_a_congestion_mark_on_vxlan_reaches_the_receiver_or_drops_the_packet(vpn, family):
    assert_marks_pass_inward(vpn, family, vpn.near, vpn.sender, "udp dport 4789")


@pytest.mark.parametrize("family", FAMILIES)
@pytest.mark.parametrize("port", [6635, 4789], ids=["in_the_backbone", "on_the_core_circuit"])
def test_a_congestion_mark_around_a_label_reaches_the_receiver_or_drops_the_packet(vpn, family, port):
    assert_marks_pass_inward(vpn, family, vpn.far, vpn.backbone.reflector.machine, f"udp dport {port}")


@pytest.mark.parametrize("family", FAMILIES)
def test_mpls_in_udp_has_the_class_and_the_ecn_field_of_its_packet(vpn, family):
    with tap(vpn.backbone.reflector.machine) as packets, vpn.far.udp(family) as receiver, vpn.sender.udp(family) as out:
        for traffic_class in (0, VOICE, VOICE | ECT_0, ECT_1, 10 << 2 | CE):
            payload = f"of class {traffic_class}".encode()
            out.setsockopt(*SET_CLASS[family], traffic_class)
            out.sendto(payload, receiver.getsockname())
            packet = next_packet(packets, lambda each: each.endswith(payload))
            assert packet[1] == packet[INNER_IP_AT + 1] == traffic_class
            assert packet[INNER_IP_AT + 30] >> 1 & 7 == traffic_class >> 5  # the label's


def test_bgp_bfd_probes_and_heartbeats_are_network_control(vpn):
    def carries(protocol):
        return lambda each: each[INNER_IP_AT - 2:INNER_IP_AT] == b"\x08\x00" and each[INNER_IP_AT + 9] == protocol

    def carries_arp(packet):
        return packet[INNER_IP_AT - 2:INNER_IP_AT] == b"\x08\x06"

    def is_heartbeat(packet):
        return packet[9] == socket.IPPROTO_UDP and struct.unpack_from("!HH", packet, 22) == (7400, 8 + 70)

    with tap(vpn.link.router.machine) as packets:
        for is_wanted in (carries(socket.IPPROTO_TCP), carries(socket.IPPROTO_UDP), carries_arp):
            assert next_packet(packets, is_wanted)[1] == NETWORK_CONTROL
    with tap(vpn.backbone.site.machines["io-0"]) as packets:
        assert next_packet(packets, is_heartbeat)[1] in (NETWORK_CONTROL, NETWORK_CONTROL | 1)  # if it is unhurried
