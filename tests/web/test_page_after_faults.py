"""What the page says of drains, lost nodes and lost controllers. Each test has a site of its own to break."""

import os
import signal

import pytest
from browser import open_page
from running_site import eventually, running_fleet

pytestmark = pytest.mark.long


@pytest.fixture
def fleet():
    with running_fleet("tests/web/borders.yaml") as fleet:
        yield fleet


@pytest.fixture
def site(fleet):
    return fleet.sites[0]


@pytest.fixture
def page(site):
    with open_page(site.urls[-1], [site]) as page:
        sign_in(page, site.token)
        yield page


def sign_in(page, token):
    page.sign_out()
    page.type("token", token)
    page.sees("Sign out")


def kill(fleet, *nodes):
    for pid in [fleet.pid_of(node) for node in nodes]:
        os.kill(pid, signal.SIGKILL)


def drain(site, node):
    site("POST", "/v1/drain", {"nodes": [node]})
    eventually(lambda: site.nodes()[node]["drain"]["state"] == "done")


def test_a_host_that_runs_only_a_border_lists_it(page, site):
    drain(site, "host-3")
    site("POST", "/v1/undrain", {"nodes": ["host-3"]})
    site("POST", "/v1/customers/border:a/move", {"to": "host-3"})
    eventually(lambda: site("GET", "/v1/customers/border:a")["owner"] == "host-3")
    page.go(f"/site/{site.name}/node/host-3")
    page.sees("Customers: ", "h2")
    [text] = page.texts("main")
    assert "border:a" in text, text
    assert site.nodes()["host-3"]["borders"] == ["border:a"]


def test_a_drain_that_lost_sessions_is_not_green(page, site):
    config = site("GET", "/v1/customers/branch-0")["config"]
    config["neighbours"][0]["asn"] += 100
    drain(site, "io-1")  # so that the next drain cannot end before the session has
    site("POST", "/v1/drain", {"nodes": ["io-0"]})
    eventually(lambda: site.nodes()["io-0"]["drain"]["state"] == "blocked")
    site("POST", "/v1/apply", {"customers": [config]})
    eventually(lambda: site("GET", "/v1/customers/branch-0")["established"] == 3)
    site("POST", "/v1/undrain", {"nodes": ["io-1"]})
    page.sees("Drained, but customers have lost sessions", ".drain")
    eventually(lambda: not page.texts("#node-io-0.busy") and "blocked" not in page.texts("#node-io-0")[0])
    assert page.texts(".drain .badge.good, #node-io-0 .badge.good") == [], "it looks like a success"


def test_an_undrain_that_was_stored_is_not_called_refused(page, site, fleet):
    drain(site, "host-3")
    kill(fleet, site.nodes()["host-3"])
    eventually(lambda: site.nodes()["host-3"]["state"] != "up")
    page.go(f"/site/{site.name}/node/host-3")
    page.sees("host-3", "big")
    page.find("[data-action=undrain]").click()
    page.find("dialog[open] .primary").click()
    eventually(lambda: not site.nodes()["host-3"].get("drain"))
    page.find("[data-action=drain]")
    assert "Refused" not in page.texts("dialog[open] h2")


def test_customers_that_lost_their_shadow_are_in_an_incident(page, site, fleet):
    shadow = site("GET", "/v1/customers/branch-0")["shadow"]
    kill(fleet, site.nodes()[shadow])
    eventually(lambda: (now := site("GET", "/v1/customers/branch-0"))["protected"] and now["shadow"] != shadow)
    page.go(f"/site/{site.name}/incidents")
    page.driver.refresh()
    page.sees("live", "main .age")
    assert "branch-0" in page.texts("td"), f"no incident names it: {page.texts('main')}"


def test_a_customer_is_not_told_that_no_controller_answers_while_two_do(page, site, fleet):
    sign_in(page, site.new_token("portal", "customer", customer="branch-0"))
    page.sees("Established", "td")
    kill(fleet, *[node for node in site.nodes().values() if f"//{node['address']}:" in page.origin])
    assert site("GET", "/v1/customers/branch-0")["name"] == "branch-0"
    page.sees("last heard", ".age")
    assert "no controller answers" not in page.texts("main")[0]


def test_a_dry_run_that_got_no_answer_has_no_unknown_outcome(page, site, fleet):
    page.go(f"/site/{site.name}")
    page.find("#node-host-0 [data-action=drain]")
    kill(fleet, *[node for node in site.nodes().values() if node["role"] == "controller"])
    page.find("#node-host-0 [data-action=drain]").click()
    assert page.find("dialog[open] h2").text != "Outcome unknown"


def test_a_blocked_drain_says_how_many_blockers_it_leaves_out(page, site):
    site("POST", "/v1/apply", {"customers": [{"name": f"shop-{number}"} for number in range(20)]})
    eventually(lambda: site("GET", "/v1/status")["customers"]["protected"] == 24)
    drain(site, "io-1")
    site("POST", "/v1/drain", {"nodes": ["io-0"]})
    page.go(f"/site/{site.name}/node/io-0")
    page.sees("and 6 more", ".drain")  # of 24 customers and two borders


def test_the_sessions_of_a_customer_with_no_owner_are_unknown(page, site, fleet):
    kill(fleet, *[node for node in site.nodes().values() if node["role"] == "host"])
    eventually(lambda: site("GET", "/v1/customers/branch-0")["sessions"] == 0)
    page.go(f"/site/{site.name}/customer/branch-0")
    page.sees("Sessions\nunknown", ".figures div")
