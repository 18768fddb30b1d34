"""`perch diff`, `perch history N` and `perch rollback --check` must show BFD being switched off over a
template."""

import json

import pytest
from loopback_site import Site


@pytest.mark.parametrize("template", [{"template": "managed"}, {}], ids=["template", "control_no_template"])
def test_the_difference_is_shown(tmp_path, template):
    with Site(tmp_path) as site:
        def acme(bfd):
            return {
                "customers": [
                    site.customer("acme", 7,
                                  neighbours=[{"address": "10.0.0.2", "asn": 65001, "bfd": bfd} | template])]}

        site.apply({"site": site.config(shared={"neighbour_templates": [{"name": "managed", "bfd": True}]})})
        site.apply(acme({"interval_ms": 500}))
        shown = {"diff": site.run("diff", "-f", "-", text=json.dumps(acme(False)))}
        revision = site.apply(acme(False))["revision"]
        shown["history"] = site.run("history", revision)
        site.apply(acme(True))
        shown["rollback"] = site.run("rollback", "--check")
        assert {
            command: result.stderr for command, result in shown.items()
            if result.returncode or "bfd" not in result.stdout} == {}


@pytest.mark.parametrize("template", [{"template": "managed"}, {}], ids=["template", "control_no_template"])
def test_an_apply_that_asks_for_its_diff_does_not_fail_and_store(tmp_path, template):
    with Site(tmp_path) as site:
        def acme(bfd):
            return {
                "customers": [
                    site.customer("acme", 7,
                                  neighbours=[{"address": "10.0.0.2", "asn": 65001, "bfd": bfd} | template])]}

        site.apply({"site": site.config(shared={"neighbour_templates": [{"name": "managed", "bfd": True}]})})
        before = site.apply(acme(True))["revision"]
        status, _ = site.call("POST", f"/v1/apply?diff=true&ticket={site.ticket()}", acme(False))
        assert (status, site.json("history")["revision"]) == (200, before + 1)
