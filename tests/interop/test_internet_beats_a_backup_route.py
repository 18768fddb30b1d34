"""A customer's backup route is all that it has for a prefix, which the Internet announces too."""

from contextlib import closing

from border_network import FLOWS, INTERNET, Flows, Network, Sink
from world import eventually

SERVERS = "25.0.0.0/8"


def arrivals_at_the_servers(world, distance):
    with closing(Network(world)) as net:
        net.borders["ams"]["internet_targets"] = INTERNET
        net.add("north", "0.0.0.0/0", SERVERS, internet="gateway", asn=3356)
        office = net.add("acme", internet="full", public_prefixes=["203.0.113.0/24"])
        servers = office.customer.add_router(65100)
        office.config["neighbours"].remove(servers.neighbour)
        office.config["static_routes"] = [{"prefix": SERVERS, "via": [servers.theirs["ipv4"]], "distance": distance}]
        flows, at_servers = Flows(office.router.machine, "10.1.0.1"), Sink(servers.router.machine, SERVERS)
        net.apply()
        net.wait_until_healthy()
        eventually(lambda: "target:64500:901" in net.site.perch(f"show routes acme {SERVERS}"))
        arrived = flows.arrivals("25.1.1", at_servers, wait_s=2)[0]
        print(net.site.perch(f"show routes acme {SERVERS}"), net.site.json("show circuits acme")["drops"])
        return arrived


def test_a_backup_route_of_its_own_beats_the_internets(world):
    assert arrivals_at_the_servers(world, distance=250) == FLOWS


def test_control_so_does_one_with_a_lower_distance(world):
    assert arrivals_at_the_servers(world, distance=150) == FLOWS
