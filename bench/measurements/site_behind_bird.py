"""A site of 2,500 customers sends two BIRDs 5 million routes through its borders, and is then patched under traffic.

The yardstick is one BIRD that has the same routes from two clients over a bare veth pair, half from each.
"""
import re
import struct
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from types import SimpleNamespace
from typing import Any

# `passage` puts tests/interop on the path.
from harness import Invalid, Run, at_most, passage  # type: ignore[import]

import speaker as bgp  # type: ignore[import]
from borders import BehindBorders  # type: ignore[import]
from routers import Bird, Route  # type: ignore[import]
from test_patching import Machines, patch  # type: ignore[import]
from witness import EAST, WEST, Traffic  # type: ignore[import]
from world import eventually  # type: ignore[import]

KEYS = {"site_behind_bird": at_most(4), "behind_bird_resets": at_most(0), "behind_bird_updates": at_most(0),
        "behind_bird_loss_percent": at_most(0)}
CUSTOMERS, FEEDERS, ROUTES_EACH = 2500, 6, 840_000
PREFIXES_IN_AN_UPDATE = 6
PATIENCE_S = 600


class Feeder(bgp.Speaker):  # type: ignore[misc]
    """Calls its peer itself, and discards what it is sent."""

    def _on_update(self, body: bytes) -> None:
        """Parsing would make the peer wait."""


def table(number: int, routes: int, encode: Callable[[dict[int, bytes], list[bytes]], bytes]) -> bytes:
    """Each UPDATE has an AS path of its own."""
    def one(first: int) -> bytes:
        path = bgp.segment([65001 + number, 1000 + first % 5000, 7000 + first // 5000])
        prefixes = [((20 << 16) + first + each).to_bytes(3) for each in range(PREFIXES_IN_AN_UPDATE)]
        return encode({bgp.ORIGIN: b"\0", bgp.AS_PATH: path}, prefixes)

    return b"".join(map(one, range(0, routes, PREFIXES_IN_AN_UPDATE)))


def unicast_table(number: int, routes: int, next_hop: str) -> bytes:
    more = {bgp.NEXT_HOP: bgp.packed(next_hop)}
    return table(number, routes, lambda attributes, prefixes: bytes(
        bgp.update(bgp.encode_attributes(attributes | more), b"\x18" + b"\x18".join(prefixes))))


def vpn_table(number: int, routes: int, next_hop: str) -> bytes:
    tag, hop = b"\x70\x00\x10\x01" + struct.pack("!HHI", 0, 64500, number), bytes(8) + bgp.packed(next_hop)
    more = {bgp.LOCAL_PREF: bgp.numbers(100), bgp.EXTENDED_COMMUNITIES: struct.pack("!HHI", 2, 64500, number)}
    return table(number, routes, lambda attributes, prefixes: bytes(bgp.update(bgp.encode_attributes(
        attributes | more | {bgp.MP_REACH: bgp.mp_reach(bgp.VPNV4, hop, tag + tag.join(prefixes))}))))


def paths_at(bird: Any) -> int:
    shown = re.findall(r"Channel vpn4.*?Routes: +(\d+) imported", bird.ask("show protocols all"), re.S)
    return sum(map(int, shown))


def seconds_to_feed(feeds: Iterable[tuple[Any, bytes]], is_done: Callable[[], bool]) -> float:
    began = time.monotonic()
    with ThreadPoolExecutor(FEEDERS) as pool:
        for sending in [pool.submit(feeder.send, updates) for feeder, updates in feeds]:
            sending.result()
    eventually(is_done, PATIENCE_S)
    return time.monotonic() - began


def bird_alone_s(run: Run, routes: int) -> float:
    with passage.world_for(run, "bird-with-two-clients") as world:
        bird = Bird(world.machine("reflector"))
        clients = [Feeder(world.machine(f"client{number}")) for number in range(2)]
        bird.reflect(
            f"router id {bird.machine.address}; protocol device {{}} protocol direct {{ ipv4; }} vpn4 table vpns;\n"
            + "".join(f"protocol bgp {{ local as 64500; neighbor {each.machine.address} as 64500; passive; rr client;"
                      " vpn4 mpls { import all; export all; }; }\n" for each in clients))
        feeds = [(each, b"".join(vpn_table(number, routes, each.machine.address) for number in range(odd, FEEDERS, 2)))
                 for odd, each in enumerate(clients)]
        for each in clients:
            eventually(lambda: each.open(each.dial(bird.machine.address), 64500, [bgp.VPNV4]))
        return seconds_to_feed(feeds, lambda: paths_at(bird) == FEEDERS * routes)


def fill(net: Any, customers: int, routes: int) -> None:
    """Those without a feeder have one route. The last two are one VPN, and carry the traffic."""
    for number in range(customers - 2):
        vpn = dict.fromkeys(["import_targets", "export_targets"], [f"64500:{number + 1}"])
        if number < FEEDERS:
            customer = net.add_customer(f"full-{number}", vpn=vpn, identity={}, expected_routes=routes)
            customer.add_router(65001 + number, daemon=Feeder, passive=True, hold_s=90)
        else:
            net.add_customer(f"small-{number}", vpn=vpn, identity={}, static_routes=[{"prefix": "10.0.0.0/8"}])
    for number, address in enumerate((WEST, EAST)):
        vpn = dict.fromkeys(["import_targets", "export_targets"], ["64500:0"])
        link = net.add_customer(f"office-{number}", vpn=vpn, identity={}).add_router(65100 + number)
        link.router.run(f"ip address add {address}/32 dev lo")
        link.router.serve(65100 + number, [link.session], link.theirs, [Route(f"{address}/32")])
    net.apply()
    net.configure_reflector()


def patch_whole(net: Any) -> dict[str, float]:
    before, began = net.seen_by_reflectors(), time.monotonic()
    offices = SimpleNamespace(name="offices", links=net.links[FEEDERS:])
    with closing(Machines(net.site)), closing(Traffic([offices])) as traffic:
        status, output = patch(net.site, "--only host,io")
        lost_share = traffic.lost_share(offices.name)
    if status != 0:
        raise Invalid(output)
    pairs = list(zip(before, net.seen_by_reflectors()))
    return {"behind_bird_patch_s": time.monotonic() - began, "behind_bird_loss_percent": 100 * lost_share,
            "behind_bird_resets": sum(len(old[0] - new[0]) for old, new in pairs),
            "behind_bird_updates": sum(abs(sum(new[1]) - sum(old[1])) for old, new in pairs)}


def measure(run: Run) -> dict[str, float]:
    customers, routes = (50, 6000) if run.brief else (CUSTOMERS, ROUTES_EACH)
    small = customers - FEEDERS
    with passage.world_for(run, "site-behind-bird") as world:
        net = BehindBorders(world, hosts=4 if run.brief else 8, io_nodes=3)
        fill(net, customers, routes)
        feeds = [(link.router, unicast_table(number, routes, link.theirs["ipv4"]))
                 for number, link in enumerate(net.links[:FEEDERS])]
        eventually(lambda: all(paths_at(bird) == 2 * small for bird in net.reflectors), PATIENCE_S)
        for link in net.links[:FEEDERS]:
            eventually(lambda: link.router.join(link))
        seconds = seconds_to_feed(
            feeds, lambda: all(paths_at(bird) == 2 * (small + FEEDERS * routes) for bird in net.reflectors))
        net.wait_until_well()
        figures = patch_whole(net)
    alone_s = bird_alone_s(run, routes)
    return figures | {"behind_bird_converge_s": seconds, "bird_two_clients_s": alone_s,
                      "site_behind_bird": seconds / alone_s}
