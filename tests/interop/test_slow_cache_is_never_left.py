"""A host restarts while the way to the first RPKI cache is slow. `perch patch` waits while it is `loading_rpki`."""

import time
from contextlib import closing

import pytest
from border_network import Network
from test_patching import stop
from test_slow_cache_is_not_reported import start_cache
from world import eventually

pytestmark = pytest.mark.long


@pytest.mark.parametrize("second", ["sound", "dead"])
def test_a_host_loads_from_the_second_cache_or_goes_on_loading(world, second):
    with closing(Network(world)) as net:
        site, caches = net.site, [start_cache(world, name) for name in ("first", "second")]
        net.site_config["rpki_caches"] = [cache.config for cache in caches]
        net.add("acme")
        net.apply()
        eventually(lambda: "loading_rpki" not in site.perch("nodes --json"))
        net.wait_until_healthy()

        caches[0].machine.run("tc qdisc replace dev uplink root tbf rate 256kbit burst 32kb limit 200kb")
        if second == "dead":
            caches[1].process.kill()
        stop(site, "host-0")
        world.run("rm /run/host-0/rpki")  # or it would start with the data that it has kept
        site.start("host-0")
        time.sleep(35)
        if second == "dead":
            assert "loading_rpki" in site.perch("nodes --json")
        else:
            eventually(lambda: "loading_rpki" not in site.perch("nodes --json"))
            assert "no_rpki_data" not in [problem["kind"] for problem in net.problems()]
