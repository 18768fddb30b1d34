"""docs/metrics.md: `rpki_problem` is 1 if the host has the status's `no_rpki_data`. The alert rests on it."""

import re
import time
from contextlib import closing

import pytest
from border_network import Network
from test_patching import stop
from test_slow_cache_is_not_reported import start_cache
from world import eventually

pytestmark = pytest.mark.long


@pytest.mark.parametrize("first", ["slow", "control_dead"])
def test_the_metric_agrees_with_the_status(world, first):
    with closing(Network(world)) as net:
        site, cache = net.site, start_cache(world, "first")
        net.site_config["rpki_caches"] = [cache.config, cache.config | {"port": 8283}]  # the second is down
        net.add("acme")
        net.apply()
        eventually(lambda: "loading_rpki" not in site.perch("nodes --json"))
        net.wait_until_healthy()
        if first == "slow":
            cache.machine.run("tc qdisc replace dev uplink root tbf rate 64kbit burst 32kb limit 16kb")
        else:
            cache.process.kill()
        stop(site, "host-0")
        world.run("rm /run/host-0/rpki")  # or it would start with the data that it has kept
        site.start("host-0")
        time.sleep(70)
        assert "no_rpki_data" in [each["kind"] for each in net.problems() if "host-0" in each["nodes"]]
        url = f"https://{site.addresses['host-0']}:7481/metrics"
        metrics = world.run(f"curl -s --noproxy '*' --cacert site/host-0/ca.pem {url}")
        assert re.search(r'problem="no_rpki_data".* 1$', metrics, re.M)
