"""An ACL permits UDP. An IPv6 datagram comes in two fragments, with another header behind the fragment header."""

import struct
import time
from contextlib import closing

import pytest
from scripted_site import Network
from scripted_switch import UDP, Switch, add_station, ip
from world import eventually

pytestmark = pytest.mark.long

FRAGMENT, AUTHENTICATION, DESTINATION_OPTIONS = 44, 51, 60
HEADERS = {UDP: b"", AUTHENTICATION: bytes([UDP, 4]) + bytes(22), DESTINATION_OPTIONS: bytes([UDP, 0, 1, 4]) + bytes(4)}


def fragments_that_arrive(world, header):
    with closing(Network(world)) as net:
        switch = Switch(world, net.site, "switch")
        acme = net.add_customer("acme", acls=[{"name": "udp", "rules": [{"protocol": "udp"}]}])
        sender, receiver = add_station(switch, acme, 1, acl_in="udp"), add_station(switch, acme, 2)
        net.start()
        body = HEADERS[header] + struct.pack("!HHHH", 5000, 9, 208, 0) + bytes(200)

        def send(protocol, *payloads):
            receiver.got.clear()
            for payload in payloads:
                sender.send(sender.gateway, ip(sender.ipv6, receiver.ipv6, protocol, payload))
            time.sleep(0.5)
            return len(receiver.got)

        eventually(lambda: send(header, body) == 1)
        return send(FRAGMENT, struct.pack("!BBHI", header, 0, 1, 7) + body[:104],
                    struct.pack("!BBHI", header, 0, 104, 7) + body[104:])


@pytest.mark.parametrize("header", [AUTHENTICATION, DESTINATION_OPTIONS])
def test_a_datagram_that_passes_whole_passes_in_fragments(world, header):
    assert fragments_that_arrive(world, header) == 2


def test_control_with_no_other_header(world):
    assert fragments_that_arrive(world, UDP) == 2
