"""One of two I/O nodes falls silent, and so stays the standby of the other's customers. A scrape has many pages."""

import re
import signal
import time
from contextlib import closing

import pytest
from earlier_builds import RELEASE_0_2_1, programs_of
from loopback_site import BIN, Site

pytestmark = pytest.mark.long

CUSTOMERS, CIRCUITS = 120, 50


def customer(site, number):
    return {"name": f"c{number}", "circuits": [
        {"name": f"office-{each}", "vni": 1000 + number * CIRCUITS + each, "switches": [site.switch],
         "addresses": [f"10.0.{each}.1/24"]} for each in range(CIRCUITS)]}


def scrape(site):
    """How long it took, how many customers it shows, and how many it counts as missing."""
    began = time.monotonic()
    with closing(site.connect(timeout_s=60)) as connection:
        connection.request("GET", "/v1/metrics/circuits", headers={"Authorization": f"Bearer {site.token()}"})
        text = connection.getresponse().read().decode()
    missing = int(re.search(r"^perch_scrape_missing_customers (\d+)", text, re.MULTILINE)[1])
    return time.monotonic() - began, len(set(re.findall(r'customer="(c\d+)"', text))), missing


@pytest.mark.parametrize("besides", ["nothing", "an_old_leader", "no_hosts"])
def test_it_answers_before_prometheus_gives_up(tmp_path, besides):
    with Site(tmp_path, hosts=2, io_nodes=2) as site:
        site.apply({"site": site.config(), "customers": [customer(site, number) for number in range(CUSTOMERS)]})
        site.await_protected()
        if besides == "an_old_leader":
            site.kill("controller-0")
            site.programs = programs_of(RELEASE_0_2_1)
            site.start("controller-0")
            site.programs = BIN
            site.await_nodes()
        time.sleep(4)
        site.signal("io-1", signal.SIGSTOP)
        time.sleep(5)
        if besides == "no_hosts":
            site.kill(*site.names("host"))
        time.sleep(4)
        took_s, shown, missing = scrape(site)
        assert took_s < 10
        assert shown + missing == CUSTOMERS
        assert missing == 0 or besides != "nothing"
        assert shown > 0
