"""A bank's public prefix goes to a florist at another site, while the bank's nodes confirm nothing."""

import json
import signal

import pytest
import yaml
from loopback_site import Site

TARGETS = {"table": "64500:901", "defaults": "64500:902", "customers": "64500:903"}
PUBLIC = {"internet": "default", "public_prefixes": ["203.0.113.0/25"]}


@pytest.mark.parametrize("together", [True, False], ids=["one_command", "control_two_commands"])
def test_the_florist_must_wait(tmp_path, together):
    with Site(tmp_path, hosts=1, io_nodes=1, name="ams", number=1) as ams, Site(tmp_path, name="fra", number=2) as fra:
        for site in (ams, fra):
            site.apply({"site": site.config(borders=True) | {"borders": {"internet_targets": TARGETS}}})
        ams.apply({"customers": [ams.customer("bank", 7, **PUBLIC)]}, "--wait")
        fra.apply({"customers": [fra.customer("florist", 8)]})
        fleet, gives, takes = (tmp_path / name for name in ("fleet.yaml", "ams.json", "fra.json"))
        fleet.write_text(
            yaml.safe_dump({"sites": [yaml.safe_load(site.admin.read_text())["sites"][0] for site in (ams, fra)]}))
        gives.write_text(json.dumps({"customers": [ams.customer("bank", 7)]}))
        takes.write_text(json.dumps({"customers": [fra.customer("florist", 8, **PUBLIC)]}))
        for name in ("host-0", "io-0"):
            ams.signal(name, signal.SIGSTOP)

        if not together:
            ams.perch("apply", "-f", gives, context=fleet)
        result = ams.run("apply", *(["-f", gives] if together else []), "-f", takes, context=fleet)
        assert "public_prefixes" not in fra.json("get", "customer", "florist")["config"], result.stdout
        assert "public_prefixes" in result.stderr
