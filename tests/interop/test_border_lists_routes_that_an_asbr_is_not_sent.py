"""`perch show routes border:a --peer ASBR --advertised` lists a NO_EXPORT route, and a target that does not cross."""

from contextlib import closing

import pytest
from border_network import vpn
from scripted_core import Core
from test_asbr_routes import FIRST, NO_EXPORT, OWN, PE
from world import eventually

pytestmark = pytest.mark.long


@pytest.mark.known_bug("QC10", r"Extra items in the left set:\s+'10.1.9.0/24'")
@pytest.mark.parametrize("address", [FIRST, PE], ids=["asbr", "control_reflector"])
def test_the_listing_is_what_the_peer_has(world, address):
    with closing(Core(world)) as net:
        if address == FIRST:
            peer = net.add_asbr(FIRST).sessions[0]
        else:
            peer = net.add_pe(PE)
            net.borders["ams"]["peers"].append({"address": PE, "border": "a"})
        acme = net.add("acme", OWN, vpn=vpn(1, 20, external=True))
        acme.announce("10.1.9.0/24", communities=[NO_EXPORT])
        net.apply()
        eventually(lambda: OWN in peer.prefixes() and "10.1.9.0/24" in net.site.perch("show routes border:a"))

        def check():
            listed = net.site.json(f"show routes border:a --peer {address} --advertised")["routes"]
            assert {route["prefix"] for route in listed} == peer.prefixes()
            assert net.site.peers("border:a")[address]["advertised"] == len(peer.prefixes())

        eventually(check, within_s=5)
