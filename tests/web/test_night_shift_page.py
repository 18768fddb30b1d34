"""What an operator does on the page when a router flaps or a node dies, in Chromium with the site's certificate."""

import ipaddress
import os
import re
import signal
import subprocess

import pytest
from browser import open_page
from running_site import ROOT, eventually, running_fleet
from perch_program import Perch

CUSTOMER = "/v1/customers/branch-0"


@pytest.fixture(scope="module")
def fleet():
    with running_fleet("tests/cli/site.yaml") as fleet:
        yield fleet


@pytest.fixture(scope="module")
def site(fleet):
    return fleet.sites[0]


@pytest.fixture(scope="module")
def browser(site):
    with open_page(site.urls[-1], [site]) as page:
        page.go("/")
        page.type("token", site.new_token("night-shift", "operator"))
        page.sees("Sign out")
        yield page


@pytest.fixture
def page(browser):
    yield browser
    assert browser.faults() == []


def agree(page, button, title):
    page.find(button).click()
    page.sees(title, "dialog[open]")
    page.find("dialog[open] .primary").click()


def plots(page, pattern, selector):
    eventually(lambda: any(re.match(pattern, text) for text in page.texts(f"{selector} .plot span")))


def test_a_peer_is_cleared_disabled_and_enabled_and_its_past_is_shown(page, site):
    peer = site("GET", CUSTOMER)["config"]["neighbours"][0]["address"]
    page.go(f"/site/{site.name}/customer/branch-0/sessions?peer={peer}")
    plots(page, "Advertised [1-9]", "main")
    page.sees("bgp up", "td")
    page.find(f"[data-action=clear][data-name='{peer}']").click()
    page.picture("clear")
    page.type("message", "<b id=planted>ticket 4711")
    page.sees('sent: administrative reset "<b id=planted>ticket 4711"', "td")
    page.sees("hard clear by night-shift", "td")
    assert page.texts("#planted") == []

    agree(page, f"[data-action=disable][data-name='{peer}']", f"Disable peer {peer} of branch-0?")
    page.sees("it is disabled", "td")
    page.picture("peer")
    agree(page, "[data-action=enable]", f"Enable peer {peer}")
    eventually(lambda: site("GET", f"{CUSTOMER}/show/peers?peer={peer}")["peers"][0]["state"] == "Established")
    page.go(f"/site/{site.name}/customer/branch-0/routes?peer={peer}&view=advertised")
    page.sees("advertised", "td")


def test_a_circuit_is_plotted_and_disabled(page, site):
    circuit = site("GET", "/v1/customers/branch-1")["config"]["circuits"][0]["name"]
    page.go(f"/site/{site.name}/customer/branch-1/circuits?circuit={circuit}")
    plots(page, "In [1-9]", "#circuit-traffic")
    agree(page, f"[data-action=disable][data-name='{circuit}']", f"Disable circuit {circuit}")
    page.sees("disabled", "td .badge")
    page.picture("circuit")
    agree(page, "[data-action=enable]", f"Enable circuit {circuit}")
    eventually(lambda: page.texts("td .badge") == [])


def test_a_prefix_that_a_shorter_one_covers_shows_that_one(page, site):
    route = ipaddress.ip_network(site("GET", "/v1/customers/branch-2/show/routes")["routes"][-1]["prefix"])
    page.go(f"/site/{site.name}/customer/branch-2/routes?prefix={route[1]}/{route.max_prefixlen}")
    page.sees("This one covers it")


def test_events_are_paged_and_filtered(page, site):
    for _ in range(26):
        site("POST", "/v1/patch/mine", {"note": "filler"})
        site("DELETE", "/v1/patch/mine")
    page.go(f"/site/{site.name}/events?kind=patch")
    page.find("a[rel=next]").click()
    eventually(lambda: len(page.texts("tbody tr")) == 2)
    page.type("kind", "placed")
    eventually(lambda: len(page.texts("tbody tr")) == 4)


def test_every_customers_metrics_are_sound_and_documented(site):
    guide = (ROOT / "docs/counters.md").read_text()
    for path in ("circuits", "peers"):
        text = eventually(lambda: "branch-3" in (scraped := site("GET", f"/v1/metrics/{path}")) and scraped)
        subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
        for name in re.findall(r"^# TYPE perch_(?:circuit|peer)_(\w+)", text, re.M):
            assert f"`{name}" in guide


def test_a_drain_warns_of_what_it_leaves_unprotected_and_an_undrain_refills(page, site):
    page.go(f"/site/{site.name}/node/io-0")
    page.find("[data-action=drain]").click()
    page.sees("not safe from one more failure", "dialog[open]")
    page.picture("drain")
    page.find("dialog[open] button").click()

    site("POST", "/v1/drain", {"nodes": ["host-0"]})
    eventually(lambda: site.nodes()["host-0"]["drain"]["state"] == "done")
    site("POST", "/v1/drain", {"nodes": ["host-1"]})
    page.go(f"/site/{site.name}")
    page.sees(f"perch --site {site.name} undrain host-1", ".problems")
    site("POST", "/v1/undrain", {"nodes": ["host-1"]})
    page.go(f"/site/{site.name}/node/host-0")
    page.sees("It holds nothing")
    agree(page, "[data-action=undrain]", "Refill it")
    eventually(lambda: site.nodes()["host-0"]["owners"] > 0)


def test_the_report_of_a_patch_that_failed_is_shown(page, site, fleet, tmp_path):
    perch = Perch(fleet.file)
    perch("patch", "--only", "host", "--log", tmp_path / "log", "--run", "exit 7", exits=1)
    perch("patch", "--only", "host", "--log", tmp_path / "log", "--run", "exit 8", "--resume", exits=1)
    try:
        page.go(f"/site/{site.name}")
        page.sees("the command for host-0 exited with 8", "#patch")
        page.sees("Out of service: host-0", "#patch")
        page.picture("patch")
        page.go(f"/site/{site.name}/patches")
        page.sees("exited with 7", ".patch")
    finally:
        perch("undrain", "host-0")
        perch("refill", "host-0")


def test_after_a_crash_the_page_says_who_felt_it_though_its_controller_died_too(page, site, fleet):
    site.wait_until_healthy()
    owner, nodes = site("GET", CUSTOMER)["owner"], site.nodes()
    os.kill(fleet.pid_of(nodes[owner]), signal.SIGKILL)
    page.go(f"/site/{site.name}")
    page.sees(f"{owner} is", "#incident")
    page.sees("branch-0", "#incident td")
    page.picture("incident")

    [its_controller] = [node for node in nodes.values() if f"//{node['address']}:" in page.origin]
    os.kill(fleet.pid_of(its_controller), signal.SIGKILL)
    page.go(f"/site/{site.name}/events?kind=placed")
    eventually(lambda: page.texts("tbody td:nth-child(3)").count("branch-0") == 1 and not page.texts("#incident"))
