"""Tables that are large enough to be caught in transfer, and how to tell that one has arrived."""

import random
from dataclasses import replace
from ipaddress import IPv4Network, IPv6Network

from routers import Route

# About 7 s for 20,000 routes. The queue is short, so TCP has losses to repair as well.
SLOW_LINK = "tbf rate 1mbit burst 20k latency 200ms"


def random_table(number, size, seed=0):
    """Tables of different numbers share no prefix. One route in ten is IPv6, and pairs share their attributes."""
    draw = random.Random(f"{number} {seed}")
    routes = []
    for i in range(size):
        if i % 2 == 0:
            path = tuple(draw.choice((1000, 400000)) + draw.randrange(9000) for _ in range(draw.randrange(1, 6)))
            communities = frozenset(draw.sample([f"{number}:{i}", f"{number}:7", f"{path[0]}:1:{i}"], draw.randrange(3)))
        ipv4 = IPv4Network((((20 + number) << 24) + (i << 8), 24))
        ipv6 = IPv6Network(((0x2a00 + number << 112) + (i + 1 << 80), 48))
        routes.append(Route(str(ipv6 if i % 20 >= 18 else ipv4), path, communities))
    return routes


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
