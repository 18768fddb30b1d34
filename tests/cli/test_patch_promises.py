"""What stops `perch patch`, and what it reports, in a site that a scripted controller plays."""

import json
import time
from urllib.parse import parse_qs, urlsplit

import pytest
from test_answers import controller, keys, perch_for  # noqa: F401

ROUTER, OTHER_ROUTER = "10.0.0.2", "10.0.1.2"


class Site:
    """Two I/O nodes, which a command restarts by adding a byte to their file, and the customer acme."""

    def __init__(self, folder):
        self.folder, self.perch = folder, None
        self.history, self.events, self.figure, self.has_history = [], 0, 0, True
        self.borders = []
        self.steps = []  # one is taken at each listing of the customers, once io-1's command has run

    def restarts(self, node):
        file = self.folder / node
        return file.stat().st_size if file.exists() else 0

    def node(self, name):
        return {"name": name, "role": "io", "state": "up", "address": "127.0.0.2", "rack": name,
                "incarnation": str(1 + self.restarts(name)), "build": f"b{self.restarts(name) % 2}",
                "drain": {"state": "done"}}

    def reset(self, by, peer=ROUTER, kind="bgp_down", figure=None, is_unexplained=False):
        self.history.append({"sequence": len(self.history) + 1, "at": time.monotonic(), "peer": peer, "kind": kind,
                             "by": by, "is_unexplained": is_unexplained or by == "path"})
        self.figure = self.figure + 1 if figure is None else figure
        self.events += 1

    def lose_state(self):
        self.history = []
        self.reset("perch", kind="state_lost", figure=0)

    def peers_page(self, peer):
        ages = [time.monotonic() - each["at"] for each in self.history
                if each["peer"] == peer and each["is_unexplained"]]
        row = {"peer": peer} | ({"unexplained_reset_s": ages[-1]} if ages else {})
        return {"peers": [row]} | ({"next": ROUTER} if peer != ROUTER else {})

    def answer(self, target):
        path, query = urlsplit(target).path, parse_qs(urlsplit(target).query)
        if path.startswith("/v1/nodes/"):
            return 200, self.node(path.rpartition("/")[2])
        if path.endswith("/show/peers"):
            return 200, self.peers_page(query.get("after", [OTHER_ROUTER])[0])
        if path.endswith("/show/history"):
            rows = [each | {"age_s": time.monotonic() - each["at"]} for each in reversed(self.history)]
            return (200, {"history": rows}) if self.has_history else (400, {})
        if path == "/v1/customers" and self.restarts("io-1") and self.steps:
            self.steps.pop(0)()
        acme = {"name": "acme", "id": 1, "state": "serving", "resets": self.figure,
                "protected_as_site_allows": not (self.restarts("io-1") and self.steps)}
        nodes = [self.node("io-0"), self.node("io-1")]
        events = [{"customer": "acme", "peer": ROUTER, "sequence": self.events}] if self.events else []
        return 200, {"nodes": nodes, "customers": [acme], "events": events, "generation": 1, "format": 5,
                     "drains": [{"node": node["name"], "state": "done"} for node in nodes], "problems": [],
                     "deleted": True, "borders": self.borders if path == "/v1/borders" else []}

    def patch(self, *options, first="true", exits=0):
        command = f"{first} && echo >>{self.folder}/{{node}}"
        return self.perch("patch", "--log", self.folder / "log", "--run", command, *options, exits=exits)

    def reported_resets(self, *options):
        (report,) = json.loads(self.patch("--json", *options).stdout)["sites"]
        return [report[key].get("acme", 0) for key in ("resets_by_routers", "resets_by_operators", "other_resets")]


@pytest.fixture
def site(perch_for, controller, tmp_path):  # noqa: F811
    played = Site(tmp_path)
    played.perch = perch_for(controller(played.answer))
    return played


def test_by_rack_the_restart_of_a_patched_node_stops_it(site):
    site.steps = [lambda: (site.folder / "io-0").write_text("crashed")]
    assert "io-0 has restarted, and not for patching" in site.patch("--by", "rack", "--allow-short", exits=1).stderr


@pytest.mark.parametrize("figure", [0, 2, 3])
def test_a_silent_router_stops_it_whatever_the_customers_figure_does(site, figure):
    site.figure, site.steps = 2, [lambda: site.reset("path", figure=figure)]
    assert "a session of customer acme was reset;" in site.patch(exits=1).stderr


def test_a_start_from_config_stops_it_though_the_history_begins_anew(site):
    site.steps = [lambda: site.reset("peer"), site.lose_state]
    assert "a session of customer acme was reset;" in site.patch(exits=1).stderr


@pytest.mark.parametrize("has_history", [True, False])
def test_an_unexplained_close_on_a_later_page_stops_it(site, has_history):
    site.has_history, site.steps = has_history, [lambda: site.reset("peer", is_unexplained=True)]
    assert "a session of customer acme was reset;" in site.patch(exits=1).stderr


def test_each_reset_is_counted_once_and_by_whose_doing_it_was(site):
    site.reset("path")
    site.history[0]["at"] -= 3600
    site.steps = [lambda: site.reset("path"), lambda: site.reset("peer", OTHER_ROUTER),
                  lambda: [site.reset(by, OTHER_ROUTER) for by in ("operator", "peer", "operator", "operator")]]
    assert site.reported_resets("--allow-resets", "1") == [2, 3, 1]


def test_a_change_of_config_is_the_operators_though_an_older_host_calls_it_unexplained(site):
    site.steps = [lambda: site.reset("operator", is_unexplained=True)]
    assert site.reported_resets() == [0, 1, 0]


def test_an_operators_reset_does_not_excuse_an_unexplained_close(site):
    site.steps = [lambda: (site.reset("peer", is_unexplained=True), site.reset("operator"))]
    assert site.reported_resets("--allow-resets", "1") == [0, 1, 1]


def test_the_report_of_a_resumed_patch_has_the_reset_that_stopped_it(site):
    site.steps = [lambda: site.reset("path")]
    site.patch(exits=1)
    assert site.reported_resets("--resume") == [0, 0, 1]


def test_a_resume_toward_another_build_repeats_the_nodes_that_were_done(site):
    site.patch("--to", "perchd b1 (formats 5-5)", first="test {node} = io-0", exits=1)
    site.patch("--to", "perchd b0 (formats 5-5)", "--resume", "--skip", "io-1")
    assert site.node("io-0")["build"] == "b0"


def test_a_site_of_0_2_0_is_not_taken_beyond_0_2_1(site):
    node = site.node
    site.node = lambda name: node(name) | {"build": "0.2.0+0"}
    assert "must pass through 0.2.1" in site.patch("--to", "perchd 0.3.0+0 (formats 5-5)", exits=1).stderr
    assert site.restarts("io-0") == site.restarts("io-1") == 0


def test_a_large_border_is_not_moved_to_another_build(site):
    site.borders = [{"name": "border:a", "owner": "io-1", "shadow": "host-9", "memory_bytes": 500 << 20}]
    said = site.patch("--to", "perchd b1 (formats 5-5)", exits=1).stderr
    assert "border:a has 500 MB" in said and "/io-1" in said
    assert site.restarts("io-0") == site.restarts("io-1") == 0
    site.patch("--to", "perchd b1 (formats 5-5)", "--skip", "io-1")
    assert [site.restarts("io-0"), site.restarts("io-1")] == [1, 0]


@pytest.mark.parametrize("megabytes, build", [(63, "b1"), (500, "b0")])
def test_a_small_border_or_the_same_build_needs_no_such_care(site, megabytes, build):
    site.borders = [{"name": "border:a", "owner": "io-1", "shadow": "io-0", "memory_bytes": megabytes << 20}]
    site.patch("--to", f"perchd {build} (formats 5-5)", "--dry-run")


def test_a_log_whose_last_line_was_cut_short_is_resumed(site):
    site.patch(first="test {node} = io-0", exits=1)
    with (site.folder / "log").open("a") as log:
        log.write('{"node":"io')
    site.patch("--resume", first="false", exits=1)
    site.patch("--resume")
    assert [site.restarts(node) for node in ("io-0", "io-1")] == [1, 1]


@pytest.mark.parametrize("text", ['{"no', '{"nonce":"-12'])
def test_a_log_whose_first_line_was_cut_short_is_resumed(site, text):
    (site.folder / "log").write_text(text)
    site.patch("--resume")
    assert [site.restarts(node) for node in ("io-0", "io-1")] == [1, 1]


@pytest.mark.parametrize("text", ['{"customers": []}', '{"customers": []}\n'])
def test_a_file_that_is_no_log_is_refused_and_left_alone(site, text):
    (site.folder / "log").write_text(text)
    assert "did not write" in site.patch("--resume", exits=2).stderr
    assert (site.folder / "log").read_text() == text


def test_the_last_release_can_take_each_line_after_the_nonce_for_a_nodes_entry(site):
    site.patch(first="test {node} = io-0", exits=1)
    _, *lines = map(json.loads, (site.folder / "log").read_text().splitlines())
    assert all(line.keys() >= {"site", "node", "stage", "incarnation", "was_drained"} for line in lines)
    assert {(line["node"], line["stage"]) for line in lines if "report" in line} == {("", "done")}
