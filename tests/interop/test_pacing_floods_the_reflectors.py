"""`recovery_updates_per_s` must bound what the reflectors are sent after a loss of owner and shadow.

No route changes, and the router is back at once. The control differs only in a budget that is too large to matter."""

import time
from collections import Counter
from contextlib import closing

import pytest
from borders import BORDERS, BehindBorders
from large_tables import TableReflector, TableRouter, announcements, wait_until_protected
from world import eventually

pytestmark = pytest.mark.long

ROUTES = 900_000


def play(world, tables, budget, watch_s):
    """Returns the prefixes that the reflector was sent in its busiest second."""
    with closing(BehindBorders(world, reflector=TableReflector, hosts=6, addresses=["100.64.0.1"])) as net:
        site, reflector = net.site, net.reflectors[0]
        if budget:
            net.site_config["recovery_updates_per_s"] = budget
        spare = site.names("host")[2:]
        for host in spare:
            site.perch(f"drain {host}")
        for number in range(tables):
            link = net.add_customer(f"full{number}-", vpn={}).add_router(65001, daemon=TableRouter, families=["ipv4"])
            link.router.table = announcements(link, 0, ROUTES)
            link.router.serve(65001, [link.session], link.theirs)
        reflector.listen()
        net.apply()
        eventually(lambda: sum(each[2] for each in reflector.heard) >= 2 * tables * ROUTES, 150)
        for host in spare:
            site.perch(f"undrain {host}")
        for border, host in zip(BORDERS, spare):
            site.perch(f"move {border} --to {host}")
        wait_until_protected(site)
        assert all({each["owner"], each["shadow"]} == {"host-0", "host-1"}
                   for each in site.json("get customers")["customers"])

        reflector.heard.clear()
        site.kill("host-0", "host-1")
        began = time.monotonic()
        time.sleep(watch_s)
        announced, withdrawn = Counter(), Counter()
        for at, _, more, fewer in list(reflector.heard):
            announced[int(at - began)] += more
            withdrawn[int(at - began)] += fewer
        print(f"{withdrawn.total()} withdrawn, by second: {dict(+withdrawn)}")
        print(f"{announced.total()} announced, by second: {dict(+announced)}")
        return max((announced + withdrawn).values(), default=0)


def test_a_low_budget_holds(world):
    assert play(world, 1, 30_000, 40) <= 1.5 * 30_000


def test_control_of_a_low_budget(world):
    assert play(world, 1, 100_000_000, 40) == 0


def test_the_default_budget_holds(world):
    assert play(world, 8, None, 55) <= 1.5 * 400_000


def test_control_of_the_default_budget(world):
    assert play(world, 8, 100_000_000, 55) == 0
