"""A customer sends to thousands of live neighbours: stations on its LANs, or PEs on a core that has no gateway.
All of them answer ARP, so each must get a packet in the end."""

import time
from contextlib import closing, suppress
from ipaddress import IPv4Address

import pytest
from border_network import vpn
from scripted_core import Core, Port
from scripted_router import vpn_update
from scripted_switch import udp
from world import eventually

pytestmark = pytest.mark.long

PE = "100.64.0.50"
CASES = pytest.mark.parametrize("count", [4300, 4000], ids=["4300", "control_4000"])


def never_reached(link, port, addresses):
    """Sends to those that have had no packet, at 1,000 a second, until five rounds in a row reach no more."""
    dark, vain_rounds = set(addresses), 0

    def note_arrivals():
        dark.difference_update(frame[-15:].strip().decode() for frame in port.take() if b"mark" in frame)

    while dark and vain_rounds < 5:
        before = len(dark)
        for sent, address in enumerate(sorted(dark)):
            link.port.send_plain(link.sandbox, udp("10.9.0.1", address, 9, 9, b"mark" + address.ljust(15).encode()))
            if sent % 20 == 19:
                time.sleep(0.02)
                note_arrivals()
        for _ in range(200):
            time.sleep(0.02)
            note_arrivals()
        vain_rounds = vain_rounds + 1 if len(dark) == before else 0
    return sorted(dark, key=IPv4Address)


@pytest.mark.known_bug("QM2", r"\d+ live stations got none")
@CASES
def test_every_station_of_a_large_lan_is_reached(world, count):
    with closing(Core(world)) as net:
        link = net.add("acme", "10.9.0.0/24")
        lan = link.customer.add_router(65100)
        link.config["neighbours"].pop()
        link.config["circuits"][1]["addresses"] = ["10.50.0.1/16"]
        lan.router.machine.run("ip route add local 10.50.128.0/17 dev lo")
        port = Port(lan.router.machine, lan.vni)
        net.apply()
        net.wait_until_healthy()
        dark = never_reached(link, port, [str(IPv4Address("10.50.128.1") + number) for number in range(count)])
        print(f"seen: {len(dark)} are dark; the status has the problems {net.problems()}")
        assert not dark, f"{len(dark)} live stations got none of their packets, such as {dark[0]}"


class Offices(Port):
    """Answers ARP for every station of every VLAN."""

    def take(self):
        frames = []
        with suppress(BlockingIOError):
            while frame := self._socket.recv(65536):
                arp = frame[14:42] if frame[12:14] == b"\x08\x06" else frame[18:46]
                if b"\x08\x06" not in (frame[12:14], frame[16:18]):
                    frames.append(frame)
                elif arp[7] == 1 and arp[24:26] == bytes([10, 50]) and arp[27] >= 10:
                    tag = b"\x81\0" + (1 + arp[26]).to_bytes(2)
                    self.send(frame[6:12] + self.mac + tag + b"\x08\x06" + arp[:7] + b"\2" + self.mac + arp[24:28]
                              + arp[8:18])
        return frames


@pytest.mark.known_bug("QM2", r"\d+ live stations got none")
@pytest.mark.parametrize("offices", [200, 150], ids=["200_offices", "control_150_offices"])
def test_every_station_of_many_small_offices_is_reached(world, offices):
    with closing(Core(world)) as net:
        link = net.add("acme", "10.9.0.0/24")
        trunk = link.customer.add_router(65100)
        link.config["neighbours"].pop()
        circuit = link.config["circuits"].pop()
        link.config["circuits"] += [circuit | {"name": f"office{n}", "vlan": 1 + n, "addresses": [f"10.50.{n}.1/24"]}
                                    for n in range(offices)]
        port = Offices(trunk.router.machine, trunk.vni)
        net.apply()
        dark = never_reached(link, port, [f"10.50.{n}.{10 + each}" for n in range(offices) for each in range(50)])
        print(f"seen: {len(dark)} are dark; the status has the problems {[each['kind'] for each in net.problems()]}")
        assert not dark, f"{len(dark)} live stations got none of their packets, such as {dark[0]}"


class WithoutGateway(Core):
    def document(self, name):
        document = super().document(name)
        del document["site"]["borders"], document["site"]["core"]["gateways"]
        document["site"]["reflectors"] = [PE]
        return document


@pytest.mark.known_bug("QM2", r"\d+ live PEs got none")
@CASES
def test_every_pe_on_a_core_with_no_gateway_is_reached(world, count):
    with closing(WithoutGateway(world)) as net:
        link = net.add("hub", "10.9.0.0/24", vpn=vpn(1))
        reflector = net.add_pe(PE, hold_s=90)
        reflector.machine.run("ip route add local 100.64.32.0/19 dev lo")
        port = Port(reflector.machine)
        addresses = [f"20.{number >> 8}.{number & 255}.1" for number in range(count)]
        for number, address in enumerate(addresses):
            pe = str(IPv4Address("100.64.32.1") + number)
            reflector.offer(address, vpn_update([address + "/32"], number + 1, [1], pe))
        net.apply()
        eventually(lambda: net.site.customer("hub")["routes"] >= count)
        dark = never_reached(link, port, addresses)
        print(f"seen: {len(dark)} are dark; the status has the problems {net.problems()}")
        assert not dark, f"{len(dark)} live PEs got none of their packets, such as that of {dark[0]}"
