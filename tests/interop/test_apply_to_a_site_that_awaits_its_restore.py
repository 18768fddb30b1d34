"""docs/fleet.md: a site that awaits its restore "counts as silent to every command about customers but the restore"."""

import json
import time

import pytest
import yaml
from loopback_site import Site, eventually


@pytest.mark.parametrize("command", ["apply", "diff"], ids=["apply", "control_diff"])
def test_an_apply_deletes_no_customer_that_it_does_not_list(tmp_path, command):
    with Site(tmp_path, name="ams", number=1) as ams, Site(tmp_path, hosts=1, io_nodes=1, name="fra", number=2) as fra:
        ams.apply({"site": ams.config()})
        fra.apply({"site": fra.config(), "customers": [fra.customer("acme", 7), fra.customer("zenith", 8)]}, "--wait")
        fra.start_on_empty_disks()
        eventually(lambda: "config_lost" in fra.run("status", "--json").stdout)
        fleet = tmp_path / "fleet.yaml"
        fleet.write_text(
            yaml.safe_dump({"sites": [yaml.safe_load(site.admin.read_text())["sites"][0] for site in (ams, fra)]}))
        document = {"site": fra.config(), "customers": [fra.customer("bakery", 9)]}
        result = ams.run(command, "-f", "-", text=json.dumps(document), context=fleet)
        time.sleep(6)
        status = fra.run("status", "--json").stdout
        assert "config_lost" in status, result.stdout + fra.perch("get", "customers") + fra.perch("nodes")
