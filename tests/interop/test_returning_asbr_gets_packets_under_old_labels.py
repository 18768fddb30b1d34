"""An ASBR that has rebooted is used again before the sandbox has heard that its old routes are gone."""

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

ROUTES, OLD_LABEL = 200_000, 100
PREFIXES = [f"{11 + (i >> 16)}.{i >> 8 & 255}.{i & 255}.0/24" for i in range(ROUTES)]
HOSTS = [PREFIXES[i][:-4] + "1" for i in range(ROUTES // 20 - 1, ROUTES, ROUTES // 20)]


class Card:
    """An ASBR's port. It answers the borders' labelled pings, and notes the time and label of other packets."""

    def __init__(self, asbr):
        self.seen, self._mac, self._socket = [], asbr.port.mac, tap(asbr.port.machine, "vx100")
        threading.Thread(target=self._run, daemon=True).start()

    def _run(self):
        with suppress(OSError):
            while frame := self._socket.recv(65536):
                if frame[:6] != self._mac or frame[12:14] != MPLS:
                    continue
                label, packet = int.from_bytes(frame[14:17]) >> 4, frame[18:]
                if label != 0:
                    self.seen.append((time.monotonic(), label))
                    continue
                reply = ip(socket.inet_ntoa(packet[16:20]), socket.inet_ntoa(packet[12:16]), ICMP,
                           bytes(4) + packet[24:])
                self._socket.send(frame[6:12] + self._mac + b"\x08\0" + reply)


def offer_table(asbr, label, path):
    attributes = {bgp.ORIGIN: b"\0", bgp.AS_PATH: bgp.segment(path), bgp.EXTENDED_COMMUNITIES: target(1)}
    updates = b"".join(bgp.update(bgp.encode_attributes(attributes | {bgp.MP_REACH: bgp.mp_reach(
        VPNV4, bytes(8) + bgp.packed(asbr.address),
        b"".join(tagged(each, 77, [label]) for each in PREFIXES[at:at + 240]))}))
        for at in range(0, ROUTES, 240))
    for session in asbr.sessions:
        session.offer("table", updates)


@pytest.mark.known_bug("QC1", r"\d+ packets under the old label")
@pytest.mark.parametrize("returns", [True, False], ids=["it_returns", "control_it_stays_away"])
def test_no_packet_leaves_under_a_label_from_before_the_reboot(world, returns):
    with closing(Core(world)) as net:
        first, second = net.add_asbr(FIRST), net.add_asbr(SECOND)
        at_first, at_second = Card(first), Card(second)
        acme = net.add("acme", OWN, vpn=vpn(1, external=True), neighbour={"export_policy": "none"})
        acme.config["policies"].append({"name": "none", "terms": [{"action": "reject"}]})
        offer_table(first, OLD_LABEL, [CORE_ASN])
        offer_table(second, 200, [CORE_ASN, CORE_ASN])
        net.apply()
        eventually(lambda: all(net.site.peers("acme")[border]["received"] == 2 * ROUTES for border in BORDERS["ams"]))
        net.wait_until_healthy()

        def send_for(seconds):
            until = time.monotonic() + seconds
            while time.monotonic() < until:
                for host in HOSTS:
                    acme.port.send_plain(acme.sandbox, udp("10.1.0.1", host, 9, 9, b"data"))
                    time.sleep(0.003)

        send_for(1)
        assert at_first.seen and not at_second.seen

        # It reboots: its next OPEN says that no forwarding state was kept, and it has no routes from its core yet.
        for session in first.sessions:
            session.is_away = True
            session.hang_up()
            session.own.clear()
            session._open = lambda usual=session._open: usual().replace(b"\x80\x80", b"\x80\0")
        send_for(4)
        back_at = time.monotonic()
        assert at_first.seen[-1][0] < back_at - 2 < at_second.seen[-1][0], "the backup has not taken over"

        for session in first.sessions:
            session.is_away = not returns
        send_for(10)
        assert all(session.established == returns for session in first.sessions)
        wrong = [at - back_at for at, label in at_first.seen if at > back_at and label == OLD_LABEL]
        assert not wrong, f"{len(wrong)} packets under the old label, from {wrong[0]:.2f} s to {wrong[-1]:.2f} s"
