"""All hosts restart. The head office's router goes on forwarding, and its session is back 15 s later."""

import time
from contextlib import closing

import pytest
from border_network import Network, vpn
from recoveries import Stream, restart, rows

pytestmark = pytest.mark.long

SERVER = "10.1.0.1"
CLIENT = "10.2.0.1"


def lost_packets(world, branch_has_bgp):
    with closing(Network(world)) as net:
        head = net.add("head", "10.1.0.0/16", tenant="bank", vpn=vpn(1))
        branch = net.add("branch", tenant="bank", vpn=vpn(1))
        branch.config["static_routes"] = [{"prefix": "10.2.0.0/16", "via": [branch.theirs["ipv4"]]}]
        if not branch_has_bgp:
            branch.config["neighbours"] = []
        for link in head, branch:
            link.router.machine.run(f"ip route replace default via {link.ours['ipv4']}")
        net.apply()
        net.wait_until_healthy()
        with (Stream(branch.router.machine, CLIENT, head.router.machine, SERVER) as there,
              Stream(head.router.machine, SERVER, branch.router.machine, CLIENT) as back):
            time.sleep(1)
            head.router.is_away = True
            restart(net.site, net.site.names("host"))
            time.sleep(15)
            print({name: row["state"] for name, row in rows(net.site).items()})
            head.router.is_away = False
            net.wait_until_healthy()
        return len(there.lost), len(back.lost)


def test_an_office_without_bgp_keeps_its_last_routes(world):
    assert lost_packets(world, branch_has_bgp=False) == (0, 0)


def test_control_the_same_office_with_a_session_that_announces_nothing(world):
    assert lost_packets(world, branch_has_bgp=True) == (0, 0)
