"""Searches, tables and users' text on the page of a healthy site with borders."""

import pytest
from browser import open_page
from running_site import eventually, running_fleet
from selenium.webdriver.support.select import Select

pytestmark = pytest.mark.long


@pytest.fixture(scope="module")
def site():
    with running_fleet("tests/web/borders.yaml") as fleet:
        yield fleet.sites[0]


@pytest.fixture
def page(site):
    with open_page(site.urls[0], [site]) as page:
        page.go("/")
        page.type("token", site.token)
        page.sees("live", "#health")
        yield page


def search(page, text):
    """The names of the customers that are found."""
    page.type("search", text)
    page.sees("1 of 1 sites", "#customers")
    return page.texts("#customers td:first-child")


def open_peer(page, site, customer):
    peer = site("GET", f"/v1/customers/{customer}")["config"]["neighbours"][0]["address"]
    page.go(f"/site/site-0/customer/{customer}/sessions?peer={peer}")
    page.sees("bgp up", "td")
    return peer


@pytest.mark.known_bug("WB1", "in search")
def test_a_search_finds_a_border(page):
    assert "border:a" in search(page, "border:a")


@pytest.mark.known_bug("WB6", r"\?\? \?{6}")
@pytest.mark.parametrize("customer, message", [("branch-1", "é 日本"), ("branch-2", "ticket")], ids=["utf8", "control"])
def test_the_message_of_a_clear_is_shown_as_it_was_typed(page, site, customer, message):
    peer = open_peer(page, site, customer)
    page.find(f"[data-action=clear][data-name='{peer}']").click()
    page.type("message", message)
    shown = eventually(lambda: [text for text in page.texts("td") if "sent: administrative reset" in text])
    assert message in shown[0], shown


@pytest.mark.known_bug("WB6", "unpaid")
def test_a_disabled_circuit_shows_why(page):
    page.go("/site/site-0/customer/branch-3/circuits")
    page.find("[data-action=disable]").click()
    page.type("message", "unpaid")
    page.sees("disabled", "td .badge")
    assert "unpaid" in page.texts("main")[0]


@pytest.mark.known_bug("WB7", "URI malformed")
def test_a_malformed_address_does_not_freeze_the_page(page):
    page.go("/site/site-0/customer/100%")
    outcome = eventually(lambda: page.faults() or not page.texts("#health"))
    assert not page.texts("#health"), outcome


@pytest.mark.known_bug("WB8", "no controller answers")
@pytest.mark.parametrize("token", ["perch_€", "perch_e"], ids=["euro", "control"])
def test_a_mistyped_token_is_not_blamed_on_the_controllers(page, token):
    page.sign_out()
    page.type("token", token)
    assert "no controller answers" not in page.find("[role=alert]").text


@pytest.mark.known_bug("WB9", "in search")
@pytest.mark.parametrize("prefix", ["site-0/", ""], ids=["in_a_site", "control"])
def test_a_search_finds_a_vni(page, site, prefix):
    vni = site("GET", "/v1/customers/branch-0")["config"]["circuits"][0]["vni"]
    assert "branch-0" in search(page, f"{prefix}{vni}")


@pytest.mark.known_bug("WB9", "0 of 0 sites")
def test_an_unknown_site_is_not_called_live(page):
    page.type("search", "nowhere/branch-0")
    eventually(lambda: not page.texts("#health"))
    assert "0 of 0 sites, live" not in page.texts("main")[0]


@pytest.mark.known_bug("WB9", "'advertised' == 'table'")
def test_the_routes_selector_follows_the_back_button(page, site):
    peer = site("GET", "/v1/customers/branch-0")["config"]["neighbours"][0]["address"]
    page.go("/site/site-0/customer/branch-0/routes")
    Select(page.find("select")).select_by_value("advertised")
    page.type("peer", peer)
    page.sees("advertised", "td")
    page.driver.back()
    page.sees("best", "td")
    assert page.find("select").get_property("value") == "table"


@pytest.mark.known_bug("WB9", "invalid")
@pytest.mark.parametrize("prefix", [" 0.0.0.0/0 ", "0.0.0.0/0"], ids=["spaces", "control"])
def test_a_pasted_prefix_finds_routes(page, prefix):
    page.go("/site/site-0/customer/branch-0/routes")
    page.type("prefix", prefix)
    page.driver.refresh()
    badges = eventually(lambda: page.texts(".filters + .panel .badge"))
    assert page.texts(".filters + .panel td"), badges


@pytest.mark.known_bug("WB9", "no such events")
@pytest.mark.parametrize("kind", ["Placed", "placed"], ids=["capital", "control"])
def test_a_kind_of_event_is_found_in_any_case(page, kind):
    page.go(f"/site/site-0/events?kind={kind}")
    page.sees("live", ".filters + .panel .age")
    assert "no such events" not in page.texts("main")[0]
