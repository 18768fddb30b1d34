"""With a BMP collector, another PE's VPN route with an IPv6 next hop must be filtered, and crash no host."""

import struct
import time
from contextlib import closing

import bmp_collector
import pytest
import speaker as bgp
from backbone import ASN, CORE_VNI, REFLECTOR, Backbone
from routers import Bird, Route
from test_other_pes import VPNV6, tagged
from world import eventually

PE, IPV6_PE = "100.64.0.10", "2001:db8:ffff::9"
PREFIX = "2001:db8:9::/48"


def announcement(next_hop):
    return bgp.update(bgp.encode_attributes({
        bgp.ORIGIN: b"\0", bgp.AS_PATH: b"", bgp.LOCAL_PREF: bgp.numbers(100),
        bgp.EXTENDED_COMMUNITIES: struct.pack("!HHI", 2, ASN, 1),
        bgp.MP_REACH: bgp.mp_reach(VPNV6, bytes(8) + bgp.packed(next_hop), tagged(PREFIX, [100], 99))}))


@pytest.mark.parametrize("collector, next_hop, offices", [
    pytest.param(None, IPV6_PE, 1, id="control_no_collector"),
    pytest.param("first", "::ffff:" + PE, 1, id="control_mapped_next_hop"),
    pytest.param("first", IPV6_PE, 1, id="one_office"),
    pytest.param("first", IPV6_PE, 4, id="four_offices"),
    pytest.param("later", IPV6_PE, 1, id="collector_added_later")])
def test_an_unusable_route_crashes_no_host(world, collector, next_hop, offices):
    with closing(Backbone(world, Bird, hosts=4)) as backbone:
        site = backbone.site
        for number in range(offices):
            backbone.add_customer(f"acme{number}", preferred_host=f"host-{number}")
        stranger = backbone.add_customer("other", vpn={"import_targets": ["64500:2"], "export_targets": ["64500:2"]})
        link = stranger.add_router(65002, [Route("172.16.2.0/24")])
        placeholder = backbone.add_customer("placeholder")  # the PE takes its place at the reflector
        placeholder.config["vpn"] = {"import_targets": ["64500:3"], "export_targets": ["64500:1"]}
        backbone.edit_reflector_config = lambda printed: printed.replace(placeholder.address, PE)
        if collector:
            bmp_collector.Collector(backbone)
        bmp_to_add = backbone.site_config.pop("bmp") if collector == "later" else None
        pe = bgp.Speaker(world.machine("pe"))
        pe.machine.attach(CORE_VNI, [f"{PE}/16"], [backbone.reflector.machine.address])
        backbone.start(wait=False)
        eventually(lambda: pe.open(pe.dial(REFLECTOR), ASN, [bgp.VPNV4, VPNV6]))
        for customer in backbone.customers[:-1]:
            eventually(lambda: customer.peer()["state"] == "Established" and site.customer(customer.name)["protected"])
        eventually(lambda: bool(link.router.established()))
        connections = link.router.connections()

        pe.send(announcement(next_hop))
        if bmp_to_add:
            eventually(lambda: PREFIX in site.perch("show routes acme0"))
            backbone.site_config["bmp"] = bmp_to_add
            backbone.apply()
        time.sleep(15)  # in which nothing must happen

        aborts = sum((world.folder / f"{host}.log").read_text().count("invariant broken")
                     for host in site.names("host"))  # a host starts itself again
        bystander_was_reset = link.router.connections() != connections
        assert (aborts, bystander_was_reset) == (0, False), site.perch("status", check=False)
        assert PREFIX in site.perch("show routes acme0")
