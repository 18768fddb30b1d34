"""The series of the alert PerchRpkiLost follows the problems of the status."""

import re

from faulty_disks import SITE, store
from perch_site import Site
from stayrtr import StayRtr
from world import eventually


def test_a_host_that_no_cache_serves_says_so_in_its_metrics(world):
    site, cache = Site(world, hosts=1, io_nodes=1), StayRtr(world)

    def expect(problems, vrps):
        text = world.run(f"curl -sS --cacert site/host-0/ca.pem https://{site.addresses['host-0']}:7481/metrics")
        assert re.search(rf"^perch_rpki_vrps\S* {vrps}$", text, re.M)
        assert re.findall(r'^perch_rpki_problem\S*problem="(\w+)"\S* 1$', text, re.M) == problems
        assert re.findall(r'"kind": "(\w*rpki\w*)"', site.perch("status --json", check=False)) == problems

    eventually(lambda: expect([], 0))
    store(site, {"site": SITE | {"rpki_caches": [cache.config]}})
    eventually(lambda: expect(["no_rpki_data"], 0))
    cache.publish({"203.0.113.0/24": 65001})
    cache.start()
    eventually(lambda: expect([], 1))
    cache.process.kill()
    eventually(lambda: expect(["rpki_caches_lost"], 1))
