"""What a controller of the last release makes of limited tokens, trials and reports.

Give PERCH_UPGRADE_FROM its perchd.
"""

import os
from pathlib import Path
from typing import Any

import pytest
from loopback_site import BIN, Site, eventually

EARLIER = Path(os.environ.get("PERCH_UPGRADE_FROM", "/no/perchd"))
pytestmark = pytest.mark.skipif(not EARLIER.exists(), reason="needs the last release's programs")


def restart(site: Site, name: str, programs: Path) -> None:
    site.kill(name)
    site.programs = programs
    site.start(name)
    site.programs = BIN


def store_site(site: Site) -> None:
    core = {"vni": 100, "switches": [site.switch], "subnet": "100.64.0.0/16", "sandbox_addresses": "100.64.128.0/17"}
    site.apply({"site": {"name": site.name, "number": 1, "asn": 64500, "reflectors": ["100.64.0.1"], "core": core}})


def order(name: str) -> Any:
    return {"customers": [{"name": name}]}


def test_it_lets_no_limited_token_do_anything_and_can_revoke_one(tmp_path: Path) -> None:
    with Site(tmp_path) as site:
        store_site(site)
        contexts = {"billing": site.new_context("billing", "reader"), "brief": site.folder / "brief.yaml"}
        site.perch("token", "create", "brief", "--role", "admin", "--expires", "1h", "--out", contexts["brief"])

        restart(site, "controller-0", EARLIER.parent)
        site.await_leader()
        for context in contexts.values():
            assert "may only read its own customer" in site.run("nodes", context=context).stderr
        assert "revoked" in site.perch("token", "revoke", "brief")
        assert "whole site" in site.run("rollback", "--customer", "acme").stderr
        assert "--log" in site.run("patch-report").stderr

        restart(site, "controller-0", BIN)
        site.await_leader()
        assert site.json("whoami", context=contexts["billing"])["role"] == "reader"
        assert "no such token" in site.run("nodes", context=contexts["brief"]).stderr


def test_it_loses_no_trial(tmp_path: Path) -> None:
    with Site(tmp_path, controllers=3) as site:
        store_site(site)
        old = next(name for name in site.names("controller") if name != site.await_leader())
        restart(site, old, EARLIER.parent)
        site.await_nodes()
        site.apply(order("acme"), "--confirm-within", "1h")
        assert f"{old} does not read format 6" in site.run("apply", "-f", "-", text="customers: [{name: bank}]").stderr

        restart(site, old, BIN)
        site.await_nodes()
        site.apply(order("bank"))
        assert "is at 6" in site.run("patch", "--run", "true", "--to", "perchd 0.2.0+0 (formats 5-5)").stderr
        restart(site, old, EARLIER.parent)
        eventually(lambda: f"{old} cannot lead until" in site.run("status").stdout)
        site.await_nodes()
        site.kill(site.await_leader())
        assert site.await_leader() != old

        site.perch("rollback", "--customer", "acme")
        site.apply(order("shop"), "--confirm-within", "20s")
        for name in list(site.processes):
            restart(site, name, EARLIER.parent)
        site.await_leader()
        eventually(lambda: site.customers() == ["bank"])
