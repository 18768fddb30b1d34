"""Two sites are joined border to border, with BFD. One loses power. An office in the other is its backup."""

import time
from contextlib import closing

import pytest
from border_network import Network, site_peers, vpn
from recoveries import Stream

pytestmark = pytest.mark.long

SERVERS = "10.5.1.0/24"


def seconds_of_loss(world, backup_prefix):
    with closing(Network(world, ("ams", "fra"))) as net:
        for site, other in ("ams", "fra"), ("fra", "ams"):
            net.borders[site]["peers"] = [peer | {"bfd": {}} for peer in site_peers(other)]
        head = net.add("head", SERVERS, site="fra", tenant="bank", vpn=vpn(1))
        backup = net.add("backup", tenant="bank", vpn=vpn(1))
        backup.announce(backup_prefix, path=[1, 1, 1])
        branch = net.add("branch", "10.2.0.0/16", tenant="bank", vpn=vpn(1))
        net.apply()
        net.wait_until_healthy()
        time.sleep(8)

        stream = Stream(branch.router.machine, "10.2.0.1", head.router.machine, "10.5.1.1")
        stream.also_receive_at(backup.router.machine)
        with stream:
            net.sites["fra"].kill(*list(net.sites["fra"].processes), silently=True)
            time.sleep(30)
        return max(stream.lost, default=0)


def test_traffic_takes_the_backups_summary_within_seconds(world):
    assert seconds_of_loss(world, "10.5.0.0/16") < 5


def test_control_it_takes_a_backup_for_the_same_prefix(world):
    assert seconds_of_loss(world, SERVERS) < 5
