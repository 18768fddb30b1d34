"""docs/sessions.md: `path` means "one end stopped hearing the other while Perch was at work"."""

import signal
import time
from contextlib import closing

import pytest
from backbone import Backbone
from routers import Bird
from world import eventually

pytestmark = pytest.mark.long


@pytest.mark.parametrize("who, blame", [("gates", "perch"), ("router", "path")],
                         ids=["gates_stall", "control_router_stalls"])
def test_a_reset_is_put_down_to_who_fell_silent(world, who, blame):
    with closing(Backbone(world, Bird)) as backbone:
        site = backbone.site
        link = backbone.add_customer("acme").add_router(65001, bfd={}, session={"bfd": True})
        backbone.start()
        eventually(lambda: site.peers("acme")["10.0.1.2"]["bfd"]["state"] == "up")
        eventually(lambda: site.customer("acme")["protected"])
        time.sleep(5)
        stalled = [site.processes[name] for name in site.names("io")] if who == "gates" else link.router.processes
        for number, wait_s in (signal.SIGSTOP, 1.5), (signal.SIGCONT, 3):
            for process in stalled:
                process.signal(number)
            time.sleep(wait_s)
        print(site.perch("show history acme"))
        history = site.json("show history acme --peer 10.0.1.2")["history"]
        # A router that wakes may end one more.
        assert {each["by"] for each in history if each["kind"] in ("bfd_down", "bgp_down")} - {"peer"} == {blame}


@pytest.mark.parametrize("bfd", [{"bfd": {}, "session": {"bfd": True}}, {}], ids=["with_bfd", "control_without"])
def test_a_short_stall_of_all_hosts_resets_no_session(world, bfd):
    with closing(Backbone(world, Bird)) as backbone:
        site = backbone.site
        link = backbone.add_customer("acme").add_router(65001, **bfd)
        backbone.start()
        eventually(lambda: not bfd or link.router.bfd_is_up())
        eventually(lambda: site.customer("acme")["protected"])
        time.sleep(5)
        before = eventually(link.router.connections)
        for number, wait_s in (signal.SIGSTOP, 1.5), (signal.SIGCONT, 3):
            for name in site.names("host"):
                site.processes[name].signal(number)
            time.sleep(wait_s)
        assert link.router.connections() == before, "the session was reset"
