"""An unconfirmed prune must be rolled back though the customer's standby has fallen silent."""

import signal
import time

import pytest
from loopback_site import Site, comes_true

pytestmark = pytest.mark.long


@pytest.mark.alone  # the prune must be in effect before its trial lapses
@pytest.mark.parametrize("standby", ["silent", "control_fenced", "control_running"])
def test_the_pruned_customer_comes_back(tmp_path, standby):
    with Site(tmp_path, hosts=2, io_nodes=2) as site:
        site.apply({"site": site.config(), "customers": [site.customer("acme", 7),
                                                         site.customer("bakery", 8)]}, "--wait")
        site.await_protected()
        node = site.json("get", "customer", "bakery")["standby"]
        if standby != "control_running":
            site.signal(node, signal.SIGSTOP)
            time.sleep(5)
        site.apply({"customers": [site.customer("acme", 7)]}, "--prune", "--confirm-within", "3s", "--wait")
        if standby == "control_fenced":
            site.perch("fence", node)
        assert comes_true(lambda: "bakery" in site.customers(), 40), "".join(
            [site.run("status").stdout, site.run("rollback").stderr, site.run("disable", "acme", "10.0.0.2").stderr])
