"""A machine in the backbone sends MPLS in UDP to a private VPN's sandbox, which imports no route and so knows no PE."""

import socket
import struct
from contextlib import closing

from partitions import drain, send, udp_at, with_borders
from hosts import Host
from world import eventually

BORDER_A, BORDER_B, NOBODY = "100.64.255.253", "100.64.255.254", "100.64.255.252"


def labelled(label, destination):
    header = struct.pack("!BBHHHBBH4s4s", 0x45, 0, 33, 0, 0, 64, socket.IPPROTO_UDP, 0, socket.inet_aton("10.7.7.7"),
                         socket.inet_aton(destination))
    header = header[:10] + struct.pack("!H", -int.from_bytes(header) % 0xffff) + header[12:]
    return struct.pack("!I", label << 12 | 0x1ff) + header + struct.pack("!HHHH", 5000, 5000, 13, 0) + b"hello"


def packets_inside_the_vpn(world, sources, forwarding="gate"):
    with closing(with_borders(world, {})) as net:
        net.site_config["forwarding"] = forwarding
        bank = net.add_customer("bank", vpn={})
        office = Host(net, bank, 1)
        net.apply()
        eventually(
            lambda: office.reaches(office.ours["ipv4"]) and net.site.customer("bank")["forwarding"] == forwarding)
        packet = labelled(net.site.customer("bank")["config"]["identity"]["label"], office.address["ipv4"])
        with udp_at(office.machine, office.address["ipv4"], 5000) as listener:
            for source in sources:
                send(net.reflector.machine, source, (bank.address, 6635), packet)
            print(net.site.perch("show circuits bank"))
            return len(drain(listener))


def test_a_border_is_no_known_pe(world):
    assert packets_inside_the_vpn(world, [BORDER_A, BORDER_B]) == 0


def test_control_from_another_address(world):
    assert packets_inside_the_vpn(world, [NOBODY]) == 0


def test_control_with_forwarding_at_the_host(world):
    assert packets_inside_the_vpn(world, [BORDER_A, BORDER_B], "host") == 0
