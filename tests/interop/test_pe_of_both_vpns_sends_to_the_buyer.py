"""Another vendor's PE has offices of two VPNs, as any PE of a carrier does. One revision takes a customer out of the
first VPN and into the second, with another circuit and router. The PE sends the first VPN's packets for as long as it
has the route."""

import json
import signal
import socket
import struct
import threading
import time
from contextlib import closing, contextmanager, suppress

import pytest
import speaker as bgp
from backbone import REFLECTOR
from border_network import PORT, Network, Sink, vpn
from recoveries import add_router, announce_many
from scripted_router import target, vpn_update
from world import eventually

pytestmark = pytest.mark.long

PE, OFFICE = "100.64.0.9", "10.2.0.0/24"
LEAK = "the seller's packets reach the buyer's router"


def tunnelled(label, source, destination):
    header = struct.pack("!BBHHHBBH4s4s", 0x45, 0, 36, 0, 0, 64, 17, 0,
                         socket.inet_aton(source), socket.inet_aton(destination))
    total = sum(struct.unpack("!10H", header))
    checksum = ~((total & 0xffff) + (total >> 16)) & 0xffff
    udp = struct.pack("!HHHH", PORT, PORT, 16, 0) + b"a secret"
    return struct.pack("!I", label << 12 | 0x140) + header[:10] + checksum.to_bytes(2) + header[12:] + udp


@contextmanager
def sellers_vrf(pe, identity):
    """200 packets a second, while the PE has the office's route with the seller's target."""
    def has_route():
        keys = keys_found or [key for key in list(pe.routes) if key[1] == OFFICE]
        keys_found[:] = keys
        return any(target(1) in pe.routes.get(key, {}).get(bgp.EXTENDED_COMMUNITIES, b"") for key in keys)

    def send():
        while not stop.wait(0.005):
            with suppress(OSError):
                if has_route():
                    out.sendto(tunnelled(identity["label"], "10.7.0.1", "10.2.0.1"), (identity["address"], 6635))

    keys_found, stop, thread = [], threading.Event(), threading.Thread(target=send)
    with pe.machine.socket(socket.AF_INET, socket.SOCK_DGRAM) as out:
        thread.start()
        try:
            yield has_route
        finally:
            stop.set()
            thread.join()


@pytest.mark.parametrize("how", [
    pytest.param("reflector_paused", marks=pytest.mark.known_bug("QI7", LEAK)),
    pytest.param("large_table", marks=pytest.mark.known_bug("QI7", LEAK)),
    pytest.param("small_table", marks=pytest.mark.known_bug("QI7", LEAK, sometimes=True)),
    "control_another_tenant"])
def test_the_buyer_gets_none_of_the_sellers_packets(world, how):
    with closing(Network(world)) as net:
        net.borders["ams"]["peers"] = [{"address": REFLECTOR}]
        pe = net.add_pe(PE, dial=REFLECTOR, hold_s=90)
        net.core_switches.append(pe.machine.address)
        pe.offer("seller's", vpn_update(["10.7.0.0/24"], 1, [1], PE))
        pe.offer("buyer's", vpn_update(["10.8.0.0/24"], 2, [2], PE))
        seller = net.add("slot", OFFICE, vpn=vpn(1, external=True))
        buyer = add_router(net, seller, OFFICE, asn=65200)
        sold = seller.config | {"circuits": [seller.config["circuits"].pop()],
                                "neighbours": [seller.config["neighbours"].pop()], "vpn": vpn(2, external=True)}
        routes = len(announce_many(seller, 100_000 * (how == "large_table"), first_octet=3))
        if how == "control_another_tenant":
            sold["tenant"] = "zenith"
        net.apply()
        net.start_bird(PE)
        at_seller, at_buyer = (Sink(link.router.machine, OFFICE) for link in (seller, buyer))
        with sellers_vrf(pe, net.site.customer("slot")["config"]["identity"]) as has_route:
            eventually(lambda: at_seller.take() > 0 and len(pe.routes) > routes, 90)
            time.sleep(2)
            if how in ("reflector_paused", "control_another_tenant"):
                net.reflector.processes[0].signal(signal.SIGSTOP)
            net.site.perch("apply -f -", stdin=json.dumps({"customers": [sold]}))
            time.sleep(5)
            net.reflector.processes[0].signal(signal.SIGCONT)
            eventually(lambda: buyer.router.prefixes() == {"10.8.0.0/24"} and not has_route(), 90)
        assert at_buyer.take() == 0, LEAK
