"""A site that awaits its restore gets a new leader, whose I/O node is slow to report."""

import signal

import pytest
import yaml
from loopback_site import Site, eventually


@pytest.mark.parametrize("is_slow", [True, False], ids=["io_node_paused", "control_io_node_heard"])
def test_a_name_that_both_sites_have_deletes_neither(tmp_path, is_slow):
    with Site(tmp_path, name="ams", number=1) as ams, Site(tmp_path, hosts=2, io_nodes=1, name="fra", number=2) as fra:
        ams.apply({"site": ams.config(), "customers": [ams.customer("acme", 7)]})
        fra.apply({"site": fra.config(), "customers": [fra.customer("acme", 7)]}, "--wait")
        fleet = tmp_path / "fleet.yaml"
        fleet.write_text(
            yaml.safe_dump({"sites": [yaml.safe_load(site.admin.read_text())["sites"][0] for site in (ams, fra)]}))
        fra.start_on_empty_disks()
        eventually(lambda: "config_lost" in fra.run("status", "--json").stdout)
        fra.await_nodes()

        fra.kill("controller-0")
        if is_slow:
            fra.signal("io-0", signal.SIGSTOP)
        fra.start("controller-0")
        fra.await_leader() if is_slow else fra.await_nodes()
        result = ams.run("delete", "customer", "acme", context=fleet)
        assert ams.customers() == ["acme"], result.stdout + fra.run("status").stdout
