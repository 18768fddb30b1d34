"""The last release deletes one of a bank's customers, and renames the bank,
which moves that customer's holds to the new name. It is then upgraded, but not in the control."""

import json

import pytest
from earlier_builds import LAST_RELEASE, programs_of
from loopback_site import BIN, Site, comes_true

pytestmark = pytest.mark.long

VPN = {"import_targets": ["64500:7"], "export_targets": ["64500:7"]}


@pytest.fixture
def site(tmp_path):
    earlier = programs_of(LAST_RELEASE)
    with Site(tmp_path, hosts=1, io_nodes=1, programs=earlier) as site:
        customers = [site.customer("head", 1001, tenant="bank"), site.customer("cards", 1002, tenant="bank", vpn=VPN)]
        site.apply({"site": site.config(), "customers": customers}, "--wait")
        yield site


def delete_rename_and_restart(site, case, *options):
    site.apply({"customers": [site.customer("head", 1001, tenant="bank")]}, "--prune", "--wait", *options)
    site.perch("rename-tenant", "bank", "trust", "--wait")
    site.programs = site.programs if case == "control" else BIN
    site.kill("controller-0")
    site.start("controller-0")
    site.await_leader()
    site.await_nodes()


@pytest.mark.known_bug("RG8", "does not name bank for it")
@pytest.mark.parametrize("case", ["upgraded", "control"])
def test_the_trial_of_the_deletion_lapses(site, case):
    delete_rename_and_restart(site, case, "--confirm-within", "6s")
    assert comes_true(lambda: "cards" in site.customers(), 25), site.run("status").stdout


@pytest.mark.known_bug("RG8", r"assert \(False, True\) == \(True, False\)")
@pytest.mark.parametrize("case", ["upgraded", "control"])
def test_the_renamings_rollback_gives_the_holds_back(site, case):
    delete_rename_and_restart(site, case)
    site.perch("rollback")

    def may_take_the_target(tenant):
        document = {"customers": [site.customer("new", 1003, tenant=tenant, vpn=VPN)]}
        return site.run("apply", "--check", "-f", "-", text=json.dumps(document)).returncode == 0

    assert (may_take_the_target("bank"), may_take_the_target("trust")) == (True, False)
