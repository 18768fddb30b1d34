"""A restore tells of every trial that it brings back, since each is rolled back unless somebody confirms it."""

import re

from loopback_site import Site


def test_a_restore_names_a_trial_that_another_change_had_passed(tmp_path):
    with Site(tmp_path) as site:
        site.apply({"site": site.config(), "customers": [site.customer("acme", 1001)]})
        trial = site.apply({"customers": [site.customer("acme", 1002)]}, "--confirm-within", "1h")["revision"]
        site.apply({"customers": [site.customer("bolt", 1003)]})
        backup = site.backup()

        site.start_on_empty_disks()
        assert re.findall(r"unless you run: perch confirm (\d+)", site.perch("restore", backup)) == [str(trial)]
        site.perch("confirm", trial)
