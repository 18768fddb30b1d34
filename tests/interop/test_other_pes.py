"""A PE that is not Perch's, behind a real reflector: which of its routes are used, and when its tunnels are let in."""

import socket
import struct
from contextlib import closing

import pytest
import speaker as bgp
from backbone import ASN, CORE_VNI, REFLECTOR, Backbone
from hosts import Host
from routers import Bird, Gobgp
from world import eventually

PE, STRANGER, NAMED = "100.64.0.9", "100.64.0.66", "100.64.0.77"
VPNV6 = b"\0\2\x80"
TUNNEL_PORT, GRE = 6635, 2


def tagged(prefix, labels, rd):
    stack = b"".join((label << 4 | (label == labels[-1])).to_bytes(3) for label in labels)
    tag, plain = stack + struct.pack("!HHI", 0, ASN, rd), bgp.nlri(prefix)
    return bytes([8 * len(tag) + plain[0]]) + tag + plain[1:]


def announcement(prefix, labels, rd, preference=200, tunnel=None, target=1):
    family, next_hop = (VPNV6, "::ffff:" + PE) if ":" in prefix else (bgp.VPNV4, PE)
    communities = struct.pack("!HHI", 2, ASN, target) + (struct.pack("!HIH", 0x030c, 0, tunnel) if tunnel else b"")
    return bgp.update(bgp.encode_attributes({
        bgp.ORIGIN: b"\0", bgp.AS_PATH: b"", bgp.LOCAL_PREF: bgp.numbers(preference),
        bgp.EXTENDED_COMMUNITIES: communities,
        bgp.MP_REACH: bgp.mp_reach(family, bytes(8) + bgp.packed(next_hop), tagged(prefix, labels, rd))}))


def withdrawal(prefix, rd):
    family = VPNV6 if ":" in prefix else bgp.VPNV4
    return bgp.update(bgp.attribute(bgp.MP_UNREACH, family + tagged(prefix, [0], rd)))


class Vpn:
    """One customer with a Linux host, and the other PE."""

    def __init__(self, backbone):
        self.backbone, self.site = backbone, backbone.site
        self.acme = backbone.add_customer("acme", advertise_connected=True)
        self.acme.config["vpn"]["tunnel_sources"] = [f"{NAMED}/32"]
        self.host = Host(backbone, self.acme, 1)
        # The other PE takes this one's place in the reflector's config.
        placeholder = backbone.add_customer("placeholder")
        backbone.edit_reflector_config = lambda printed: printed.replace(placeholder.address, PE)
        self.pe = bgp.Speaker(backbone.world.machine("pe"))
        self.pe.machine.attach(CORE_VNI, [f"{address}/16" for address in (PE, STRANGER, NAMED)],
                               [backbone.reflector.machine.address])
        self.pe.machine.run(f"ip route add {self.acme.address} via {REFLECTOR}")
        backbone.start(wait=False)
        eventually(lambda: self.host.reaches(self.host.ours["ipv4"]))
        self.label = eventually(lambda: backbone.reflector.route("10.1.1.0/24")).label
        eventually(lambda: self.pe.open(self.pe.dial(REFLECTOR), ASN, [bgp.VPNV4, VPNV6]))

    def paths(self):
        routes = self.site.json("show routes acme")["routes"]
        return {(route["prefix"], path["rd"]): path for route in routes for path in route["paths"] if "rd" in path}

    def let_in(self, *sources):
        """Those whose tunnel reaches the host. One from NAMED follows theirs, and so ends the wait."""
        with self.host.udp("ipv4", port=4000) as receiver:
            for source in (*sources, NAMED):
                with self.pe.machine.socket(socket.AF_INET, socket.SOCK_DGRAM) as tunnel:
                    tunnel.bind((source, 0))
                    tunnel.sendto(self._labelled(bgp.packed(source)), (self.acme.address, TUNNEL_PORT))
            return list(iter(lambda: socket.inet_ntoa(receiver.recv(4)), NAMED))

    def _labelled(self, payload):
        addresses = bgp.packed("172.20.0.1") + bgp.packed(self.host.address["ipv4"])
        header = bytearray(struct.pack("!BBHIBBH", 0x45, 0, 28 + len(payload), 0, 64, 17, 0) + addresses)
        struct.pack_into("!H", header, 10, 0xffff - sum(struct.unpack("!10H", header)) % 0xffff)
        udp = struct.pack("!4H", 9, 4000, 8 + len(payload), 0)
        return bgp.numbers(self.label << 12 | 0x1ff) + header + udp + payload


def test_tunnels_are_let_in_only_from_known_pes(world):
    with closing(Backbone(world, Bird)) as backbone:
        vpn = Vpn(backbone)
        assert vpn.let_in(PE, STRANGER) == []
        vpn.pe.send(announcement("172.20.0.0/24", [100], rd=1))
        eventually(lambda: len(vpn.paths()) == 1)
        assert vpn.let_in(PE, STRANGER) == [PE]
        vpn.pe.send(withdrawal("172.20.0.0/24", rd=1))
        eventually(lambda: not vpn.paths())
        vpn.site.move("acme")
        assert vpn.let_in(PE, STRANGER) == [PE]
        eventually(lambda: vpn.site.json("show circuits acme")["drops"].get("unknown_pe", 0) > 0)


@pytest.mark.parametrize("reflector", [Bird, Gobgp], ids=lambda daemon: daemon.name)
def test_a_route_that_cannot_be_used_harms_no_other(world, reflector):
    near, near6 = "172.20.0.0/24", "2001:db8:9::/48"
    unusable = {2: (near, [300, 200], None, "stack"), 3: (near6, [100, 17], None, "stack"),
                4: (near, [3], None, "reserved"), 5: (near, [500], GRE, "MPLS in UDP")}
    with closing(Backbone(world, Bird, reflector=reflector)) as backbone:
        vpn = Vpn(backbone)
        vpn.pe.send(announcement(near, [100], rd=1, preference=100))
        for rd, (prefix, labels, tunnel_type, _) in unusable.items():
            vpn.pe.send(announcement(prefix, labels, rd, tunnel=tunnel_type))
        eventually(lambda: len(vpn.paths()) == 1 + len(unusable))
        vpn.site.move("acme")
        paths = vpn.paths()
        for rd, (prefix, _, _, reason) in unusable.items():
            path = paths[prefix, f"{ASN}:{rd}"]
            assert path["status"] == "filtered" and reason in path["reason"]

        with vpn.pe.machine.socket(socket.AF_INET, socket.SOCK_DGRAM) as tunnel, vpn.host.udp("ipv4") as sender:
            tunnel.bind((PE, TUNNEL_PORT))
            tunnel.settimeout(10)
            sender.sendto(b"hello", ("172.20.0.1", 9))
            assert int.from_bytes(tunnel.recv(3)) >> 4 == 100

        for rd, (prefix, *_) in unusable.items():
            vpn.pe.send(withdrawal(prefix, rd))
        eventually(lambda: list(vpn.paths()) == [(near, f"{ASN}:1")])
        assert vpn.acme.peer()["resets"] == 0

        vpn.pe.wait(lambda: vpn.pe.routes)
        for attributes in list(vpn.pe.routes.values()):
            assert bytes.fromhex("030c00000000000d") in attributes[bgp.EXTENDED_COMMUNITIES]
