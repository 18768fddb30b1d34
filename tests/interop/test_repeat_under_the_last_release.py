"""A change is repeated with its ticket, byte for byte, after a controller of the other build has taken the lead."""

import pytest
from earlier_builds import RELEASE_0_2_1, programs_of
from loopback_site import BIN, Site


@pytest.mark.long
@pytest.mark.parametrize("builds", ["new_old", "old_new", "old_old", "new_new"],
                         ids=["mixed", "control_forward", "control_old", "control_new"])
def test_it_gets_the_first_answer(tmp_path, builds):
    first, second = (BIN if build == "new" else programs_of(RELEASE_0_2_1) for build in builds.split("_"))
    with Site(tmp_path, programs=first) as site:
        site.apply({"site": site.config(borders=True) | {"borders": {"peers": [{"address": "100.64.0.1"}]}},
                    "customers": [site.customer("acme", 7), site.customer("zenith", 8)]})
        backup = site.call("GET", "/v1/backup")[1]
        edited = {"customers": [site.customer("acme", 7, description="edited")]}
        made = {}
        for name, path, body in [
                ("trial", "apply?confirm_within_s=600&", edited),
                ("confirm", "confirm?", {"revision": 2}),
                ("unchanged apply", "apply?", edited),
                ("rollback", "rollback?", {"to": 1}),
                ("border's disable", "customers/border:a/disable?", {"peer": "100.64.0.1"}),
                ("restore", "restore?replace=true&", backup),
                ("prune", "apply?prune=true&", edited)]:
            request = "POST", f"/v1/{path}ticket={site.ticket()}", body
            made[name] = request, site.call(*request)
            assert made[name][1][0] == 200
        site.kill("controller-0")
        site.programs = second
        site.start("controller-0")
        site.await_leader()
        assert site.customers() == ["acme"]
        repeats = {name: site.call(*request) for name, (request, _) in made.items()}
        assert {name: answer[0] for name, answer in repeats.items() if answer != made[name][1]} == {}
