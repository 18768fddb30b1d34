"""An operator changes a customer, a portal adds another, and the operator types `perch rollback`."""

import json

from loopback_site import Site


def test_it_undoes_the_portals_change_only_if_given_its_number(tmp_path):
    with Site(tmp_path) as site:
        mine = site.apply({"site": site.config(), "customers": [site.customer("initech", 7)]})["revision"]
        order = json.dumps({"customers": [site.customer("bakery", 8)]})
        site.perch("apply", "-f", "-", text=order, context=site.new_context("portal", "provisioner"))
        result = site.run("rollback")
        assert site.customers() == ["bakery", "initech"], "the portal's order is deleted"
        assert result.returncode == 1 and "is by portal" in result.stderr and f"rollback {mine}" in result.stderr
        site.perch("rollback", mine)
        assert site.customers() == ["initech"]
