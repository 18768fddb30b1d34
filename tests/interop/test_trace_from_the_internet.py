"""`perch trace` is asked whether the Internet can reach an address of a customer."""

from contextlib import closing

from partitions import TARGETS, drain, send, start_routers, udp_at, with_borders
from routers import Route
from world import eventually

FAR = "198.51.100.8"


def compare(world, address):
    with closing(with_borders(world, {"internet_targets": TARGETS})) as net:
        upstream = net.add_customer("north", vpn={}, internet="gateway").add_router(3356, [Route("0.0.0.0/0")])
        acme = net.add_customer("acme", vpn={}, internet="default", public_prefixes=["203.0.113.0/24"])
        office = acme.add_router(65001, [Route("203.0.113.0/24"), Route("10.9.0.0/16")])
        net.apply()
        office.router.run("ip address add 203.0.113.1 dev lo; ip address add 10.9.0.1 dev lo")
        start_routers(net)
        listener = udp_at(office.router.machine, "0.0.0.0", 5000)

        def arrivals(destination):
            send(upstream.router.machine, FAR, (destination, 5000))
            return len(drain(listener))

        eventually(lambda: arrivals("203.0.113.1") == 10)
        print(net.site.perch(f"trace acme {FAR} {address} --protocol udp --port 5000"))
        verdict = net.site.json(f"trace acme {FAR} {address} --protocol udp --port 5000")["verdict"]
        assert (verdict, arrivals(address)) in [("forwarded", 10), ("dropped", 0)]


def test_trace_says_that_the_internet_does_not_reach_a_private_address(world):
    compare(world, "10.9.0.1")


def test_control_with_a_public_address(world):
    compare(world, "203.0.113.1")
