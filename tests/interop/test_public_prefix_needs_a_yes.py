"""A bank in ams has a public prefix, and no border in fra hears its claim. A stranger in fra wants half of it."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest
import yaml
from loopback_site import Site, eventually

TARGETS = {"table": "64500:901", "defaults": "64500:902", "customers": "64500:903"}
BANKS, HALF, FREE = "203.0.113.0/24", "203.0.113.0/25", "198.51.100.0/24"


def online(site, name, *prefixes):
    return {"customers": [site.customer(name, 7, internet="default", public_prefixes=list(prefixes))]}


class Fleet:
    def __init__(self, folder, ams, fra):
        self.ams, self.fra, self.file = ams, fra, folder / "fleet.yaml"
        self.file.write_text(
            yaml.safe_dump({"sites": [yaml.safe_load(site.admin.read_text())["sites"][0] for site in (ams, fra)]}))
        self.file.chmod(0o600)
        borders = {}
        for site in ams, fra:
            site.apply({"site": site.config(borders=True)})
            borders[site] = site.json("get", "site")["config"]["borders"]["addresses"]
        for site, other in (ams, fra), (fra, ams):
            config = site.json("get", "site")["config"]
            config["borders"] |= {"internet_targets": TARGETS,
                                  "peers": [{"address": each, "role": "site"} for each in borders[other]]}
            site.apply({"site": config})
        assert self.apply("ams", online(ams, "bank", BANKS)).returncode == 0

    def run(self, site, *arguments, **options):
        return self.ams.run("--site", site, *arguments, context=self.file, **options)

    def apply(self, site, document, *options):
        return self.run(site, "apply", "-f", "-", *options, text=json.dumps(document))

    def ask_api(self, prefix):
        return self.fra.call("POST", f"/v1/apply?ticket={self.fra.ticket()}", online(self.fra, "florist", prefix))


@pytest.fixture
def fleet(tmp_path):
    with Site(tmp_path, name="ams", number=1) as ams, Site(tmp_path, name="fra", number=2) as fra:
        yield Fleet(tmp_path, ams, fra)


def test_only_a_client_that_has_asked_the_other_site_gets_a_prefix(fleet):
    status, answer = fleet.ask_api(HALF)
    assert status == 409, "the florist is given the bank's prefix"
    assert answer["error"]["code"] == "uncompared"
    assert "overlap" in fleet.apply("fra", online(fleet.fra, "florist", HALF)).stderr
    assert fleet.apply("fra", online(fleet.fra, "florist", FREE)).returncode == 0


def test_of_two_tenants_that_ask_at_once_one_gets_a_prefix(fleet):
    def ask(site, name):
        return fleet.apply(site.name, online(site, name, FREE)).returncode

    with ThreadPoolExecutor(2) as pool:
        assert sorted(pool.map(ask, [fleet.ams, fleet.fra], ["bank", "florist"])) == [0, 2]


def test_a_fleet_file_that_lacks_a_joined_site_is_no_yes(fleet):
    document = json.dumps(online(fleet.fra, "florist", HALF))
    assert "your fleet file lacks the site" in fleet.fra.run("apply", "-f", "-", text=document).stderr
    assert fleet.fra.customers() == []
    fleet.fra.perch("apply", "-f", "-", "--unchecked", text=document)


def test_what_a_trial_gave_up_stays_the_banks_until_it_is_confirmed(fleet):
    assert fleet.apply("ams", online(fleet.ams, "bank", FREE), "--confirm-within", "1h").returncode == 0
    assert fleet.ask_api(HALF)[0] == 409, "the florist is given the bank's prefix"
    assert "overlap" in fleet.apply("fra", online(fleet.fra, "florist", HALF)).stderr
    fleet.ams.perch("confirm")
    eventually(lambda: fleet.apply("fra", online(fleet.fra, "florist", HALF)).returncode == 0)


def test_a_rollback_is_compared_too(fleet):
    assert fleet.apply("ams", online(fleet.ams, "bank", FREE)).returncode == 0
    eventually(lambda: fleet.apply("fra", online(fleet.fra, "florist", HALF)).returncode == 0)
    assert "overlap" in fleet.run("ams", "rollback").stderr
    fleet.fra.kill(*fleet.fra.names("controller"))
    assert "cannot be compared" in fleet.run("ams", "rollback").stderr
    assert fleet.ams.json("get", "customer", "bank")["config"]["public_prefixes"] == [FREE]
