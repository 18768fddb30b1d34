"""A border has two reflectors, and one has no graceful restart. The other dies, and a route is then withdrawn."""

import struct
import time
from contextlib import closing

import pytest
import speaker as bgp
from border_network import Network, vpn
from scripted_router import ASN, VPNV4, VPNV6, Router, tagged, vpn_update
from world import eventually

pytestmark = pytest.mark.long

FIRST, SECOND, FAR_PE, ROUTE, OTHER = "100.64.0.5", "100.64.0.6", "100.64.0.7", "10.9.0.0/16", "10.8.0.0/16"


class PlainRouter(Router):
    """It does not offer graceful restart, and so sends no End-of-RIB."""

    def _open(self):
        asn, families, hold_s, _ = self._options
        capabilities = b"".join(b"\1\4" + family[:2] + b"\0" + family[2:]
                                for family in families) + b"\x41\4" + bgp.numbers(asn) + b"\2\0"
        parameters = bytes([len(capabilities) + 2, 2, len(capabilities)]) + capabilities
        return bgp.message(bgp.OPEN, struct.pack("!BHH4s", 4, asn, hold_s, bgp.packed(self._id)) + parameters)

    def _send_table(self, with_end):
        super()._send_table(False)


def seconds_until_the_withdrawal_arrives(world, kind_of_second):
    with closing(Network(world)) as net:
        net.borders["ams"]["peers"] = [{"address": address, "border": "a"} for address in (FIRST, SECOND)]
        acme = net.add("acme", "10.1.0.0/16", vpn=vpn(1, external=True))
        first = net.add_pe(FIRST)
        second = kind_of_second(net.core_machine("second", SECOND)).start(ASN, (VPNV4, VPNV6), address=SECOND)
        net.routers.append(second)
        for reflector in first, second:
            reflector.offer(ROUTE, vpn_update([ROUTE, OTHER], 9, [1], FAR_PE))
        net.apply()
        net.wait_until_healthy()
        eventually(lambda: ROUTE in acme.router.prefixes())
        time.sleep(10)

        first.close()
        time.sleep(3)
        withdrawn_at = time.monotonic()
        second.send(bgp.update(bgp.attribute(bgp.MP_UNREACH, VPNV4 + tagged(ROUTE, 9))))
        eventually(lambda: ROUTE not in acme.router.prefixes(), within_s=125)
        print(f"seen: withdrawn after {time.monotonic() - withdrawn_at:.1f} s")
        return time.monotonic() - withdrawn_at


def test_the_living_reflectors_withdrawal_counts(world):
    assert seconds_until_the_withdrawal_arrives(world, PlainRouter) < 10


def test_control_it_does_if_that_one_has_graceful_restart(world):
    assert seconds_until_the_withdrawal_arrives(world, Router) < 10
