"""A sandbox that is built anew does not know which next hops' BFD was down."""

from contextlib import closing

from backbone import Backbone
from hosts import Host
from routers import Bird
from test_customers_without_bgp import OFFICE, OFFICE_SERVER, run_bfd
from world import eventually


def test_a_route_whose_bfd_is_down_stays_unused_when_both_hosts_crash(world):
    with closing(Backbone(world, Bird, hold_s=90, hosts=4)) as net:
        site, acme = net.site, net.add_customer("acme")
        primary, backup, client = (Host(net, acme, number) for number in (1, 2, 3))
        acme.config["static_routes"] = [{"prefix": OFFICE, "via": [primary.address["ipv4"]], "bfd": {}},
                                        {"prefix": OFFICE, "via": [backup.address["ipv4"]], "distance": 250}]
        for host, ttl in ((primary, 101), (backup, 201)):
            host.run(f"ip address add {OFFICE_SERVER}/32 dev lo; echo {ttl} > /proc/sys/net/ipv4/ip_default_ttl")
        router = run_bfd(primary)
        net.start()
        eventually(router.bfd_is_up)
        router.kill()
        eventually(lambda: "ttl=200" in client.ping(OFFICE_SERVER))
        eventually(lambda: site.customer("acme")["protected_as_site_allows"])
        placed = site.customer("acme")
        site.kill(placed["owner"], placed["shadow"])
        strays = client.run(f"ping -n -i 0.1 -w 12 {OFFICE_SERVER}", check=False).count("ttl=100")
        assert strays == 0, f"{strays} pings went by the failed next hop"
