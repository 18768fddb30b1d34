"""Hosts of one machine that have no `memory_mb` divide its memory between them."""

import os

from perch_site import Site


def test_three_hosts_do_not_offer_more_than_their_machine_has(world):
    site = Site(world, hosts=3)
    offered = [node["memory_bytes"] for node in site.json("nodes")["nodes"] if node["role"] == "host"]
    assert len(set(offered)) == 1 and 0 < sum(offered) < os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGESIZE")
