"""The drain of a border's host must end, however long the border takes to copy."""

import time

import pytest
from large_tables import harm_beside_a_large_backbone

pytestmark = pytest.mark.long


def drain(site, _reflector):
    began = time.monotonic()
    site.perch(f"drain {site.customer('border:a')['owner']} --timeout 200s")
    assert time.monotonic() - began > 25, "the copy is too quick to show anything"


def test_the_drain_ends(world):
    assert harm_beside_a_large_backbone(world, 120_000, 120_000, False, drain, node_settings="copy_mb_per_s: 1") == {}
