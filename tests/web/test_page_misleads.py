"""Searches, tables and users' text on the page of a healthy site with borders."""

import re
import time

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


def test_enabling_a_circuit_draws_no_spike(page, site):
    circuit = site("GET", "/v1/customers/branch-2")["config"]["circuits"][0]["name"]

    def received():
        circuits = site("GET", "/v1/customers/branch-2/show/circuits")["circuits"]
        return next(each for each in circuits if each["name"] == circuit)["received_bytes"]

    before, began = received(), time.monotonic()
    eventually(lambda: time.monotonic() > began + 20)  # so that its count is far more than a second's worth
    site("POST", "/v1/customers/branch-2/disable", {"circuit": circuit})
    page.go("/site/site-0/customer/branch-2/circuits")
    page.sees("disabled", "td .badge")
    eventually(lambda: points(page) >= 2)
    site("POST", "/v1/customers/branch-2/enable", {"circuit": circuit})
    eventually(lambda: not page.texts("td .badge") and received() > before)
    drawn = points(page)
    eventually(lambda: points(page) >= drawn + 3)
    top, unit = [*page.texts(".plot .y span")[0].split(), ""][:2]
    assert float(top) * {"": 1, "k": 1e3, "M": 1e6}[unit] < 8 * received() / 4


def points(page):
    """Of the first series of the first plot."""
    return page.driver.execute_script("""
        return [...document.querySelector('.plot')?.querySelectorAll('.series-0 polyline') ?? []]
        .reduce((count, line) => count + line.points.length, 0)""")


def test_a_borders_page_shows_the_packets_that_its_row_counts(page):
    page.go("/site/site-0/customer/border:a")
    page.sees("Packets", "h2")
    rates = ".columns .panel:nth-child(2) figcaption .series-0 b"
    eventually(lambda: re.search(r"[1-9]", " ".join(page.texts(rates))), 15)


def test_a_search_finds_a_node_in_any_case(page):
    page.type("search", "HOST-1")
    page.sees("Nodes: 1")


@pytest.mark.parametrize("kind", ["customer", "node"])
def test_an_address_without_a_name_is_no_page(page, kind):
    page.go(f"/site/site-0/{kind}")
    page.sees("no such page")


def is_in_window(page, element):
    return page.driver.execute_script("""const box = arguments[0].getBoundingClientRect();
        return box.bottom > 0 && box.top < innerHeight && box.right <= innerWidth""", element)


def test_a_disabled_peers_row_has_the_reason_and_keeps_its_button_in_view(page, site):
    peer = open_peer(page, site, "branch-1")
    site("POST", "/v1/customers/branch-1/disable", {"peer": peer, "message": "x" * 230})
    page.driver.refresh()
    page.sees("it is disabled: " + "x" * 230, "td")
    button = page.find(f"[data-action=enable][data-name='{peer}']")
    page.driver.execute_script("scrollBy(0, arguments[0].getBoundingClientRect().top - 200)", button)
    assert is_in_window(page, button)
    site("POST", "/v1/customers/branch-1/enable", {"peer": peer})


def test_a_peers_history_opens_in_view(page):
    page.go("/site/site-0/customer/branch-0")
    page.sees("Established", "td")
    page.driver.execute_script("document.body.style.paddingBottom = '3000px'; scrollTo(0, 2000);"
                               "document.querySelector('td a').click()")
    page.sees("Changes of", "h2")
    assert is_in_window(page, page.driver.find_element("xpath", "//h2[starts-with(., 'Changes of')]"))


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


def amend_answers(page, path, changes):
    """Until it is reloaded, the page hears these beside what the site answers. For what would take a fault."""
    page.driver.execute_script("""
        const [path, changes] = arguments, real = window.fetch;
        window.fetch = async (url, options) => {
          const response = await real(url, options);
          return url.includes(path) ? Response.json({ ...await response.json(), ...changes }) : response;
        };""", path, changes)


def test_a_patch_that_has_fallen_silent_is_not_said_to_be_patching(page):
    amend_answers(page, "/v1/status", {"patch": {"by": "admin", "note": "tonight", "is_silent": True}})
    page.sees("has stopped", "#health")
    assert "patching" not in page.texts("#health")[0]


def test_counts_that_may_lack_packets_say_so(page):
    amend_answers(page, "/show/circuits", {"gap_time_ms": 1_800_000_000_000})
    page.go("/site/site-0/customer/branch-0/circuits")
    page.sees("Counts may lack packets from just before 2027")


def test_a_node_that_is_not_heard_has_no_rate(page):
    amend_answers(page, "/v1/nodes/host-1", {"state": "gone", "packets_per_s": 0})
    page.go("/site/site-0/node/host-1")
    page.sees("Packets –", ".plot")


@pytest.mark.parametrize("query, said", [("customer=BRANCH-3", "no such customer"), ("node=HOST-1", "no such node"),
                                         ("kind=node+down", "of these kinds: ")])
def test_a_filter_of_events_that_names_nothing_says_so(page, query, said):
    page.go(f"/site/site-0/events?{query}")
    page.sees(said, ".note")


def test_a_search_takes_a_site_in_capitals_and_a_circuits_name(page, site):
    circuit = site("GET", "/v1/customers/branch-0")["config"]["circuits"][0]["name"]
    assert "branch-0" in search(page, f"SITE-0/{circuit}")


def test_a_token_that_has_ended_finds_no_empty_site_and_has_no_buttons(page, site):
    page.sign_out()
    page.type("token", site.new_token("leaver", "operator"))
    page.find("[data-action=drain]")
    site("DELETE", "/v1/tokens/leaver")
    eventually(lambda: not page.texts("[data-action=drain]"))
    page.go("/customers")
    page.sees("unauthenticated", "#customers")
    [text] = page.texts("#customers")
    assert "Customers: unknown" in text and "No customer matches" not in text


def test_disabled_circuits_keep_their_rows_and_their_customer_is_not_called_serving(page, site):
    circuits = [{"name": name, "vni": 770 + i, "switches": ["127.0.0.1"], "addresses": [f"198.18.{i}.1/30"]}
                for i, name in enumerate(["east", "west"])]
    site("POST", "/v1/apply", {"customers": [{"name": "idle", "circuits": circuits}]})
    try:
        site("POST", "/v1/customers/idle/disable", {"circuit": "east"})
        page.go("/site/site-0/customer/idle/circuits")
        page.sees("disabled", "td .badge")
        assert page.texts("td:first-child a") == ["east", "west", "core"]
        site("POST", "/v1/customers/idle/disable", {"circuit": "west"})
        page.sees("disabled", "h2 .badge")
    finally:
        site("DELETE", "/v1/customers/idle")


def test_an_age_is_not_broken_over_lines_on_a_phone(page):
    page.driver.set_window_size(375, 800)
    try:
        page.go("/site/site-0/events")
        page.sees(" ago", "td small")
        lines = """return [...document.querySelectorAll('td:first-child small')]
                   .map((each) => each.getClientRects().length)"""
        assert set(page.driver.execute_script(lines)) == {1}
    finally:
        page.driver.set_window_size(1400, 1150)
