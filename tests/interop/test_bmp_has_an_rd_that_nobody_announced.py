"""A BMP collector is told an ASBR's routes under an RD of no defined type, which `perch show routes` never shows."""

import socket
import threading
from contextlib import closing, suppress

import pytest
from border_network import vpn
from scripted_core import Core
from scripted_router import tagged, vpn_update
from test_asbr_routes import FAR, FIRST, OWN, PE
from world import eventually

pytestmark = pytest.mark.long


@pytest.mark.known_bug("QC7", "assert '8[0-9a-f]{3}fbf40000004d' == '0000fbf40000004d'")
@pytest.mark.parametrize("sender", ["asbr", "control_reflector"])
def test_the_collector_gets_the_routes_rd(world, sender):
    with closing(Core(world)) as net:
        listener = net.core_machine("collector", "100.64.0.8").socket(socket.AF_INET, socket.SOCK_STREAM)
        listener.bind(("100.64.0.8", 1790))
        listener.listen()
        heard = bytearray()

        def read(stream):
            with suppress(OSError):
                while data := stream.recv(65536):
                    heard.extend(data)

        def accept():
            with suppress(OSError):
                while True:
                    threading.Thread(target=read, args=[listener.accept()[0]], daemon=True).start()

        threading.Thread(target=accept, daemon=True).start()
        net.site_config["bmp"] = {"address": "100.64.0.8"}
        acme = net.add("acme", OWN, vpn=vpn(1, external=True))
        if sender == "asbr":
            net.add_asbr(FIRST).offer(FAR)
        else:
            net.add_pe(PE).offer(FAR, vpn_update([FAR], 77, [1], PE))
            net.borders["ams"]["peers"].append({"address": PE, "border": "a"})
        net.apply()
        eventually(lambda: FAR in acme.router.prefixes())
        assert net.site.json(f"show routes acme {FAR}")["routes"][0]["paths"][0]["rd"] == "64500:77"
        nlri = tagged(FAR, 77)  # its length and label, two bytes of the RD's type, the RD's value, and the prefix
        eventually(lambda: nlri[6:] in heard)
        at = heard.index(nlri[6:])
        assert heard[at - 2:at + 6].hex() == nlri[4:12].hex()
