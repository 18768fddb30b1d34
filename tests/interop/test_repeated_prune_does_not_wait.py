"""`perch apply --prune --wait`, run again, must not say "in effect" while its deletion is not."""

import json
import signal

import pytest
from loopback_site import Site


@pytest.mark.parametrize("has_site", [False, True], ids=["customers_only", "control_with_the_site"])
def test_a_repeat_still_waits(tmp_path, has_site):
    with Site(tmp_path, hosts=1, io_nodes=1) as site:
        site.apply({"site": site.config(), "customers": [site.customer("acme", 7),
                                                         site.customer("bakery", 8)]}, "--wait")
        for node in "host-0", "io-0":
            site.signal(node, signal.SIGSTOP)
        document = json.dumps({"customers": [site.customer("acme", 7)]} | ({"site": site.config()} if has_site else {}))
        first, second = (site.run("apply", "-f", "-", "--prune", "--wait", "--timeout", 3, text=document)
                         for _ in range(2))
        assert "not yet in effect" in first.stderr
        assert [each["name"] for each in site.json("get", "customers")["deleting"]] == ["bakery"]
        assert second.returncode != 0, second.stdout
