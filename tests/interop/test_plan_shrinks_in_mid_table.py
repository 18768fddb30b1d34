"""A new customer's `expected_routes` is the number of its prefixes. Both borders have sent it half of them."""

import time
from contextlib import closing

import pytest
from large_tables import vpn_announcement
from scripted_site import Network, vpn
from world import eventually

pytestmark = pytest.mark.long

ROUTES = 200_000


def planned_mb_as_the_table_comes(world):
    """What the leader counts for the customer: with no routes, half, and all. It gives the rest to others."""
    with closing(Network(world, hosts=6)) as net:
        net.add_customer("bank", vpn=vpn(1), expected_routes=ROUTES)
        net.start()
        site = net.site
        seats = {site.customer(border)[seat] for border in ("border:a", "border:b") for seat in ("owner", "shadow")}
        host = min(set(site.names("host")) - seats)
        site.perch(f"move bank --to {host}")

        def planned_mb():
            time.sleep(4)
            node, = (each for each in site.json("nodes")["nodes"] if each["name"] == host)
            return node["memory_planned_bytes"] / 2**20

        planned = [planned_mb()]
        for end in ROUTES // 2, ROUTES:
            net.reflect(end, b"".join(
                vpn_announcement(1, 1, range(first, first + 4)) for first in range(end - ROUTES // 2, end, 4)))
            eventually(lambda: [peer["received"] for peer in site.peers("bank").values()] == [end, end])
            planned.append(planned_mb())
        return planned


def test_the_room_for_the_rest_is_kept(world):
    before, half_way, after = planned_mb_as_the_table_comes(world)
    assert half_way >= 0.9 * min(before, after)
