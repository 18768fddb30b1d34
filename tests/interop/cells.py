"""Turns a test into a row of the table that scripts/interop prints: one cell for each daemon, still and moving.

The short form, which is the default, keeps one cell of each row: with moves, and the first daemon that has the feature.
"""

import os

import pytest
from routers import DAEMONS

# Tries every daemon, still and moving, and so finds what only one of them minds (journal/backbone-filter.md
# has two cases); that gain was not measured. Off, to keep scripts/test short. Turn it on, by scripts/interop,
# after you change what a peer sees.
FULL = os.environ.get("PERCH_INTEROP") == "full"


def full_form_only(test):
    test.__test__ = FULL
    return test


def feature(role, title, needs=None, short=1):
    """`short` is how many daemons the short form tries."""
    if FULL:
        cells = [(daemon, moving) for daemon in DAEMONS for moving in (False, True)]
    else:
        cells = [(daemon, True) for daemon in DAEMONS if needs not in daemon.lacks][:short]
    cells = [pytest.param((daemon, moving, role, title, needs), id=f"{daemon.name}-{'moving' if moving else 'still'}")
             for daemon, moving in cells]
    if not cells:
        return full_form_only
    return pytest.mark.parametrize("backbone", cells, indirect=True)


def as_customer(title, **options):
    return feature("customer router", title, **options)


def as_reflector(title, **options):
    return feature("reflector", title, **options)
