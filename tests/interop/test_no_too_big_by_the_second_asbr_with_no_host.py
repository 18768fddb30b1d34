"""With both hosts lost, a packet that is too large must get an ICMP error, whichever of two ASBRs it came by."""

import time
from contextlib import closing

import pytest
from border_network import vpn
from scripted_core import Core, arrivals
from scripted_switch import udp
from test_asbr_routes import CORE_ASN, FAR, FIRST, OWN, SECOND
from world import eventually

pytestmark = pytest.mark.long


@pytest.mark.parametrize("has_hosts", [False, True], ids=["no_host", "control_with_hosts"])
def test_the_sender_is_told_by_either_asbr(world, has_hosts):
    with closing(Core(world)) as net:
        first, second = net.add_asbr(FIRST), net.add_asbr(SECOND)
        acme = net.add("acme", OWN, vpn=vpn(1, external=True))
        acme.config["circuits"][0]["mtu"] = 1400
        first.offer(FAR)
        second.offer(FAR, path=[CORE_ASN, CORE_ASN])
        net.apply()

        def answers(by):
            def send(mark):
                by.port.send_labelled(acme.sandbox, udp("10.2.0.1", "10.1.0.1", 9, 9, mark.ljust(1450, b"x")))

            return sum(len(arrivals(send, asbr.port)) for asbr in (first, second))

        eventually(lambda: (answers(first), answers(second)) == (3, 3) and net.site.customer("acme")["protected"])
        if not has_hosts:
            net.site.kill(*net.site.names("host"))
            time.sleep(2)
        assert (answers(first), answers(second)) == (3, 3)
