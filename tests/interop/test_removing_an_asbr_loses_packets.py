"""One of two ASBRs is taken out of the config. Its flows are lost until the table has been walked."""

import json
import socket
import threading
import time
from contextlib import closing, suppress

import pytest
import speaker as bgp
from border_network import BORDERS, vpn
from frames import tap
from scripted_core import MPLS, Core
from scripted_router import VPNV4, tagged, target
from scripted_switch import ICMP, ip, udp
from test_asbr_routes import CORE_ASN, FIRST, OWN, SECOND
from world import eventually

pytestmark = pytest.mark.long

ROUTES = 200_000
PREFIXES = [f"{11 + (i >> 16)}.{i >> 8 & 255}.{i & 255}.0/24" for i in range(ROUTES)]
HOSTS = [PREFIXES[i][:-4] + "1" for i in range(ROUTES // 20 - 1, ROUTES, ROUTES // 20)]


class Card:
    """An ASBR's port. It answers the borders' labelled pings, and notes the numbers of the test's packets."""

    def __init__(self, asbr):
        self.labelled, self.tunnelled = set(), set()
        self._mac, self._socket = asbr.port.mac, tap(asbr.port.machine, "vx100")
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 21)
        threading.Thread(target=self._run, daemon=True).start()

    def _run(self):
        with suppress(OSError):
            while frame := self._socket.recv(65536):
                if frame[:6] != self._mac:
                    continue
                if frame[-10:-4] == b"number":
                    (self.labelled if frame[12:14] == MPLS else self.tunnelled).add(int.from_bytes(frame[-4:]))
                elif frame[12:14] == MPLS:
                    packet = frame[18:]
                    self._socket.send(frame[6:12] + self._mac + b"\x08\0" + ip(
                        socket.inet_ntoa(packet[16:20]), socket.inet_ntoa(packet[12:16]), ICMP, bytes(4) + packet[24:]))


def offer_table(asbr, label):
    attributes = {bgp.ORIGIN: b"\0", bgp.AS_PATH: bgp.segment([CORE_ASN] * (label // 100)),
                  bgp.EXTENDED_COMMUNITIES: target(1)}
    updates = b"".join(bgp.update(bgp.encode_attributes(attributes | {bgp.MP_REACH: bgp.mp_reach(
        VPNV4, bytes(8) + bgp.packed(asbr.address),
        b"".join(tagged(each, 77, [label]) for each in PREFIXES[at:at + 240]))}))
        for at in range(0, ROUTES, 240))
    for session in asbr.sessions:
        session.offer("table", updates)


@pytest.mark.known_bug("QC2", r"[1-9]\d* reached the former ASBR as MPLS in UDP")
@pytest.mark.parametrize("change", ["removed", "control_shutdown"])
def test_packets_take_one_asbr_or_the_other(world, change):
    with closing(Core(world)) as net:
        first, second = net.add_asbr(FIRST), net.add_asbr(SECOND)
        at_first, at_second = Card(first), Card(second)
        acme = net.add("acme", OWN, vpn=vpn(1, external=True), neighbour={"export_policy": "none"})
        acme.config["policies"].append({"name": "none", "terms": [{"action": "reject"}]})
        offer_table(first, 100)
        offer_table(second, 200)
        net.apply()
        eventually(lambda: all(net.site.peers("acme")[border]["received"] == 2 * ROUTES for border in BORDERS["ams"]))
        net.wait_until_healthy()
        sent = []

        def send_for(seconds):
            until = time.monotonic() + seconds
            while time.monotonic() < until:
                payload = b"........number" + len(sent).to_bytes(4)
                acme.port.send_plain(acme.sandbox, udp("10.1.0.1", HOSTS[len(sent) % len(HOSTS)], 9, 9, payload))
                sent.append(time.monotonic())
                time.sleep(0.003)

        send_for(1)
        assert at_first.labelled and not at_second.labelled
        if change == "removed":
            net.borders["ams"]["peers"].remove(first.config)
        else:
            first.config["shutdown"] = True
        net.site.perch("apply --unchecked -f -", stdin=json.dumps(net.document("ams")))
        send_for(12)
        time.sleep(1)
        assert len(sent) - 1 in at_second.labelled
        lost = [at for number, at in enumerate(sent)
                if number not in at_first.labelled and number not in at_second.labelled]
        assert not lost, (f"{len(lost)} packets lost over {lost[-1] - lost[0]:.2f} s; "
                          f"{len(at_first.tunnelled)} reached the former ASBR as MPLS in UDP")
