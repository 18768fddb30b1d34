"""After a loss of owner and shadow, a table that fits the recovery budget many times over must not be withdrawn.

The trigger is that some small customers of the same two hosts each have a router that is switched off."""

import time
from contextlib import closing

import pytest
from borders import BORDERS, BehindBorders
from large_tables import TableRouter, add_small_customer, announcements, counts, wait_until_protected
from world import eventually

pytestmark = pytest.mark.long

HOSTS, SMALL = 10, 40


def play(world, routes, budget, absent_routers, watch_s):
    """Returns the fewest of the large customer's routes that the reflector held from each border."""
    with closing(BehindBorders(world, hosts=HOSTS, addresses=["100.64.0.1"])) as net:
        site, reflector = net.site, net.reflectors[0]
        if budget:
            net.site_config["recovery_updates_per_s"] = budget
        spare = site.names("host")[2:]
        for host in spare:
            site.perch(f"drain {host}")
        link = net.add_customer("large", vpn={}).add_router(65001, daemon=TableRouter, families=["ipv4"])
        link.router.table = announcements(link, 0, routes)
        for number in range(SMALL):
            add_small_customer(net, number, absent_routers)
        net.start()

        def held():
            return [counts(reflector, border)[0] - SMALL for border in BORDERS.values()]

        eventually(lambda: held() == [routes, routes], 120)
        for host in spare:
            site.perch(f"undrain {host}")
        for border, host in zip(BORDERS, spare):
            site.perch(f"move {border} --to {host}")
        wait_until_protected(site)
        assert {site.customer("large")[part] for part in ("owner", "shadow")} == {"host-0", "host-1"}

        site.kill("host-0", "host-1")
        began, fewest = time.monotonic(), [routes, routes]
        while (elapsed := time.monotonic() - began) < watch_s:
            now = held()
            fewest = list(map(min, fewest, now))
            customers = site.json("get customers")["customers"]
            recovering = {each["owner"] for each in customers if each["state"] == "recovering"}
            print(f"{elapsed:5.1f} s: the reflector holds {now}; {len(recovering)} hosts have recovering customers")
            time.sleep(2)
        return fewest


@pytest.mark.parametrize("absent_routers", [True, False], ids=["absent_routers", "control"])
def test_a_full_table_is_not_withdrawn_under_the_default_budget(world, absent_routers):
    """2 x 900,000 prefixes are 4.5 s of the budget."""
    assert play(world, 900_000, None, absent_routers, 45) == [900_000, 900_000]


@pytest.mark.parametrize("absent_routers", [True, False], ids=["absent_routers", "control"])
def test_the_reflector_keeps_the_table_by_one_border_at_least(world, absent_routers):
    """2 x 600,000 prefixes are 12 s of the budget."""
    assert max(play(world, 600_000, 100_000, absent_routers, 85)) == 600_000
