"""docs/guarantees.md: "Hosts that stall together set off no failovers"."""

import signal
import time
from contextlib import closing

import pytest
from backbone import Backbone
from routers import Bird
from world import eventually

pytestmark = pytest.mark.long

STALLS = 6


@pytest.mark.parametrize("stall_s", [3, 0.3], ids=["3_s", "control_300_ms"])
def test_every_customer_keeps_its_owner(world, stall_s):
    with closing(Backbone(world, Bird)) as backbone:
        site = backbone.site
        backbone.add_customer("acme").add_router(65001)
        for number in range(11):
            backbone.add_customer(f"idle-{number}")
        backbone.start()
        hosts = [site.processes[name] for name in site.names("host")]

        def owners():
            customers = site.json("get customers")["customers"]
            assert all(each["protected_as_site_allows"] and "move" not in each for each in customers)
            return {(each["name"], each["owner"]) for each in customers}

        changes = []
        for _ in range(STALLS):
            before = eventually(owners)
            for number, wait_s in ((signal.SIGSTOP, stall_s), (signal.SIGCONT, 2)):
                for host in hosts:
                    host.signal(number)
                time.sleep(wait_s)
            changes.append(len(eventually(owners) - before))
        print(changes, "\n" + site.perch("events --customer acme"))
        assert changes == [0] * STALLS
