"""One operator's token scrapes the counters over 16 connections. Billing has a token of its own."""

import time

import pytest
from api_requests import SITE, Api, new_token
from perch_site import Site

pytestmark = pytest.mark.long

PATH = "/v1/metrics/circuits"


def customer(number):
    return {
        "name": f"customer-{number}", "circuits": [{
            "name": f"office-{n}", "vni": 1000 + 10 * number + n, "switches": ["198.18.0.250"],
            "addresses": [f"10.0.{n}.1/24"]} for n in range(10)]}


def failed_scrapes_for_billing(world, floods):
    site = Site(world, hosts=2, io_nodes=2)
    site.apply({"site": SITE, "customers": [customer(number) for number in range(100)]})
    noisy, billing = new_token(site, "dashboard", "operator"), Api(site, new_token(site, "billing", "operator"))
    if floods:
        url = f"https://{site.addresses['controller-0']}:7480{PATH}#[1-20000]"
        world.start(
            "curl", f"curl -s --noproxy '*' -Z --parallel-immediate --parallel-max 16 --cacert site/host-0/ca.pem "
            f"-H 'Authorization: Bearer {noisy}' '{url}' >/dev/null")
    failures = []
    for _ in range(400):
        status, answer = billing.get(PATH)
        if status != 200:
            failures.append(answer["error"]["message"])
        time.sleep(0.05)
    return failures


def test_one_tokens_scrapes_fail_none_of_anothers(world):
    assert failed_scrapes_for_billing(world, floods=True) == []


def test_control_with_no_flood(world):
    assert failed_scrapes_for_billing(world, floods=False) == []
