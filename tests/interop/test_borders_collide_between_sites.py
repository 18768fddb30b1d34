"""Two sites' borders must not get the same addresses while `perch check` says that nothing collides."""

import json

import pytest
import yaml
from loopback_site import Site


@pytest.fixture
def fleet(tmp_path):
    with Site(tmp_path, name="ams", number=1) as ams, Site(tmp_path, name="fra", number=2) as fra:
        file = tmp_path / "fleet.yaml"
        file.write_text(
            yaml.safe_dump({"sites": [yaml.safe_load(site.admin.read_text())["sites"][0] for site in (ams, fra)]}))
        yield ams, fra, file


def give_pool(site, pool, context):
    config = site.config(borders=True)
    config["core"] |= {"subnet": "100.64.0.0/16", "sandbox_addresses": pool, "gateways": [f"100.64.0.{site.number}"]}
    return site.run("apply", "-f", "-", text=json.dumps({"site": config}), context=context)


def assert_apart_or_reported(ams, fra, file):
    def borders(site):
        return json.loads(site.run("get", "site", "--json").stdout
                          or "{}").get("config", {}).get("borders", {}).get("addresses", [])

    check = ams.run("check", context=file)
    assert check.returncode != 0 or not set(borders(ams)) & set(borders(fra)), (check.stdout, borders(ams),
                                                                                borders(fra))


def test_an_overlap_that_check_reported_is_mended(fleet):
    ams, fra, file = fleet
    give_pool(ams, "100.64.16.0/20", file).check_returncode()
    give_pool(fra, "100.64.16.0/20", fra.admin).check_returncode()
    assert "overlap" in ams.run("check", context=file).stdout
    give_pool(fra, "100.64.32.0/20", file)
    assert_apart_or_reported(*fleet)


def test_a_pool_passes_to_another_site(fleet):
    ams, fra, file = fleet
    give_pool(ams, "100.64.16.0/20", file).check_returncode()
    give_pool(ams, "100.64.32.0/20", file)
    give_pool(fra, "100.64.16.0/20", file)
    assert_apart_or_reported(*fleet)


def test_control_pools_that_never_moved(fleet):
    ams, fra, file = fleet
    give_pool(ams, "100.64.16.0/20", file).check_returncode()
    give_pool(fra, "100.64.32.0/20", file).check_returncode()
    assert_apart_or_reported(*fleet)
