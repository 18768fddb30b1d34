"""Two controllers have elected a leader without a write, and the third returns with its sound disk."""

import shutil
import signal
import time

import pytest
from loopback_site import Site, comes_true

BAD, LAGGARD, KEEPER = "controller-0", "controller-1", "controller-2"


def copy_disk(site):
    shutil.copytree(site.folder / BAD, site.folder / "copy", ignore=shutil.ignore_patterns("*.new", "sockets"))


def copy_while_switched_off(site):
    """The election that follows takes Raft's next term, as will that on the copy."""
    site.kill(BAD)
    time.sleep(3)
    copy_disk(site)
    site.start(BAD)


def copy_while_running(site):
    site.signal(BAD, signal.SIGSTOP)
    copy_disk(site)
    site.signal(BAD, signal.SIGCONT)


def bring_the_keeper_back_last(site, take_copy, disk):
    site.apply({"site": site.config(), "customers": [site.customer("acme", 7)]}, "--wait")
    site.kill(LAGGARD)
    time.sleep(3)
    take_copy(site)
    site.await_leader()
    site.apply({"customers": [site.customer("zenith", 8)]}, "--wait")
    site.kill(KEEPER, BAD)
    time.sleep(1)
    if disk == "old_disk":
        shutil.rmtree(site.folder / BAD)
        (site.folder / "copy").rename(site.folder / BAD)
    site.start(BAD, LAGGARD)
    time.sleep(15)
    site.start(KEEPER)
    time.sleep(15)


@pytest.mark.long
@pytest.mark.parametrize("disk", ["old_disk", "control_own_disk"])
def test_later_changes_are_read_at_every_controller(tmp_path, disk):
    with Site(tmp_path, controllers=3, hosts=2, io_nodes=1) as site:
        bring_the_keeper_back_last(site, copy_while_switched_off, disk)
        links = {name: site.connect(name) for name in site.names("controller")}
        for vni, (name, link) in enumerate(links.items(), 20):
            ticket = site.call("GET", "/v1/ticket", connection=link)[1]["ticket"]
            document = {"customers": [site.customer(f"via-{name}", vni)]}
            assert site.call("POST", f"/v1/apply?ticket={ticket}", document, connection=link)[0] == 200
        missing = [(reader, f"via-{writer}") for reader, link in links.items() for writer in links
                   if site.call("GET", f"/v1/customers/via-{writer}", connection=link)[0] == 404]
        assert not missing


@pytest.mark.long
@pytest.mark.parametrize("disk", ["old_disk", "control_own_disk"])
def test_the_keeper_votes_again(tmp_path, disk):
    with Site(tmp_path, controllers=3, hosts=2, io_nodes=1) as site:
        bring_the_keeper_back_last(site, copy_while_running, disk)
        assert comes_true(lambda: all(node.get("voting", True) for node in site.json("nodes")["nodes"]), 30)
