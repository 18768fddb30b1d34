"""What Linux hosts see of a sandbox's forwarding, in both families, and what `perch` says of it.

    west ─┐                          ┌─ east (MTU 1400)
          ├─ near ══ backbone ══ far ┘
    next ─┘ (MTU 1400)
"""

import re
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from backbone import Backbone
from hosts import FAMILIES, Capture, Host
from routers import Bird
from world import World, eventually

NOWHERE = {"ipv4": "203.0.113.9", "ipv6": "2001:db8::9"}
PORT = 5001


class Network:
    def __init__(self, backbone):
        self.backbone, self.site = backbone, backbone.site
        near, far = (backbone.add_customer(name, advertise_connected=True) for name in ("near", "far"))
        self.config = near.config
        self.west, self.next, self.east = Host(backbone, near, 1), Host(backbone, near, 2, 1400), Host(backbone, far, 3, 1400)
        for host in (self.next, self.east):
            host.run("sysctl net.ipv4.icmp_ratelimit=0 net.ipv6.icmp.ratelimit=0")
        backbone.start()
        for address in (*self.next.address.values(), *self.east.address.values()):
            eventually(lambda: self.west.reaches(address))

    def configure(self, host, **settings):
        host.circuit.update(settings)
        self.backbone.apply()

    def reset(self):
        for host in (self.west, self.next):
            host.circuit.pop("acl_in", None), host.circuit.pop("acl_out", None)
        self.configure(self.west, urpf="off", rate_kbps=0)


@pytest.fixture(scope="module")
def shared_network(tmp_path_factory):
    with closing(World(tmp_path_factory.mktemp("forwarding"))) as world, closing(Backbone(world, Bird)) as backbone:
        yield Network(backbone)


@pytest.fixture
def net(shared_network):
    """Each test starts on a sandbox that has just moved, and must reset no session."""
    shared_network.reset()
    shared_network.site.move("near")
    yield shared_network
    shared_network.backbone.assert_no_reset()


@pytest.fixture(params=FAMILIES)
def family(request):
    return request.param


class Drops:
    """Those of one reason on a host's circuit, from now on."""

    def __init__(self, host, reason):
        self._host, self._reason = host, reason
        self._before = host.drops(reason)

    def count(self):
        return self._host.drops(self._reason) - self._before

    def expect(self, count):
        eventually(lambda: self.count() >= count, within_s=10)
        assert self.count() == count


def arrivals(receiver, sender):
    """Ends what was sent with a marker, and returns what arrived ahead of it.

    A marker can pass other flows' packets of its own batch at the gate. A second, sent once it has arrived, cannot.
    """
    arrived = []
    for _ in range(2):
        sender.sendto(b"end", receiver.getsockname())
        arrived += iter(lambda: receiver.recv(2000), b"end")
    return arrived


def test_ping_traceroute_and_path_mtu_discovery(net):
    west = net.west
    captures = [Capture(net.backbone.world, machine) for machine in (west.machine, net.backbone.reflector.machine)]
    expired, too_big = Drops(west, "ttl_expired"), Drops(west, "too_big")
    assert west.reaches(net.next.address["ipv4"], "-M dont -s 1472"), "without DF it is fragmented"
    for family in FAMILIES:
        edge, next_door, east = west.ours[family], net.next.address[family], net.east.address[family]
        for address in (edge, net.next.ours[family], net.east.ours[family]):
            assert west.reaches(address)
        for trace in (west.traceroute, west.traceroute_by_echo):
            assert trace(edge) == [edge]
            assert trace(next_door) == [edge, next_door]
            assert trace(east) == [edge, net.east.ours[family], east]
        largest = 1400 - {"ipv4": 28, "ipv6": 48}[family]
        for address in (next_door, east):
            assert re.search(r"mtu ?= ?1400", west.ping(address, f"-M do -s {largest + 1}"))
            assert "mtu 1400" in west.run(f"ip route get {address}")
            assert west.reaches(address, f"-M do -s {largest}")
    expired.expect(8)
    too_big.expect(2)

    time.sleep(1)  # dumpcap is handed packets in blocks
    for capture in captures:
        capture.stop()
    errors = ("icmp.type == 11", "icmpv6.type == 3", "icmp.code == 4", "icmpv6.type == 2")
    captures[0].assert_sound(*errors)
    captures[1].assert_sound(*(f"mpls && {error}" for error in errors))


def test_unreachable(net, family):
    no_route, unresolved = Drops(net.west, "no_route"), Drops(net.west, "unresolved")
    assert re.search("Net Unreachable|No route", net.west.ping(NOWHERE[family]))
    assert re.search("Host Unreachable|Address unreachable", net.west.ping(net.next.address[family] + "9", "-W 10"))
    no_route.expect(1)
    unresolved.expect(1)


def test_errors_are_rate_limited(net, family):
    west, no_route, sent = net.west, Drops(net.west, "no_route"), 2000
    before, started = west.icmp_count(family, "InDestUnreachs"), time.monotonic()
    with west.udp(family) as sender:
        for number in range(sent):
            sender.sendto(b"", (NOWHERE[family], PORT))
            if number % 100 == 99:
                time.sleep(0.005)
    no_route.expect(sent)
    errors = west.icmp_count(family, "InDestUnreachs") - before
    assert 100 <= errors <= 101 + 500 * (time.monotonic() - started) and errors < sent


@pytest.mark.parametrize("way", ["acl_in", "acl_out"])
def test_acl(net, family, way):
    west, to = net.west, net.next.address[family]
    net.config["acls"] = [{"name": "some", "rules": [
        {"action": "deny", "protocol": "udp", "destination_port": PORT + 1},
        {"protocol": "udp", "destination": f"{to}/{32 if family == 'ipv4' else 128}", "destination_port": "5000-5999"}]}]
    net.configure(west if way == "acl_in" else net.next, **{way: "some"})
    denied = Drops(west, way)
    with west.udp(family) as sender, net.next.udp(family, port=PORT) as receiver:
        assert arrivals(receiver, sender) == []
        sender.connect((to, PORT + 1))
        sender.send(b"")
        with pytest.raises(OSError, match="No route to host|Permission denied"):  # as Linux reports "prohibited"
            sender.recv(1)
    assert re.search("Packet filtered|prohibited", west.ping(to)), "no rule matches"
    assert west.reaches(west.ours[family]), "only forwarded packets are filtered"
    denied.expect(2)
    assert (west if way == "acl_in" else net.next).counters()[way] == "some"


@pytest.mark.parametrize("mode, passed", [("off", [b"elsewhere", b"nowhere"]), ("loose", [b"elsewhere"]), ("strict", [])])
def test_urpf(net, family, mode, passed):
    net.configure(net.west, urpf=mode)
    refused = Drops(net.west, "urpf")
    with net.next.udp(family, port=PORT) as receiver, net.west.udp(family) as honest:
        for text, source in ((b"elsewhere", net.east.address[family]), (b"nowhere", NOWHERE[family])):
            with net.west.udp(family, source) as forger:
                forger.sendto(text, receiver.getsockname())
        assert sorted(arrivals(receiver, honest)) == passed
    refused.expect(2 - len(passed))
    assert net.west.counters()["urpf"] == mode


def test_policer_passes_the_contracted_rate_through_moves(net, family):
    """A frame is 1,000 bytes, so 100 pass a second, and a burst of 50. About 500 a second are offered."""
    net.configure(net.west, rate_kbps=800)
    policed, before = Drops(net.west, "policer"), net.next.icmp_count(family, "OutDestUnreachs")
    payload, sent = bytes(1000 - {"ipv4": 42, "ipv6": 62}[family]), 1000
    started = time.monotonic()
    with net.west.udp(family) as sender, ThreadPoolExecutor() as pool:
        for number in range(sent):
            sender.sendto(payload, (net.next.address[family], PORT))
            time.sleep(0.002)
            if number == sent // 2:
                move = pool.submit(net.site.move, "near")
    move.result()

    def passed():
        return net.next.icmp_count(family, "OutDestUnreachs") - before

    eventually(lambda: passed() + policed.count() == sent, within_s=10)
    assert 150 <= passed() <= 51 + 100 * (time.monotonic() - started)


def test_labelled_packets_from_a_customer_are_refused(net):
    """They carry the sandbox's own label, around a packet that it would forward."""
    west, identity = net.west, net.site.customer("near")["config"]["identity"]
    labelled = Drops(west, "labelled")
    with (net.next.udp("ipv4", port=PORT) as receiver, west.udp("ipv4") as sender, west.udp("ipv6") as sender6,
          west.machine.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as ethernet,
          west.machine.socket(socket.AF_INET, socket.SOCK_RAW, 137) as in_ip):
        ethernet.bind((west.device, 3))
        sender.sendto(b"plain", receiver.getsockname())
        packet = next(packet for packet in iter(lambda: ethernet.recv(2000), None) if packet.endswith(b"plain"))
        mpls = (identity["label"] << 12 | 0x1ff).to_bytes(4) + packet
        ethernet.sendto(mpls, (west.device, 0x8847, 0, 0, bytes.fromhex(identity["mac"].replace(":", ""))))
        in_ip.sendto(mpls, (west.ours["ipv4"], 0))
        sender.sendto(mpls, (west.ours["ipv4"], 6635))
        sender6.sendto(mpls, (west.ours["ipv6"], 6635))
        no_route = Drops(west, "no_route")
        sender.sendto(mpls, (identity["address"], 6635))
        assert arrivals(receiver, sender) == [b"plain"]
    labelled.expect(4)
    no_route.expect(1)


def test_counters_are_exact_across_moves(net, family):
    def forwarded():
        return net.site.json("show circuits near")["forwarded_packets"]

    before, received, sent = forwarded(), net.west.counters(), net.next.counters()
    with net.west.udp(family) as sender, net.next.udp(family, port=PORT) as receiver:
        for part in ("owner", "gate", "owner", "owner"):
            for _ in range(25):
                sender.sendto(bytes(1000), receiver.getsockname())
                receiver.recv(2000)
            sender.sendto(b"", (NOWHERE[family], PORT))
            net.site.move("near", part)
    assert forwarded() - before == 100
    drops = net.west.counters()["drops"]
    assert drops["no_route"] - received["drops"].get("no_route", 0) == 4
    for host, earlier, way in ((net.west, received, "received"), (net.next, sent, "sent")):
        now = host.counters()
        others = now[f"{way}_packets"] - earlier[f"{way}_packets"] - 100  # ARP and neighbour discovery count too
        headers = {"ipv4": 42, "ipv6": 62}[family]
        assert 0 <= others < 50
        assert 42 * others <= now[f"{way}_bytes"] - earlier[f"{way}_bytes"] - 100 * (1000 + headers) <= 150 * others
    assert re.search(rf"{net.west.machine.name} .*no_route\W+{drops['no_route']}\b", net.site.perch("show circuits near"))
