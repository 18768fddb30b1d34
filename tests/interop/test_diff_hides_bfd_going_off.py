"""Two changes with different effects must not have one diff."""

import json

import pytest
from perch_site import Site

CORE = {"vni": 100, "switches": ["198.18.0.200"], "subnet": "100.64.0.0/16", "sandbox_addresses": "100.64.128.0/17"}
SITE = {"name": "test", "asn": 64500, "core": CORE,
        "shared": {"neighbour_templates": [{"name": "dual", "families": ["ipv4", "ipv6"]}]}}


def document(neighbour=None, circuit=None, caches=()):
    circuit = {"name": "a", "vni": 1001, "switches": ["198.18.0.201"], "addresses": ["10.0.0.1/24", "fd00::1/64"],
               **(circuit or {})}
    neighbour = {"address": "10.0.0.2", "asn": 65001, **(neighbour or {})}
    return {"site": SITE | {"rpki_caches": [{"address": f"198.18.0.{each}"} for each in caches]},
            "customers": [{"name": "acme", "circuits": [circuit], "neighbours": [neighbour]}]}


CASES = {
    "control": [document({"bfd": bfd}) for bfd in (True, False, {"interval_ms": 100})],
    "bfd_off_or_default_timers": [document({"bfd": bfd}) for bfd in ({"interval_ms": 100}, False, True)],
    "advertisements_off_or_unmanaged": [document(circuit={"router_advertisements": {"managed": True}}), document(),
                                        document(circuit={"router_advertisements": {}})],
    "new_cache_preferred_or_spare": [document(caches=caches) for caches in ([210], [211, 210], [210, 211])],
    "ipv6_dropped_or_nothing": [document({"template": "dual", **own}) for own in ({}, {"families": []}, {})]}


@pytest.mark.parametrize("case", CASES)
def test_the_diff_tells_two_changes_apart(world, case):
    stored, *changes = CASES[case]
    site = Site(world)
    site.perch("apply -f -", stdin=json.dumps(stored))
    diffs = [site.perch("diff -f -", stdin=json.dumps(each)).splitlines() for each in changes]
    first, second = ([line for line in diff if line.startswith(("+", "-"))] for diff in diffs)
    assert first != second
