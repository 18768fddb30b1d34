"""A controller is frozen while the others, one of them on an old disk, outvote its write."""

import shutil
import signal
import time

import pytest
from loopback_site import Site

BAD, LAGGARD, KEEPER = "controller-0", "controller-1", "controller-2"


@pytest.mark.long
@pytest.mark.parametrize("case", ["paused", "control_killed", "control_own_disk"])
def test_later_changes_are_read_at_every_controller(tmp_path, case):
    with Site(tmp_path, controllers=3, hosts=1, io_nodes=1) as site:
        site.apply({"site": site.config(), "customers": [site.customer("acme", 7)]}, "--wait")
        site.kill(LAGGARD)
        time.sleep(3)
        site.kill(BAD)
        time.sleep(3)
        shutil.copytree(site.folder / BAD, site.folder / "copy", ignore=shutil.ignore_patterns("*.new", "sockets"))
        site.start(BAD)
        site.await_leader()
        site.apply({"customers": [site.customer("zenith", 8)]}, "--wait")
        if case == "control_killed":
            site.kill(KEEPER)
        else:
            site.signal(KEEPER, signal.SIGSTOP)
        site.kill(BAD)
        time.sleep(1)
        if case != "control_own_disk":
            shutil.rmtree(site.folder / BAD)
            (site.folder / "copy").rename(site.folder / BAD)
        site.start(BAD, LAGGARD)
        time.sleep(18)
        if case == "control_killed":
            site.start(KEEPER)
        else:
            site.signal(KEEPER, signal.SIGCONT)
        time.sleep(15)
        links = {name: site.connect(name) for name in site.names("controller")}
        leaders = {name: site.call("GET", "/v1/status", connection=links[name])[1].get("leader") for name in links}
        print(leaders, site.run("status").stdout, site.run("nodes").stdout)
        for vni, (name, link) in enumerate(links.items(), 20):
            ticket = site.call("GET", "/v1/ticket", connection=link)[1]["ticket"]
            document = {"customers": [site.customer(f"via-{name}", vni)]}
            assert site.call("POST", f"/v1/apply?ticket={ticket}", document, connection=link)[0] == 200
        missing = [(reader, f"via-{writer}") for reader, link in links.items() for writer in links
                   if site.call("GET", f"/v1/customers/via-{writer}", connection=link)[0] == 404]
        assert not missing, leaders
