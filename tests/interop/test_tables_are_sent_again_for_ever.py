"""Several tables each fit `fast_path_mb`, but not all together. Some must go to user space, once, and stay there."""

import random
import time
from contextlib import closing
from ipaddress import IPv4Address

import pytest
from border_network import Network
from perch_site import Site
from scripted_router import plain_update
from world import REAL_ROOT, eventually

pytestmark = [pytest.mark.long, pytest.mark.skipif(not REAL_ROOT, reason="kernel programs need root")]


def set_fast_path_mb(monkeypatch, size):
    start = Site.start

    def start_with_that(site, name):
        site.world.run(f"sed -i 's/^fast_path_mb: .*/fast_path_mb: {size}/' site/{name}/node.yaml")
        start(site, name)

    monkeypatch.setattr(Site, "start", start_with_that)


def reloads(site):
    return sum(site.processes[node].log.read_text().count("event=table_reloaded") for node in site.names("io"))


def load_tables(net, links, routes):
    """A route takes about 66 bytes at a gate."""
    prefixes = [f"{IPv4Address(each)}/32" for each in random.Random(1).sample(range(20 << 24, 99 << 24), routes)]
    for at in range(0, routes, 200):
        for link in links:
            link.router.offer(prefixes[at], plain_update(prefixes[at:at + 200], [65100], link.theirs))
        time.sleep(0.02)
    eventually(lambda: all(each["routes"] >= routes for each in net.site.json("get customers")["customers"]))


@pytest.mark.known_bug("QL2", r"\d+ whole tables were sent again")
@pytest.mark.parametrize("customers, routes, fast_path_mb", [(8, 16_000, 8), (8, 16_000, 16), (1, 128_000, 8)],
                         ids=["together_too_large", "control_all_fit", "control_one_table_is_too_large"])
def test_tables_that_do_not_change_are_not_sent_again(world, monkeypatch, customers, routes, fast_path_mb):
    set_fast_path_mb(monkeypatch, fast_path_mb)
    with closing(Network(world, io_apart=True)) as net:
        links = [net.add(f"c{number}") for number in range(customers)]
        net.apply()
        net.wait_until_healthy()
        load_tables(net, links, routes)
        time.sleep(15)
        before = reloads(net.site)
        time.sleep(15)
        again = reloads(net.site) - before
        print(f"seen: {before} whole tables at first, and {again} more")
        assert again == 0, f"15 s after the last change, {again} whole tables were sent again within 15 s"
