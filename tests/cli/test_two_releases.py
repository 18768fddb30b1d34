"""One host behaves differently at the same format. The difference is planted from outside: see other_release.cc."""

import os

import pytest
from perch_program import BIN, ROOT, running_lab


@pytest.mark.parametrize("differs", [True, False], ids=["other_release", "control"])
def test_a_drain_ends_or_says_why_not(differs):
    preload = {"LD_PRELOAD": str(BIN.parent / "tests/libother_release.so")} if differs else {}
    with running_lab(ROOT / "tests/cli/two-releases.yaml", os.environ | preload) as perch:
        perch("drain", "host-0", "--timeout", "30s", exits=None)
        drain = next(node["drain"] for node in perch.json("nodes")["nodes"] if node["name"] == "host-0")
        if drain["state"] == "done":
            assert all(perch.json("get", "customer", f"branch-{number}")["protected"] for number in range(3))
            assert "diverged" not in perch("events").stdout
        else:
            assert drain["state"] == "blocked", drain
            assert differs and all("keep diverging" in blocker["reason"] for blocker in drain["blocked"]), drain
