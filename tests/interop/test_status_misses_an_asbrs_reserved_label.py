"""All of an ASBR's routes have a reserved label, as from an FRR that has no `label vpn export`. The status says
nothing."""

import socket
import threading
import time
from contextlib import closing, suppress

import pytest
from border_network import vpn
from frames import tap
from scripted_core import MPLS, Core
from scripted_switch import ICMP, ip
from test_asbr_routes import FAR, FIRST, OWN
from world import eventually

pytestmark = pytest.mark.long


def answer_labelled_pings(asbr):
    port = tap(asbr.port.machine, "vx100")

    def run():
        with suppress(OSError):
            while frame := port.recv(65536):
                if frame[:6] == asbr.port.mac and frame[12:14] == MPLS:
                    port.send(frame[6:12] + frame[:6] + b"\x08\0" + ip(
                        socket.inet_ntoa(frame[34:38]), socket.inet_ntoa(frame[30:34]), ICMP, bytes(4) + frame[42:]))

    threading.Thread(target=run, daemon=True).start()


@pytest.mark.known_bug("QC6", r"assert 'asbr_unfit' in \[")
@pytest.mark.parametrize("fault", [{"label": 3}, {"next_hop": "100.64.0.77"}],
                         ids=["label_3", "control_another_next_hop"])
def test_the_status_names_an_asbr_whose_routes_are_unusable(world, fault):
    with closing(Core(world)) as net:
        asbr, acme = net.add_asbr(FIRST), net.add("acme", OWN, vpn=vpn(1, external=True))
        answer_labelled_pings(asbr)
        asbr.offer(FAR, **fault)
        net.apply()
        eventually(lambda: FAR in net.site.perch("show routes border:a") and acme.router.established)
        time.sleep(8)
        assert FAR not in acme.router.prefixes()
        assert "asbr_unfit" in [each["kind"] for each in net.problems()], net.site.perch(f"show routes acme {FAR}")
