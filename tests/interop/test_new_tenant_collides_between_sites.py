"""A customer of a VPN that spans two sites passes to another tenant, and its file keeps the VPN's route target."""

import json

import pytest
import yaml
from loopback_site import Site

VPN = {"import_targets": ["64500:7"], "export_targets": ["64500:7"]}


@pytest.mark.parametrize("is_new", [False, True], ids=["changed_tenant", "control_new_customer"])
def test_an_apply_makes_no_collision(tmp_path, is_new):
    with Site(tmp_path, name="ams", number=1) as ams, Site(tmp_path, name="fra", number=2) as fra:
        ams.apply({"site": ams.config(), "customers": [ams.customer("head", 7, tenant="acme", vpn=VPN)]})
        fra.apply({"site": fra.config()})
        if not is_new:
            fra.apply({"customers": [fra.customer("shop", 7, tenant="acme", vpn=VPN)]})
        fleet = tmp_path / "fleet.yaml"
        fleet.write_text(
            yaml.safe_dump({"sites": [yaml.safe_load(site.admin.read_text())["sites"][0] for site in (ams, fra)]}))
        fleet.chmod(0o600)
        assert ams.run("check", context=fleet).returncode == 0

        document = {"site": fra.config(), "customers": [fra.customer("shop", 7, tenant="zenith", vpn=VPN)]}
        applied = ams.run("apply", "-f", "-", text=json.dumps(document), context=fleet)
        checked = ams.run("check", context=fleet)
        assert (applied.returncode, checked.returncode) == (2, 0), applied.stdout + checked.stdout
