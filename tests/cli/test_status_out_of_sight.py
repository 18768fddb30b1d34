"""A site whose customers the leader cannot see is `unknown` to people, and passes no program."""

import json

import pytest
from test_answers import controller, keys, perch_for  # noqa: F401


@pytest.mark.parametrize("unknown, word", [(2, "unknown"), (1, "down")])
def test_only_the_text_says_unknown(perch_for, controller, unknown, word):  # noqa: F811
    status = 200, {"verdict": "down", "problems": [], "customers": {"ready": 1, "desired": 3, "unknown": unknown}}
    perch = perch_for(controller(status, status))
    assert perch("status", exits=1).stdout.startswith(f"Site: {word}")
    assert json.loads(perch("status", "--json", exits=1).stdout)["verdict"] == "down"
