"""A customer passes to another tenant, with another circuit. The former tenant still has a token."""

import pytest
from loopback_site import Site


@pytest.mark.parametrize("is_deleted", [False, True], ids=["two_applies", "control_deleted_first"])
def test_it_does_not_read_the_new_tenant(tmp_path, is_deleted):
    with Site(tmp_path, hosts=2, io_nodes=2) as site:
        token = tmp_path / "bank.yaml"
        site.apply({"site": site.config(), "customers": [site.customer("slot", 7, tenant="bank")]}, "--wait")
        site.perch("token", "create", "bank", "--role", "customer", "--customer", "slot", "--out", token)
        site.perch("get", "customer", "slot", context=token)
        if is_deleted:
            site.perch("delete", "customer", "slot")
        else:
            site.apply({"customers": [site.customer("slot", 8, tenant="bank")]}, "--wait", "--keep-tokens")
            site.perch("get", "customer", "slot", context=token)
        site.apply({"customers": [site.customer("slot", 8, tenant="zenith")]}, "--wait")
        is_refused = site.run("get", "customer", "slot", context=token).returncode != 0
        assert is_refused, "the former tenant reads the new one's customer"


def test_it_does_not_read_a_buyer_that_names_no_tenant(tmp_path):
    with Site(tmp_path, hosts=2, io_nodes=2) as site:
        token = tmp_path / "seller.yaml"
        site.apply({"site": site.config(), "customers": [site.customer("slot", 7)]}, "--wait")
        site.perch("token", "create", "seller", "--role", "customer", "--customer", "slot", "--out", token)
        answer = site.apply({"customers": [site.customer("slot", 8)]}, "--wait")
        assert site.run("get", "customer", "slot", context=token).returncode != 0, "the seller reads the buyer"
        assert answer["lost_tokens"] == ["slot"]
