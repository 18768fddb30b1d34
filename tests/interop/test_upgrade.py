"""Live sessions pass between builds whose BGP differs. scripts/upgrade does the same between two commits."""

import os

from routers import Frr
from upgrade import there_and_back
from world import BIN


def test_a_site_goes_to_another_build_and_back_and_no_router_notices(world):
    if earlier := os.environ.get("PERCH_UPGRADE_FROM"):
        there_and_back(world, earlier, BIN / "perchd", "host,io,controller", Frr, hosts=4, io_nodes=3, controllers=3)
    else:
        there_and_back(world, BIN.parent / "tests/other_perchd", BIN / "perchd", "host")
