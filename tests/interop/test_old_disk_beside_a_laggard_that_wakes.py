"""As in test_nodes_expose_the_old_disk.py, but the controller that missed the write was paused, and not killed."""

import shutil
import signal
import time

import pytest
from loopback_site import Site, comes_true

BAD, LAGGARD, KEEPER = "controller-0", "controller-1", "controller-2"


@pytest.mark.long
@pytest.mark.parametrize("laggard", ["paused", "control_killed"])
def test_the_write_is_there_once_its_holder_is_back(tmp_path, laggard):
    with Site(tmp_path, controllers=3, hosts=2, io_nodes=1) as site:
        site.apply({"site": site.config(), "customers": [site.customer("acme", 7)]}, "--wait")
        site.signal(LAGGARD, signal.SIGSTOP) if laggard == "paused" else site.kill(LAGGARD)
        site.kill(BAD)
        time.sleep(3)
        shutil.copytree(site.folder / BAD, site.folder / "copy", ignore=shutil.ignore_patterns("*.new", "sockets"))
        site.start(BAD)
        site.await_leader()
        site.apply({"customers": [site.customer("zenith", 8)]}, "--wait")
        site.kill(KEEPER, BAD)
        time.sleep(1)
        shutil.rmtree(site.folder / BAD)
        (site.folder / "copy").rename(site.folder / BAD)
        site.start(BAD)
        time.sleep(6)
        site.signal(LAGGARD, signal.SIGCONT) if laggard == "paused" else site.start(LAGGARD)
        time.sleep(15)
        site.start(KEEPER)
        assert comes_true(lambda: site.call("GET", "/v1/customers/acme")[0] == 200, 30)
        assert "zenith" in site.customers(), "an acknowledged customer is lost"
