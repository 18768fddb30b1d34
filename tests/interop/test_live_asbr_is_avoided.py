"""An ASBR that is up, answers pings and has the best route must get the packets.

This one has no graceful restart, and so owes no End-of-RIB (RFC 4724). A border waits for 5 s without any UPDATE in its
place, and calls the ASBR lost until then. In a core where any route changes every few seconds, that lasts for ever.
So packets stay on the other ASBR, though that is being drained, and the status is healthy.
"""

import itertools
import struct
import threading
import time
from contextlib import closing, suppress
from typing import Any

import pytest
import speaker as bgp
from border_network import BORDERS, vpn
from frames import tap
from scripted_core import MPLS, Core, arrivals, from_office
from scripted_router import VPNV4, VPNV6, Router
from scripted_switch import ICMP, ip
from test_asbr_routes import CORE_ASN, FAR, FIRST, OWN, SECOND
from world import World, eventually

pytestmark = pytest.mark.long


class WithoutRestart(Router):
    def _open(self) -> bytes:
        asn, families, hold_s, _ = self._options
        capabilities = b"".join(b"\1\4" + family[:2] + b"\0" + family[2:] for family in families)
        capabilities += b"\x41\4" + bgp.numbers(asn) + b"\2\0"
        parameters = bytes([len(capabilities) + 2, 2, len(capabilities)]) + capabilities
        return bgp.message(bgp.OPEN, struct.pack("!BHH4s", 4, asn, hold_s, bgp.packed(self._id)) + parameters)

    def _send_table(self, with_end: bool) -> None:
        super()._send_table(False)


def turn_off_restart(net: Core, asbr: Any) -> None:
    for session in asbr.sessions:
        session.close()
    asbr.sessions = [
        WithoutRestart(asbr.port.machine).start(CORE_ASN, (VPNV4, VPNV6), dial=border, address=asbr.address)
        for border in BORDERS["ams"]]
    net.routers += asbr.sessions


def answer_labelled_pings(asbr: Any) -> None:
    port = tap(asbr.port.machine, asbr.port.device)

    def answer() -> None:
        with suppress(OSError):
            while frame := port.recv(9100):
                if frame[12:16] == MPLS + b"\0\0" and frame[34:39] == bgp.packed(asbr.address) + b"\x08":
                    reply = bytes(4) + frame[42:18 + int.from_bytes(frame[20:22])]
                    port.send(frame[6:12] + frame[:6] + b"\x08\0" + ip(asbr.address, frame[30:34], ICMP, reply))

    threading.Thread(target=answer, daemon=True).start()


@pytest.mark.known_bug("QP2", "assert got == {FIRST: 3, SECOND: 0}")
@pytest.mark.parametrize("has_restart, has_changes", [(False, True), (False, False), (True, True)],
                         ids=["busy_core", "control_quiet_core", "control_with_end_of_rib"])
def test_packets_leave_an_asbr_that_is_drained(world: World, has_restart: bool, has_changes: bool) -> None:
    with closing(Core(world)) as net:
        good, drained = net.add_asbr(FIRST), net.add_asbr(SECOND, graceful_shutdown=True)
        if not has_restart:
            turn_off_restart(net, good)
        for asbr in good, drained:
            answer_labelled_pings(asbr)
            asbr.offer(FAR)
        acme = net.add("acme", OWN, vpn=vpn(1, external=True))
        done = threading.Event()

        def change_another_vpns_route() -> None:
            for label in itertools.count(200):
                if done.wait(2):
                    return
                good.offer("10.77.0.0/24", [30], label=label)

        if has_changes:
            threading.Thread(target=change_another_vpns_route, daemon=True).start()
        try:
            net.apply()
            eventually(lambda: FAR in acme.router.prefixes() and good.prefixes() == drained.prefixes() == {OWN})
            time.sleep(20)
            best = net.site.json(f"show routes acme {FAR}")["routes"][0]["paths"][0]
            assert best["next_hop"]["address"] == FIRST
            assert not {"asbr_unfit", "border_peer_down"} & {each["kind"] for each in net.problems()}
            got = {asbr.address: len(arrivals(from_office(acme, "10.1.0.1", "10.2.0.1"), asbr.port))
                   for asbr in (good, drained)}
            assert got == {FIRST: 3, SECOND: 0}
        finally:
            done.set()
