"""No command changes a site that its user did not name, or one of two that could be meant."""

import json

import pytest
import yaml
from loopback_site import Site
from perch_program import Perch


class Fleet:
    """The VPN acme has an office in ams, beside bolt. fra has delta."""

    def __init__(self, ams, fra, file):
        self.ams, self.fra, self.perch = ams, fra, Perch(file)
        self.perch.environment["PERCH_PATIENCE"] = "60"
        contexts = [yaml.safe_load(site.admin.read_text())["sites"][0] for site in (ams, fra)]
        file.write_text(json.dumps({"sites": contexts}))

    def reset(self):
        for site, names in (self.ams, ["acme", "bolt"]), (self.fra, ["delta"]):
            customers = [site.customer(name, 1001 + i) for i, name in enumerate(names)]
            site.apply({"site": site.config(), "customers": customers}, "--prune")

    def refuses(self, *arguments):
        before = [site.json("get", "config") for site in (self.ams, self.fra)]
        said = self.perch(*arguments, exits=2).stderr
        assert [site.json("get", "config") for site in (self.ams, self.fra)] == before
        return said


@pytest.fixture(scope="module")
def sites(tmp_path_factory):
    folder = tmp_path_factory.mktemp("fleet")
    with Site(folder, name="ams", number=1) as ams, Site(folder, name="fra", number=2) as fra:
        yield Fleet(ams, fra, folder / "fleet.yaml")


@pytest.fixture
def fleet(sites):
    sites.reset()
    return sites


def write(file, *customers, **more):
    file.parent.mkdir(exist_ok=True)
    file.write_text(json.dumps({"customers": customers, **more}))
    return file


def folder_of(site, parent, **vnis):
    write(parent / site.name / "site.json", site=site.config())
    for name, vni in vnis.items():
        write(parent / site.name / f"{name}.json", site.customer(name, vni))
    return parent / site.name


@pytest.mark.parametrize("options", [[], ["--prune"]])
def test_one_sites_folder_changes_no_other(fleet, tmp_path, options):
    fra = folder_of(fleet.fra, tmp_path, delta=1001, acme=1002)
    folder_of(fleet.ams, tmp_path, bolt=1002)
    for paths in [fra], sorted(fra.iterdir()), [tmp_path]:
        assert "come with this one are for fra" in fleet.refuses("apply", "-f", *paths, *options)
    fleet.perch("--site", "fra", "apply", "-f", fra, *options)
    assert (fleet.ams.customers(), fleet.fra.customers()) == (["acme", "bolt"], ["acme", "delta"])


def test_a_folder_for_each_site_needs_no_option(fleet, tmp_path):
    folder_of(fleet.ams, tmp_path, acme=1001)
    folder_of(fleet.fra, tmp_path, delta=1005)
    done = fleet.perch.json("apply", "-f", tmp_path, "--prune")["sites"]
    assert (done["ams"]["deleted"], done["fra"]["changed"]) == (["bolt"], ["delta"])


def test_a_new_office_does_not_replace_its_namesake(fleet, tmp_path):
    new_office = write(tmp_path / "new.json", fleet.fra.customer("acme", 1001))
    assert "none of these switches" in fleet.refuses("apply", "-f", new_office)
    write(tmp_path / "ams/site.json", site=fleet.ams.config())
    assert "none of these switches" in fleet.refuses("apply", "-f", tmp_path)
    edit = write(tmp_path / "edit.json", fleet.ams.customer("acme", 1009))
    assert "edit.json to ams" in fleet.perch("apply", "-f", edit).stdout


def test_a_new_office_is_noticed_among_many_files(fleet, tmp_path):
    customers = [fleet.ams.customer(f"shop-{i}", 2000 + i) for i in range(60)]
    fleet.ams.apply({"customers": customers})
    for customer in customers:
        write(tmp_path / f"{customer['name']}.json", customer)
    assert fleet.perch.json("apply", "-f", tmp_path)["sites"]["ams"]["unchanged"] == 60
    write(tmp_path / "shop-7.json", fleet.fra.customer("shop-7", 2007))
    assert "none of these switches" in fleet.refuses("apply", "-f", tmp_path)


def test_only_a_named_site_is_pruned(fleet, tmp_path):
    file = write(tmp_path / "a.json", fleet.ams.customer("acme", 1001))
    assert "no file names the site" in fleet.refuses("apply", "-f", file, "--prune")


def test_the_chosen_site_takes_no_other_sites_config(fleet, tmp_path):
    """Sites that have the same numbers cannot tell."""
    file = write(tmp_path / "fra.json", fleet.ams.customer("acme", 1001), site=fleet.ams.config() | {"name": "fra"})
    for choice in ["--site", "ams"], ["--config", fleet.ams.admin]:
        assert "is for site fra, not ams" in fleet.refuses(*choice, "apply", "-f", file, "--prune")
    assert fleet.ams.json("--site", "ams", "apply", "-f", file)["site"] == "changed"


def test_a_site_that_has_deleted_a_customer_could_be_meant_by_a_rollback(fleet):
    for site in fleet.ams, fleet.fra:
        site.apply({"customers": [site.customer("echo", 1007)]})
    fleet.perch("delete", "customer", "ams/echo")
    for command in "rollback", "confirm":
        assert "ams, fra each have or had" in fleet.refuses(command, "--customer", "echo")

    for order in range(100):  # so that the deletion leaves the history
        change = {"customers": [fleet.ams.customer("bolt", 1002, description=f"order {order}")]}
        assert fleet.ams.call("POST", f"/v1/apply?ticket={fleet.ams.ticket()}", change)[0] == 200
    assert "ams, fra each have or had" in fleet.refuses("rollback", "--customer", "echo")


def test_a_deletion_is_undone_in_the_only_site_that_had_the_customer(fleet):
    fleet.perch("delete", "customer", "bolt")
    assert "\nams: 1 created" in fleet.perch("rollback", "--customer", "bolt").stdout


def test_no_site_is_asked_to_delete_what_none_has(fleet):
    assert fleet.perch("delete", "customer", "nobody").stdout == "customer nobody does not exist\n"
    assert fleet.perch.json("delete", "node", "nobody") == {"deleted": False}
    assert "nobody" not in fleet.ams.perch("audit") + fleet.fra.perch("audit")


def test_every_answer_to_a_change_names_its_site(fleet, tmp_path):
    trial = write(tmp_path / "a.json", fleet.fra.customer("delta", 1003))
    for command in (["disable", "delta", "shop"], ["enable", "delta", "shop"], ["pardon", "delta"],
                    ["--site", "fra", "apply", "-f", trial, "--confirm-within", "1h"],
                    ["confirm", "--customer", "delta"], ["rollback", "--customer", "delta"],
                    ["token", "create", "noc", "--role", "customer", "--customer", "delta", "--out", tmp_path / "noc"],
                    ["--site", "fra", "token", "revoke", "noc"]):
        assert any(line.startswith("fra: ") for line in fleet.perch(*command).stdout.splitlines()), command
    assert fleet.perch("disable", "delta", "nowhere", exits=1).stderr.startswith("perch: failed: fra: ")
    assert fleet.perch.json("delete", "customer", "delta") == {"deleted": True, "site_name": "fra"}
    assert fleet.ams.perch("delete", "customer", "bolt") == "customer bolt deleted\n"
