"""One controller is away during a change. A second dies, and the first returns. One of the two has every write."""

import time

import pytest
from loopback_site import Site, comes_true


@pytest.mark.parametrize("dies", ["leader", "follower"])
def test_two_of_three_serve_again(tmp_path, dies):
    with Site(tmp_path, controllers=3, hosts=2, io_nodes=1) as site:
        site.apply({"site": site.config(borders=True), "customers": [site.customer("acme", 7)]}, "--wait")
        time.sleep(3)
        leader = site.await_leader()
        away, follower = (name for name in site.names("controller") if name != leader)
        site.kill(away)
        time.sleep(2)
        site.apply({"customers": [site.customer("zenith", 8)]}, "--wait")
        time.sleep(1)
        site.kill(leader if dies == "leader" else follower)
        time.sleep(3)
        site.start(away)
        assert comes_true(lambda: site.run("get", "customer", "zenith").returncode == 0, 70)
