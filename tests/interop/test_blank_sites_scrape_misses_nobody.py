"""A scrape that lacks running customers must be refused, or count them as missing."""

import re
import time
from contextlib import closing

import pytest
from loopback_site import Site

pytestmark = pytest.mark.long


@pytest.mark.known_bug("RD9", "or not says_whole")
@pytest.mark.parametrize("is_restored", [pytest.param(True, id="control"), False])
def test_a_scrape_does_not_pass_for_whole(tmp_path, is_restored):
    with Site(tmp_path, hosts=2, io_nodes=2) as site:
        site.apply({"site": site.config(), "customers": [site.customer("acme", 1001)]}, "--wait")
        backup = site.backup()
        site.start_on_empty_disks()
        if is_restored:
            site.perch("restore", backup, "--wait")
        time.sleep(4)
        with closing(site.connect()) as link:
            link.request("GET", "/v1/metrics/circuits", headers={"Authorization": f"Bearer {site.token()}"})
            answer = link.getresponse()
            text = answer.read().decode()
        says_whole = answer.status == 200 and re.search(r"(?m)^perch_scrape_missing_customers 0$", text)
        assert 'customer="acme"' in text or not says_whole, text
