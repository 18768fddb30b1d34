"""One border's reflector changes a route and withdraws it before the other's does. A BMP collector that connects
meanwhile is sent the withdrawn copy as that border's, and never its withdrawal."""

import socket
import time
from contextlib import closing, suppress

import pytest
import speaker as bgp
from bmp_collector import PEER_DOWN, PEER_UP, ROUTE_MONITORING, Collector
from scripted_router import VPNV4, tagged, vpn_update
from scripted_site import Network
from world import eventually

pytestmark = pytest.mark.long

PREFIX, RD, PE = "30.0.0.0/24", 7, "100.64.0.1"


class VpnCollector(Collector):
    def vpn_routes(self):
        return {peer: set(routes) for peers in list(self._tables.values()) for peer, routes in list(peers.items())
                if routes}

    def _serve(self, stream, sandbox):
        peers = self._tables[sandbox] = {}
        with stream, stream.makefile("rb") as reader, suppress(OSError):
            while len(header := reader.read(6)) == 6:
                body = reader.read(int.from_bytes(header[1:5]) - 6)
                if header[5] in (PEER_UP, PEER_DOWN):
                    peers[socket.inet_ntoa(body[22:26])] = set()
                elif header[5] == ROUTE_MONITORING and body[0] == 0:  # a global peer
                    routes, update = peers[socket.inet_ntoa(body[22:26])], body[42 + 19:]
                    attributes = bgp.decode_attributes(update[4:4 + int.from_bytes(update[2:4])])
                    reach, unreach = attributes.get(bgp.MP_REACH, bytes(4)), attributes.get(bgp.MP_UNREACH, b"")
                    routes -= {each[4:].hex() for each in bgp.split_nlri(unreach[3:])}
                    routes |= {each[4:].hex() for each in bgp.split_nlri(reach[5 + reach[3]:])}
        peers.clear()


@pytest.mark.known_bug("RB2", r"assert collector.vpn_routes\(\) == {}")
@pytest.mark.parametrize("connects_late", [True, False], ids=["connects_meanwhile", "control"])
def test_the_collector_loses_the_route(world, connects_late):
    with closing(Network(world)) as net:
        acme = net.add("acme", "20.1.1.0/24")
        collector = VpnCollector(net)
        bmp = net.site_config.pop("bmp") if connects_late else net.site_config["bmp"]
        net.start()
        net.reflect(PREFIX, vpn_update([PREFIX], RD, [1], PE))
        eventually(lambda: PREFIX in acme.router.prefixes())
        time.sleep(2)

        def change_and_withdraw(session):
            for update in (vpn_update([PREFIX], RD, [1], PE, labels=(200,)),
                           bgp.update(bgp.attribute(bgp.MP_UNREACH, VPNV4 + tagged(PREFIX, RD)))):
                session.offer(PREFIX, update)
                time.sleep(0.5)

        change_and_withdraw(net.sessions[0])
        net.site_config["bmp"] = bmp
        net.apply()
        eventually(lambda: bool(collector.vpn_routes()) and "in_step" in str(net.site.json("show bmp acme")))
        change_and_withdraw(net.sessions[1])
        eventually(lambda: PREFIX not in acme.router.prefixes() and PREFIX not in net.site.perch("show routes acme"))
        time.sleep(10)
        assert collector.vpn_routes() == {}
