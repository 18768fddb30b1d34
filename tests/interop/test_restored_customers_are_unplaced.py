"""The controller loses its disk, and a script restores the backup as soon as there is a leader."""

import time
from collections import Counter

import pytest
from loopback_site import Site

pytestmark = pytest.mark.long


@pytest.mark.parametrize("waits_for_nodes", [False, True], ids=["at_once", "control_nodes_have_called"])
def test_a_running_customer_keeps_its_epoch_and_state(tmp_path, waits_for_nodes):
    with Site(tmp_path, hosts=3, io_nodes=2) as site:
        site.apply({"site": site.config(borders=True), "customers": [site.customer(f"c{n}", 7 + n) for n in range(4)]})
        seen = Counter()
        for _ in range(5):
            site.await_protected()
            time.sleep(3)
            backup = site.backup()
            site.start_on_empty_disks()
            if waits_for_nodes:
                site.await_nodes()
            site.perch("restore", backup)
            link, until = site.connect(), time.monotonic() + 1.5
            while time.monotonic() < until:
                status, answer = site.call("GET", "/v1/customers", connection=link)
                seen.update((row["state"], row["epoch"] > 0) for row in (answer["customers"] if status == 200 else []))
                time.sleep(0.01)
        assert seen and all(has_epoch and state in ("serving", "unknown") for state, has_epoch in seen), seen
