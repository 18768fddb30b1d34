"""A customer is deleted under the last release, which is then upgraded."""

import pytest
from earlier_builds import LAST_RELEASE, programs_of
from loopback_site import BIN, Site

pytestmark = pytest.mark.long


@pytest.mark.known_bug("RG5", r"assert \('valid', 200\) == \(None, 401\)")
@pytest.mark.parametrize("case", ["deleted_before_the_upgrade", "control"])
def test_a_former_customers_token_is_dead(tmp_path, case):
    with Site(tmp_path, programs=programs_of(LAST_RELEASE)) as site:
        site.apply({"site": site.config(), "customers": [site.customer("acme", 1001)]})
        site.perch("token", "create", "noc", "--role", "customer", "--customer", "acme", "--out", tmp_path / "noc.yaml")
        if case != "control":
            site.perch("delete", "customer", "acme")
        site.kill("controller-0")
        site.programs = BIN
        site.start("controller-0")
        site.await_leader()
        site.perch("delete", "customer", "acme")
        states = {token["name"]: token["state"] for token in site.json("token", "list")["tokens"]}
        status, _ = site.call("GET", "/v1/whoami", token=site.token(tmp_path / "noc.yaml"))
        assert (states.get("noc"), status) == (None, 401)
