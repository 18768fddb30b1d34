"""A site that still serves its customers, but has lost its config, must not pass for one without customers.

The controls have that site's controller switched off instead.
"""

import json

import pytest
import yaml
from loopback_site import Site, eventually

TARGET = {"import_targets": ["64500:9"], "export_targets": ["64500:9"]}


@pytest.fixture(params=["config_lost", "control_switched_off"])
def fleet(request, tmp_path):
    with Site(tmp_path, name="ams", number=1) as ams, Site(tmp_path, hosts=1, io_nodes=1, name="fra", number=2) as fra:
        ams.apply({"site": ams.config(), "customers": [ams.customer("acme", 7)]})
        fra.apply({"site": fra.config(), "customers": [fra.customer("acme", 7),
                                                       fra.customer("zenith", 9, vpn=TARGET)]}, "--wait")
        if request.param == "config_lost":
            fra.start_on_empty_disks()
            eventually(lambda: "config_lost" in fra.run("status", "--json").stdout)
        else:
            fra.kill("controller-0")
        file = tmp_path / "fleet.yaml"
        file.write_text(
            yaml.safe_dump({"sites": [yaml.safe_load(site.admin.read_text())["sites"][0] for site in (ams, fra)]}))
        yield lambda *arguments, **options: ams.run(*arguments, context=file, **options), ams


def test_a_name_that_both_sites_have_deletes_neither(fleet):
    perch, ams = fleet
    result = perch("delete", "customer", "acme")
    assert ams.customers() == ["acme"], result.stdout


def test_deleting_a_customer_that_goes_on_routing_does_not_succeed(fleet):
    perch, _ = fleet
    result = perch("delete", "customer", "zenith")
    assert result.returncode != 0, result.stdout


def test_a_stranger_is_not_given_a_running_customer_s_target(fleet):
    perch, ams = fleet
    result = perch("--site", "ams", "apply", "-f", "-",
                   text=json.dumps({"customers": [ams.customer("stranger", 9, vpn=TARGET)]}))
    assert result.returncode != 0, result.stdout


def test_check_does_not_pass_over_a_collision(fleet):
    perch, ams = fleet
    ams.apply({"customers": [ams.customer("stranger", 9, vpn=TARGET)]})
    result = perch("check")
    assert result.returncode != 0, result.stdout
