"""Under `forwarding: host`, a gate of the last release replaces a silent owner with a shadow of this build."""

import signal
import time
from contextlib import closing

import pytest
from border_network import Network
from earlier_builds import RELEASE_0_2_1, programs_of
from recoveries import Stream, add_router, wait_until_protected
from test_patching import stop
from world import BIN, eventually

pytestmark = pytest.mark.long


def test_what_it_has_sent_to_the_shadow_meanwhile_arrives(world):
    with closing(Network(world, perchd=programs_of(RELEASE_0_2_1) / "perchd")) as net:
        site = net.site
        site.perchd = BIN / "perchd"
        for host in site.names("host"):
            stop(site, host)
            site.start(host)
        net.site_config["forwarding"] = "host"
        west = net.add("acme", "10.1.0.0/24")
        east = add_router(net, west, "10.2.0.0/24")
        net.apply()
        net.wait_until_healthy()

        with Stream(west.router.machine, "10.1.0.1", east.router.machine, "10.2.0.1", size=1000) as stream:
            for stall_s in 0.15, 1, 0.15, 1:  # the short ones end before a promotion
                owner = site.customer("acme")["owner"]
                site.processes[owner].signal(signal.SIGSTOP)
                time.sleep(stall_s)
                site.processes[owner].signal(signal.SIGCONT)
                eventually(lambda: stall_s < 1 or site.customer("acme")["owner"] != owner)
                wait_until_protected(site)
                time.sleep(1)
        assert stream.lost == []
