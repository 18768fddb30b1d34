"""docs/seeing.md, of `perch trace`: "Policers show their present state"."""

import time
from collections import Counter

import pytest
from backbone import Backbone
from hosts import Host
from night_shift import wait_until_protected
from routers import Bird
from test_billing import traffic
from world import eventually

pytestmark = pytest.mark.long


def verdicts_on_a_full_circuit(world, **site_config):
    """The circuit is offered over a hundred times its rate."""
    backbone = Backbone(world, Bird)
    backbone.site_config |= site_config
    acme, site = backbone.add_customer("acme"), backbone.site
    west, east = Host(backbone, acme, 1), Host(backbone, acme, 2)
    west.circuit["rate_kbps"] = 100
    backbone.start()
    wait_until_protected(site)
    eventually(lambda: west.reaches("10.1.2.2"))
    with traffic(west, east) as sent:
        time.sleep(2)
        traces = [site.json("trace acme 10.1.1.2 10.1.2.2 --protocol udp --port 9 --size 1028") for _ in range(20)]
    print(f"the policer dropped {west.drops('policer')} of {len(sent)}")
    assert west.drops("policer") > 0.95 * len(sent)
    return Counter(trace.get("reason", trace["verdict"]) for trace in traces)


def test_a_trace_sees_that_the_policer_drops_nearly_everything(world):
    assert verdicts_on_a_full_circuit(world)["policer"] >= 10


def test_control_forwarded_by_the_host(world):
    assert verdicts_on_a_full_circuit(world, forwarding="host")["policer"] >= 10
