"""A deletion by mistake is rolled back at once, in a site that has just been recovered."""

import time

import pytest
from loopback_site import Site, comes_true, eventually

VPN = {"import_targets": ["64500:7"], "export_targets": ["64500:7"]}


@pytest.mark.long
@pytest.mark.parametrize("recovers", [True, False], ids=["recovered", "control"])
def test_a_customer_that_ran_comes_back_at_once(tmp_path, recovers):
    with Site(tmp_path, hosts=2, io_nodes=2) as site:
        def state():
            return site.json("get", "customer", "head")["state"]

        head, shop = (site.customer(name, vni, tenant="acme", vpn=VPN) for name, vni in [("head", 7), ("shop", 8)])
        site.apply({"site": site.config(borders=True), "customers": [head, shop]}, "--wait")
        site.perch("delete", "customer", "shop")
        site.perch("rename-tenant", "acme", "acme-group", "--wait")
        if recovers:
            backup = site.backup()
            site.start_on_empty_disks()
            site.perch("restore", backup)
            time.sleep(6)
        eventually(lambda: state() == "serving")
        site.perch("delete", "customer", "head")
        site.perch("rollback")
        assert comes_true(lambda: state() == "serving", 15), f"it is still held back: {state()}"
