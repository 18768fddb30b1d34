"""Another PE sends routes that Perch cannot use. docs/other-pes.md says that they are listed, with the reason."""

from contextlib import closing

from border_network import Network, vpn
from scripted_router import vpn_update
from world import eventually

PE, STACKED, BY_IPV6, GOOD = "100.64.0.9", "10.1.0.0/16", "2001:db8::/32", "10.4.0.0/16"


def listed_as_filtered(world, through_borders):
    with closing(Network(world)) as net:
        if through_borders:
            net.borders["ams"]["peers"] = [{"address": PE, "border": "a"}]
        else:
            net.site_config = {"reflectors": [PE]}
        office, pe = net.add("acme", vpn=vpn(1)), net.add_pe(PE)
        pe.offer(STACKED, vpn_update([STACKED], 9, [1], PE, labels=(100, 200)))
        pe.offer(BY_IPV6, vpn_update([BY_IPV6], 9, [1], "2001:db8:ffff::9"))
        pe.offer(GOOD, vpn_update([GOOD], 9, [1], PE))
        net.apply()
        eventually(lambda: office.router.prefixes() == {GOOD})
        lines = (net.site.perch("show routes acme") + net.site.perch("show routes border:a")).splitlines()
        return {line.split()[0] for line in lines if "filtered" in line}


def test_they_are_listed_behind_borders(world):
    assert listed_as_filtered(world, through_borders=True) == {STACKED, BY_IPV6}


def test_they_are_listed_after_a_move_and_only_while_they_last(world):
    with closing(Network(world)) as net:
        net.borders["ams"]["peers"] = [{"address": PE, "border": "a"}]
        net.add("acme", vpn=vpn(1))
        pe, prefixes = net.add_pe(PE), [f"10.1.{number}.0/24" for number in range(40)]
        pe.offer("stacked", vpn_update(prefixes, 9, [1], PE, labels=(100, 200)))
        net.apply()
        net.wait_until_healthy()

        def filtered():
            routes = net.site.json("show routes border:a")["routes"]
            return sorted(route["prefix"] for route in routes if route["paths"][0]["status"] == "filtered")

        eventually(lambda: filtered() == sorted(prefixes))
        net.site.perch("move border:a")
        assert filtered() == sorted(prefixes)
        pe.offer("mended", vpn_update(prefixes[1:], 9, [1], PE))
        eventually(lambda: filtered() == prefixes[:1])
        net.site.perch(f"disable border:a {PE}")
        eventually(lambda: filtered() == [])


def test_control_they_are_with_direct_peering(world):
    assert listed_as_filtered(world, through_borders=False) == {STACKED, BY_IPV6}
