"""One VPN must not take all of a border's memory, so that a small one loses routes that it had.

The borders have 16 MB, a sixty-fourth of the default, and the VPN is smaller to match."""

import time
from contextlib import closing

import pytest
from borders import BehindBorders
from large_tables import (TableReflector, TableRouter, add_small_customer, announcements, nlri_of, problems,
                          vpn_announcement)
from world import eventually

pytestmark = pytest.mark.long

LIMIT_MB, FAR_OFFICES = 16, 1500
CHAIN = {"import_targets": ["64500:7"], "export_targets": ["64500:7"]}


@pytest.mark.parametrize("members", [40, 4], ids=["many_members", "control"])
def test_a_small_vpn_keeps_its_routes_beside_a_large_one(world, members):
    with closing(BehindBorders(world, reflector=TableReflector, addresses=["100.64.0.1"])) as net:
        site, reflector = net.site, net.reflectors[0]
        net.site_config["borders"]["memory_mb"] = LIMIT_MB
        near, far = (net.add_customer(name).add_router(asn, daemon=TableRouter, families=["ipv4"])
                     for name, asn in (("near", 65001), ("far", 65002)))
        near.router.table, far.router.watched = announcements(near, 0, 1), {nlri_of(0), nlri_of(1)}
        reflector.table = b"".join(vpn_announcement(1000 + i, 7, [i]) for i in range(FAR_OFFICES))
        reflector.listen()
        net.apply()
        for link in net.links:
            link.router.serve(link.neighbour["asn"], [link.session], link.theirs)

        def held():
            return {
                prefix for prefix, kind in {prefix: kind for _, prefix, kind in far.router.news}.items()
                if kind == "announced"}

        eventually(lambda: held() == {nlri_of(0)})
        for number in range(members):
            add_small_customer(net, number, False).config |= {"vpn": CHAIN, "tenant": "chain", "static_routes": []}
        net.apply()
        eventually(lambda: all(each["routes"] >= 2 * FAR_OFFICES for each in site.json("get customers")["customers"]
                               if each["name"].startswith("small")))

        # The router changes the AS path of its one route, and announces a second.
        near.router.send(announcements(near, 0, 2, tag=2000))
        time.sleep(10)
        used = [each["memory_bytes"] >> 20 for each in site.json("get customers")["borders"]]
        print(
            f"the borders use {used} MB; "
            f"the far router heard {[kind for *_, kind in far.router.news]}; {problems(site)}"
        )
        assert held() == {nlri_of(0), nlri_of(1)}
