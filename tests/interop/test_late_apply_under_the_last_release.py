"""A try arrives after a later `apply --prune` has changed its customer, and the last release has led in between."""

import pytest
from earlier_builds import RELEASE_0_2_1, programs_of
from loopback_site import BIN, Site


@pytest.mark.long
@pytest.mark.parametrize("builds", ["new_old", "old_old", "new_new"], ids=["mixed", "control_old", "control_new"])
def test_it_is_overtaken(tmp_path, builds):
    first, second = (BIN if build == "new" else programs_of(RELEASE_0_2_1) for build in builds.split("_"))
    with Site(tmp_path, programs=first) as site:
        site.apply({"site": site.config(), "customers": [site.customer("acme", 7)]})
        ticket = site.ticket()
        site.apply({"customers": [site.customer("acme", 7, description="later")]}, "--prune")
        site.kill("controller-0")
        site.programs = second
        site.start("controller-0")
        site.await_leader()
        status, _ = site.call("POST", f"/v1/apply?ticket={ticket}",
                              {"customers": [site.customer("acme", 7, description="earlier")]})
        assert (status, site.json("get", "customer", "acme")["config"]["description"]) == (409, "later")
