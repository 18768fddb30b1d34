"""Two joined sites are upgraded one after the other, and keep their sessions. Border B of each then keeps a lost
customer's routes for the other for 70 s, as in a session that began in this release."""

import time
from contextlib import closing

import pytest
from border_network import Network, site_peers, vpn
from earlier_builds import RELEASE_0_2_1, programs_of
from test_patching import stop
from world import eventually

pytestmark = pytest.mark.long


def test_both_ways(world):
    with closing(Network(world, ("ams", "fra"), perchd=f"{programs_of(RELEASE_0_2_1)}/perchd")) as net:
        for site, other in ("ams", "fra"), ("fra", "ams"):
            net.borders[site]["peers"] = site_peers(other)
        offices = [net.add(name, f"10.{n}.0.0/16", site=name, tenant="bank", vpn=vpn(1))
                   for n, name in enumerate(net.sites, 1)]
        net.apply()
        net.wait_until_healthy()
        for site in net.sites.values():
            site.perchd = "perchd"
            for host in site.names("host"):
                stop(site, host)
                site.start(host)
                net.wait_until_healthy()

        def far_routes_at_b():
            return {name: site.peers("border:b")[net.borders[name]["peers"][1]["address"]]["received"]
                    for name, site in net.sites.items()}

        eventually(lambda: far_routes_at_b() == {"ams": 1, "fra": 1})
        lost = ", ".join(office.customer.address for office in offices)
        net.core.run(f"nft 'table ip acl {{ chain through {{ type filter hook forward priority 0; "
                     f"ip saddr {{ {lost} }} drop; }}; }}'")
        time.sleep(45)
        assert far_routes_at_b() == {"ams": 1, "fra": 1}
