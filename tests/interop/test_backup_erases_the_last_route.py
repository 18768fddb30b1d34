"""A LAN has its main office in one site and a backup in another. The main site's hosts reboot, and its router is slow
to call again."""

import time
from contextlib import closing

import pytest
from border_network import Network, site_peers, vpn
from recoveries import Stream, restart

pytestmark = pytest.mark.long

LAN = "10.1.0.0/16"


def packets_lost(world, has_backup):
    with closing(Network(world, ("ams", "fra"))) as net:
        for site, other in ("ams", "fra"), ("fra", "ams"):
            net.borders[site]["peers"] = site_peers(other)
        main = net.add("main", LAN, tenant="bank", vpn=vpn(1))
        backup = net.add("backup", "10.3.0.0/16", site="fra", tenant="bank", vpn=vpn(1))
        branch = net.add("branch", "10.2.0.0/16", site="fra", tenant="bank", vpn=vpn(1))
        if has_backup:
            backup.announce(LAN, path=[backup.neighbour["asn"]] * 2)
        net.apply()
        net.wait_until_healthy()
        time.sleep(5)
        stream = Stream(branch.router.machine, "10.2.0.1", main.router.machine, "10.1.0.1")
        stream.also_receive_at(backup.router.machine)
        with stream:
            main.router.is_away = True
            restart(net.site, net.site.names("host"), after_s=15)
            time.sleep(25)
            main.router.is_away = False
            time.sleep(10)
        return len(stream.lost)


def test_the_lan_is_reached_by_its_last_route_or_by_its_backup(world):
    assert packets_lost(world, has_backup=True) <= 25


def test_control_it_is_reached_if_it_has_no_backup(world):
    assert packets_lost(world, has_backup=False) <= 25
