"""65 tenants are renamed to bank-N, so that one pattern can name them all, as the manual advises."""

import json

import pytest
from loopback_site import Site

pytestmark = pytest.mark.long

COUNT = 65


@pytest.mark.known_bug("RG4", "has 66 entries; the most is 64")
@pytest.mark.parametrize("case", ["renamed", "control"])
def test_one_pattern_names_them_all(tmp_path, case):
    with Site(tmp_path) as site:
        first = "branch" if case == "renamed" else "bank"
        site.apply({"site": site.config(),
                    "customers": [site.customer(f"{first}-{n}", 1001 + n) for n in range(COUNT)]})
        for n in range(COUNT if case == "renamed" else 0):
            site.perch("rename-tenant", f"branch-{n}", f"bank-{n}")
        vpn = {"import_targets": ["64500:7"], "export_targets": ["64500:7"], "import_policy": "any",
               "shared_targets": [{"target": "64500:7", "with": ["bank-*"]}]}
        hub = site.customer("hub", 2000, vpn=vpn, policies=[{"name": "any", "terms": [{"match": {"tenants": ["*"]}}]}])
        assert site.run("apply", "-f", "-", text=json.dumps({"customers": [hub]})).stderr == ""
