"""A border sends a small customer few of its many routes, so the API's first page of those can be empty."""

import pytest
from browser import open_page
from running_site import running_fleet

pytestmark = pytest.mark.long

SCENARIO = """
name: web-routes
seed: 1
fleet: {controllers: 1, io_nodes: 2, hosts: 3, backbone: borders}
customers:
  - {group: large, routes: 110000, sessions: 4}
  - {group: small, count: 2, routes: 50, sessions: 4}
bgp: {hold_s: 30}
load: {pps: 200}
run_s: 10
"""


def test_routes_beyond_an_empty_page_are_not_denied(tmp_path):
    (tmp_path / "site.yaml").write_text(SCENARIO)
    with running_fleet(tmp_path / "site.yaml") as fleet, open_page(fleet.sites[0].urls[0], fleet.sites) as page:
        [site] = fleet.sites
        peer = site("GET", "/v1/customers/small-1")["config"]["identity"]["address"]
        assert site("GET", f"/v1/customers/border:a/show/peers?peer={peer}")["peers"][0]["advertised"] > 0
        page.go("/")
        page.sign_in(fleet.file)
        page.go(f"/site/{site.name}/customer/border:a/routes?peer={peer}&view=advertised")
        page.sees("live", ".filters + .panel .age")
        assert "No route matches" not in page.texts(".filters + .panel")[0]
        page.sees("best", ".filters + .panel td")
