"""`perch` prints all the events and incidents that it can get, and says which it could not."""

import json

import pytest
import yaml
from perch_program import Perch
from test_answers import NO_QUORUM, NOT_FOUND, controller, keys, perch_for  # noqa: F401

EVENT = {"sequence": 1, "age_s": 2, "kind": "leading", "message": "c, generation 1"}


def page(**more):
    return 200, {"generation": 1, "last": 1, "earlier": 0, "events": [EVENT | {"unix_ms": 1}]} | more


@pytest.fixture
def fleet(keys, controller):  # noqa: F811
    def of(**answers):
        [site] = yaml.safe_load((keys / "admin.yaml").read_text())["sites"]
        sites = [site | {"name": name, "api": [controller(answer)]} for name, answer in answers.items()]
        (keys / "fleet.yaml").write_text(json.dumps({"sites": sites}))
        return Perch(keys / "fleet.yaml")
    return of


def test_events_that_have_only_an_age_are_shown(fleet):
    output = fleet(ams=page(), fra=(200, {"generation": 1, "last": 1, "events": [EVENT]}))("events").stdout
    assert "ams" in output and "fra" in output


@pytest.mark.parametrize("odd", [{}, {"events": [{}], "incidents": [{}], "nodes": [7]}])
@pytest.mark.parametrize("command", ["events", "incidents", "nodes"])
def test_one_site_s_odd_answer_fails_no_other_site_s(fleet, command, odd):
    incident = {"age_s": 1, "unix_ms": 1, "causes": [], "customers": []}
    result = fleet(ams=page(incidents=[incident], nodes=[{"name": "io-0"}]), fra=(200, odd))(command, "--json", exits=1)
    assert [row["site"] for row in json.loads(result.stdout)[command]] == ["ams"]
    assert "fra: cannot understand" in result.stderr


def test_a_fleet_s_listing_says_which_site_has_earlier_events(fleet):
    assert "7 earlier ones in fra" in fleet(ams=page(), fra=page(earlier=7))("events").stderr


@pytest.mark.parametrize("second", [{"has_gap": True}, {"earlier": 7}, {}])
def test_a_follower_says_when_it_has_missed_events(perch_for, controller, second):  # noqa: F811
    result = perch_for(controller(page(), page(**second), NOT_FOUND))("events", "--follow", exits=None)
    assert ("events are missing" in result.stderr) == bool(second)


def test_the_incidents_of_one_site_are_waited_for_through_an_election(perch_for, controller):  # noqa: F811
    api = controller(NO_QUORUM, NO_QUORUM, (200, {"incidents": []}))
    assert "no fault" in perch_for(api)("incidents").stdout
