"""A try to disable a border's peer arrives after a later enable, and the other build has taken the lead in between."""

import pytest
from earlier_builds import RELEASE_0_2_1, programs_of
from loopback_site import BIN, Site

PEER = "100.64.0.1"


@pytest.mark.long
@pytest.mark.parametrize("builds", ["old_new", "new_old", "old_old", "new_new"],
                         ids=["upgrade", "way_back", "control_old", "control_new"])
def test_it_is_overtaken(tmp_path, builds):
    first, second = (BIN if build == "new" else programs_of(RELEASE_0_2_1) for build in builds.split("_"))
    with Site(tmp_path, programs=first) as site:
        site.apply({"site": site.config(borders=True) | {"borders": {"peers": [{"address": PEER}]}}})
        ticket = site.ticket()
        for verb in ("disable", "enable"):
            assert site.call("POST", f"/v1/customers/border:a/{verb}?ticket={site.ticket()}", {"peer": PEER})[0] == 200
        site.kill("controller-0")
        site.programs = second
        site.start("controller-0")
        site.await_leader()
        status, _ = site.call("POST", f"/v1/customers/border:a/disable?ticket={ticket}", {"peer": PEER})
        assert (status, site.call("GET", "/v1/site")[1]["config"]["borders"]["peers"]) == (409, [{"address": PEER}])
