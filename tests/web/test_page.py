"""The web page in Chromium, against two running sites."""

import re

import pytest
from browser import open_page
from running_site import eventually, running_fleet

NAMES = "#customers td:first-child"


@pytest.fixture(scope="module")
def fleet():
    with running_fleet("tests/web/two-sites.yaml") as fleet:
        yield fleet


@pytest.fixture(scope="module")
def browser(fleet):
    with open_page(fleet.sites[0].urls[0], fleet.sites) as page:
        yield page


@pytest.fixture
def page(browser):
    browser.sign_out()
    yield browser
    assert browser.faults() == []


def customers_of(site):
    return [customer["name"] for customer in site("GET", "/v1/customers")["customers"]]


def test_a_wrong_token_shows_nothing(page):
    page.type("token", "perch_guess")
    page.sees("refused", "[role=alert]")
    page.picture("sign-in")
    assert "site-0" not in page.texts("body")[0]


def test_an_operator_drains_a_host_of_another_site_and_undrains_it(page, fleet):
    page.sign_in(fleet.file)
    page.sees("All 2 sites are healthy")
    page.find("#site-site-1 h2 a").click()
    page.find("#node-host-0 button").click()
    page.sees("Drain host-0 of site-1?", "dialog")
    assert "drain" not in fleet.sites[1].nodes()["host-0"]
    page.find("dialog .primary").click()
    page.sees("Safe to switch off", ".drain")
    page.sees("0 owners · 0 shadows", "#node-host-0")
    page.picture("site")
    assert any("/v1/drain?ticket=" in request for request in page.requests())
    assert fleet.sites[1].nodes()["host-0"]["drain"]["state"] == "done" and "drain" not in fleet.sites[0].nodes()["host-0"]

    page.find("#node-host-1 button").click()
    page.sees("it could not finish", "dialog[open]")  # one host cannot hold owners and their shadows
    page.find("dialog[open] button:not(.primary)").click()

    moved = next(event for event in fleet.sites[1]("GET", "/v1/events")["events"] if event["kind"] == "moved")
    page.go(f"/site/site-1/customer/{moved['customer']}/history")
    page.sees(moved["message"], "table")

    page.go("/site/site-1/node/host-0")
    page.sees("It holds nothing")
    page.find("[data-action=undrain]").click()
    page.find("dialog[open] .primary").click()
    eventually(lambda: fleet.sites[1]("GET", "/v1/drains")["drains"] == [])


def test_pages_list_every_customer_of_the_fleet_once(page, fleet):
    expected = sorted(name for site in fleet.sites for name in customers_of(site))
    page.sign_in(fleet.file)
    page.go("/customers")
    for first in range(0, len(expected), 50):
        if first > 0:
            page.find("a[rel=next]").click()
        eventually(lambda: page.texts(NAMES) == expected[first:first + 50])
    assert first > 0 and page.texts("a[rel=next]") == []


def test_one_box_finds_a_node_a_customer_and_a_route(page, fleet):
    site = fleet.sites[1]
    name = customers_of(site)[-1]
    circuit = site("GET", f"/v1/customers/{name}")["config"]["circuits"][0]
    route = site("GET", f"/v1/customers/{name}/show/routes")["routes"][-1]
    page.sign_in(fleet.file)
    page.type("search", "host-2")
    page.sees("Nodes: 2")
    page.type("search", "site-1/host-2")
    page.sees("Nodes: 1")
    page.type("search", str(circuit["vni"]))
    eventually(lambda: set(page.texts(NAMES)) == {name})
    page.picture("search")
    page.type("search", f"{name} {route['prefix']}")
    page.find(f"#customers a[href^='#/site/site-1/customer/{name}/routes']").click()
    page.sees(route["paths"][0]["reason"], "td")
    page.driver.refresh()
    page.sees(route["prefix"], "td")
    page.picture("routes")


def test_a_customer_is_found_by_an_address_on_its_circuit_and_as_one_in_trouble(page, fleet):
    fleet.sites[0]("POST", "/v1/apply", {"customers": [{
        "name": "bakery", "neighbours": [{"address": "198.18.0.2", "asn": 65001}],
        "circuits": [{"name": "shop", "vni": 999999, "switches": ["127.0.0.1"], "addresses": ["198.18.0.1/30"]}]}]})
    page.sign_in(fleet.file)
    for arguments, found in [("search=198.18.0.2", ["bakery"]), ("search=198.18.0.4", []), ("search=198.18.0.0/16", ["bakery"]),
                             ("search=BAKE", ["bakery"]), ("troubled=true", ["bakery"])]:
        page.go(f"/customers?{arguments}")
        page.driver.refresh()
        page.sees("2 of 2 sites")
        eventually(lambda: page.texts(NAMES) == found)
    fleet.sites[0]("DELETE", "/v1/customers/bakery")


def test_a_customer_sees_its_sessions_and_traffic_and_nothing_else(page, fleet):
    site = fleet.sites[0]
    own, other = customers_of(site)[:2]
    page.type("token", site.new_token("theirs", "customer", customer=own))
    page.sees("Established", "td")
    eventually(lambda: any(re.match(r"Forwarded [1-9]", text) for text in page.texts(".plot span")))
    page.picture("customer")
    page.go(f"/site/{site.name}/customer/{other}")
    page.sees(own, "big")
    assert page.texts("[data-node], .sites") == []


def test_a_request_that_is_over_the_rate_limit_is_repeated(page, fleet):
    page.driver.execute_script("""
        const real = fetch;
        window.fetch = async (url, options) => {
          if (!url.endsWith("/v1/status")) return real(url, options);
          window.fetch = real;
          return new Response('{"error": {"code": "rate_limited", "message": "wait"}}', {status: 429});
        };""")
    page.type("token", fleet.sites[0].new_token("patient", "operator"))
    page.sees("Sign out")


def test_what_a_site_or_a_link_says_is_never_markup(page, fleet):
    page.sign_in(fleet.file)
    page.go("/site/site-0/customer/%3Cimg%20src=x%20id=planted%3E")
    page.sees("there is no customer <img src=x id=planted>")
    assert page.texts("#planted") == []


def test_a_controller_that_is_down_is_passed_over(page, fleet, tmp_path):
    (tmp_path / "fleet.yaml").write_text(fleet.file.read_text().replace("api: [", 'api: ["127.0.0.1:1", '))
    page.sign_in(tmp_path / "fleet.yaml")
    page.sees("All 2 sites are healthy")


def test_a_patch_and_a_collision_between_sites_are_shown(page, fleet):
    near, far = fleet.sites
    config = far("GET", "/v1/site")["config"]
    wide = {**config["core"], "subnet": "100.64.0.0/10", "sandbox_addresses": "100.64.192.0/18"}
    page.sign_in(fleet.file)
    page.sees("All 2 sites are healthy")
    assert "collision" not in page.texts("main")[0]
    near("POST", "/v1/patch/mine", {"note": "from the night desk"})
    far("POST", "/v1/apply", {"site": {**config, "core": wide}})
    page.sees("from the night desk", "#site-site-0")
    page.sees("the sandbox_addresses of site-0 and site-1 overlap")
    page.picture("collision")
    near("DELETE", "/v1/patch/mine")
    far("POST", "/v1/apply", {"site": config})


def test_a_silent_site_is_shown_as_such_and_holds_nothing_up(page, fleet):
    near, far = fleet.sites
    page.sign_in(fleet.file)
    page.sees("All 2 sites are healthy")
    with fleet.paused(far.nodes()["controller-0"]):
        page.sees("unreachable", "#site-site-1.stale")
        page.sees("last heard", "#site-site-1")
        assert "healthy" not in page.texts("#site-site-1")[0]
        page.picture("fleet")
        page.go("/customers")
        page.sees("Left out: site-1")
        eventually(lambda: page.texts(NAMES) == customers_of(near)[:50])
    page.go("/")
    page.sees("All 2 sites are healthy")


def test_a_site_that_protects_nobody_is_not_healthy(page, fleet):
    site = fleet.sites[0]
    page.sign_in(fleet.file)
    site("POST", "/v1/drain", {"nodes": ["io-0"]})
    try:
        page.sees("only one I/O node while io-0 is drained", "#site-site-0 .problems li:first-child")
        page.sees("1 of 2 sites are known to be healthy")
        page.sees("Protected\n0 / 30", "#site-site-0")
        page.picture("unprotected")
    finally:
        site("POST", "/v1/undrain", {"nodes": ["io-0"]})
    page.sees("All 2 sites are healthy")


def test_a_frozen_nodes_last_traffic_is_not_shown(page, fleet):
    site = fleet.sites[0]
    node = eventually(lambda: next((each for each in site.nodes().values()
                                    if each["role"] == "io" and each["packets_per_s"] > 0), None))
    page.sign_in(fleet.file)
    page.go("/site/site-0")
    with fleet.paused(node):
        page.sees("silent", f"#node-{node['name']}")
        assert site.nodes()[node["name"]]["packets_per_s"] == 0
        page.sees("traffic unknown", f"#node-{node['name']}")
        page.picture("frozen")
    site.wait_until_healthy()
