"""A `recovery_updates_per_s` that the site accepts must hold. The site peers directly with its reflector."""

import time
from contextlib import closing

import pytest
from backbone import Backbone
from large_tables import TableRouter, announcements, counts, wait_until_protected
from routers import Bird
from world import eventually

pytestmark = pytest.mark.long

ROUTES = 200_000


@pytest.mark.parametrize("budget", [5_000, 50_000], ids=["low", "control"])
def test_restarted_sandboxes_keep_to_the_budget(world, budget):
    with closing(Backbone(world, TableRouter, reflector=Bird, hosts=6)) as net:
        site = net.site
        net.site_config["recovery_updates_per_s"] = budget
        spare = site.names("host")[2:]
        for host in spare:
            site.perch(f"drain {host}")
        for number in range(len(spare)):
            link = net.add_customer(f"large{number}-", vpn={}).add_router(65001, families=["ipv4"])
            link.router.table = announcements(link, 0, ROUTES)
        net.start()

        def sent():
            return sum(counts(net.reflector, each.address)[1] for each in net.customers), time.monotonic()

        eventually(lambda: sent()[0] >= len(spare) * ROUTES)
        for host in spare:
            site.perch(f"undrain {host}")
        wait_until_protected(site)
        site.kill("host-0", "host-1")
        time.sleep(4)
        before, began = sent()
        time.sleep(8)
        after, ended = sent()
        rate = round((after - before) / (ended - began))
        print(f"{rate} prefixes a second, of {budget} allowed")
        assert 0 < rate <= 1.25 * budget
