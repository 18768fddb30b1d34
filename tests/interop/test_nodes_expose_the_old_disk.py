"""An old disk outvotes a write, but hosts and I/O nodes still run it, and tell the new leader."""

import shutil
import time

import pytest
from loopback_site import Site, comes_true

BAD, LAGGARD, KEEPER = "controller-0", "controller-1", "controller-2"


@pytest.mark.long
@pytest.mark.parametrize("disk", ["old_disk", "control_empty_disk"])
def test_the_write_is_there_once_its_holder_is_back(tmp_path, disk):
    with Site(tmp_path, controllers=3, hosts=2, io_nodes=1) as site:
        site.apply({"site": site.config(), "customers": [site.customer("acme", 7)]}, "--wait")
        site.kill(LAGGARD, BAD)
        time.sleep(3)
        shutil.copytree(site.folder / BAD, site.folder / "copy", ignore=shutil.ignore_patterns("*.new", "sockets"))
        site.start(BAD)
        site.await_leader()
        site.apply({"customers": [site.customer("zenith", 8)]}, "--wait")
        site.kill(KEEPER, BAD)
        time.sleep(1)
        shutil.rmtree(site.folder / BAD)
        if disk == "old_disk":
            (site.folder / "copy").rename(site.folder / BAD)
        site.start(BAD, LAGGARD)
        time.sleep(15)
        site.start(KEEPER)
        assert comes_true(lambda: site.call("GET", "/v1/customers/zenith")[0] == 200, 30)
