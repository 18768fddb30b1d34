"""A site's two hosts crash and restart. A static route's next hop works throughout, and has BFD."""

from contextlib import closing

import pytest
from backbone import Backbone
from hosts import Host
from routers import Bird
from test_customers_without_bgp import OFFICE, OFFICE_SERVER, run_bfd
from world import eventually

pytestmark = pytest.mark.long


@pytest.mark.parametrize("forwarding", ["host", "gate"], ids=["host", "control"])
def test_a_working_route_stays_in_use_when_both_hosts_crash(world, forwarding):
    with closing(Backbone(world, Bird, hold_s=90, hosts=2)) as net:
        net.site_config["forwarding"] = forwarding
        site, acme = net.site, net.add_customer("acme")
        primary, backup, client = (Host(net, acme, number) for number in (1, 2, 3))
        acme.config["static_routes"] = [{"prefix": OFFICE, "via": [primary.address["ipv4"]], "bfd": {}},
                                        {"prefix": OFFICE, "via": [backup.address["ipv4"]], "distance": 250}]
        for host, ttl in ((primary, 101), (backup, 201)):
            host.run(f"ip address add {OFFICE_SERVER}/32 dev lo; echo {ttl} > /proc/sys/net/ipv4/ip_default_ttl")
        router = run_bfd(primary)
        net.start()
        eventually(router.bfd_is_up)
        eventually(lambda: "ttl=100" in client.ping(OFFICE_SERVER))
        eventually(lambda: site.customer("acme")["protected_as_site_allows"])
        site.kill(*site.names("host"))
        for name in site.names("host"):
            site.start(name)
        answers = client.run(f"ping -n -i 0.02 -w 12 {OFFICE_SERVER}", check=False)
        assert "ttl=100" in answers
        strays = answers.count("ttl=200")
        assert strays == 0, f"{strays} pings went by the backup"
