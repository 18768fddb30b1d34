"""Two sites share a reflector, whose sessions are cut for 90 s. One site is back 4 s after the other. Packets pass
throughout."""

import time
from contextlib import closing

import pytest
from backbone import REFLECTOR
from border_network import BORDERS, Network, vpn
from recoveries import Stream, losses

pytestmark = pytest.mark.long


def losses_at_the_first_site(world, through_borders):
    with closing(Network(world, ("ams", "fra"))) as net:
        head = net.add("head", "10.1.0.0/16", tenant="bank", vpn=vpn(1))
        branch = net.add("branch", "10.2.0.0/16", site="fra", tenant="bank", vpn=vpn(1))
        clients = BORDERS if through_borders else {
            link.customer.home: [link.customer.address] for link in (head, branch)}
        for name, site in net.sites.items():
            net.borders[name]["peers"] = [{"address": REFLECTOR, "vpns": "all"}]
            document = net.document(name)
            if not through_borders:
                del document["site"]["borders"]
                document["site"]["reflectors"] = [REFLECTOR]
            site.apply(document)
        net.start_bird(*clients["fra"])

        with Stream(head.router.machine, "10.1.0.1", branch.router.machine, "10.2.0.1") as stream:
            time.sleep(6)  # for every session to be up
            for name, addresses in clients.items():
                listed = ", ".join(addresses)
                net.core.run(f"""nft 'table ip {name} {{
                    chain i {{ type filter hook input priority 0; ip saddr {{ {listed} }} ip protocol tcp drop; }};
                    chain o {{ type filter hook output priority 0;
                    ip daddr {{ {listed} }} ip protocol tcp drop; }}; }}'"""
                             )
            time.sleep(90)
            net.core.run("nft delete table ip ams; sleep 4; nft delete table ip fra")
            time.sleep(15)
        return losses(head.router, stream.began), len(stream.lost)


def test_the_other_sites_routes_are_kept_as_the_cut_heals(world):
    assert losses_at_the_first_site(world, through_borders=True) == (0, 0)


def test_control_they_are_kept_with_direct_peering(world):
    assert losses_at_the_first_site(world, through_borders=False) == (0, 0)
