"""An operator's token makes one change, and then repeats a request that is refused for want of a ticket."""

import time

import pytest
from api_requests import Api, new_token
from perch_site import Site

pytestmark = pytest.mark.long


def changes_in_the_audit_log(world, refused_requests):
    site = Site(world, hosts=2, io_nodes=1)
    noc = Api(site, new_token(site, "noc", "operator"))
    assert noc.change("POST", "/v1/drain", {"nodes": ["host-0"]})[0] == 200
    start = time.monotonic()
    for _ in range(refused_requests):
        assert noc.ask("POST", "/v1/undrain", {"nodes": ["host-0"]})[0] == 428
        time.sleep(0.0025)  # within the token's 500 a second
    print(time.monotonic() - start)
    return [entry["request"].split()[1] for entry in site.json("audit")["entries"] if entry["status"] == 200]


def test_requests_that_change_nothing_push_out_no_change(world):
    assert changes_in_the_audit_log(world, 4000) == ["/v1/tokens", "/v1/drain"]


def test_control_with_few_such_requests(world):
    assert changes_in_the_audit_log(world, 100) == ["/v1/tokens", "/v1/drain"]
