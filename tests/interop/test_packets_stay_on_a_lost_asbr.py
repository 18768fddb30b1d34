"""A VPN has two ASBRs. The second has lost its session to one border. When the first loses both, packets must take the
second, whether or not the site has a third ASBR for other VPNs."""

import socket
import threading
import time
from contextlib import closing, suppress

import pytest
from border_network import ASN, FLOWS, Flows, Network, vpn
from test_asbr_routes import CORE_ASN, FAR, FIRST, SECOND, Asbr
from world import eventually

pytestmark = pytest.mark.long


class Port:
    """Answers the borders' labelled pings, and counts other labelled frames."""

    def __init__(self, asbr):
        self.count, self._socket = 0, asbr.sessions[0].machine.socket(socket.AF_PACKET, socket.SOCK_RAW)
        self._socket.bind(("vx100", 0x8847))
        threading.Thread(target=self._read, daemon=True).start()

    def _read(self):
        with suppress(OSError):
            while frame := self._socket.recv(2000):
                if int.from_bytes(frame[14:17]) >> 4:
                    self.count += 1
                    continue
                ip, total = frame[18:], int.from_bytes(frame[40:42]) + 0x800
                checksum = ((total + (total >> 16)) & 0xffff).to_bytes(2)
                answer = ip[:12] + ip[16:20] + ip[12:16] + b"\0\0" + checksum + ip[24:]
                self._socket.send(frame[6:12] + frame[:6] + b"\x08\0" + answer)

    def take(self):
        count, self.count = self.count, 0
        return count


def end(*sessions):
    for session in sessions:
        session.is_away = True
        session.hang_up()


@pytest.mark.known_bug("QD13", "still false after 20 s")
@pytest.mark.parametrize("has_third", [True, False], ids=["three_asbrs", "control_two"])
def test_packets_leave_the_asbr_that_has_no_session(world, has_third):
    with closing(Network(world)) as net:
        first, second = Asbr(net, FIRST), Asbr(net, SECOND)
        asbrs = [first, second] + ([Asbr(net, "100.64.0.4", targets=[f"{ASN}:30"])] if has_third else [])
        ports = [Port(asbr) for asbr in asbrs]
        acme = net.add("acme", "10.1.0.0/24", vpn=vpn(1, external=True))
        first.offer(FAR)
        second.offer(FAR, path=[CORE_ASN, CORE_ASN])
        flows = Flows(acme.router.machine, "10.1.0.1")

        def arrivals():
            return flows.arrivals("10.2.0", *ports[:2], wait_s=1)

        net.apply()
        net.wait_until_healthy()
        eventually(lambda: arrivals() == [FLOWS, 0])
        end(second.sessions[1])
        time.sleep(3)
        end(*first.sessions)
        began = time.monotonic()
        eventually(lambda: arrivals() == [0, FLOWS], 20)
        print(f"seen: packets stayed on the first for {time.monotonic() - began:.0f} s")
