"""Searches, tables and users' text on the page of a healthy site with borders."""

import pytest
from browser import open_page
from running_site import eventually, running_fleet
from selenium.webdriver.support.select import Select


@pytest.fixture(scope="module")
def site():
    with running_fleet("tests/web/borders.yaml") as fleet:
        yield fleet.sites[0]


@pytest.fixture(scope="module")
def browser(site):
    with open_page(site.urls[0], [site]) as page:
        yield page


@pytest.fixture
def page(browser, site):
    browser.sign_out()
    browser.type("token", site.token)
    browser.sees("live", "#health")
    return browser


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


def test_a_search_finds_a_border(page):
    assert "border:a" in search(page, "border:a")


@pytest.mark.parametrize("customer, message", [("branch-1", "é 日本"), ("branch-2", "ticket")], ids=["utf8", "control"])
def test_the_message_of_a_clear_is_shown_as_it_was_typed(page, site, customer, message):
    peer = open_peer(page, site, customer)
    page.find(f"[data-action=clear][data-name='{peer}']").click()
    page.type("message", message)
    shown = eventually(lambda: [text for text in page.texts("td") if "sent: administrative reset" in text])
    assert message in shown[0], shown


def test_a_disabled_circuit_shows_why(page):
    page.go("/site/site-0/customer/branch-3/circuits")
    page.find("[data-action=disable]").click()
    page.type("message", "unpaid")
    page.sees("disabled", "td .badge")
    assert "unpaid" in page.texts("main")[0]


def test_a_malformed_address_does_not_freeze_the_page(page):
    page.go("/site/site-0/customer/100%")
    outcome = eventually(lambda: page.faults() or not page.texts("#health"))
    assert not page.texts("#health"), outcome


@pytest.mark.parametrize("token", ["perch_€", "perch_e"], ids=["euro", "control"])
def test_a_mistyped_token_is_not_blamed_on_the_controllers(page, token):
    page.sign_out()
    page.type("token", token)
    assert "no controller answers" not in page.find("[role=alert]").text


@pytest.mark.parametrize("prefix", ["site-0/", ""], ids=["in_a_site", "control"])
def test_a_search_finds_a_vni(page, site, prefix):
    vni = site("GET", "/v1/customers/branch-0")["config"]["circuits"][0]["vni"]
    assert "branch-0" in search(page, f"{prefix}{vni}")


def test_an_unknown_site_is_not_called_live(page):
    page.type("search", "nowhere/branch-0")
    eventually(lambda: not page.texts("#health"))
    assert "0 of 0 sites, live" not in page.texts("main")[0]


def test_the_routes_selector_follows_the_back_button(page, site):
    peer = site("GET", "/v1/customers/branch-0")["config"]["neighbours"][0]["address"]
    page.go("/site/site-0/customer/branch-0/routes")
    Select(page.find("select")).select_by_value("advertised")
    page.type("peer", peer)
    page.sees("advertised", "td")
    page.driver.back()
    page.sees("best", "td")
    assert page.find("select").get_property("value") == "table"


@pytest.mark.parametrize("prefix", [" 0.0.0.0/0 ", "0.0.0.0/0"], ids=["spaces", "control"])
def test_a_pasted_prefix_finds_routes(page, prefix):
    page.go("/site/site-0/customer/branch-0/routes")
    page.type("prefix", prefix)
    page.driver.refresh()
    badges = eventually(lambda: page.texts(".filters + .panel .badge"))
    assert page.texts(".filters + .panel td"), badges


@pytest.mark.parametrize("kind", ["Placed", "placed"], ids=["capital", "control"])
def test_a_kind_of_event_is_found_in_any_case(page, kind):
    page.go(f"/site/site-0/events?kind={kind}")
    page.sees("live", ".filters + .panel .age")
    assert "no such events" not in page.texts("main")[0]


def test_the_health_panel_counts_the_borders(page):
    page.sees("Borders\n2 / 2", "#health .figures div")


def test_the_drain_dialog_does_not_count_borders_as_customers(page, site):
    gate = site("GET", "/v1/customers/border:a")["gate"]
    page.find(f"#node-{gate} [data-action=drain]").click()
    page.sees("4 customers and border:a and border:b have a part on it", "dialog[open]")


def test_a_message_of_too_many_bytes_stays_in_its_field(page):
    page.go("/site/site-0/customer/branch-0/circuits")
    page.find("[data-action=disable]").click()
    page.type("message", "é" * 121)
    field = page.find("dialog[open] input:invalid")
    assert field.get_property("value") == "é" * 121 and "242 bytes" in field.get_property("validationMessage")


def test_a_borders_peer_is_not_said_to_be_told_why(page):
    page.go("/site/site-0/customer/border:a")
    page.find("[data-action=disable]").click()
    assert page.find("dialog[open] label").text == "Why"


def test_descriptions_are_shown(page, site):
    config = site("GET", "/v1/customers/branch-0")["config"]
    config["description"] = "<b>Bäckerei</b>"
    config["neighbours"][0]["description"] = "маршрутизатор"
    config["circuits"][0]["description"] = "回線"
    site("POST", "/v1/apply", {"customers": [config]})
    page.go("/site/site-0/customer/branch-0")
    page.sees("<b>Bäckerei</b>")
    page.sees("маршрутизатор", "td")
    page.go("/site/site-0/customer/branch-0/circuits")
    page.sees("回線", "td")


def test_a_route_is_from_its_peer(page, site):
    peer = site("GET", "/v1/customers/branch-0")["config"]["neighbours"][0]["address"]
    page.go(f"/site/site-0/customer/branch-0/routes?peer={peer}")
    assert set(eventually(lambda: page.texts(".filters + .panel td:nth-child(3)"))) == {peer}


def test_the_search_box_keeps_the_site_that_narrows_the_list(page):
    assert search(page, "site-0/branch-0") == ["branch-0"]
    assert page.find("input[name=search]").get_property("value") == "site-0/branch-0"


def test_the_routes_search_button_fits_a_phone(page):
    phone = {"width": 360, "height": 640, "deviceScaleFactor": 1, "mobile": False}
    page.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", phone)
    page.go("/site/site-0/customer/branch-0/routes")
    button = page.find(".filters button").rect
    page.driver.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})
    assert button["x"] + button["width"] <= phone["width"]
