"""A stall of the machine that a site shares with a customer's router."""

import signal
import time
from contextlib import closing

import pytest
from backbone import Backbone
from routers import Bird
from world import eventually

pytestmark = pytest.mark.long


@pytest.mark.known_bug("G617", "the session was reset")
def test_a_stall_of_forwarders_and_router_resets_no_session(world):
    with closing(Backbone(world, Bird)) as backbone:
        site = backbone.site
        link = backbone.add_customer("acme").add_router(65001, bfd={}, session={"bfd": True})
        backbone.start()
        eventually(link.router.bfd_is_up)
        eventually(lambda: site.customer("acme")["protected"])
        time.sleep(5)
        before = eventually(link.router.connections)
        forwarders = [site.processes[name] for role in ("host", "io") for name in site.names(role)]
        for number, wait_s in (signal.SIGSTOP, 1.5), (signal.SIGCONT, 3):
            for process in *forwarders, *link.router.processes:
                process.signal(number)
            time.sleep(wait_s)
        assert link.router.connections() == before, "the session was reset"
