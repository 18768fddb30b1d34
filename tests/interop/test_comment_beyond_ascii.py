"""`perch apply -m` with a short comment as people type it."""

import pytest
from api_requests import SITE, run_perch
from perch_site import Site


def apply_with(world, comment):
    site = Site(world, hosts=1, io_nodes=1)
    site.apply({"site": SITE})
    result = run_perch(site, f"apply -f - -m '{comment}'", "customers: [{name: acme}]")
    assert comment in site.perch("history") or "ASCII" in result.stderr, result.stderr


@pytest.mark.parametrize("comment", ["neues Büro", "ticket 4711 – new office"], ids=["umlaut", "dash"])
def test_a_comment_is_stored_or_its_refusal_names_the_cause(world, comment):
    apply_with(world, comment)


def test_control_in_ascii(world):
    apply_with(world, "ticket 4711 - new office")
