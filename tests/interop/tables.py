"""Tables that are large enough to be caught in transfer, and how to tell that one has arrived."""

import random
from dataclasses import replace
from ipaddress import IPv4Network, IPv6Network

from backbone import REFLECTOR
from routers import Bird, Route, Session

# About 7 s for 20,000 routes. The queue is short, so TCP has losses to repair as well.
SLOW_LINK = "tbf rate 1mbit burst 20k latency 200ms"


def random_table(number, size, seed=0):
    """Tables of different numbers share no prefix. One route in ten is IPv6, and pairs share their attributes."""
    draw = random.Random(f"{number} {seed}")
    routes = []
    for i in range(size):
        if i % 2 == 0:
            path = tuple(draw.choice((1000, 400000)) + draw.randrange(9000) for _ in range(draw.randrange(1, 6)))
            choices = [f"{number}:{i}", f"{number}:7", f"{path[0]}:1:{i}"]
            communities = frozenset(draw.sample(choices, draw.randrange(3)))
        ipv4 = IPv4Network((((20 + number) << 24) + (i << 8), 24))
        ipv6 = IPv6Network(((0x2a00 + number << 112) + (i + 1 << 80), 48))
        routes.append(Route(str(ipv6 if i % 20 >= 18 else ipv4), path, communities))
    return routes


def add_feeder(world, link, asn):
    """Puts a BIRD behind a customer's router, as not every daemon can originate a large table."""
    machine = world.machine(f"{link.router.machine.name}-feeder")
    world.run(f"ip link add feed netns {machine.name} type veth peer feed netns {link.router.machine.name}")
    for end, side in ((1, link.router.machine), (2, machine)):
        side.run(f"ip address add 10.255.0.{end}/24 dev feed; ip address add fd00:ff::{end}/64 dev feed")
        side.run("ip link set feed up")
    link.other_sessions.append(Session("10.255.0.2", asn, hold_s=90))
    feeder = Bird(machine)
    feeder.serve(asn, [Session("10.255.0.1", link.neighbour["asn"], hold_s=90)], next_hops=None)
    return feeder


def transferred(site, customer, link):
    """How many routes have passed each of the sandbox's two sessions, in each direction."""
    peers = site.peers(customer)
    sessions = [peers[link.neighbour["address"]], peers[REFLECTOR]]
    return [session[way] for session in sessions for way in ("accepted", "advertised")]


def in_mid_transfer(site, customer, link, size, after=0):
    """All four are part of the way to a table of that size."""
    return all(after < routes < size for routes in transferred(site, customer, link))


def essence(routes):
    """What a route's origin chose, without what the VPN adds."""
    return {Route(route.prefix, route.as_path, frozenset(c for c in route.communities if not c.startswith("target:")))
            for route in routes}


def through(asns, routes):
    return {replace(route, as_path=(*asns, *route.as_path)) for route in routes}


def assert_holds(router, expected):
    routes = router.routes()
    held, count, wanted = essence(routes), len(routes), len(expected)
    missing, unwanted = list(expected - held)[:3], list(held - expected)[:3]
    assert (missing, unwanted, count) == ([], [], wanted), router.machine.name
