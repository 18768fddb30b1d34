"""The mixed scenarios use every key, step, word and kind of node between them, and none plays its steps only one by one."""

import re

import pytest
import yaml

from lab_program import ROOT

MIXED = """bad-network broken-moves coming-and-going flooded-drain hub mid-sized mostly-ipv6 nearly-full old-routers
           short-fuse""".split()

LANGUAGE = {
    "": "name seed fleet customers bgp load steps run_s expect expect_at_least",
    "fleet.": "sites controllers io_nodes hosts host_memory_mb racks cores_per_node",
    "customers.": """group count routes=N routes.min routes.max routes.skew sessions=N sessions.min sessions.max sessions.skew
                     full_feeds from_backbone ipv6 graceful_restart slow_readers weight policy_terms md5 bfd hold_s span_sites start_on""",
    "bgp.": "hold_s",
    "load.": """pps sizes=imix sizes=N framing=bundled framing=plain customer_skew prefix_skew churn_per_s
                config_changes_per_s""",
    "steps.": """at_s for_s may_be_refused when=copying when=handover drain undrain drain=io-N undrain=io-N move.customer move.to
                 patch_all.at_once patch_all.roles=host patch_all.roles=io patch_all.roles=controller fence provision.group
                 provision.add provision.remove kill disk=empty disk=old pause partition one_way loss.nodes loss.percent
                 flap.customer flap.share flood.customer flood.pps flood.kind=data flood.kind=bgp flood.kind=garbage flood.kind=spoof""",
}
NODES = """controller-N io-N host-N reflector-N customers site-N/host-N leader any:host any:io any:controller host-of io-of backup-of
           rack-N site-N others"""


def load(name):
    return yaml.safe_load((ROOT / "scenarios" / f"{name}.yaml").read_text())


def words(value, path=""):
    """Every key's path, and `path=value` with N for each number."""
    if isinstance(value, dict):
        return {word for key, item in value.items() for word in {path + key} | words(item, f"{path}{key}.")}
    if isinstance(value, list):
        return {word for item in value for word in words(item, path)}
    return {f"{path[:-1]}={re.sub('[0-9]+', 'N', str(value))}"}


USED = set().union(*(words(load(name)) for name in MIXED))


def test_every_key_and_word_is_used():
    assert {prefix + word for prefix, text in LANGUAGE.items() for word in text.split()} - USED == set()


def test_every_kind_of_node_is_named():
    values = [word.split("=")[1] for word in USED if word.startswith("steps.") and "=" in word]
    assert set(NODES.split()) - {re.sub("-of:.*", "-of", value) for value in values} == set()


@pytest.mark.parametrize("name", MIXED)
def test_steps_overlap_under_load(name):
    scenario = load(name)
    assert all(scenario["load"][key] > 0 for key in ("pps", "churn_per_s", "config_changes_per_s"))
    steps = scenario["steps"]

    def begins_during(step, other):
        return step is not other and other["at_s"] <= step["at_s"] < other["at_s"] + other.get("for_s", 0.5)

    assert any(begins_during(step, other) for step in steps for other in steps)
