"""The controllers of a site that has never had any config are installed anew, while its other nodes run on."""

import time

import pytest
import yaml
from loopback_site import Site


@pytest.mark.parametrize("is_installed_anew", [True, False], ids=["installed_anew", "control"])
def test_the_fleet_goes_on_working(tmp_path, is_installed_anew):
    with Site(tmp_path, name="ams", number=1) as ams, Site(tmp_path, hosts=1, io_nodes=1, name="fra", number=2) as fra:
        ams.apply({"site": ams.config(), "customers": [ams.customer("acme", 7)]})
        fra.kill("controller-0")  # so that the nodes have known a second leader
        fra.start("controller-0")
        fra.await_nodes()
        time.sleep(2)
        if is_installed_anew:
            fra.start_on_empty_disks()
        time.sleep(10)
        fleet = tmp_path / "fleet.yaml"
        fleet.write_text(
            yaml.safe_dump({"sites": [yaml.safe_load(site.admin.read_text())["sites"][0] for site in (ams, fra)]}))
        status = fra.run("status").stdout
        commands = [("check",), ("get", "customers"), ("delete", "customer", "acme")]
        results = [ams.run(*command, context=fleet) for command in commands]
        assert not any(result.returncode for result in results), status + "".join(each.stderr for each in results)
