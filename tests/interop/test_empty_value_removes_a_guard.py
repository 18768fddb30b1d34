"""A guard is written into a customer's file, and the reader takes it for none."""

import pytest
from api_requests import SITE, run_perch
from perch_site import Site

FILE = """customers:
  - name: acme
    vpn:
      import_policy: {import_policy}
    circuits:
      - name: office
        vni: 7
        switches: [198.18.0.250]
        addresses: [10.0.0.1/30]
        acl_in: {acl_in}
    neighbours:
      - address: 10.0.0.2
        md5_password: {md5_password}
        asn: 65001
    acls: [{{name: nothing, rules: [{{action: deny}}]}}]
    policies: [{{name: nothing, terms: [{{action: reject}}]}}]
"""
SOUND = {"import_policy": "nothing", "acl_in": "nothing", "md5_password": "Secret99"}


def assert_refused_or_kept(world, key, typed):
    site = Site(world, hosts=1, io_nodes=1)
    site.apply({"site": SITE})
    site.perch("apply -f -", stdin=FILE.format(**SOUND))
    result = run_perch(site, "apply -f -", FILE.format(**SOUND | {key: typed}))
    assert result.returncode in (0, 2)
    assert f"{key}:" in site.perch("get customer acme"), result.stdout


def test_a_password_that_starts_with_two_exclamation_marks(world):
    assert_refused_or_kept(world, "md5_password", "!!Secret99")


@pytest.mark.parametrize("key", SOUND)
def test_a_value_that_a_template_left_empty(world, key):
    assert_refused_or_kept(world, key, '""')


@pytest.mark.parametrize("key, typed", [("md5_password", "!Secret99"), ("md5_password", '"!!Secret99"'),
                                        ("acl_in", "")])
def test_control_with_near_misses(world, key, typed):
    assert_refused_or_kept(world, key, typed)
