"""Core routers that police ARP as Junos does by default; nftables stands in for them."""

import re
import time
from contextlib import closing

import pytest
from backbone import Backbone
from routers import Bird
from world import eventually

pytestmark = [pytest.mark.alone, pytest.mark.heavy]  # a stalled node fails over, whatever the router does

SECONDS = 12


@pytest.mark.parametrize("io_nodes, limit", [(4, "18750 bytes/second burst 15000 bytes"),
                                             (27, "500/second burst 500 packets")], ids=["mx", "qfx"])
def test_a_routers_default_limit_causes_no_failover_and_no_false_mtu(world, io_nodes, limit):
    with closing(Backbone(world, Bird, hosts=2, io_nodes=io_nodes, node_settings="linger_us: 8000")) as backbone:
        site, router = backbone.site, backbone.reflector.machine
        router.run("nft -f -", stdin=f"""table netdev t {{ chain c {{ type filter hook ingress device vx100 priority 0;
            ether type arp counter limit rate over {limit} drop; }}; }}""")
        for number in range(6):
            backbone.add_customer(f"c{number}")
        backbone.start()
        eventually(lambda: site.json("status")["customers"]["protected"] == 6)

        def offered():
            return int(re.search(r"counter packets (\d+)", router.run("nft list ruleset"))[1])
        before, began = offered(), time.monotonic()
        time.sleep(SECONDS)  # in which nothing is to happen
        assert (offered() - before) / (time.monotonic() - began) <= 50
        kinds = {event["kind"] for event in site.json("events")["events"]}
        assert not kinds & {"failed_over", "path_mtu", "path_lost", "path_lossy"}
        assert site.json("status")["customers"]["protected"] == 6
