"""After a recovery nothing moves until every I/O node has reported. The dry run of a drain must say so."""

import time

import pytest
from loopback_site import Site

pytestmark = pytest.mark.long


@pytest.mark.known_bug("RD7", r"assert foretold.returncode == drained.returncode\sassert 0 == 1")
@pytest.mark.parametrize("is_fenced", [pytest.param(True, id="control"), False])
def test_the_dry_run_tells_what_the_drain_will_do(tmp_path, is_fenced):
    with Site(tmp_path, hosts=3, io_nodes=3) as site:
        site.apply({"site": site.config(), "customers": [site.customer("acme", 1001)]}, "--wait")
        site.await_protected()
        acme, backup = site.json("get", "customer", "acme"), site.backup()
        spare, = set(site.names("io")) - {acme["gate"], acme["standby"]}
        site.kill(spare)
        site.start_on_empty_disks()
        site.perch("restore", backup)
        if is_fenced:
            site.perch("fence", spare)
        time.sleep(6)

        foretold = site.run("drain", acme["owner"], "--dry-run")
        drained = site.run("drain", acme["owner"], "--timeout", 30)
        print("seen:", foretold.stdout, foretold.stderr, drained.stdout, drained.stderr[-300:])
        assert foretold.returncode == drained.returncode
