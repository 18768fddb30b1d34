"""The hosts restart while the way to the first RPKI cache is slow. The second cache is sound."""

import time
from contextlib import closing
from types import SimpleNamespace

import pytest
from border_network import INTERNET, Network
from stayrtr import StayRtr
from test_patching import stop
from world import eventually

pytestmark = pytest.mark.long

PUBLIC, FORGED = "203.0.113.0/24", "20.0.0.0/24"
ROAS = {f"{20 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0/24": 64999 for n in range(100_000)}


def start_cache(world, name):
    cache = StayRtr(SimpleNamespace(machine=lambda _: world.machine(name)))
    cache.publish(ROAS)
    cache.start(refresh_s=3600)
    return cache


@pytest.mark.parametrize("is_slow", [True, False], ids=["slow", "control_dead"])
def test_a_forged_route_is_filtered_or_the_status_says_why_not(world, is_slow):
    with closing(Network(world)) as net:
        site, caches = net.site, [start_cache(world, name) for name in ("first", "second")]
        net.site_config["rpki_caches"] = [cache.config for cache in caches]
        net.borders["ams"]["internet_targets"] = INTERNET
        north = net.add("north", "0.0.0.0/0", internet="gateway", asn=3356)
        office = net.add("acme", PUBLIC, internet="full", public_prefixes=[PUBLIC])
        net.apply()
        eventually(lambda: "loading_rpki" not in site.perch("nodes --json"))
        net.wait_until_healthy()

        if is_slow:
            caches[0].machine.run("tc qdisc replace dev uplink root tbf rate 512kbit burst 32kb limit 200kb")
        else:
            caches[0].process.kill()
        for host in site.names("host"):
            stop(site, host)
            world.run(f"rm /run/{host}/rpki")  # or it would start with the data that it has kept
            site.start(host)
            net.wait_until_healthy()
        time.sleep(33)
        north.announce(FORGED)
        time.sleep(5)
        is_accepted, problems = FORGED in office.router.prefixes(), net.problems()
        print(site.perch(f"show routes north {FORGED}"), site.perch("status", check=False))
        assert not is_accepted or "no_rpki_data" in [problem["kind"] for problem in problems]
