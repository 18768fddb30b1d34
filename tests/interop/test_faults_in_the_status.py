"""Faults during which every session is up at almost every look. The status names them while they last."""

import json
import socket
from contextlib import closing

import pytest
from backbone import Backbone
from borders import BehindBorders
from routers import Bird
from test_other_pes import PE, TUNNEL_PORT, Vpn, announcement
from world import eventually

pytestmark = pytest.mark.long


def problems(site):
    return {each["kind"]: each for each in json.loads(site.perch("status --json", check=False))["problems"]}


def test_a_pe_that_refuses_tunnels_is_named_until_it_takes_them(world):
    with closing(Backbone(world, Bird)) as backbone:
        vpn = Vpn(backbone)
        vpn.pe.send(announcement("172.20.0.0/24", [100], rd=1))
        eventually(lambda: len(vpn.paths()) == 1)

        def is_named():
            vpn.host.reaches("172.20.0.1")
            return problems(vpn.site).get("tunnel_refused", False)

        problem = eventually(is_named, within_s=10)
        assert PE in problem["message"] and problem["customers"] == ["acme"]
        with vpn.pe.machine.socket(socket.AF_INET, socket.SOCK_DGRAM) as tunnel:
            tunnel.bind((PE, TUNNEL_PORT))
            eventually(lambda: not is_named(), within_s=25)


@pytest.mark.parametrize("kind", ["router_flapping", "backbone_flapping"])
def test_a_session_that_is_reset_again_and_again_is_named_until_that_ends(world, kind):
    with closing(BehindBorders(world)) as network:
        site, acme = network.site, network.add_customer("acme")
        link = acme.add_router(65001)
        network.start()
        eventually(lambda: not problems(site))
        router, sandbox, peer = ((link.router, "acme", link.neighbour["address"]) if kind == "router_flapping" else
                                 (network.reflectors[0], "border:a", network.peers[0]["address"]))
        for resets in range(3):
            eventually(lambda: site.peers(sandbox)[peer]["state"] == "Established")
            assert kind not in problems(site)
            router.run(f"birdc -s /run/{router.machine.name}.ctl restart all")
            eventually(lambda: site.peers(sandbox)[peer]["resets"] > resets)
        assert peer in eventually(lambda: problems(site).get(kind, False), within_s=5)["message"]
        eventually(lambda: not problems(site))
